"""Holds if a mirror behind a slow link that never pauses gets past one large publish (P5, REC-2).

A publish of 2,000 files is one version of 1.2 MB, and a feed's next beat comes only after all of
it. A mirror drops a feed that has brought no beat for 30 s, however many bytes are arriving, and
the next try begins that version again. So today an update that takes more than 30 s on the link
never arrives. The mirror's beat expires and stays so, it hears of no later revocation, and a
restart does not help. Control: as many files in publishes of 100 get over the same link.
"""

import json
import time
from pathlib import Path

from lib.product import Lab, require, run_check, wheel
from lib.time_kit import Bandwidth, Fleet, Wire, beat_age

MAX_AGE, FILES, BYTES_A_SECOND, WAIT = 90, 2000, 16_000, 240


def check(lab: Lab) -> str:
    fleet = Fleet(lab, MAX_AGE, {"home": {"authority": 1, "mirror": 1}, "office": {"mirror": 1}})
    office, link = fleet.named("office")[0], Bandwidth(BYTES_A_SECOND)
    fleet.route([office], {node.url: Wire(node.url, link) for node in fleet.named("home")})
    fleet.start()
    package = wheel(lab.folder(), "steady", "1.0")
    fleet.admin.keel("publish", package.path).ok("cannot judge: keel publish")
    fleet.client(office).fetch(package).delivered("cannot judge: a first fetch")

    def catches_up(name: str, at_once: int) -> tuple[bool, float, float]:
        """Whether it does, after how many seconds, and after how many megabytes."""
        folders = [lab.folder() for _ in range(FILES // at_once)]
        for number in range(FILES):
            wheel(folders[number // at_once], f"{name}{number}", "1.0")
        began, before = time.monotonic(), link.carried
        for folder in folders:
            version = fleet.admin.keel("publish", folder, "--json").ok("cannot judge: keel publish").json["version"]
        while (behind := json.loads(office.get("/v1/status", 30)[1])["version"] < version) and time.monotonic() < began + WAIT:
            time.sleep(1)
        return not behind, time.monotonic() - began, (link.carried - before) / 1e6

    done, seconds, needed = catches_up("several", 100)
    require(done, "cannot judge: the small publishes did not arrive")
    print(f"in publishes of 100: {seconds:.0f} s and {needed:.1f} MB")
    fleet.client(office).fetch(package).delivered("cannot judge: a fetch after the small publishes")
    done, seconds, carried = catches_up("together", FILES)
    fetched = fleet.client(office).fetch(package)
    figure = (
        f"{seconds:.0f} s after a publish of {FILES:,} files, the mirror behind {BYTES_A_SECOND * 8 / 1e6:g} Mbit/s"
        f" {'has' if done else 'still lacks'} it, having been sent {carried:.1f} MB ({needed:.1f} MB did for small publishes);"
        f" its beat is {beat_age(office):.0f} s old, and a fetch exits {fetched.code}"
    )
    require(done and fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
