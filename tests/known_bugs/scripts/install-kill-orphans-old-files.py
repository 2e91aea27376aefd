"""Holds if running `keel install` again after a kill gives the same environment as an install that
was not killed.

A project upgrades twenty packages, one of them away from a revoked release that has a .pth file,
and drops another. keel is killed as soon as the first old .dist-info has gone. Today it deletes
every old RECORD before any file that they list, so the next run cannot know those files: it
exits 0, and the revoked release's .pth still runs at each start of Python, where no `keel check`
sees it. The kill is tried up to five times, until it lands inside the change.
Control: without the kill, the old files go.
"""

import os
import signal
import subprocess
from pathlib import Path

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check

NAMES = [f"lib{number:02}" for number in range(20)]


def listing(project: Path) -> set[str]:
    (folder,) = project.glob(".venv/lib/*/site-packages")
    return {str(it.relative_to(folder)) for it in folder.rglob("*") if it.is_file() and it.suffix != ".pyc"}


def check(lab: Lab) -> str:
    folder = lab.folder()
    bad = any_wheel(folder, "aaa", "1.0", {"aaa.pth": "import sys; sys.revoked_code_ran = True\n"})
    wheels = [bad, any_wheel(folder, "aaa", "2.0"), any_wheel(folder, "dropped")]
    wheels += [any_wheel(folder, it, "1.0", {f"{it}/old.py": ""}) for it in NAMES]
    wheels += [any_wheel(folder, it, "2.0") for it in NAMES]
    with site(lab, *wheels) as here:
        machine = here.machine("uv")

        def locked(version: str, *more: str) -> dict[str, str]:
            needs = pyproject(*(f"{it}=={version}" for it in ("aaa", *NAMES)), *more)
            project = machine.lock(write(lab.folder("lock"), {"pyproject.toml": needs}))
            return {name: (project / name).read_text() for name in ("pyproject.toml", "uv.lock")}

        before, after = locked("1.0", "dropped"), locked("2.0")
        control, *projects = (write(lab.folder("project"), before) for _ in range(6))
        for project in (control, *projects):
            machine.install(project, "--no-agent").ok("cannot judge: the first install")
            write(project, after)
        here.cluster.revoke(bad)
        machine.install(control, "--no-agent").ok("cannot judge: the upgrade")
        wanted, kills = listing(control), 0
        require("aaa.pth" not in wanted, "cannot judge: the old files stay without a kill too")
        for project in projects:
            (info,) = project.glob(".venv/lib/*/site-packages/aaa-1.0.dist-info")
            command = [lab.keel, "install", "--no-agent"]
            process = subprocess.Popen(command, cwd=project, env=machine.client.env, start_new_session=True)
            while os.path.exists(info) and process.poll() is None:
                pass
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            kills += process.wait() == -signal.SIGKILL
            print(machine.install(project, "--no-agent").ok("the run after the kill").text.strip()[-200:])
            if differing := sorted(listing(project) ^ wanted):
                ran = machine.python(project, "import sys; print(hasattr(sys, 'revoked_code_ran'))")
                print(machine.client.keel("check", ".", cwd=project).text.strip())
                require(False, f"after a kill, the next run exits 0 with {len(differing)} stale files, such as"
                        f" {differing[:3]}; the revoked code runs: {ran}")  # fmt: skip
        require(kills, "cannot judge: no kill came in time")
    return f"the environment is right after each of {kills} kills"


run_check(check)
