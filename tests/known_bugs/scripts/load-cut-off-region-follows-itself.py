"""Holds if a region of 20 mirrors that loses the replicas gets its beats from the mirrors of
another region, which it can reach ("A mirror loses the authority: it gets beats, bytes and the
time from its peers").

Today each mirror tries the 19 others of its own region first, and waits a beat and a half at
each. So they follow each other in a circle until their beat has expired, and a machine that has
only these mirrors refuses every install.
Control: a region of two mirrors, cut off in the same way at the same moment, stays fresh.
"""

import time

from lib.product import Lab, require, run_check, wheel
from lib.time_kit import Fleet, Wire, beat_age

MAX_AGE, WATCHED = 30, 100


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "islander", "1.0")
    regions = {"large": {"mirror": 20}, "small": {"mirror": 2}, "home": {"authority": 1, "mirror": 2}}
    fleet = Fleet(lab, MAX_AGE, regions)
    wires = {node.url: Wire(node.url) for node in fleet.named("home-authority")}
    fleet.route(fleet.named("large") + fleet.named("small"), wires)
    fleet.start()
    fleet.admin.keel("publish", package.path).ok("cannot judge: keel publish")
    machines = {region: fleet.client(*fleet.named(region)) for region in ("large", "small")}
    for machine in machines.values():
        machine.fetch(package).delivered("cannot judge: a first fetch")
    for wire in wires.values():
        wire.cut()
    cut, codes, oldest = time.monotonic(), [], 0.0
    while (passed := time.monotonic() - cut) < WATCHED:
        newest = min(map(beat_age, fleet.named("large")))
        codes.append(machines["large"].fetch(package, patience=5).code)
        machines["small"].fetch(package, patience=5).delivered("cannot judge: the small region")
        print(f"{passed:3.0f} s: the large region's newest beat is {newest:.0f} s old; exit {codes[-1]}")
        oldest = max(oldest, newest)
        time.sleep(2)
    refused = sum(map(bool, codes))
    figure = (
        f"{refused} of {len(codes)} fetches were refused in {WATCHED} s; the newest beat among 20 mirrors"
        f" grew {oldest:.0f} s old (max-age {MAX_AGE}), while their peers in another region were fresh"
    )
    require(not refused, figure)
    return figure


run_check(check)
