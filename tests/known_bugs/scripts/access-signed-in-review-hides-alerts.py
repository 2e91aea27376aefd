"""Holds if `keel review` shows intake's alerts to a person who has signed in, or says that they are
missing.

Today `keel login` takes the intake nodes from client.toml, which names none. So that person's
review has no alerts and an empty `alerts_missing`, and their `keel review --dismiss` exits 0 and
dismisses nothing.
Control: an issued token with the same scopes is shown the alert.
"""

import json

from lib.access_kit import Provider, holder, set_rules
from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball, wait_for


def check(lab: Lab) -> str:
    provider = Provider(lab)
    upstream = StaticRegistry(lab, [package := tarball(lab.folder(), "hijacked", "1.0.0")])
    upstream.pages["/feed.json"] = "application/json", b"[]"
    options = ["--signers", 0, "--upstream", f"npm={upstream.npm}", "--feed", f"{upstream.url}/feed.json"]
    with Cluster(lab, mirrors=1, arguments=options) as cluster:
        cluster.client().fetch(package).delivered("cannot judge: a fetch from upstream")
        set_rules(cluster, provider.people_rule)
        issued, ana = holder(cluster, "bo", "--scope", "revoke", "--scope", "audit"), cluster.client()
        provider.sign_in_person(ana, "ana").ok("cannot judge: keel login")
        # Such a record holds nothing, so its alert is all that anyone hears of it.
        upstream.pages["/feed.json"] = "application/json", json.dumps([{
            "id": "GHSA-0000-0000-0001", "modified": "2026-01-01T00:00:00Z",
            "summary": "Malware in hijacked: it has a backdoor",
            "affected": [{"package": {"ecosystem": "npm", "name": package.name}, "versions": ["1.0.0"]}],
        }]).encode()  # fmt: skip

        def review(machine, *more):
            return machine.keel("review", "--json", *more).ok("cannot judge: keel review").json

        alerts = wait_for(lambda: review(issued)["alerts"], 40, "cannot judge: no alert was raised")
        print(*alerts, sep="\n")
        print(ana.keel("review").text.strip())
        seen = review(ana)
        dismissed = ana.keel("review", "--dismiss").code
        left = review(issued)["alerts"]
    figure = (f"a signed-in person is shown {len(seen['alerts'])} of {len(alerts)} alerts, with alerts_missing"
              f" {seen['alerts_missing']}; their --dismiss exits {dismissed} and leaves {len(left)}")  # fmt: skip
    require((seen["alerts"] or seen["alerts_missing"]) and (dismissed or not left), figure)
    return figure


run_check(check)
