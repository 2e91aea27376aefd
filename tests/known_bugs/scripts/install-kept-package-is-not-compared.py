"""Holds if a second `keel install` does not call an npm package verified whose bytes the catalog
has revoked (P1, INS-3).

A machine installs a project from a staging cluster, which has a trial build of acme 1.0.0.
Production has the final build under that version, and has revoked the trial build's digest. The
machine goes back to production's client.toml, and installs again. Today a package that stays is
judged by name and version alone, and the lockfile's SHA-512 is never compared with the catalog's
file. So keel says "Verified", exits 0, and the revoked bytes stay in node_modules.
Control: with node_modules deleted, the same install fails.
"""

import shutil
import time

from lib.install_kit import npm_package, site, write
from lib.product import Cluster, Lab, require, run_check
from lib.reportkit import said


def check(lab: Lab) -> str:
    trial, final = (npm_package(lab.folder(), "acme", files={"build": it}) for it in ("trial", "final"))
    with site(lab, trial) as staging, Cluster(lab, mirrors=1) as production:
        machine = staging.machine()
        project = machine.lock(write(lab.folder("project"), {"package.json": {"dependencies": {"acme": "1.0.0"}}}))
        machine.install(project, "--no-agent").ok("cannot judge: the install from staging")
        production.publish(final)
        production.revoke(f"sha256:{trial.sha256}")
        time.sleep(production.max_age)
        env = {"KEEL_CONFIG": str(production.dir / "client.toml")}
        result = machine.install(project, "--no-agent", env=env)
        stays = [it.read_text() for it in project.glob("node_modules/acme/build")] == ["trial"]
        print(said(result))
        shutil.rmtree(project / "node_modules", ignore_errors=True)
        require(machine.install(project, "--no-agent", env=env).code, "cannot judge: a fresh tree is installed too")
    figure = f"keel install exits {result.code}; the revoked bytes are in the tree: {stays}"
    require(result.code or not stays, figure)
    return figure


run_check(check, setup=False)
