"""Holds if a wall clock that a beat has shown to be behind is not believed again later.

A machine's kernel calls its clock synchronised, to a time server that is slow. Its first fetch
sees a beat dated beyond that clock, and gets the signed time. Then its mirror is cut off, and
the file is revoked. Today the next command goes by the slow clock as soon as that has reached
the frozen beat's date, and not by the signed time in KEEL_HOME. So the revoked file is first
refused as stale, and then installs again.
Control: a machine with the same clock, which its kernel does not vouch for, refuses throughout.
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
        machines = Machine(lab), Machine(lab)
        machines[0].set(wall=-BEHIND, synchronised=True)
        machines[1].set(wall=-BEHIND)
        vouched, control = (cluster.client(env=machine.env) for machine in machines)
        for client in (control, vouched):
            client.fetch(package).delivered("cannot judge: a first fetch")
        for wire in wires.values():
            wire.cut()
        cut = time.monotonic()
        cluster.revoke(package)
        saved, codes = time.monotonic(), {}
        for moment in (saved + MAX_AGE + 1, cut + BEHIND + 1):
            sleep_until(moment)
            late = round(time.monotonic() - saved)
            codes[late] = vouched.fetch(package, patience=2).code
            control.fetch(package, patience=2).refused("cannot judge: the control", STALE, REVOKED)
    figure = f"with max-age {MAX_AGE}, exit codes by seconds since the revocation was saved: {codes}"
    require(set(codes.values()) <= {STALE, REVOKED}, figure)
    return figure


run_check(check)
