"""Holds if `go install PACKAGE@VERSION` of an admitted module works while upstream is down.

docs/intake.md: "An admitted file installs while upstream and intake are both down". Go first
asks whether each longer start of the package's path is a module of its own, and goes on after a
404. The machine has installed the tool. Then upstream answers 503. Today the catalog has not
kept that answer, so Go gets 503 and fails, even with a warm cache and the checksum database
turned off. Most tools in CI are installed in this way.
Control: during the outage `go mod download` of the same module works.
"""

import time

from lib.ecosystems_kit import Served, go_machine, module, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy, install = Served(lab), ("go", "install", "example.test/tool/say@v1.0.0")
    for release in ("example.test/tool@v1.0.0", "golang.org/x/text@v0.1.0"):  # intake asks for the second
        module(proxy.folder, release)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine = go_machine(cluster, proxy.url)
        machine.run(*install, timeout=170).ok("cannot judge: the first install")
        proxy.status = 503
        time.sleep(2.5 * cluster.max_age)  # until nobody remembers upstream's last answer
        machine.run("go", "mod", "download", "example.test/tool@v1.0.0").ok("cannot judge: the control")
        code = show(machine.run(*install)).code
    figure = f"`go install` of the admitted module exits {code} while upstream is down"
    require(code == 0, figure)
    return figure


run_check(check)
