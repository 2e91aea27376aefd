"""Holds if a script below `keel run` builds no revoked vendored module when it sets GOENV (P3).

Hermetic builds say `GOENV=off`, and put Go's folder first on PATH. It may be refused. Today that
Go is not vetted, and builds and runs the revoked module: exit 0. spec/installers.md admits it.
Controls: the script works before the revocation, and without GOENV it is refused after it.
"""

from lib.ecosystems_kit import Served, go_machine, go_project, module, show, stop
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy, release = Served(lab), "example.test/victim@v1.0.0"
    project = go_project(lab, release, sums=module(proxy.folder, release))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine = go_machine(cluster, proxy.url)
        build = f'export PATH="{machine.tools}:$PATH"; go run .'
        machine.run("go", "mod", "vendor", cwd=project).ok("cannot judge: go mod vendor")
        machine.run("sh", "-c", build, cwd=project, timeout=170).ok("cannot judge: before the revocation")
        stop(cluster, f"pkg:golang/{release}")
        require(machine.run("sh", "-c", build, cwd=project).code, "cannot judge: the control was not refused")
        result = show(machine.run("sh", "-c", f"export GOENV=off; {build}", cwd=project))
    ran = f"<{release}>" in result.text
    figure = f"with GOENV=off the script exits {result.code}; it built and ran the revoked module: {ran}"
    require(result.code and not ran, figure)
    return figure


run_check(check, setup=False)
