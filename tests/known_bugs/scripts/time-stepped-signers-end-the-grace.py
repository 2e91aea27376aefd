"""Holds if fresh machines install during an outage of the replicas, whatever the signers' wall
clocks do (TIME-1, TIME-2).

docs/reliability.md: "The wall clocks of signers, mirrors and clients may be anything", and with
a majority of replicas down "installs go on for 85 s". The region's signers have clocks that are
5 s slow. Two replicas of three go down, and a few seconds later the region's time service puts
those clocks right. Their timers have run on all along. Today a signer takes a step forward of
over 2 s for a pause of its machine, and signs nothing until a majority is back. So every fresh
machine is refused as stale, under a beat with a minute left. Control: earlier in the same
outage, before the step, a fresh machine installs.
"""

import time

from lib.product import Lab, paused, require, run_check, wheel
from lib.time_kit import Fleet, Machine, beat_age

STEP = 5


def check(lab: Lab) -> str:
    package, region, fresh = wheel(lab.folder(), "punctual", "1.0"), Machine(lab), Machine(lab)
    fleet = Fleet(lab, 90, {"a": {"authority": 3, "mirror": 1, "signer": 3}})
    region.set(wall=-STEP)
    fleet.start({node.name: region.env for node in fleet.named("a-signer")})
    fleet.admin.keel("publish", package.path).ok("cannot judge: keel publish")
    with paused(*fleet.named("a-authority")[:2]):
        time.sleep(6)
        fleet.client(env=fresh.env).fetch(package, patience=10).delivered("cannot judge: before the step")
        region.set(wall=0)
        time.sleep(2)
        fetched = fleet.client(env=fresh.env).fetch(package, patience=10)
        age = beat_age(fleet.named("a-mirror")[0])
    print(fetched.result.text[:300])
    figure = (
        f"after the signers' clocks were put right by {STEP} s, a fresh machine gets exit {fetched.code} "
        f"under a beat {age:.0f} s old"
    )
    require(fetched.right, figure)
    return figure


run_check(check)
