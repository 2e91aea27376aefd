"""Holds if a mirror that is restarted while the authority is down serves its fresh beat and its
files (P5, FLT-2).

Real max-age. Two of three replicas die, and installs go on. Then the mirrors' processes are
restarted, one at a time, on their own disks and in the same boot. Each has a beat that is
seconds old and the file, and the signers run. Today each answers 503 "catching up" until a
majority is back, so every install fails some 70 s before the beat expires. architecture.md
admits it. Controls: the same machines install in the outage before the restarts, and after it. A
mirror on an older disk must still serve nothing, which is not tried here.
"""

import time

from lib import formats
from lib.product import Lab, require, run_check, wait_for
from lib.promise_kit import world


def check(lab: Lab) -> str:
    first, wanted = (formats.build(lab.folder(), "pypi", name) for name in ("first", "wanted"))
    with world(lab, 90, replicas=3, mirrors=2, signers=True) as rig:
        rig.admin.keel("publish", first.path, wanted.path).ok("cannot judge: keel publish")
        for mirror in rig.mirrors:
            rig.client([mirror]).fetch(first, wanted).delivered("cannot judge: a first fetch")
        (used := rig.client()).fetch(first).delivered("cannot judge: a first fetch")
        rig.kill(*rig.replicas[1:])
        began = time.monotonic()
        time.sleep(2)
        rig.client().fetch(wanted).delivered("cannot judge: a fetch in the outage")
        for mirror in rig.mirrors:
            rig.kill(mirror)
            rig.start(mirror)
            wait_for(lambda: rig.status(mirror), 20, "cannot judge: a mirror did not start")
            time.sleep(4)
        results = [machine.fetch(wanted, patience=10) for machine in (used, rig.client())]
        seconds = time.monotonic() - began
        require(seconds < 75, "cannot judge: the beat was about to expire")
        rig.start(*rig.replicas[1:])
        wait_for(lambda: rig.client().fetch(wanted).right, 60, "cannot judge: nothing installs after the outage")
    for fetched in results:
        print(fetched.code, fetched.result.json.get("message", ""))
    failed = sum(not fetched.right for fetched in results)
    figure = (
        f"{failed} of 2 valid fetches fail within {seconds:.0f} s of the outage's start, from mirrors that "
        f"have a fresh beat and the file"
    )
    require(not failed, figure)
    return figure


run_check(check)
