"""Holds if the first install from a healthy upstream that has only the team's modules works.

Go asks at once for the module and for the other starts of the package's path, which upstream
rightly lacks. Intake believes a 404 if a known project answers, or if it knows none yet. Today
it looks for a witness, finds none, and meanwhile learns its first project from the other
request. It then takes the 404 for an outage ("it denies having 0 known projects"), and Go fails
with 503. It is a race, which delays of up to 2 s at upstream make certain here.
Control: the same command works when it is run again.
"""

import time

from lib.ecosystems_kit import Served, go_machine, module, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    class Distant(list):
        def append(self, path):
            time.sleep(2 if path.startswith("golang.org/") else 0.5 if "/tool/@v/" in path else 0)

    proxy, install = Served(lab), ("go", "install", "acme.test/tool/say@v1.0.0")
    proxy.asked = Distant()
    module(proxy.folder, "acme.test/tool@v1.0.0")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine = go_machine(cluster, proxy.url)
        code = show(machine.run(*install, timeout=170)).code
        time.sleep(cluster.max_age)
        machine.run(*install, timeout=170).ok("cannot judge: the second try")
    figure = f"the first `go install` from a healthy upstream exits {code}"
    require(code == 0, figure)
    return figure


run_check(check)
