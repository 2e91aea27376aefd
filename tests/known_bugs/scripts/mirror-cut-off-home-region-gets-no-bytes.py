"""Holds if mirrors that lose the replicas get bytes from the mirrors of another region, which they
can reach (FLT-4, P5).

"A mirror loses the authority: it gets beats, bytes and the time from its peers." The region is
the first replica's, and has six mirrors. They do get beats and the time from the other region,
which also has the files. But for a miss a mirror asks only its own region's owners, the
replicas, and three more peers, own region first. So today no request for bytes ever leaves the
region, and a machine that has only these mirrors gets exit 6 under a fresh beat for as long as
the cut lasts.
Control: the same with five mirrors in that region, whose last resort is in the other.
"""

import json
import time
from pathlib import Path

from lib.product import Lab, require, run_check, wait_for, wheel
from lib.time_kit import Fleet, Wire, beat_age

MAX_AGE = 20


def attempt(lab: Lab, mirrors: int):
    packages = [wheel(lab.folder(), "small", "1.0"), wheel(lab.folder(), "large", "1.0", padding=3_000_000)]
    fleet = Fleet(lab, MAX_AGE, {"home": {"authority": 1, "mirror": mirrors}, "other": {"mirror": 2}})
    home, others = fleet.named("home-mirror"), fleet.named("other")
    wires = {node.url: Wire(node.url) for node in fleet.named("home-authority")}
    fleet.route(home, wires)
    fleet.start()
    for wire in wires.values():
        wire.cut()
    published = fleet.admin.keel("publish", "--json", *(it.path for it in packages)).ok("cannot judge: keel publish")

    def has_it(mirror) -> bool:
        return json.loads(mirror.get("/v1/status")[1])["version"] >= published.json["version"]

    wait_for(lambda: all(map(has_it, home)), 60, "cannot judge: the region that is cut off did not get the publish")
    for mirror in others:  # these get the files without asking their neighbours in the region that is cut off
        for package in packages:
            status, _ = mirror.get(f"/blobs/sha256/{package.sha256}?direct", timeout=30)
            require(status == 200, "cannot judge: the other region lacks a file")
    time.sleep(MAX_AGE)
    fetches = [fleet.client(*home).fetch(package) for package in packages]
    age = min(map(beat_age, home))
    for node in fleet.nodes:
        node.kill()
    return fetches, age


def check(lab: Lab) -> str:
    for fetched in attempt(lab, 5)[0]:
        fetched.delivered("cannot judge: a region of five mirrors")
    fetches, age = attempt(lab, 6)
    print(*(it.result.text[:500] for it in fetches if it.code), sep="\n")
    figure = (
        f"from six mirrors with a beat {age:.0f} s old, whose peers have the files, a small one exits {fetches[0].code}"
        f" and a large one {fetches[1].code}"
    )
    require(all(it.right for it in fetches), figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
