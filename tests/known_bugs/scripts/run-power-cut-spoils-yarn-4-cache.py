"""After a power cut, keel's private cache should not fail Yarn 4's installs for good (P5, MORE-3).

The trigger: a zip that Yarn 4 has just cached is empty when the next agent starts, as a power cut leaves an unsynced file.
Every install of that package then exits 1, in any project.
The cause: `agent/cache_damage.py` checks the files of Yarn 1, pnpm and Bun, but not Yarn 4's zips.
Control: after a restart of the agent with the zip whole, the install works.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show
from install_kit import npm_package, write
from product import require, run_check
from run_kit import js_project


def check(lab):
    with bench(lab, good := npm_package(lab.folder(), "good")) as here:
        machine = here.machine()

        def install():
            project = write(
                js_project(lab, good),
                {"yarn.lock": "", ".yarnrc.yml": "nodeLinker: node-modules\n"},
            )
            result = machine.run("yarn", "install", cwd=project)
            machine.stop_agent()
            return result

        install().ok("cannot judge: the first install")
        install().ok("cannot judge: the control")
        zips = [*machine.keel_home.glob("run/caches/**/good-*.zip")]
        require(zips, "cannot judge: no zip is cached")
        for each in zips:
            each.write_bytes(b"")
        codes = [show("after the cut", install(), 12).code for _ in range(2)]
    require(not any(codes), f"two installs after the cut exit {codes}")
    return "the cache heals"


run_check(check, setup=False, limit=175)
