"""Damage is found and repaired (FLT-8): a replica copies a damaged catalog again from the others.

Revocations make the catalog larger than 256 MiB. One of three replicas is stopped, and the few pages of its catalog that
hold 300 wheels are zeroed. It is then started, up to three times.
Right: it sets the catalog aside, and serves again. Today every start ends at once in a traceback.
Cause: `CatalogWriter.open` audits a large catalog first only after a crash that `faulthandler` has noted. The settings
that a replica reads as it starts raise `lmdb.CorruptedError`, which nothing catches or notes. A mirror does catch it.
Control: the same damage to the catalog while it is small is repaired.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site
from product import require, wheel

PAGE, LEAF = 4096, b"\2\0"


def check(lab):
    with Site(lab, authorities=3, mirrors=1, max_age=90, arguments=["--signers", 0]) as site:
        replica = site.authorities[2]
        data = replica.dir / "catalog/current/data.mdb"
        site.publish(*(wheel(lab.folder(), f"p{number}", "1.0") for number in range(300)))
        site.mirrors[0].kill()

        def survives():
            site.await_version(site.status_of(site.leader())["version"], [replica], 60)
            replica.kill()
            with data.open("r+b") as file:
                for at in range(0, data.stat().st_size, PAGE):
                    page = os.pread(file.fileno(), PAGE, at)
                    if page[10:12] == LEAF and b"py3-none-any" in page:
                        os.pwrite(file.fileno(), bytes(PAGE), at)
            for _ in range(3):
                replica.start()
                within(80, lambda: replica.healthy() or not replica.processes())
                if replica.processes():
                    return replica.healthy()
            print(max(lab.tmp.glob("restarted-*/log"), key=os.path.getmtime).read_text()[-1800:])
            return False

        require(survives(), "cannot judge: the small catalog was not repaired")
        while data.stat().st_size <= 256 << 20:
            (listed := lab.folder() / "list").write_text(
                "".join(f"sha256:{os.urandom(32).hex()}\n" for _ in range(20000))
            )
            site.admin.keel("revoke", "--from", listed, "--yes", "--reason", "x" * 1000).ok(
                "cannot judge: a revocation"
            )
        size = data.stat().st_size >> 20
        require(
            survives(),
            f"with a damaged catalog of {size} MiB, the replica does not serve after three starts",
        )
    return f"a catalog of {size} MiB was repaired"


run(check)
