"""After the upgrade from 0.4.0, a person whose group has `names` should revoke only those names.

Promises: STOP-12, ACC-2. Trigger: the person signed in while a replica of 0.4.0 led. All six steps of the upgrade are
done. For the rest of the token's 8 hours they can revoke any package, for good. The changelog admits it outside its steps.
Cause: `Grant.stoppable` in trust/tokens.py takes a grant without `stops` and without names to mean every name, although
the rules in the catalog could not give such a token.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, set_rules
from operator2_kit import previous_release
from product import REASON, Cluster, require, run_check, wheel


def check(lab):
    cluster, provider = Cluster(lab, mirrors=1), Provider(lab)
    cluster.admin.env |= previous_release(lab)
    with cluster:
        cluster.publish(others := wheel(lab.folder(), "payments", "1.0"))
        set_rules(
            cluster, provider.people_rule.replace('"audit"]', '"audit"], names = ["pypi/web-*"]')
        )
        del cluster.admin.env["PYTHONPATH"]
        provider.sign_in_person(before := cluster.client(), "ana").ok("cannot judge: keel login")
        for node in (*cluster.mirrors, *cluster.having("signer"), *cluster.authorities):
            node.kill()
            node.start()
            node.wait_healthy()
        provider.sign_in_person(after := cluster.client(), "ben").ok("cannot judge: keel login")

        def revokes(person):
            print(person.keel("revoke", others.purl, "--reason", REASON, "--yes").text)
            return not cluster.client().fetch(others).right

        require(not revokes(after), "cannot judge: a new sign-in is not limited either")
        wrong = revokes(before)
    require(
        not wrong, "after the upgrade, a person who is limited to pypi/web-* revoked pypi/payments"
    )
    return "the earlier sign-in is limited or ended"


run_check(check)
