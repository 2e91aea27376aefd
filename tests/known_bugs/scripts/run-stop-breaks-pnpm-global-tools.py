"""Holds if a tool from `keel run -- pnpm add --global` still runs after an unrelated package is
revoked.

docs/installers.md: "Code that is already installed keeps running". By default pnpm 12 keeps
global packages in the folder `links` of its store, which under keel is the vetted one. Today a
stop of any npm package that this machine has had erases that folder, so every global tool dies
with MODULE_NOT_FOUND. So does each project with `enableGlobalVirtualStore`.
Controls: both run before the revocation, and a project with pnpm's defaults does afterwards.
"""

import time

from lib.install_kit import npm_package, verdict, write
from lib.product import Lab, require, run_check
from lib.reportkit import Plain, site


def check(lab: Lab) -> str:
    plain, commands = Plain(lab), {"tool": "cli.js"}
    tool = npm_package(lab.folder(), "tool", files={"cli.js": "#!/usr/bin/env node\nconsole.log('it works')\n"}, bin=commands)
    plain.add_npm(tool.name, tool.version, data=tool.data, bin=commands)
    plain.add_npm("unrelated", "1.0.0")
    with site(lab, plain=plain, max_age=10) as here:
        machine, home = here.machine, lab.folder("pnpm")
        env = {"PNPM_HOME": str(home), "pnpm_config_registry": plain.npm}
        env["PATH"] = f"{home}/bin:{home}:{here.paths['pnpm']}:{machine.env['PATH']}"
        here.run("pnpm", "add", "--global", "tool", env=env).ok("cannot judge: the global install")
        programs = {"a global tool": "tool"}
        for name, settings in {"control": "", "a project that links": "enableGlobalVirtualStore: true\n"}.items():
            project = write(here.project("pnpm", {"tool": "1.0.0"}), {"pnpm-workspace.yaml": settings})
            here.run("pnpm", "install", cwd=project, env=env).ok("cannot judge: the project's install")
            programs[name] = f"{project}/node_modules/.bin/tool"
        here.js("npm", {"unrelated": "1.0.0"})[0].ok("cannot judge: another project's install")

        def broken() -> list[str]:
            return [name for name, it in programs.items() if "it works" not in machine.plain("sh", "-c", it, env=env).out]

        require(not broken(), "cannot judge: a tool does not run before the revocation")
        here.cluster.revoke("pkg:npm/unrelated@1.0.0")
        time.sleep(here.cluster.max_age)
        require("control" not in (faults := broken()), "cannot judge: an ordinary project is broken too")
    return verdict(faults, 2, "installed programs are broken by an unrelated revocation")


run_check(check)
