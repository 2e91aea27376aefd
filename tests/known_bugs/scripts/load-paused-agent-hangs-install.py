"""Holds if `keel install` ends, with the tree or with an error, when the agent of its home is
paused or stuck.

Its --timeout is 30 s without progress by default, and every mirror is well. Today it waits for
the agent with no limit at all and prints nothing, and nothing restarts an agent that is stuck.
Control: the same install works through the agent before, and with `--no-agent` while that is
paused.
"""

from lib.product import HUNG, Cluster, Lab, require, run_check, wheel
from lib.time_kit import agent_pid, stopped

LIMIT = 100


def check(lab: Lab) -> str:
    package, project = wheel(lab.folder(), "patient", "1.0"), lab.folder()
    (project / "requirements.txt").write_text(f"patient==1.0 --hash=sha256:{package.sha256}\n")
    with Cluster(lab, mirrors=2, max_age=90) as cluster:
        cluster.publish(package)
        client = cluster.client()
        client.run("true").ok("cannot judge: keel run")

        def install(*options: object):
            return client.keel("install", *options, cwd=project, venv=lab.venv(), timeout=LIMIT)

        install().ok("cannot judge: an install")
        with stopped(agent_pid(client)):
            result = install()
            if result.code == HUNG:
                install("--no-agent").ok("cannot judge: an install without the agent")
    if result.code == HUNG:
        require(False, f"keel install still waited after {LIMIT} s, and had printed {len(result.text)} characters")
    return f"keel install gave exit {result.code} after {result.seconds:.0f} s"


run_check(check)
