"""Holds if `keel run` refuses a tree with a revoked package by the lockfile that the installer
uses, wherever that is.

Today keel reads another one or none, and the installer says "up to date", with exit 0 and the
revoked code in place:
- in a member of a workspace whose pattern has braces, such as `{apps,packages}/*`, where keel
  does not find the root;
- with pnpm's setting `lockfileDir`;
- where an old npm-shrinkwrap.json lies beside package-lock.json, since npm 12 reads only the
  second. The matrix says "refused" for "An existing node_modules, with a lockfile".
Control: in a member of a workspace with the pattern `apps/*`, both npm and pnpm are refused.
"""

import time

from lib.install_kit import write
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import Plain, said, site


def workspace(pattern: str, settings: str = "") -> dict:
    return {
        "package.json": {"name": "app", "workspaces": [pattern]},
        "pnpm-workspace.yaml": f'packages: ["{pattern}"]\n{settings}',
        "apps/web/package.json": {"name": "web", "dependencies": {"bad": "1.0.0"}},
        "apps/docs/package.json": {"name": "docs"},
    }


# Each has the installer, the project's files, and the folder of the second install.
CONTROLS = {f"{tool}, apps/*": (tool, workspace("apps/*"), "apps/docs") for tool in ("npm", "pnpm")}
CASES = {
    "npm, braces": ("npm", workspace("{apps,packages}/*"), "apps/web"),
    "pnpm, braces": ("pnpm", workspace("{apps,packages}/*"), "apps/docs"),
    "pnpm, lockfileDir": ("pnpm", workspace("apps/*", "lockfileDir: locks\n"), "."),
    "npm, an old shrinkwrap": ("npm", workspace("apps/*"), "."),
}


def check(lab: Lab) -> str:
    plain = Plain(lab)
    plain.add_npm("bad", "1.0.0")
    with site(lab, plain=plain, max_age=10) as here:
        here.machine.env["pnpm_config_registry"] = plain.npm
        projects = {}
        for name, (tool, files, _) in (CONTROLS | CASES).items():
            projects[name] = write(lab.folder("project"), files)
            here.run(tool, "install", cwd=projects[name]).ok(f"cannot judge: the first install, {name}")
        old = {"name": "app", "lockfileVersion": 3, "packages": {"": {"name": "app"}}}
        write(projects["npm, an old shrinkwrap"], {"npm-shrinkwrap.json": old})
        here.cluster.revoke("pkg:npm/bad@1.0.0")
        time.sleep(here.cluster.max_age)
        for name, (tool, _, folder) in CONTROLS.items():
            here.run(tool, "install", cwd=projects[name] / folder).expect(REVOKED, f"cannot judge: the control {name}")
        passed = []
        for name, (tool, _, folder) in CASES.items():
            result = here.run(tool, "install", cwd=projects[name] / folder)
            loads = here.run("node", "-p", "require('bad')", cwd=projects[name] / "apps/web", keel=False).out.strip()
            print(f"{name}: {said(result, 80)}; loads {loads}")
            passed += [name] * (result.code == 0 and loads == "bad@1.0.0")
    figure = f"{len(passed)} of {len(CASES)} installs exit 0 with the revoked package in the tree: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
