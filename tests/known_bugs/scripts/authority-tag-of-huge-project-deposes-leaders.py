"""Holds if a publish with `--tag` to a project of 150,000 nightly versions is saved without one
election after another (CMD-1).

Three replicas, and nothing fails. Today the leader reads the whole project in one step, to find
the implied `latest`. That takes longer than a leader may be silent, so it is deposed. The
command sends the write to the next one, which does the same. So the write is not saved, and the
cluster has an election every few seconds for as long as the command tries.
Control: a publish to that project without a tag, and one with a tag to a small project, are
saved by one leader. It needs over two minutes.
"""

import threading
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, tarball

FILES, SECONDS = 150_000, 40


def build(dist: Path, minor: int) -> None:
    for patch in range(100):
        tarball(dist, "nightly", f"1.0.0-nightly.2026.{minor // 28 % 12 + 1}.{minor % 28 + 1}.{minor}.{patch}")


def check(lab: Lab) -> str:
    dist, folder = lab.folder("dist"), lab.folder()
    with ProcessPoolExecutor(6) as pool:
        list(pool.map(partial(build, dist), range(FILES // 100)))
    with Site(lab, authorities=3, mirrors=1, max_age=30, arguments=["--signers", 0]) as site:

        def elections() -> int:
            return sum((site.dir / "logs" / f"{it.name}.log").read_text().count("now leader") for it in site.authorities)

        site.admin.keel("publish", dist, "--timeout", 120, timeout=500).ok("cannot judge: publishing")
        time.sleep(2)
        require(before := elections(), "cannot judge: the logs name no leader")
        site.publish(tarball(folder, "nightly", "2.0.0"))
        site.admin.keel("publish", tarball(folder, "small", "1.0.0").path, "--tag", "next").ok("cannot judge: a small project")
        require(elections() == before, "cannot judge: the leader changes anyway")
        oldest, done = [0.0], threading.Event()

        def watch() -> None:
            while not done.wait(0.5):
                if dated := site.status_of(site.mirrors[0]).get("dated"):
                    oldest[0] = max(oldest[0], time.time() - dated / 1000)

        threading.Thread(target=watch, daemon=True).start()
        tagged = site.admin.keel("publish", tarball(folder, "nightly", "3.0.0").path, "--tag", "next", timeout=SECONDS)
        done.set()
        print(tagged.text.strip())
        count = elections() - before
    figure = (f"a publish with a tag {'is saved' if tagged.code == 0 else 'is not saved'}"
 f" after {tagged.seconds:.0f} s and {count} elections;"
              f" the mirror's beat got {oldest[0]:.0f} s old")  # fmt: skip
    require(tagged.code == 0 and count < 2, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
