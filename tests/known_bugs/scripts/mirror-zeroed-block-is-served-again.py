"""Holds if a mirror repairs a popular small file after one block of its disk has gone to zeros
(FLT-8, P5).

A pack holds files as ready frames, and a mirror keeps views of those that it has sent, which it
never checks again. If the block has a frame's header, the client cannot parse the answer. It
asks for a recheck only after a wrong hash, so today it never does, and every try breaks off at
the same place. So the file is refused until the scrub gets there, at 16 MB a second. Control:
after a block in the middle of a file has gone to zeros, the same fetch works.
"""

from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wheel

BLOCK = 4096


def check(lab: Lab) -> str:
    packages = [wheel(lab.folder(), f"popular{n}", "1.0", padding=30_000) for n in range(10)]
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(*packages)

        def fetch_after_damage(package, offset: int):
            for _ in range(3):
                cluster.client().fetch(*packages).delivered("cannot judge: a fetch before the damage")
            pack = next(it for it in cluster.mirrors[0].dir.rglob("*.pack") if package.data in it.read_bytes())
            with pack.open("r+b") as file:
                file.seek((file.read().index(package.data) + offset) // BLOCK * BLOCK)
                file.write(bytes(BLOCK))
            return cluster.client().fetch(package)

        fetch_after_damage(packages[2], 15_000).delivered("cannot judge: damage within a file")
        fetched = fetch_after_damage(packages[6], -5)
    print(fetched.result.text[:700])
    figure = f"with one zeroed block that has a header, a fetch exits {fetched.code} after {fetched.result.seconds:.0f} s"
    require(fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
