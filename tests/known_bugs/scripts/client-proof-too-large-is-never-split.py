"""Holds if pinned requirements install however many versions their projects have together (P5,
SCALE-2).

For a project that is published here, `keel install -r` has all its files proved, up to 1,000
projects in one request. A mirror refuses a proof of over 62 MiB with 413, "ask for less at
once". Today the client never does: it sends the same request to every mirror until its timeout,
and exits 6. With ordinary names that takes about 300,000 files, of the two million that a
catalog is meant for. The names here are long, so that half as many will do.
Control: each half of the same requirements installs.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wheel

PROJECTS, VERSIONS, PREFIX = 100, 1400, "acme-" + "nightly-" * 17


def check(lab: Lab) -> str:
    names = [f"{PREFIX}{number}" for number in range(PROJECTS)]
    with Cluster(lab, mirrors=1, max_age=90) as cluster:

        def publish(some: list[str]) -> None:
            folder = lab.folder()
            for name in some:
                for number in range(VERSIONS):
                    wheel(folder, name, f"1.{number}")
            cluster.admin.keel("publish", folder, "--timeout", 120, timeout=400).ok("cannot judge: keel publish")
            shutil.rmtree(folder)

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(publish, (names[at : at + 5] for at in range(0, PROJECTS, 5))))

        def install(some: list[str]):
            project, spare = lab.folder(), lab.folder()
            pins = (f"{name}==1.7 --hash=sha256:{wheel(spare, name, '1.7').sha256}\n" for name in some)
            (project / "pins.txt").write_text("".join(pins))
            return cluster.client().keel("install", "-r", "pins.txt", "--no-agent", cwd=project, venv=lab.venv(pip=False))

        for half in (names[::2], names[1::2]):
            install(half).ok("cannot judge: half of the pins")
        result = install(names)
    print(result.text[:700])
    figure = f"{PROJECTS} pins of projects with {VERSIONS:,} versions each: exit {result.code} after {result.seconds:.0f} s"
    require(not result.code, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
