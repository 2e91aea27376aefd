"""Holds if a cache that CI restores to `pnpm store path` or `yarn cache dir` gives no revoked
package.

CI's cache steps ask the installer for that folder, save it, and unpack it there on the next
runner. Under keel it is inside the vetted folder, whose record on the new runner knows nothing
of what was unpacked. So no stop erases it. Today a command that is not judged by its lockfile
installs the revoked package from there, and exits 0.
Control: on a fresh runner without the restored cache, the same command does not install it.
"""

import shutil
from pathlib import Path

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball
from lib.run_kit import fresh_checkout, js_project, machine, programs, revoke

CASES = {"pnpm": ("store path", "add other@1.0.0"), "yarn": ("cache dir", "upgrade other")}


def check(lab: Lab) -> str:
    bad, other = (tarball(lab.folder(), name, "1.0.0") for name in ("bad", "other"))
    registry, tools = StaticRegistry(lab, [bad, other]), programs(lab, pnpm="pnpm", yarn="yarn1")
    jobs, got = {}, []
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad, other)

        def cache_of(client, name: str) -> str:
            return client.run(name, *CASES[name][0].split()).ok("cannot judge: its cache").out.strip()

        for name in CASES:
            client, project = machine(cluster, registry, tools), js_project(lab, bad, other)
            (project / "pnpm-workspace.yaml").write_text("minimumReleaseAge: 0\n")
            client.run(name, "install", cwd=project).ok("cannot judge: the first job")
            fresh_checkout(project)
            if Path(folder := cache_of(client, name)).exists():
                shutil.copytree(folder, saved := lab.folder("saved"), symlinks=True, dirs_exist_ok=True)
                jobs[name] = project, saved
        revoke(cluster, bad)
        for name, (original, saved) in jobs.items():
            for restored in (False, True):
                client = machine(cluster, registry, tools)
                shutil.copytree(original, project := lab.folder("checkout"), dirs_exist_ok=True)
                if restored:
                    shutil.copytree(saved, cache_of(client, name), symlinks=True, dirs_exist_ok=True)
                result = client.run(name, *CASES[name][1].split(), cwd=project)
                print(name, "restored:", restored, "exit", result.code)
                if bad.installed_in(project):
                    require(restored, f"cannot judge: {name} installed it without the cache too")
                    got.append(name)
    figure = f"{len(got)} of 2 installers took a revoked package from a restored cache {got}"
    require(not got, figure)
    return figure


run_check(check)
