"""Holds if a virtual machine that was suspended refuses what was revoked while it slept (P3).

A guest's timers stand still while its host sleeps or its snapshot waits, as with WSL 2, Docker
Desktop and CI runners that start from a snapshot. A time namespace plays that here: the time
since boot goes on from where it stopped, and the wall clock is right, as after the guest's tools
have set it. The machine wakes well past the deadline, with the file in its cache, and its mirror
is first frozen and then gone. Today it takes its old beat for fresh, and installs.
Control: the same call with true timers is refused.

A guest whose wall clock has stood still too is the same fault, and has no row here.
"""

import time

from lib.product import REVOKED, STALE, UNAVAILABLE, Cluster, Lab, require, run_check, wheel

REFUSALS = REVOKED, STALE, UNAVAILABLE


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "napper", "1.0")
    lab.sh("unshare", "--time", "--fork", "true").ok("cannot judge: time namespaces")
    with Cluster(lab, mirrors=2, max_age=20) as cluster:
        cluster.publish(package)
        usual = cluster.mirrors[0]
        control, *guests = (cluster.client(usual) for _ in range(3))
        for client in (control, *guests):
            client.fetch(package).delivered("cannot judge: a first fetch")
        asleep = time.monotonic()
        usual.pause()
        cluster.revoke(package)
        time.sleep(1.5 * cluster.max_age)

        def wake(guest) -> int:
            lost = -int(time.monotonic() - asleep)
            timers = "unshare", "--time", "--fork", "--boottime", lost, "--monotonic", lost
            fetch = lab.keel, "fetch", package.purl, "--to", lab.folder(), "--timeout", 5
            return guest.plain(*timers, *fetch).code

        control.fetch(package, patience=5).refused("cannot judge: true timers", *REFUSALS)
        codes = {"its mirror frozen": wake(guests[0])}
        usual.kill()
        codes["no mirror in reach"] = wake(guests[1])
    require(set(codes.values()) <= {0, *REFUSALS}, f"cannot judge: exit codes {codes}")
    leaks = [name for name, code in codes.items() if code == 0]
    figure = f"{len(leaks)} of 2 woken machines installed a file revoked 30 s before, with max-age 20 {leaks}"
    require(not leaks, figure)
    return figure


run_check(check)
