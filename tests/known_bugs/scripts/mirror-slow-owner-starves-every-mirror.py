"""Holds if one mirror with a bad link does not keep large files from all the others (P5, FLT-5).

One of the home region's mirrors receives only 30 kB a second on each connection, as over a link
that loses packets. The replica, the five other mirrors in three regions, and the machine's links
to all of them are fast. Every mirror fetches a miss through the file's first owner at home, and
leaves a healthy source only after 2 s without progress. So today, for each new file that the
slow one owns, all six send a trickle, and the machine, which has them all, is refused. Control:
with that mirror frozen altogether, new files arrive.
"""

import time
from pathlib import Path

from lib.product import Lab, paused, require, run_check, wheel
from lib.time_kit import Bandwidth, Fleet, Wire

FILES, FILE_BYTES, BYTES_A_SECOND = 12, 5_000_000, 30_000


class EachConnection(Bandwidth):
    def take(self, size: int) -> None:
        if self.rate < 1e9:
            time.sleep(size / self.rate)


def check(lab: Lab) -> str:
    fleet = Fleet(lab, 90, {"home": {"authority": 1, "mirror": 2}, "east": {"mirror": 2}, "west": {"mirror": 2}})
    slow, link = fleet.named("home-mirror")[0], EachConnection(1e9)
    fleet.route([slow], {node.url: Wire(node.url, link) for node in fleet.nodes if node is not slow})
    fleet.start()

    def fetch_new(name: str):
        package = wheel(lab.folder(), name, "1.0", padding=FILE_BYTES)
        fleet.admin.keel("publish", package.path).ok("cannot judge: keel publish")
        return fleet.client().fetch(package)

    with paused(slow):
        for number in range(FILES):
            fetch_new(f"control{number}").delivered("cannot judge: with that mirror frozen")
    time.sleep(5)  # until the others trust it again
    for number in range(FILES):
        fetch_new(f"between{number}").delivered("cannot judge: with all links fast")
    link.rate = BYTES_A_SECOND
    for number in range(FILES):
        if not (fetched := fetch_new(f"wanted{number}")).right:
            break
    print(fetched.result.text[:600])
    figure = (
        f"with one slow mirror of six, new file number {number + 1} exits {fetched.code} after {fetched.result.seconds:.0f} s"
    )
    require(fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
