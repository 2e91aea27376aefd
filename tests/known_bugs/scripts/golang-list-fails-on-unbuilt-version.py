"""Holds if `go list -m all` works in a project whose module graph only mentions a revoked version.

A library's go.mod requires victim v1.0.0, and the project imports nothing of it, so Go never
downloads its code. Then it is revoked. `keel check` rightly passes the project, and it builds.
spec/installers.md says that `go list -m` goes ahead, and meets a 403 only for a stopped zip.
Today the version's .info is refused too, so `go list -m all` fails, and with it the editors,
licence scanners and makers of package lists that run it.
Controls: it works before the revocation, and after it the revoked zip is refused and `keel
check` exits 0.
"""

from lib.ecosystems_kit import Served, go_machine, go_project, module, show, stop
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy, victim, library = Served(lab), "example.test/victim@v1.0.0", "example.test/library@v1.0.0"
    victims = module(proxy.folder, victim).splitlines(keepends=True)
    project = go_project(lab, library, sums=module(proxy.folder, library, [victim]) + victims[1])
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine = go_machine(cluster, proxy.url)
        machine.run("go", "list", "-m", "all", cwd=project).ok("cannot judge: before the revocation")
        stop(cluster, f"pkg:golang/{victim}")
        require(machine.run("go", "mod", "download", victim).code, "cannot judge: the revoked zip downloads")
        machine.keel("check", project).ok("cannot judge: `keel check`")
        code = show(machine.run("go", "list", "-m", "all", cwd=project)).code
    figure = f"`go list -m all` exits {code} in a project that `keel check` calls clean"
    require(code == 0, figure)
    return figure


run_check(check)
