"""Holds if one flipped bit in the blob index costs the only replica none of the files that its pack
still has.

The index can be rebuilt from the packs. Its rows stay in SQLite's write-ahead log for up to
150,000 pages, and after a kill or a power cut SQLite drops, in silence, all that follows a
damaged frame. Today the replica then takes the later records in the pack for a killed writer's
leftovers, and cuts them off the file, so confirmed publishes are destroyed for good.
Control: when the whole index is deleted instead, every file comes back.
"""

import time
from collections.abc import Callable
from pathlib import Path

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wheel

FILES = 8


def delete(blobs: Path, _: int) -> None:
    for path in blobs.glob("*.index*"):
        path.unlink()


def flip(blobs: Path, at: int) -> None:
    for path in blobs.glob("*.index-wal"):
        if len(content := bytearray(path.read_bytes())) > at:
            content[at] ^= 1
            path.write_bytes(content)


def lost_after(lab: Lab, damage: Callable[[Path, int], None]) -> tuple[int, int]:
    """How many files cannot be fetched, and how many of those the replica's disk no longer has."""
    folder = lab.folder()
    first, later, *packages = (wheel(folder, f"own-{n}", "1.0", padding=3000) for n in range(FILES + 2))
    with Site(lab, mirrors=1) as cluster:
        blobs = (replica := cluster.authorities[0]).dir / "blobs"
        cluster.publish(first)
        written = sum(path.stat().st_size for path in blobs.glob("*.index-wal"))
        for package in packages:
            cluster.publish(package)
        replica.kill()
        damage(blobs, written + 500)
        cluster.up()
        cluster.publish(later)
        time.sleep(cluster.max_age + 2)  # for a scrub
        client = cluster.client()
        lost = [it for it in packages if not client.fetch(it, patience=2).right]
        print(*(it for it in cluster.admin.keel("status").text.splitlines() if "warning" in it), sep="\n")
        on_disk = b"".join(path.read_bytes() for path in blobs.rglob("*") if path.is_file())
        return len(lost), sum(it.data not in on_disk for it in lost)


def check(lab: Lab) -> str:
    require(not lost_after(lab, delete)[0], "cannot judge: a deleted index is not rebuilt either")
    lost, destroyed = lost_after(lab, flip)
    figure = (
        f"after one flipped bit in the index, {lost} of {FILES} confirmed files cannot be fetched, and the "
        f"replica has cut {destroyed} off its pack"
    )
    require(not lost, figure)
    return figure


run_check(check)
