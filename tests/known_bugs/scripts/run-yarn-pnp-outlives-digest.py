"""GATE-1, STOP-5: With Yarn 4's default Plug'n'Play, a vendored tarball (`file:./victim.tgz`) that is revoked by digest runs under
`keel run -- yarn node`, exit 0, even after `yarn install` has been refused for it.

The cause: Yarn's zip counts only by its own digest and the release that it states. The fix of run-unpacked-copy-outlives-digest
finds the tarball's digest only for folders in node_modules.
Control: with `nodeLinker: node-modules`, the same command exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, ran, show, verdict
from product import run_check
from run_kit import js_project


def check(lab):
    victim, faults, use = loud_tarball(lab), [], ("yarn", "node", "-e", "require('victim')")
    with bench(lab) as here:
        machine, projects = here.machine(), {}
        for linker in ("node-modules", "pnp"):
            project = projects[linker] = js_project(
                lab, dependencies={"victim": "file:./victim.tgz"}
            )
            (project / "victim.tgz").write_bytes(victim.data)
            (project / ".yarnrc.yml").write_text(f"nodeLinker: {linker}\n")
            machine.run("yarn", "install", cwd=project).ok("cannot judge: the install")
        here.revoke(f"sha256:{victim.sha256}")
        control("node-modules", machine.run(*use, cwd=projects["node-modules"]))
        if ran(result := show("pnp", machine.run(*use, cwd=projects["pnp"]))):
            faults.append(f"the revoked code ran, exit {result.code}")
    return verdict(faults, "it did not run")


run_check(check, setup=False, limit=175)
