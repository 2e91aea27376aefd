"""Holds if one cold install arrives through a mirror whose own link carries 20 Mbit/s and never
pauses (P5).

One machine fetches 1,000 files of 200 kB, over several connections, from a mirror that has none
of them. Nothing fails. A mirror joins the misses of several requests into one request to its
source, which sends them in order, and has at most four of those open. So today some of the
machine's requests get no byte for 30 s while the others stream. Each has a timeout of its own,
and the whole install is refused.
Control: the same files arrive over such a link when it lies between the machine and a mirror.
"""

import time
from pathlib import Path

from lib.product import Lab, require, run_check, wheel
from lib.time_kit import Bandwidth, Fleet, Wire

FILES, FILE_BYTES, BYTES_A_SECOND = 1000, 200_000, 2_500_000


def check(lab: Lab) -> str:
    fleet = Fleet(lab, 90, {"home": {"authority": 1, "mirror": 1}, "office": {"mirror": 1}})
    _, home, office = fleet.nodes
    link = Bandwidth(BYTES_A_SECOND)
    fleet.route([office], {node.url: Wire(node.url, link) for node in fleet.named("home")})
    fleet.start()
    folder = lab.folder()
    packages = [wheel(folder, f"cold{number}", "1.0", padding=FILE_BYTES) for number in range(FILES)]
    fleet.admin.keel("publish", folder).ok("cannot judge: keel publish")
    time.sleep(3)
    fetched, carried = fleet.client(office).fetch(*packages, timeout=300), link.carried
    office.kill()
    fleet.client(Wire(home.url, Bandwidth(BYTES_A_SECOND))).fetch(*packages, timeout=300).delivered("cannot judge: the control")
    print(fetched.result.text[:250])
    figure = (
        f"the install exits {fetched.code} after {fetched.result.seconds:.0f} s, in which the link carried {carried / 1e6:.0f} MB"
    )
    require(fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
