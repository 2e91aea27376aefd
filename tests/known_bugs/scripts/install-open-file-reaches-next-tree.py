"""Holds if a program of a deleted tree cannot change a later project's tree (INS-4).

A package has a data file that it writes to, such as a database or a log. A server of the first
project has it open when that project's folder is cleaned away, as between two jobs on a build
agent. The file is a hard link into the store, whose count of links is now 1. Today the next
project is given that very file, so what the old server writes lands in it.
Control: while the first tree still exists, the same write does not reach the second.
"""

import shutil

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    with site(lab, npm_package(lab.folder(), "needed", files={"data.txt": "as published\n"})) as here:

        def second_tree(deleted: bool) -> str:
            machine, manifest = here.machine(), {"name": "app", "dependencies": {"needed": "1.0.0"}}
            first, second = (machine.lock(write(lab.folder("project"), {"package.json": manifest})) for _ in range(2))
            machine.install(first).ok("cannot judge: the first install")
            with open(first / "node_modules/needed/data.txt", "a") as still_open:
                if deleted:
                    shutil.rmtree(first)
                machine.install(second).ok("cannot judge: the second install")
                still_open.write("from the first project\n")
            return (second / "node_modules/needed/data.txt").read_text()

        require(second_tree(deleted=False) == "as published\n", "cannot judge: it gets there from a tree that exists too")
        found = second_tree(deleted=True)
    require(found == "as published\n", f"the second project's file has what the first one's program wrote: {found!r}")
    return "the second project's file is as published"


run_check(check)
