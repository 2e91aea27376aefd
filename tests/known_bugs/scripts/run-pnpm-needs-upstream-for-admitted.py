"""Holds if pnpm 12 installs a lockfile's admitted files under `keel run` while intake is down.

docs/intake.md: "An admitted file installs while upstream and intake are both down." The lockfile
also names an optional package for macOS, as nearly every one does. `keel install` has admitted
all that this platform needs, and never asked about that one. pnpm 12 wants the listing of every
locked package, and gets status 503 for it. So today the install fails, after a minute even
without retries, though it needs no file of that package.
Control: in the same outage, a lockfile without such a package installs, and `keel install`
installs both.
"""

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    folder = lab.folder()
    plain, tool = npm_package(folder, "plain"), npm_package(folder, "tool", optionalDependencies={"tool-darwin": "1.0.0"})
    with site(lab, plain, tool, npm_package(folder, "tool-darwin", os=["darwin"])) as here:
        first, locked = here.machine("pnpm"), {}
        for package in (plain, tool):
            project = first.lock(write(lab.folder("project"), {"package.json": {"dependencies": {package.name: "1"}}}))
            first.install(project).ok("cannot judge: the first install")
            locked[package] = {it: (project / it).read_text() for it in ("package.json", "pnpm-lock.yaml")}
        here.cluster.having("intake")[0].kill()

        def installs(package, *command: str):
            machine, project = here.machine("pnpm", pnpm_config_fetch_retries="0"), write(lab.folder("project"), locked[package])
            result = machine.client.keel(*command, cwd=project)
            return result, not result.code and package.installed_in(project)

        pnpm = "run", "--", "pnpm", "install", "--frozen-lockfile"
        require(installs(plain, *pnpm)[1], "cannot judge: pnpm installs nothing in the outage")
        require(installs(tool, "install")[1], "cannot judge: keel install fails in the outage")
        result, is_installed = installs(tool, *pnpm)
        print(result.text.strip())
    figure = f"{int(not is_installed)} of 1 installs of admitted files fail while intake is down (exit {result.code})"
    require(is_installed, figure)
    return figure


run_check(check)
