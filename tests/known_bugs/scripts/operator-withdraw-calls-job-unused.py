"""`keel token withdraw job:SUBJECT` should not say that nobody fetched with a name that `keel who` lists.

Promise: the command "says who has used it lately" (INC-2). Trigger: a job reads with its identity and signs in to
publish, under one subject as on GitHub. The operator is told "0 machines fetched with job:SUBJECT".
Cause: mirrors count all reading jobs as `job:*` (`Grant.counted_as`), and incident/token_use.py takes the missing
name for 0. Control: an issued token that has fetched the same file is counted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, holder, set_rules
from operator2_kit import operate, read_rule
from product import Cluster, require, run_check, wait_for, wheel

SUBJECT = "repo:acme/colors"


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(package := wheel(lab.folder(), "lib", "1.0"))
        provider = Provider(lab)
        set_rules(cluster, provider.job_rule, read_rule(provider, 'repository_owner = "acme"'))
        identity = provider.sign(aud="keel-read", sub=SUBJECT, repository_owner="acme")
        job = cluster.client(
            env={"KEEL_CONFIG": str(cluster.dir / "public.toml"), "KEEL_IDENTITY_TOKEN": identity}
        )
        for machine in (holder(cluster, "control"), job):
            machine.fetch(package).delivered("cannot judge: keel fetch")
        provider.sign_in_job(job).ok("cannot judge: keel login")
        wait_for(
            lambda: SUBJECT in cluster.admin.keel("who", package.purl).text,
            20,
            "cannot judge: keel who lacks the job",
        )
        control, said = (
            operate(cluster, "token", "withdraw", it).text for it in ("control", f"job:{SUBJECT}")
        )
        print(control, said)
        require(
            "1 machine fetched" in control, "cannot judge: an issued token is not counted either"
        )
    require(
        " 0 machines fetched" not in said,
        "the withdrawal says that 0 machines fetched with a job that keel who names",
    )
    return "the job is not called unused"


run_check(check, setup=not Path(".venv/bin/keel").exists())
