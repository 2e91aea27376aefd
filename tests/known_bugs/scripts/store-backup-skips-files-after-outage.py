"""A `keel backup` that exits 0 must have every file, also if the files were out of reach for a
while.

The catalog has 130,000 files. While the backup runs, the replica cannot send bytes for some
seconds, as when it restarts or its stores are down. Today the backup stops noting what it lacks
after 100,000 files, passes over the rest, fetches the noted ones once the outage ends, and exits
0. Exiting non-zero is a fix too.
Control: without the outage, the backup has them all.
"""

import os
import re
import time
from pathlib import Path

from lib.product import Answer, Cluster, Lab, Proxy, require, run_check

FILES, REFUSED, LONGEST_OUTAGE = 130_000, 100_000, 60
PUBLISH = """
import asyncio, sys
from keelmirror.client.writer import Upload, Writer
from keelmirror.config import load_client_config
from keelmirror.verify.leaves import Blob, Entry

def item(n):
    blob = Blob.of(content := b"<saved file %07d>" % n)
    return Upload(Entry("pypi", f"p{n // 50}", f"1.{n}", f"p{n // 50}-1.{n}.tar.gz", blob.digest, blob.size), content)

async def main(count):
    async with Writer(load_client_config(to="write"), 120) as writer:
        for first in range(0, count, 10_000):
            await writer.publish([item(n) for n in range(first, min(first + 10_000, count))])

asyncio.run(main(int(sys.argv[1])))
"""


class Outage(Proxy):
    """Answers 503 to requests for bytes, until so many have been asked for."""

    asked_for: set[bytes] = set()
    began = ended = 0.0

    def answer(self, request):
        if "blob" in request.target and not self.ended:
            self.began = self.began or time.monotonic()
            self.asked_for.update(re.findall(rb"(?s)\xc4\x20(.{32})", request.body))
            if len(self.asked_for) > REFUSED or time.monotonic() > self.began + LONGEST_OUTAGE:
                self.ended = time.monotonic()
            return Answer(503, [("Content-Length", "0")], [])
        return super().answer(request)


def files_in(backup: Path) -> int:
    found = (re.findall(rb"<saved file \d{7}>", it.read_bytes()) for it in backup.rglob("*") if it.is_file())
    return len({each for some in found for each in some})


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        replica, folder = cluster.authorities[0], lab.folder()
        cluster.mirrors[0].kill()  # it has no part in this
        cluster.admin.plain(lab.keel.with_name("python"), "-c", PUBLISH, FILES, timeout=400).ok("cannot judge: publishing")
        config = Path(replica.command[replica.command.index("--config") + 1])
        cluster.admin.keel("backup", folder / "control", "--config", config).ok("cannot judge: a plain backup")
        require(files_in(folder / "control") == FILES, "cannot judge: a plain backup does not show the files")
        outage, through = Outage(lab, replica), config.with_name("through-the-outage.toml")
        through.write_text(config.read_text().replace(replica.url, outage.url))
        made = cluster.admin.keel("backup", folder / "backup", "--config", through, timeout=300)
        print(made.text.strip())
        require(outage.began, "cannot judge: the backup never met the outage")
        lacking = FILES - files_in(folder / "backup")
    seconds = (outage.ended or time.monotonic()) - outage.began
    figure = f"after an outage of {seconds:.0f} s the backup exits {made.code}, and lacks {lacking:,} of {FILES:,} files"
    require(made.code > 0 or (made.code == 0 and not lacking), figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
