"""`keel check` should not exit 0 for revoked bytes that it could not compare (CHK-1, CHK-4).

A bad version is locked and installed without keel, the registry takes it down, and its SHA-256 is revoked. With npm's lockfile the check
is incomplete, exit 1. With pnpm's it exits 0, and says that the registry is no upstream, though it is. A Python environment that has the
wheel gets a plain all-clear, with nothing named as skipped.
Cause: LockedFiles.tie (agent/locked_files.py) tests `pin.by_default` without `is_public`, so any `registry=` in an .npmrc excuses
an unlisted version. Judge.with_listed_versions notes nothing for an installed version that upstream no longer has.
Control: the same three, while upstream still has the version, exit 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import add, any_wheel, npm_package, site, write
from product import require, run_check


def check(lab):
    with site(lab) as here:
        registry, (npm, pnpm, uv) = here.registry, map(here.machine, ("npm", "pnpm", "uv"))

        def codes(name, taken_down):
            good = npm_package(lab.folder(), name, "1.0.0"), any_wheel(lab.folder(), name, "1.0")
            bad = npm_package(lab.folder(), name, "1.0.1"), any_wheel(lab.folder(), name, "1.1")
            for package in good:
                add(registry, package)
            before = dict(registry.pages)
            for package in bad:
                add(registry, package)
            files, python = (
                {"package.json": {"name": "app", "dependencies": {name: "^1"}}},
                lab.folder("python"),
            )
            uv.plain("uv", "pip", "install", "--target", python, name).ok("cannot judge: uv")
            paths = {
                it: each.lock(write(lab.folder(), files)) / it
                for it, each in (("package-lock.json", npm), ("pnpm-lock.yaml", pnpm))
            }
            if taken_down:
                registry.pages = before
            here.cluster.revoke(*(f"sha256:{it.sha256}" for it in bad))
            results = {
                kind: npm.client.keel("check", it)
                for kind, it in (paths | {"the installed wheel": python}).items()
            }
            print(*(it.text for it in results.values()), sep="")
            return {kind: it.code for kind, it in results.items()}

        control = codes("control", False)
        require({*control.values()} == {3}, f"cannot judge: the control gave {control}")
        faults = [kind for kind, code in codes("lib", True).items() if code == 0]
    require(not faults, f"keel check exited 0 for revoked bytes in {' and '.join(faults)}")
    return "no all-clear for a version that was taken down"


run_check(check)
