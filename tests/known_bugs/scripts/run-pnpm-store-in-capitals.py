"""Holds if a pnpm 12 that a script starts by its path gets no revoked package from the store that
PNPM_CONFIG_STORE_DIR names.

spec/installers.md: a native pnpm that is started by its path "is refused if a script has given
it its own cache". pnpm reads its variables in capitals too, and keel looks only at the small
letters. So today that pnpm fills the script's store, which no stop reaches. `pnpm add` may
repair the lockfile and is not judged by it, so it installs the revoked package from there, with
exit 0.
Control: with the variable in small letters, the same steps do not install it.
"""

import shutil
import time

from lib.reportkit import Plain, has, require, run_check, said, site

NAMES = ("pnpm_config_store_dir", "PNPM_CONFIG_STORE_DIR")


def check(lab):
    plain = Plain(lab)
    for name in ("bad", "other"):
        plain.add_npm(name, "1.0.0")
    with site(lab, plain=plain, max_age=10) as here:
        projects = {it: here.project("pnpm", {"bad": "1.0.0", "other": "1.0.0"}) for it in NAMES}

        def pnpm(name: str, words: str) -> None:
            script = f'export PATH="{here.paths["pnpm"]}:$PATH" {name}="$PWD/.store"; pnpm {words}'
            print(f"{name}, pnpm {words}: {said(here.machine.run('bash', '-c', script, cwd=projects[name]), 120)}")

        for name, project in projects.items():
            (project / "pnpm-workspace.yaml").write_text("minimumReleaseAge: 0\nupdateNotifier: false\n")
            here.run("pnpm", "install", "--lockfile-only", cwd=project).ok("cannot judge: locking")
            pnpm(name, "install")
            shutil.rmtree(project / "node_modules", ignore_errors=True)
        here.cluster.revoke("pkg:npm/bad@1.0.0")
        time.sleep(here.cluster.max_age)
        for name in NAMES:
            pnpm(name, "add other@1.0.0")
    small, capitals = (has(projects[it], "bad") for it in NAMES)
    require(not small, "cannot judge: it is installed with the variable in small letters too")
    figure = f"with {NAMES[1]} the revoked package is installed: {bool(capitals)}"
    require(not capitals, figure)
    return figure


run_check(check, setup=False)
