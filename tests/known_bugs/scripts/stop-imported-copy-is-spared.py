"""Holds if a repacked copy of a revoked release is stopped with it, also when `keel import` has brought the copy in.

The old registry lists, as `@acme/lib`, a repacked tarball whose package.json names the public `lib` 1.0.0.
Right: "a stopped version is stopped whatever its bytes, so repacked and patched copies are too". Promise: STOP-6.
Cause: ecosystems/npm/upstream.py, `read_archive`, notes the inner name only `if not remote.internal`.
Control: such a copy that comes from an upstream.
"""

import sys
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import Site, npm_package, verdict, write
from intake_kit import Upstream
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    original, faults = npm_package(lab.folder(), "lib"), []
    control, copy = (
        replace(npm_package(lab.folder(), "lib", files={"NOTE": it}), name=it)
        for it in ("lib-copy", "@acme/lib")
    )
    public, old = (
        Upstream(lab, npm_package(lab.folder(), "ms"), original, control),
        Upstream(lab, copy),
    )
    with Cluster(
        lab, mirrors=1, max_age=30, arguments=["--upstream", f"npm={public.url}"]
    ) as cluster:
        (names := lab.folder() / "names.txt").write_text(copy.name)
        if cluster.admin.keel("import", f"npm={old.url}", "--names", names).code == 1:
            return "the import refuses the copy"
        for it in (original, control, copy):
            cluster.client().fetch(it).result.ok("cannot judge: a fetch before the revocation")
        cluster.revoke(original)
        for it in (control, copy):
            machine, project = (
                Site(lab, cluster, public).machine(),
                write(lab.folder(), {"package.json": {}}),
            )
            codes = {"keel fetch": cluster.client().fetch(it).code}
            codes["keel run -- npm install"] = machine.client.run(
                "npm", "install", it.name, cwd=project
            ).code
            locked = write(lab.folder(), {"package.json": {"dependencies": {it.name: it.version}}})
            machine = Site(lab, cluster, old if it is copy else public).machine()
            codes["keel install"] = machine.install(machine.lock(locked)).code
            print(it.name, codes)
            faults = [f"`{command}` exits 0" for command, code in codes.items() if code == 0]
            require(it is copy or not faults, f"cannot judge: for an upstream's copy, {faults}")
    return verdict(faults, 3, "commands deliver the imported copy of a revoked release")


run_check(check)
