"""Holds if a scope that is pinned to the team's registry never gets the public namesake, wherever
the pin is written.

spec/intake.md: an index that lacks the name gives "not found for a pinned one", and one that
cannot be reached "a refusal for a pinned one". Today a pin on npm's command line, or under
`registries` in pnpm-workspace.yaml, counts as a mere default, so the install exits 0 with the
stranger's package. Controls: each pin works without keel; one in .npmrc holds.
"""

from pathlib import Path

from lib.intake_kit import Upstream
from lib.product import Lab, require, run_check, tarball
from lib.reportkit import site


def check(lab: Lab) -> str:
    ours, theirs = (tarball(lab.folder(), "@team/auth", it) for it in ("1.0.0", "1.9.9"))
    team = Upstream(lab, ours)
    pins = {
        ".npmrc": ("npm", f"@team:registry={team.npm}\n"),
        "the command line": ("npm", ""),
        "pnpm-workspace.yaml": ("pnpm", f'registries:\n  "@team": {team.npm}\n'),
    }
    with site(lab, plain=Upstream(lab, theirs)) as s:

        def install(where: str, keel: bool = True) -> Path:
            tool, text = pins[where]
            project, machine = s.project(tool, {ours.name: "^1.0.0"}), s.new_machine()
            if text:
                (project / where).write_text(text)
            options = [] if text else [f"--@team:registry={team.npm}"]
            s.run(tool, "install", *options, cwd=project, on=machine, keel=keel, env={"pnpm_config_fetch_retries": "0"})
            machine.stop_agent()
            return project

        require(all(ours.installed_in(install(it, keel=False)) for it in pins), "cannot judge: a pin does not work")
        wrong = []
        for status in (503, 404):
            team.outage = status, {}, b""
            wrong += [(where, status) for where in pins if theirs.installed_in(install(where))]
    require(all(where != ".npmrc" for where, _ in wrong), "a scope that .npmrc pins gets the namesake")
    figure = f"{len(wrong)} of 4 installs of a pinned scope gave the stranger's package: {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
