"""Installed code should go on running below `keel run` when the machine can get no more answers from its mirrors.

Promise: GATE-7, and the changelog's "Running what is installed needs no answer". Trigger: a job has installed everything
and is about to run its tests. Its identity expires, as GitLab's does, or the operator replaces the token `client`. For as
long as the last beat is fresh, a program that the gate has not yet judged is killed, or denied its files. After that it
runs again. Cause: a 401 ends as a plain KeelError, which `Verdicts._patiently` in agent/gate_verdicts.py does not take for
being offline, so agent/gate.py answers "could not judge", and the gate kills or denies.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, set_rules
from operator2_kit import Runner, between, operate, read_rule
from product import Cluster, require, run_check, wheel


def check(lab):
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        set_rules(cluster, read_rule(provider := Provider(lab), 'repository_owner = "acme"'))
        cluster.publish(wheel(lab.folder(), "lib", "1.0"))
        cluster.client().run("pip", "install", "lib", venv=(venv := lab.venv())).ok(
            "cannot judge: pip install"
        )

        def exit_code(machine, env, meanwhile):
            with between(machine, "true", f"{venv}/bin/python -c 'import lib'", env=env) as results:
                time.sleep(1)
                meanwhile()
            return results[0].code

        def job(seconds):
            runner = Runner(cluster, provider)
            return exit_code(runner.machine, runner.identity("job", seconds), lambda: time.sleep(7))

        require(job(3600) == 0, "cannot judge: it fails with a valid identity too")

        def replace():
            return (
                operate(cluster, "token", "withdraw", "client", "--yes").ok("cannot judge"),
                time.sleep(2),
            )

        codes = {
            "its identity had expired": job(5),
            "the token client was replaced": exit_code(cluster.client(), {}, replace),
        }
    wrong = [f"exit {code} after {why}" for why, code in codes.items() if code]
    require(
        not wrong,
        f"a program that only imports an installed, valid package ended with {', and '.join(wrong)}",
    )
    return "installed code went on running"


run_check(check)
