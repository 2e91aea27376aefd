"""Holds if a machine and a mirror whose wall clocks are years out still work in a cluster that uses
TLS (TIME-1, P5).

"The wall clocks of signers, mirrors and clients may be anything", and off loopback every node
needs TLS. Today OpenSSL judges each certificate by the local wall clock, and certificates begin
a year before they were issued and end two years after. So a machine whose clock has fallen back
to 1970 or to its firmware's date reaches no mirror, and is told that the metadata is stale. A
mirror with such a clock reaches no replica or peer.
Controls: the same clocks without TLS, and a clock that is a month behind with it.
"""

import time
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.time_kit import Machine

DAY, MAX_AGE = 86400, 10
CLOCKS = {"in 1970": DAY - time.time(), "13 months behind": -396 * DAY, "3 years ahead": 3 * 365 * DAY}
# OpenSSL asks `time`, which has to show the same clock as `clock_gettime`.
TIME = """#include <time.h>
time_t time(time_t *to) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); return to ? *to = t.tv_sec : t.tv_sec; }
"""


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "timeless", "1.0")
    (lab.tmp / "time.c").write_text(TIME)
    lab.sh("cc", "-shared", "-fPIC", "-o", "time.so", "time.c").ok("cannot judge: cc")

    def with_clock(wall: float) -> dict[str, str]:
        (machine := Machine(lab)).set(wall=wall)
        return machine.env | {"LD_PRELOAD": f"{machine.env['LD_PRELOAD']}:{lab.tmp / 'time.so'}"}

    def outcomes(cluster: Cluster):
        cluster.publish(package)
        cluster.client(env=with_clock(-30 * DAY)).fetch(package).delivered("cannot judge: a month behind")
        found = {
            f"a machine {name}": cluster.client(env=with_clock(wall)).fetch(package, patience=10) for name, wall in CLOCKS.items()
        }
        mirror = cluster.mirrors[0]
        mirror.kill()
        mirror.start(with_clock(CLOCKS["13 months behind"]))
        time.sleep(MAX_AGE)
        return found | {"behind a mirror 13 months behind": cluster.client(mirror).fetch(package, patience=10)}

    with Cluster(lab, max_age=MAX_AGE) as cluster:
        for name, fetched in outcomes(cluster).items():
            fetched.delivered(f"cannot judge: without TLS, {name}")
    with Cluster(lab, max_age=MAX_AGE, arguments=["--tls"]) as cluster:
        found = outcomes(cluster)
    print(*(it.result.text[:500] for it in found.values() if it.code), sep="\n")
    figure = "with TLS, " + "; ".join(f"{name}: exit {it.code}" for name, it in found.items())
    require(all(it.right for it in found.values()), figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
