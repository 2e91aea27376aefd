"""Holds if `keel run -- go generate` builds no revoked module that a tools module has vendored.

Projects keep their generators in a module of their own, `tools`, and say `//go:generate go -C
tools run .`. That names `go` plainly, but `go generate` puts its own folder first on PATH, so
the shim is passed, and keel has already taken its checkpoint out of GOENV. Today the revoked
module in tools/vendor is compiled and run: exit 0. spec/installers.md admits it only for a Go
that `go generate` "starts by its path", which it always does.
Controls: it works before the revocation, and `go run .` in that folder is refused after it.
"""

from lib.ecosystems_kit import Served, go_machine, go_main, go_mod, go_project, module, show, stop, write
from lib.product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy, release = Served(lab), "example.test/victim@v1.0.0"
    sums, project = module(proxy.folder, release), go_project(lab)
    write(project / "generate.go", "package main\n\n//go:generate go -C tools run .\n")
    tools = write(project / "tools/go.mod", go_mod("example.test/tools", [release])).parent
    write(tools / "go.sum", sums)
    write(tools / "main.go", go_main("example.test/victim"))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine = go_machine(cluster, proxy.url)
        machine.run("go", "mod", "vendor", cwd=tools).ok("cannot judge: go mod vendor")
        machine.run("go", "generate", cwd=project, timeout=170).ok("cannot judge: before the revocation")
        stop(cluster, f"pkg:golang/{release}")
        machine.run("go", "run", ".", cwd=tools).expect(REVOKED, "cannot judge: the control")
        result = show(machine.run("go", "generate", cwd=project))
    ran = f"<{release}>" in result.text
    figure = f"`go generate` exits {result.code}; it built and ran the revoked module: {ran}"
    require(result.code and not ran, figure)
    return figure


run_check(check)
