"""A revocation should reach a job below `keel run` whose identity is valid, whatever other jobs have run on that machine.

Promises: GATE-1, GATE-3, ID-1. Trigger: two jobs of one runner overlap, each with its own identity, as on GitLab. The
later one ends first, and its identity expires. With every node healthy, the first job then runs a package more than
`max-age` after its revocation, and exits 0 without a word.
Cause: `_Services.switch` in agent/main.py has one current service, with the credentials of whichever command came last.
The gates of all running commands ask that one, and it is not given back when that command ends.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, set_rules
from operator2_kit import Runner, between, read_rule
from product import Cluster, require, run_check, wheel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        set_rules(cluster, read_rule(provider := Provider(lab), 'repository_owner = "acme"'))

        def runs_revoked(name, others_seconds):
            cluster.publish(package := wheel(lab.folder(), name, "1.0"))
            runner, venv = Runner(cluster, provider), lab.venv()
            steps = f"pip install -q {name}", f'python -c \'import {name}; print("IT", "RAN")\''
            with between(runner.machine, *steps, venv=venv, env=runner.identity("long")) as results:
                runner.machine.run("true", env=runner.identity("short", others_seconds)).ok(
                    "cannot judge: the short job"
                )
                time.sleep(7)
                cluster.revoke(package)
                time.sleep(2.5 * cluster.max_age)
            return "IT RAN" in results[0].out

        require(
            not runs_revoked("control", 3600),
            "cannot judge: it runs although both identities are valid",
        )
        ran = runs_revoked("lib", 4)
    require(
        not ran,
        "a job with a valid identity ran a package 2.5 max-age after its revocation, once another job's had expired",
    )
    return "the revoked package did not run"


run_check(check)
