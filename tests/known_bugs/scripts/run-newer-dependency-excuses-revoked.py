"""Holds if `keel run -- npm install` refuses a revoked package in node_modules, also when the
project has a newer one too.

The project needs dep ^2, and one of its dependencies needs dep ^1, as is usual for chalk, debug
or ms. dep 1.0.0 is revoked. Today keel sees that package.json excludes that version, takes it
for an edit that will replace it, and lets the installer start. Nothing was edited, so npm, pnpm
and Yarn 1 say "up to date" and exit 0, and the revoked code loads. The matrix says "refused" for
"An existing node_modules, with a lockfile". Control: without the newer one, each refuses.
"""

import time
from pathlib import Path

from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import Plain, said, site

TOOLS = ("npm", "pnpm", "pnpm10", "yarn1")
LOADED = "console.log(require(require.resolve('dep', {paths: [require('fs').realpathSync('node_modules/mid')]})))"


def check(lab: Lab) -> str:
    plain = Plain(lab)
    plain.add_npm("dep", "1.0.0")
    plain.add_npm("dep", "2.0.0")
    plain.add_npm("mid", "1.0.0", dependencies={"dep": "^1.0.0"})
    with site(lab, plain=plain, max_age=10) as here:

        def installed(tool: str, dependencies: dict) -> Path:
            result, folder = here.js(tool, dependencies)
            result.ok(f"cannot judge: the first install by {tool}")
            return folder

        projects = {it: (installed(it, {"mid": "1.0.0"}), installed(it, {"mid": "1.0.0", "dep": "^2.0.0"})) for it in TOOLS}
        here.cluster.revoke("pkg:npm/dep@1.0.0")
        time.sleep(here.cluster.max_age)
        passed = []
        for tool, (control, project) in projects.items():
            here.run(tool, "install", cwd=control).expect(REVOKED, f"cannot judge: {tool} without the newer one")
            result = here.run(tool, "install", cwd=project)
            loads = here.run("node", "-e", LOADED, cwd=project, keel=False).out.strip()
            print(f"{tool}: {said(result, 120)}; mid loads {loads}")
            passed += [tool] * (result.code == 0 and loads == "dep@1.0.0")
    figure = f"{len(passed)} of {len(TOOLS)} installers exit 0 with the revoked package in the tree: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
