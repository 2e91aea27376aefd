"""A mirror whose disk is full must relay files in bounded memory, however much its clients ask for.

Eight machines on slow links each fetch the same 100 MB of small files. With nowhere to store
them, the mirror today pulls every miss at full speed into queues without a limit, between its
processes too: each install costs its whole size, and the memory is not given back afterwards.
Control: the same installs of other files, with room on the disk.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from lib.product import Answer, Cluster, Lab, Node, Proxy, require, run_check, wheel

MACHINES, FILES, FILE_BYTES, ALLOWED_MB = 8, 200, 500_000, 250


class SlowLink(Proxy):
    def answer(self, request):
        def paced(chunks):
            for chunk in chunks:
                yield chunk
                time.sleep(len(chunk) / 200_000)

        answer = super().answer(request)
        return Answer(answer.status, answer.headers, paced(answer.chunks))


def megabytes(node: Node) -> int:
    texts = (Path(f"/proc/{pid}/status").read_text() for pid in node.processes())
    return sum(int(size) for text in texts for size in re.findall(r"RssAnon:\s+(\d+)", text)) >> 10


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, max_age=90, arguments=["--workers", 2]) as cluster:
        mirror = cluster.mirrors[0]
        link = SlowLink(lab, mirror)

        def growth(name: str) -> tuple[int, int]:
            """At its peak, and 10 s after the machines have left."""
            files = [wheel(lab.folder(), f"{name}{n}", "1.0", padding=FILE_BYTES) for n in range(FILES)]
            cluster.publish(*files)
            time.sleep(2)
            before, peak, running = megabytes(mirror), 0, []
            for _ in range(MACHINES):
                command = [lab.keel, "fetch", *(it.purl for it in files), "--to", lab.folder(), "--timeout", "300"]
                quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
                running.append(subprocess.Popen(command, env=cluster.client(link.url).env, **quiet))
                time.sleep(3)
                peak = max(peak, megabytes(mirror))
            require(not any(it.poll() for it in running), "cannot judge: a slow fetch failed")
            for process in running:
                process.kill()
                process.wait()
            time.sleep(10)
            left = megabytes(mirror) - before
            cluster.client().fetch(*files[:20]).delivered("a fetch afterwards")
            return peak - before, left

        mirror.kill()
        lab.sh("mount", "-t", "tmpfs", "-o", "size=400m", "small", mirror.dir).ok("cannot judge: mount")
        try:
            mirror.start()
            mirror.wait_healthy()
            roomy, _ = growth("roomy")
            require(roomy < ALLOWED_MB, f"cannot judge: with room on its disk it grew by {roomy} MB")
            filler = subprocess.Popen(["sh", "-c", 'while :; do cat /dev/zero >> "$0"; sleep 0.05; done', mirror.dir / "filler"],
                                      stderr=subprocess.DEVNULL)  # fmt: skip
            try:
                peak, left = growth("full")
            finally:
                filler.kill()
        finally:
            lab.sh("umount", "--lazy", mirror.dir)
    figure = (f"{MACHINES} slow installs of {FILES * FILE_BYTES // 10**6} MB:"
 f" the mirror grows by {roomy} MB with room on its disk,"
              f" and by {peak} MB without, of which {left} MB stay")  # fmt: skip
    require(peak < ALLOWED_MB, figure)
    return figure


if not os.environ.get("IN_OWN_NAMESPACE"):  # so that the small disk is seen by this script alone
    os.environ["IN_OWN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_check(check, setup=not os.path.exists(".venv/bin/keel"))
