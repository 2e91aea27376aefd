"""Holds if `keel install` lays out what `npm ci` of npm 10 does, when that is the npm on the PATH
(as with Node 20 and 22).

npm 10 keeps a package in the lockfile while it is another's optional peer, such as vite's sass
or ws's bufferutil, and `npm ci` installs it. Today keel applies npm 11's pruning whatever the
version, exits 0, and the package is missing.
Control: npm 10 wrote the lockfile, and its own `npm ci` installs the package.
"""

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    npm10, folder = lab.node_tools("npm@10") / "npm", lab.folder()
    peers = {"peerDependencies": {"styles": "^1"}, "peerDependenciesMeta": {"styles": {"optional": True}}}
    with site(lab, npm_package(folder, "styles"), npm_package(folder, "bundler", **peers)) as here:
        machine = here.machine()
        (machine.tools / "npm").unlink()
        (machine.tools / "npm").symlink_to(npm10)

        def after(install) -> str:
            project = lab.folder("project")
            for needs in ({"bundler": "1", "styles": "1"}, {"bundler": "1"}):
                machine.lock(write(project, {"package.json": {"name": "app", "dependencies": needs}}))
            print(install(project).ok("the install").text.strip())
            return machine.node(project, "require('styles').VERSION")

        require(after(machine.own_install) == "1.0.0", "cannot judge: npm 10 does not install it")
        said = after(machine.install)
    require(said == "1.0.0", f"keel exits 0 without a locked package that npm 10 installs: {said}")
    return "the optional peer is installed, as by npm 10"


run_check(check)
