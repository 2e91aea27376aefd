"""Damage to a blob index is repaired from the packs, and costs no file (FLT-8, P2).

A plain file of 64-bit little-endian numbers, whose last is 66, is published. The only replica is stopped, and one bit of its
blob store's small `state` file flips, so that it rebuilds the index at its start. The packs are sound.
Right: the file is delivered. Today the rebuild overwrites its bytes with zeros, and `keel fetch` exits 6 for good.
Cause: `rebuild._jumped_over` takes the content's last bytes, "B" and zeros, for a header that a flipped length has
jumped over. `index_pack` then wipes the sound record as a gap, without asking whether the catalog names its digest.
Control: the same with 67 as the last number.
"""

import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site
from product import require


def trial(lab, last):
    content = struct.pack("<1001q", *range(1000, 2000), last)
    with Site(lab, mirrors=1, max_age=30, arguments=["--signers", 0]) as site:
        replica, mirror = site.authorities[0], site.mirrors[0]
        mirror.kill()  # so that it has no copy
        for name, data in (("first", b"text"), ("table", content)):
            (path := lab.folder() / "data.bin").write_bytes(data)
            site.admin.keel("publish", "--as", f"pkg:generic/{name}@1", path).ok(
                "cannot judge: a publish"
            )
        replica.kill()

        def is_on_disk():
            return any(content in it.read_bytes() for it in replica.dir.glob("blobs/*.pack"))

        require(is_on_disk(), "cannot judge: the file is in no pack")
        state = bytearray((replica.dir / "blobs/state").read_bytes())
        state[-1] ^= 1
        (replica.dir / "blobs/state").write_bytes(state)
        for node in (replica, mirror):
            node.start()
            node.wait_healthy()
        code = (
            site.client()
            .keel("fetch", "pkg:generic/table@1", "--to", lab.folder(), "--timeout", 8)
            .code
        )
        return code, is_on_disk()


def check(lab):
    require(trial(lab, 67) == (0, True), "cannot judge: the control")
    code, is_kept = trial(lab, 66)
    figure = f"after the index was rebuilt, keel fetch exits {code}, and the sound bytes are {'kept' if is_kept else 'erased'}"
    require(code == 0, figure)
    return figure


run(check)
