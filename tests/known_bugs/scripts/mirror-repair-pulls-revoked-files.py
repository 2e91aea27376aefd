"""Holds if a mirror that has seen a revocation takes none of those bytes from a peer that has not
(P4, SCALE-3, STOP-2).

A mirror is copying six large files from its partner, by the repair in the background. The
partner is then cut off from news, and all six are revoked. The mirror passes that on, and
answers 410 for them. But repair checks the catalog once for its whole list, and next only when a
file is complete. So today it goes on with the file in hand, asks for each of the others afresh,
and writes them all to its spool folder before it drops them.
Control: before the revocation it is copying, and at the end it has none of them in its store.
"""

import contextlib
import time
from pathlib import Path

from lib.product import Lab, require, run_check, wait_for, wheel
from lib.time_kit import Bandwidth, Fleet, Wire

FILES, FILE_BYTES, BYTES_A_SECOND, GRACE, WATCHED = 6, 8_000_000, 2_000_000, 2, 30


def check(lab: Lab) -> str:
    packages = [wheel(lab.folder(), f"bad{n}", "1.0", padding=FILE_BYTES) for n in range(FILES)]
    fleet = Fleet(lab, 90, {"home": {"authority": 1, "mirror": 2}})
    replica, partner, mirror = fleet.nodes
    news, link = {node.url: Wire(node.url) for node in (replica, mirror)}, Bandwidth(BYTES_A_SECOND)
    fleet.route([partner], news)
    fleet.route([mirror], {partner.url: Wire(partner.url, link)})
    fleet.start()
    fleet.admin.keel("publish", *(it.path for it in packages)).ok("cannot judge: keel publish")
    mirror.pause()  # so that its next round of repair finds them all
    for package in packages:
        wait_for(lambda: partner.get(f"/blobs/sha256/{package.sha256}?direct", 30)[0] == 200, 10, "cannot judge: the partner")
    mirror.resume()

    def spooled() -> dict[str, int]:
        found = {}
        for path in mirror.dir.glob("blobs/spool/*"):
            with contextlib.suppress(OSError):
                found[path.name[:64]] = path.stat().st_size
        return found

    wait_for(spooled, 60, "cannot judge: no repair began")
    for wire in news.values():
        wire.cut()
    fleet.admin.keel("revoke", *(it.purl for it in packages), "--reason", "stolen", "--yes").ok("cannot judge: keel revoke")
    wait_for(lambda: all(mirror.blob(it)[0] == 410 for it in packages), 10, "cannot judge: the mirror did not see it")
    seen = time.monotonic()
    time.sleep(GRACE)
    before, earlier, written, last = link.carried, spooled(), {}, 0.0
    while time.monotonic() < seen + WATCHED:
        if now := spooled():
            written, last = written | now, time.monotonic() - seen
        time.sleep(0.1)
    require(not any(mirror.dir.glob("blobs/large/*/*")), "a revoked file was kept")
    figure = (
        f"from {GRACE} s after its first 410, the mirror took {(link.carried - before) / 1e6:.0f} MB from its peer, began"
        f" {len(written.keys() - earlier.keys())} new downloads of revoked files, and had such bytes on its disk for {last:.0f} s"
    )
    require(not written, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
