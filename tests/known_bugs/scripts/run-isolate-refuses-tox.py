"""Holds if `keel run --isolate -- tox` installs a valid package.

tox passes on only some variables, and KEEL_ISOLATED is not among them. pip's hook then takes its
namespaces for another container, and starts a second agent in there, which can reach no mirror.
So today the install is refused as stale, while the mirrors are well.
Control: it works without `--isolate`.
"""

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.run_kit import machine

TOX = '[tox]\nenv_list = py\nno_package = true\n[testenv]\ndeps = good\ncommands = python -c "import good"\n'


def check(lab: Lab) -> str:
    require(lab.sh("unshare", "-Urnm", "true").code == 0, "cannot judge: no user namespaces here")
    (tools := lab.folder()).joinpath("tox").symlink_to(lab.tools("tox") / "tox")
    lab.tool_folders.clear()
    (project := lab.folder("project")).joinpath("tox.ini").write_text(TOX)
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(wheel(lab.folder(), "good", "1.0"))
        client = machine(cluster, lab.nowhere, tools)
        client.run("tox", "-r", cwd=project).ok("cannot judge: without --isolate")
        result = client.keel("run", "--isolate", "--", "tox", "-r", cwd=project)
        client.keel("agent", "--stop", env={"KEEL_HOME": str(client.keel_home / "beside")})
    print(*(line for line in result.text.splitlines() if "refused" in line), sep="\n")
    require(result.code == 0, f"tox exited {result.code} for a valid package under --isolate")
    return "tox works under --isolate"


run_check(check)
