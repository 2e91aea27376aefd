"""Holds if a job rule that names no repository and no owner cannot let a stranger's job publish.

A hosted CI service signs tokens for all its customers under one issuer, and each job chooses its
own audience. `keel admin sign-in` rejects a rule without claims, since "anyone's could publish".
Today it accepts, without a word, rules that say just as little: only a `ref`, or a `sub` of
`repo:*`. A job of somebody else's repository then publishes the company's package. It may reject
such a rule, warn of it, or refuse that job.
Controls: a rule without claims is rejected; under the manual's rule the stranger is refused and
the own job is not.
"""

import re

from lib.access_kit import Provider, set_rules
from lib.product import Cluster, Lab, require, run_check, wheel

OWN = 'claims = { repository = "acme/colors" }'
LOOSE = ['claims = { ref = "refs/tags/*" }', 'claims = { sub = "repo:*:ref:refs/tags/*" }']


def job_of(repository):
    ref = "refs/tags/v1"
    return {"sub": f"repo:{repository}:ref:{ref}", "repository": repository, "ref": ref,
            "repository_owner": repository.split("/")[0]}  # fmt: skip


def check(lab: Lab) -> str:
    provider, open_to_all = Provider(lab), []
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:

        def try_rule(claims):
            (file := lab.folder() / "rules.toml").write_text(provider.job_rule.replace(OWN, claims))
            return cluster.admin.keel("admin", "sign-in", file, "--dir", cluster.dir)

        def publishes(repository, version):
            machine = cluster.client()
            if provider.sign_in_job(machine, **job_of(repository)).code:
                return False
            return machine.keel("publish", wheel(lab.folder(), "colors", version).path).code == 0

        require(try_rule("claims = {}").code, "cannot judge: a rule without claims is accepted")
        set_rules(cluster, provider.job_rule)
        require(publishes("acme/colors", "1.0"), "cannot judge: the own job cannot publish")
        require(not publishes("stranger/anything", "1.1"), "cannot judge: the manual's rule admits a stranger")
        for number, claims in enumerate(LOOSE):
            print(claims, "->", (said := try_rule(claims)).text.strip())
            warned = re.search(r"(?i)warning|anyone|every repository|any repository", said.text)
            if not (said.code or warned) and publishes("stranger/anything", f"2.{number}"):
                open_to_all.append(claims)
    figure = f"{len(open_to_all)} of 2 rules were accepted in silence and let a stranger's job publish {open_to_all}"
    require(not open_to_all, figure)
    return figure


run_check(check)
