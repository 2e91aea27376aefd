"""Holds if a fresh machine installs while the beat is fresh, also when the outage has come about
because one replica of three is down and another's clock is an hour fast ("it counts as failed";
"installs go on for 85 s").

The signers had the right time a moment before. Today they replace it with the fast replica's,
since that and the one good replica are a majority of keys, and from then on they sign a time
that makes every beat look an hour old.
Control: with the fast replica down as well, a fresh machine installs at the same moment of the
outage.
"""

import time

from lib.product import Cluster, Fetched, Lab, paused, require, run_check, wait_for, wheel
from lib.time_kit import Machine, beat_age

MAX_AGE, INTO = 90, 15


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "punctual", "1.0")
    with Cluster(lab, authorities=3, mirrors=2, max_age=MAX_AGE) as cluster:
        cluster.publish(package)
        (_, fast, down), machine = cluster.authorities, Machine(lab)
        fast.kill()
        fast.start(machine.env)
        fast.wait_healthy()
        machine.set(wall=3600)
        time.sleep(7)
        for mirror in cluster.mirrors:
            cluster.client(mirror).fetch(package).delivered("cannot judge: with one fast clock")

        def in_outage(*nodes: object) -> tuple[Fetched, float]:
            wait_for(lambda: beat_age(cluster.mirrors[0]) < 3, 60, "cannot judge: no new beat")
            with paused(*nodes):
                time.sleep(INTO)
                return cluster.client().fetch(package, patience=10), beat_age(cluster.mirrors[0])

        in_outage(down, fast)[0].delivered("cannot judge: with both replicas down")
        fetched, age = in_outage(down)
    print(fetched.result.text[:300])
    figure = (
        f"{INTO} s into the outage a fresh machine gets exit {fetched.code}, though the beat was {age:.0f} s old when it ended"
    )
    require(fetched.right, figure)
    return figure


run_check(check)
