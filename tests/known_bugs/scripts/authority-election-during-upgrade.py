"""Holds if installs go on when the leader changes during the changelog's rolling upgrade.

CHANGELOG.md: "In this order, installs of admitted files never stop". The machines and the mirror
are upgraded from commit dd05e14, and so is the first of five replicas. Then the leader stalls
for some seconds, as on a slow disk, and there is an election. No other node is harmed.

Today, if the upgraded replica wins, it writes entries of the new format at once. All four old
replicas exit as they apply the first one, and do so again at each start, so nothing is signed or
can be revoked and all installs stop. The changelog says that "an old one stops once a new one
leads", but not that one replica can stop a majority. A new leader could keep to the old format,
or give way, until a majority is new.
Control: installs go on before the election. It needs the history of the checkout.
"""

import time

from lib.authority_kit import Site, released
from lib.product import Lab, paused, require, run_check, wheel

ELECTIONS = 25


def check(lab: Lab) -> str:
    python, folder = lab.keel.with_name("python"), lab.folder()
    with Site(lab, authorities=5, mirrors=1, keel=released(lab)) as site:
        site.publish(package := wheel(folder, "valid", "1.0"))
        site.program = site.admin.program = lab.keel
        first = next(node for node in site.authorities if node is not site.leader())
        for node in (site.mirrors[0], first):
            node.kill()
            node.command = [str(python), *node.command[1:]]
            node.start()
            node.wait_healthy()
        site.client().fetch(package).delivered("cannot judge: a fetch in the middle of the upgrade")

        def states() -> dict[str, str]:
            return {node.name: site.status_of(node).get("state", "down") for node in site.authorities}

        elections = 0
        while elections < ELECTIONS:
            elections += 1
            with paused(site.leader()):
                time.sleep(2.5)
            time.sleep(1)
            if (now := states())[first.name] == "leader" or "down" in now.values():
                break
        time.sleep(2)
        for node in site.authorities:  # as a supervisor would
            if not node.processes():
                node.start()
        code = site.settled_fetch(package)
        print(states())
        down = sum(state == "down" for state in states().values())
    figure = f"after {elections} elections, {down} of 5 replicas are down and a valid file's fetch exits {code}"
    require(code == 0, figure)
    return figure


run_check(check)
