"""A replica must not overwrite sound files because the one before them is damaged (P2, FLT-8).

The only replica's blob index loses its newest rows, as when SQLite takes damage in its log for a torn write, and the
header of the first record behind them is zeroed. The later records are sound. Then another file is published.
Right: the later files are still delivered. Today that publish overwrites their only copies.
Cause: `PackFiles.has_tail` looks only at the five bytes after the indexed part, so the rest is not indexed first.
Control: with the rows lost and no header zeroed, the later files are found again.
"""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site, empty
from product import require, wheel


def survives(lab, zeroed):
    folder, later = lab.folder(), wheel(lab.folder(), "later", "1.0", padding=2000)
    (first := lab.folder() / "first.bin").write_bytes(os.urandom(2000))
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        blobs = site.authorities[0].dir / "blobs"
        site.publish(wheel(lab.folder(), "old", "1.0"))
        site.down()
        for path in blobs.glob("*.index*"):
            shutil.copy(path, folder)
        ends = {it: len(it.read_bytes().rstrip(b"\0")) for it in blobs.rglob("*") if it.is_file()}
        require(site.try_up(), "cannot judge: the cluster did not start again")
        site.admin.keel("publish", first, "--as", "pkg:generic/first@1").ok(
            "cannot judge: keel publish"
        )
        site.publish(later)
        site.down()
        for path in blobs.glob("*.index*"):
            path.unlink()
        shutil.copytree(folder, blobs, dirs_exist_ok=True)
        packs = [
            it for it in blobs.rglob("*") if it.is_file() and first.read_bytes() in it.read_bytes()
        ]
        require(len(packs) == 1, "cannot judge: no pack has the file")
        if zeroed:
            with packs[0].open("r+b") as pack:
                pack.seek(pack.read().index(b"B", ends[packs[0]]))
                pack.write(bytes(16))
        empty(site.mirrors[0])  # its cache would hide the loss for a while
        require(site.try_up(), "cannot judge: the cluster did not start on the damaged disk")
        site.publish(wheel(lab.folder(), "new", "1.0", padding=20_000))
        print(site.admin.keel("status").text)
        return site.client().fetch(later, patience=20).right


def check(lab):
    require(survives(lab, False), "cannot judge: the file is lost without the zeroed header too")
    require(survives(lab, True), "a sound file behind a zeroed header was overwritten, and is lost")
    return "the sound file is still delivered"


run(check)
