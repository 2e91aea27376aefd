"""Holds if `keel run` works, or says what is wrong, where the path of KEEL_HOME is not UTF-8.

Today the agent fails on each request while it writes the shims, and the command says only that
the agent "does not answer".
Control: the same name in UTF-8 works.
"""

from pathlib import Path

from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1) as cluster:
        control, client = (cluster.client(env={"KEEL_HOME": f"{lab.folder()}/caf{it}"}) for it in "\xe9\udce9")
        control.run("true").ok("cannot judge: a name in UTF-8")
        result = client.run("true")
        log = Path(client.env["KEEL_HOME"], "agent/log")
        print(*log.read_text(errors="replace").splitlines()[-1:] if log.exists() else ())
    require(result.code == 0 or "UTF-8" in result.text, f"exit {result.code}: {result.text.partition(';')[0]}")
    return f"exit {result.code}"


run_check(check)
