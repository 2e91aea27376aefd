"""Holds if `keel run -- bun add --global TOOL` does not exit 0 with a revoked dependency of that
tool.

Bun keeps its global packages as a project with a lockfile. Today keel judges nothing of that
project, so installing the tool again keeps the revoked dependency, and says "installed". keel
may refuse, or have it replaced.
Control: a project with the same tool is refused.
"""

import time

from lib.install_kit import write
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import Plain, has, said, site


def check(lab: Lab) -> str:
    plain = Plain(lab)
    plain.add_npm("dep", "1.0.0")
    plain.add_npm("dep", "1.1.0")
    plain.add_npm("tool", "1.0.0", dependencies={"dep": "^1.0.0"})
    with site(lab, plain=plain, max_age=10) as here:
        machine, tools, prefix = here.machine, here.paths["npm"], lab.folder("bun")
        (tools / "bun").symlink_to(next((lab.checkout / ".venv/js/node_modules/@oven").glob("*/bin/bun")))
        machine.env |= {"PATH": f"{tools}:{machine.env['PATH']}", "DO_NOT_TRACK": "1", "BUN_INSTALL": str(prefix)}
        for folder in (machine.home, machine.home / ".config"):
            (folder / ".bunfig.toml").write_text(f'[install]\nregistry = "{plain.npm}"\n')
        project, tree = write(lab.folder("project"), {"package.json": {"name": "app"}}), prefix / "install/global"
        machine.run("bun", "add", "tool", cwd=project).ok("cannot judge: the first install")
        machine.run("bun", "add", "--global", "tool").ok("cannot judge: the first global install")
        require(has(tree, "dep") == "dep@1.1.0", "cannot judge: the global tree is elsewhere")
        here.cluster.revoke("pkg:npm/dep@1.1.0")
        time.sleep(here.cluster.max_age)
        machine.run("bun", "install", cwd=project).expect(REVOKED, "cannot judge: in a project")
        print(said(result := machine.run("bun", "add", "--global", "tool")))
    figure = f"the global install exits {result.code}, and its tree has {has(tree, 'dep')}"
    require(result.code or has(tree, "dep") != "dep@1.1.0", figure + ", which is revoked")
    return figure


run_check(check)
