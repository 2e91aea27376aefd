"""Holds if `keel review` and `keel log` never give an all-clear from one replica that is behind.

One of three replicas is paused during a revocation. Then the other two become unreachable, as
for an operator in a region that is cut off, while the mirror has the revocation and refuses the
file. The commands may fail, show the revocation, or say that their answer may be out of date, as
`keel who` does. Today `keel review TARGET` says that nothing stops the file and `keel log` that
nobody revoked it, both with exit 0 and no word of doubt.
Control: both show the revocation while the majority answers.
"""

import re
import time

from lib.product import REASON, REVOKED, Cluster, Lab, require, run_check, wait_for, wheel

DOUBT = re.compile(r"majority|leader|out of date|outdated|behind|stale|unconfirmed|unverified", re.I)


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "stolen", "1.0")
    with Cluster(lab, authorities=3, mirrors=1, max_age=90) as cluster:
        cluster.publish(package)
        leader = cluster.admin.keel("status", "--json").ok("cannot judge: status").json["leader"]
        behind = next(node for node in cluster.authorities if node.name != leader)
        others = [node for node in cluster.authorities if node is not behind]
        commands = ("review", package.purl), ("log", package.purl, "--action", "revoke")
        wait_for(behind.healthy, 20, "cannot judge: the replica did not serve")
        behind.pause()
        time.sleep(1)
        cluster.revoke(package)
        for command in commands:
            shown = cluster.admin.keel(*command).ok(f"cannot judge: keel {command[0]}")
            require(REASON in shown.text, f"cannot judge: keel {command[0]} lacks the revocation")
        for node in others:
            node.kill()
        behind.resume()
        wait_for(behind.healthy, 20, "cannot judge: the replica did not answer")
        cluster.client().fetch(package).refused("cannot judge: the mirror's answer", REVOKED)
        wrong = []
        for command in commands:
            shown = cluster.admin.keel(*command, "--timeout", 10)
            print(f"$ keel {command[0]}: exit {shown.code}\n{shown.text.strip()}")
            if shown.code == 0 and REASON not in shown.text and not DOUBT.search(shown.text):
                wrong.append(command[0])
    figure = f"{len(wrong)} of 2 commands deny a saved revocation, with exit 0 and no doubt {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
