"""Holds if `keel install`, run again after a power cut, gives a tree whose packages work.

A project gains one dependency, `keel install` exits 0, and the power fails before the kernel has
written the new files, which are then empty. Either keel syncs what it lays, or its next run
notices. Today nothing is synced, and the next run says "checked 2 packages in place" and
"Verified": the package imports, and is empty, until someone deletes the tree.
Control: without the cut, the same steps give a package that works.
"""

from lib.disk_kit import Disk, cut_power, inodes
from lib.install_kit import any_wheel, npm_package, pyproject, site, verdict, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    names, disk, faults = ("first", "added"), Disk(lab), []
    packages = [make(lab.folder(), name, "1.0.0") for name in names for make in (npm_package, any_wheel)]
    with site(lab, *packages) as here:
        for installer in ("npm", "pnpm", "uv"):
            machine, project = here.machine(installer, **disk.env), lab.folder("project")

            def install(*wanted: str) -> None:
                manifest = {"package.json": {"name": "app", "dependencies": dict.fromkeys(wanted, "1.0.0")}}
                machine.lock(write(project, {"pyproject.toml": pyproject(*wanted)} if installer == "uv" else manifest))
                machine.install(project).ok("cannot judge: keel install")

            def version() -> str:
                if installer == "uv":
                    return machine.python(
                        project, "import sys; sys.dont_write_bytecode = True; import added; print(added.VERSION)"
                    )
                return machine.node(project, "require('added').VERSION")

            install("first")
            disk.settle()
            before = inodes(*(places := (project, machine.client.keel_home)))
            install(*names)
            require(version() == "1.0.0", f"cannot judge: {installer}'s tree does not work before the cut")
            machine.client.keel("agent", "--stop")
            print(f"{installer}: {len(cut_power(disk, before, *places))} files were not on disk yet")
            print((again := machine.install(project)).text.strip())
            if again.code or version() != "1.0.0":
                faults.append(f"{installer}: exit {again.code}, and {version()[:60]}")
    return verdict(faults, 3, "trees are still broken after a power cut and another `keel install`")


run_check(check)
