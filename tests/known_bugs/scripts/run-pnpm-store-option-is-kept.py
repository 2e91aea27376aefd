"""Holds if pnpm 10 gets no revoked package from a store that is named by `--store`, the older name
of `--store-dir`.

keel takes only the full name out of the arguments, so today pnpm fills that store, which no stop
reaches. A command that may repair the lockfile, such as `pnpm remove OTHER` in a fresh checkout,
is not judged by it, since "the vetted caches have none" of what is stopped. It installs the
revoked package from that store, with exit 0.
Control: with `--store-dir`, the same steps do not install it.
"""

import shutil
import time

from lib.product import Lab, require, run_check
from lib.reportkit import Plain, has, said, site


def check(lab: Lab) -> str:
    plain = Plain(lab)
    for name in ("bad", "other"):
        plain.add_npm(name, "1.0.0")
    with site(lab, plain=plain, max_age=10) as here:
        projects = {it: here.project("pnpm10", {"bad": "1.0.0", "other": "1.0.0"}) for it in ("--store-dir", "--store")}
        for option, project in projects.items():
            here.run("pnpm10", "install", option, ".store", cwd=project).ok("cannot judge: the first install")
            shutil.rmtree(project / "node_modules")
        here.cluster.revoke("pkg:npm/bad@1.0.0")
        time.sleep(here.cluster.max_age)
        for option, project in projects.items():
            print(f"{option}: {said(here.run('pnpm10', 'remove', 'other', option, '.store', cwd=project), 120)}")
    require(not has(projects["--store-dir"], "bad"), "cannot judge: it is installed with --store-dir too")
    require(not has(projects["--store"], "bad"), "pnpm installs the revoked package from the store that --store names")
    return "the revoked package is not installed"


run_check(check)
