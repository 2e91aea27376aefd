"""Holds if `go get MODULE@latest`, the manual's way out of a revocation, does not choose a version
that its author retracted.

v1.1.0 loses data, and v1.2.0 retracts it. Then v1.2.0 is revoked. Go reads retractions from the
highest listed version, and today the list simply lacks v1.2.0. So Go moves to v1.1.0 with exit 0
and no warning. spec/installers.md admits it. It may choose v1.0.0, warn, or fail.
Control: before the revocation, `go list -m -versions` leaves v1.1.0 out.
"""

from lib.ecosystems_kit import Served, go_machine, go_project, module, show, stop
from lib.product import Cluster, Lab, require, run_check

PATH = "example.test/store"


def check(lab: Lab) -> str:
    proxy = Served(lab)
    for release in ("golang.org/x/text@v0.1.0", f"{PATH}@v1.0.0", f"{PATH}@v1.1.0"):  # intake asks for the first
        module(proxy.folder, release)
    module(proxy.folder, f"{PATH}@v1.2.0", more="retract v1.1.0 // loses data\n")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine, project = go_machine(cluster, proxy.url), go_project(lab)
        machine.run("go", "get", f"{PATH}@latest", cwd=project).ok("cannot judge: go get")
        listed = show(machine.run("go", "list", "-m", "-versions", PATH, cwd=project)).out.split()[1:]
        require(listed == ["v1.0.0", "v1.2.0"], f"cannot judge: before the revocation Go lists {listed}")
        stop(cluster, f"pkg:golang/{PATH}@v1.2.0")
        project = go_project(lab)
        result = show(machine.run("go", "get", f"{PATH}@latest", cwd=project))
    chosen, warned = f"{PATH} v1.1.0" in (project / "go.mod").read_text(), "retract" in result.text
    figure = f"`go get @latest` exits {result.code}; it chose the retracted version: {chosen}; it warned: {warned}"
    require(not chosen or warned, figure)
    return figure


run_check(check)
