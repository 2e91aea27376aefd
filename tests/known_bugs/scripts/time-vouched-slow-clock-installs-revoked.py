"""Holds if a fresh machine refuses a revoked file behind a cut-off mirror, though its time server
is slow (P3).

Its kernel calls the clock synchronised, and it is 35 s behind. Its only mirror lost the
authority before the revocation. Today the client asks nobody for the time, takes the expired
beat for fresh, and installs. docs/reliability.md admits that such a clock "is believed".
Control: a machine with the same clock, which its kernel does not vouch for, refuses.
"""

import time

from lib.product import REVOKED, STALE, Cluster, Lab, require, run_check, sleep_until, wheel
from lib.time_kit import Machine, Wire, restart_behind

MAX_AGE, BEHIND = 15, 35


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "latecomer", "1.0")
    with Cluster(lab, mirrors=1, max_age=MAX_AGE) as cluster:
        cluster.publish(package)
        wires = {node.url: Wire(node.url) for node in cluster.authorities}
        restart_behind(cluster, cluster.mirrors, wires)
        cluster.client().fetch(package).delivered("cannot judge: a first fetch")
        machines = Machine(lab), Machine(lab)
        machines[0].set(wall=-BEHIND, synchronised=True)
        machines[1].set(wall=-BEHIND)
        vouched, control = (cluster.client(env=machine.env) for machine in machines)
        for wire in wires.values():
            wire.cut()
        cut = time.monotonic()
        cluster.revoke(package)
        saved = time.monotonic()
        sleep_until(cut + BEHIND + 1)
        late, code = time.monotonic() - saved, vouched.fetch(package, patience=2).code
        control.fetch(package, patience=2).refused("cannot judge: the control", STALE, REVOKED)
    figure = f"with max-age {MAX_AGE}, a first fetch {late:.0f} s after the revocation was saved exits {code}"
    require(code in (STALE, REVOKED), figure)
    return figure


run_check(check, setup=False)
