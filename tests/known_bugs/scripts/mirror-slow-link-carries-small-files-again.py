"""Holds if a region behind a slow link takes new small files about once, however many of its
mirrors want it (P5, FLT-4).

Eight mirrors share 1.6 Mbit/s to the home region, and a machine behind each wants the same 300
wheels of 30 kB: 45 s of that link. Today each mirror takes every owner for a bad source, since
it trickles, and asks another for all the rest, over the same link.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.product import Lab, require, run_check, wheel
from lib.time_kit import Bandwidth, Fleet, Wire

MIRRORS, FILE_BYTES, BYTES_A_SECOND = 8, 9_000_000, 200_000


def check(lab: Lab) -> str:
    fleet, link = Fleet(lab, 90, {"home": {"authority": 3, "mirror": 2}, "far": {"mirror": MIRRORS}}), Bandwidth(BYTES_A_SECOND)
    fleet.route(fleet.named("far"), {it.url: Wire(it.url, link) for it in fleet.named("home")})
    fleet.start()
    many = lab.folder()
    small, large = (
        wheel(lab.folder(), "small", "1.0"),
        [wheel(many, f"many{n}", "1.0", padding=FILE_BYTES // 300) for n in range(300)],
    )
    fleet.admin.keel("publish", small.path, many).ok("cannot judge: keel publish")
    machines = [fleet.client(it) for it in fleet.named("far")]
    for machine in machines:
        machine.fetch(small).delivered("cannot judge: a first fetch")
    began, before = time.monotonic(), link.carried
    with ThreadPoolExecutor(MIRRORS) as threads:
        fetched = list(threads.map(lambda it: it.fetch(*large, timeout=130), machines))
    copies, right = (link.carried - before) / FILE_BYTES, sum(it.right for it in fetched)
    figure = (
        f"{right} of {MIRRORS} machines got the files in {time.monotonic() - began:.0f} s (exits "
        f"{sorted({it.code for it in fetched})}),"
        f" and the link carried {copies:.1f} times their size"
    )
    require(right == MIRRORS and copies < 1.8, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
