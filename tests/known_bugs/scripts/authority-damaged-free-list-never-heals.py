"""Holds if a replica and a mirror heal by themselves when a page of a small catalog's free list is
lost.

docs/reliability.md: "Bits flip in a stored file: checksums, audits and the scrub find it, and
other nodes supply a good copy", and a start "audits a catalog of up to 256 MB before using it".
One page of data.mdb is zeroed on one of three replicas and on one of two mirrors, while they are
stopped.

Today the audit only reads the tables, and passes. Every write to the catalog then fails, and
each failure leads to another audit that passes. So neither node ever takes a new version,
whatever the number of restarts, until a person erases its data.
Control: with a zeroed page of the tables, both heal.
"""

import struct
import time

from lib.authority_kit import Site
from lib.product import Lab, Node, require, run_check, wheel

PAGE, FREE_LIST, TABLES, TRANSACTION = 4096, 80, 128, 144  # where LMDB's first two pages name roots


def zero_root(node: Node, which: int) -> None:
    with open(node.dir / "catalog/current/data.mdb", "r+b") as file:
        newest = max((file.read(PAGE) for _ in range(2)), key=lambda it: struct.unpack_from("Q", it, TRANSACTION))
        (root,) = struct.unpack_from("q", newest, which)
        require(root > 1, "cannot judge: there is no such page")
        file.seek(root * PAGE)
        file.write(bytes(PAGE))


def check(lab: Lab) -> str:
    folder = lab.folder()
    with Site(lab, authorities=3, mirrors=2, arguments=["--signers", "0"]) as site:

        def stuck(which: int) -> list[str]:
            for number in range(3):
                site.await_version(site.publish(wheel(folder, f"before{which}", f"1.{number}")), site.nodes)
            victims = [next(it for it in site.authorities if it is not site.leader()), site.mirrors[1]]
            for node in victims:
                node.kill()
                zero_root(node, which)
                node.start()
            version, deadline = site.publish(wheel(folder, f"after{which}", "1.0")), time.monotonic() + 40
            while (
                left := [it for it in victims if site.status_of(it).get("version", 0) < version]
            ) and time.monotonic() < deadline:
                time.sleep(1)
                for node in left:  # as a supervisor would
                    if not node.processes():
                        node.start()
            print(site.admin.keel("status").text)
            return [node.name for node in left]

        require(not stuck(TABLES), "cannot judge: damage to the tables is not healed either")
        left = stuck(FREE_LIST)
    figure = f"{len(left)} of 2 nodes take no new version within 40 s of losing a page of the free list {left}"
    require(not left, figure)
    return figure


run_check(check)
