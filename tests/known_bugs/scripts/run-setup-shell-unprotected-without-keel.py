"""A shell that `keel setup` has prepared should install no revoked package when keel cannot start (P3, SETUP-2, SETUP-4).

keel's environment has been moved or deleted, or its Python has gone with an upgrade. A new shell prints one line and goes on without
proxy, shims or library, so `npm install` takes the revoked package straight from its registry, with exit 0. The same shell fails
closed if only the agent cannot start.
Cause: the line of `command` (run/profiles.py) falls back on `echo false`, which stops only a shell under `set -e`. The variables that
close a shell (`closed`, run/without_agent.py) are printed by the very Python that is missing.
Control: while keel is there, the install is refused.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from product import REASON, Cluster, StaticRegistry, require, run_check, tarball
from web2_kit import copy_of_keel


def check(lab):
    registry = StaticRegistry(lab, [bad := tarball(lab.folder(), "bad", "1.0.0")])
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"npm={registry.npm}"]) as cluster:
        cluster.client().fetch(bad).delivered("cannot judge: a first fetch")
        cluster.revoke(bad)
        (machine := cluster.client()).default_registry(registry)
        keel = copy_of_keel(lab, folder := lab.folder() / "keel")
        machine.plain(*keel, "setup", "--yes").ok("cannot judge: keel setup")
        time.sleep(cluster.max_age)

        def install():
            ((project := lab.folder("project")) / "package.json").write_text("{}")
            result = machine.plain("bash", "-ic", "npm install bad@1.0.0", cwd=project, timeout=40)
            print(f"exit {result.code}: {result.text[-400:]}")
            machine.keel("agent", "--stop")
            return result, bad.installed_in(project)

        result, installed = install()
        require(
            REASON in result.text and not installed, "cannot judge: the control was not refused"
        )
        faults = []
        for what, path in {
            "keel's folder has moved": folder,
            "its Python has gone": folder / "bin/python",
        }.items():
            path.rename(away := path.with_name("away"))
            result, installed = install()
            faults += [f"{what} (exit {result.code})"] * installed
            away.rename(path)
    return verdict(faults, 2, "new shells install the revoked package")


run_check(check, setup=not Path(".venv/bin/keel").exists())
