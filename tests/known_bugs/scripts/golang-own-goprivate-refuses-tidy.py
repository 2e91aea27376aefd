"""Holds if a script that puts Go's folder first on PATH and sets GOPRIVATE can run `go mod tidy`
with no private module.

Control: it works without GOPRIVATE.
"""

from lib.ecosystems_kit import Served, go_machine, go_project, module, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, release = Served(lab), "example.test/good@v1.0.0"
    project = go_project(lab, release, sums=module(public.folder, release))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={public.url}"]) as cluster:
        machine = go_machine(cluster, public.url)
        script = f'export PATH="{machine.tools}:$PATH"; go mod tidy'
        machine.run("sh", "-c", script, cwd=project).ok("cannot judge: the control")
        result = show(machine.run("sh", "-c", f"export GOPRIVATE=corp.test; {script}", cwd=project))
    require(not result.code, f"it exits {result.code}")
    return "it works"


run_check(check, setup=False)
