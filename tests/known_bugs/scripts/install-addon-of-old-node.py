"""Holds if `keel install` builds an npm package's native part again once the project uses another
major Node.

`npm ci` does, since it starts afresh. Today keel's receipt does not know which Node ran the
scripts, so after `nvm use` it exits 0 with "checked in place", and the addon still has the old
ABI and cannot be loaded. The script stands in for node-gyp: it notes the ABI, and the module
refuses any other, as Node does. It needs a node of another major version on the PATH, beside
that of `make setup`.
Control: `npm ci` after the same switch gives a module that loads.
"""

import shutil

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check

FILES = {
    "build.js": "require('fs').writeFileSync('abi', process.versions.modules);\n",
    "index.js": "if (require('fs').readFileSync(__dirname + '/abi', 'utf8') !== process.versions.modules)\n"
    "  throw new Error('built for another NODE_MODULE_VERSION');\nexports.loads = true;\n",
}


def check(lab: Lab) -> str:
    require(other := shutil.which("node"), "cannot judge: the PATH has no node")
    addon = npm_package(lab.folder(), "addon", files=FILES, scripts={"install": "node build.js"})
    manifest = {"name": "app", "dependencies": {"addon": "1.0.0"}, "allowScripts": {"addon": True}}
    with site(lab, addon) as here:

        def after_switch(command: str) -> str:
            machine = here.machine("npm11")
            project, install = machine.lock(write(lab.folder("project"), {"package.json": manifest})), getattr(machine, command)
            install(project).ok("cannot judge: the first install")
            require(machine.node(project, "require('addon').loads") == "true", "cannot judge: it never loaded")
            (machine.tools / "node").unlink()
            (machine.tools / "node").symlink_to(other)
            require(machine.node(project, "require('addon').loads") != "true", "cannot judge: both Nodes have one ABI")
            print(install(project).ok("the install under the other Node").text.strip())
            return machine.node(project, "require('addon').loads")

        require(after_switch("own_install") == "true", "cannot judge: npm ci does not rebuild it")
        said = after_switch("install")
    require(said == "true", f"after a switch of Node, keel install exits 0 and the addon says: {said}")
    return "the addon is rebuilt for the other Node"


run_check(check)
