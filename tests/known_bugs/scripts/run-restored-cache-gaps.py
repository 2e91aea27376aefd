"""A private cache that has an npm package which keel did not bring should start anew (P1, RUN-16).

The trigger: a script restores a cache of Yarn 1's, made without keel, into `$XDG_CACHE_HOME`, and starts Yarn by its path. It installs a
package that the catalog lacks, exit 0.
The cause: that cache lies with those of unknown programs, which `agent/restores.py` does not compare, while `DownloadVetting.is_due`
passes over all that is in a private folder.
Control: restored into a folder of the script's own, it is refused.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_tarball, script, show
from install_kit import add
from product import StaticRegistry, require, run_check
from run_kit import js_project


def check(lab):
    add(own := StaticRegistry(lab), stranger := loud_tarball(lab, "stranger"))
    project, saved = js_project(lab, stranger), lab.folder()
    with bench(lab) as here:
        (machine := here.machine(yarn="yarn1")).default_registry(own)
        machine.plain("yarn", "install", cwd=project, env={"XDG_CACHE_HOME": str(saved)}).ok(
            "cannot judge: Yarn without keel"
        )

        def job(label, first):
            steps = f'rm -rf node_modules; {first} mkdir -p "$XDG_CACHE_HOME"; cp -r {saved}/. "$XDG_CACHE_HOME"; $TOOLS/yarn install --offline'
            return show(label, script(machine, steps, project)).code

        require(
            job("control", f"export XDG_CACHE_HOME={lab.folder()};"),
            "cannot judge: the control was not refused",
        )
        code = job("keel's own folder", "")
    require(
        not stranger.installed_in(project),
        f"Yarn installed a package that the catalog lacks, exit {code}",
    )
    return f"exit {code}"


run_check(check, setup=False, limit=175)
