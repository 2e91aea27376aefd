"""After a power cut, `keel run` must install the published bytes into a new project (P1, MORE-3).

Trigger: an install fills keel's private cache. The power fails before the kernel has written the
new files, which are then empty, as on ext4. Another project then installs the same package.

Cause: the list of what a private cache may hold is synced, and the installer's unpacked files are
not. Unlike uv's, those of pnpm, Bun and Yarn 1 have no seals, so keel vouches for them as before.

Control: the same steps without the cut.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from disk_kit import Disk, cut_power, inodes
from install_kit import npm_package, site, verdict, write
from product import Lab, require, run_check

INSTALLERS = "pnpm", "bun", "yarn"
PROJECT = {"package.json": {"name": "app", "version": "1.0.0", "dependencies": {"valid": "1.0.0"}}}


def check(lab: Lab) -> str:
    disk, faults, modules = Disk(lab), [], lab.checkout / ".venv/js/node_modules"
    with site(lab, package := npm_package(lab.folder(), "valid")) as here:
        settings = {"BUN_CONFIG_REGISTRY": here.registry.npm, "DO_NOT_TRACK": "1", **disk.env}
        for installer, is_cut in ((it, cut) for it in INSTALLERS for cut in (False, True)):
            client = (machine := here.machine("pnpm", **settings)).client
            (machine.tools / "bun").symlink_to(next(modules.glob("@oven/*/bin/bun")))
            (machine.tools / "yarn").symlink_to(modules / "yarn/bin/yarn.js")
            first, second = (write(lab.folder("project"), PROJECT) for _ in "12")
            disk.settle()
            before = inodes(client.keel_home)
            client.run(installer, "install", cwd=first).ok(
                f"cannot judge: {installer}'s first install"
            )
            client.keel("agent", "--stop")
            if is_cut:
                cut_power(disk, before, client.keel_home)
            result, file = (
                client.run(installer, "install", cwd=second),
                second / "node_modules/valid/index.js",
            )
            if result.code or not package.installed_in(second):
                require(
                    is_cut, f"cannot judge: {installer} fails without a cut: {result.text[-200:]}"
                )
                size = f" with an index.js of {file.stat().st_size} bytes" if file.exists() else ""
                faults.append(f"{installer} exits {result.code}{size}")
    return verdict(
        faults, len(INSTALLERS), "installers give a new project no sound package after a power cut"
    )


run_check(check, setup=not Path(".venv/bin/keel").exists())
