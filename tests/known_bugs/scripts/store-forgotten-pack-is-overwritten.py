"""Holds if one flipped bit in the blob index costs the only replica no file, whatever it then does
to its packs.

The index "can be rebuilt" from the packs. After a kill, SQLite drops in silence all that follows
a damaged frame of its write-ahead log. Today the replica destroys confirmed files in two ways
before its first scrub can notice. If the index has lost a whole pack, the next publish takes
that pack's number again, and cuts the file to nothing. If it has lost only a pack's later rows,
the erasing of old revocations, which every start repeats, cuts them off with no write at all.
Control: with the whole pack lost, no revocation and no publish before the scrub, every file
comes back.
"""

import time
from pathlib import Path

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wait_for, wheel

FILES = 6


def lost_after(lab: Lab, *, revoked_before: bool, publish_after: bool) -> int:
    folder = lab.folder()
    old, later, *packages = (wheel(folder, f"own-{n}", "1.0", padding=3000) for n in range(FILES + 2))
    with Site(lab, mirrors=1, max_age=15, arguments=["--signers", 0]) as site:
        blobs = (replica := site.authorities[0]).dir / "blobs"
        if revoked_before:
            site.publish(old)
            site.revoke(old)
        journal = wait_for(lambda: next(blobs.glob("*.index-wal"), None), 20, "cannot judge: the index has no log")
        time.sleep(2)
        written = journal.stat().st_size
        site.publish(*packages)
        replica.kill()
        content = bytearray(journal.read_bytes())
        require(len(content) > written + 500, "cannot judge: the index's log did not grow")
        content[written + 500] ^= 1
        journal.write_bytes(content)
        site.up()
        if publish_after:
            site.publish(later)
        time.sleep(site.max_age + 4)  # for a scrub
        client = site.client()
        lost = [it for it in packages if not client.fetch(it, patience=2).right]
        on_disk = b"".join(path.read_bytes() for path in blobs.rglob("*") if path.is_file())
        print(
            f"{revoked_before=} {publish_after=}: {len(lost)} lost, "
            f"{sum(it.data not in on_disk for it in packages)} not on the disk"
        )
        return len(lost)


def check(lab: Lab) -> str:
    require(not lost_after(lab, revoked_before=False, publish_after=False), "cannot judge: the scrub brings nothing back")
    reused = lost_after(lab, revoked_before=False, publish_after=True)
    trimmed = lost_after(lab, revoked_before=True, publish_after=False)
    figure = (
        f"after one flipped bit, of {FILES} confirmed files a publish destroys {reused}, and a start with an "
        f"old revocation {trimmed}"
    )
    require(not (reused or trimmed), figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
