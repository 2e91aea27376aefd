"""Holds if a second `keel install` keeps a folder that the user has generated beside a package with
an install script.

Controls: pnpm's own second install keeps it, and so does keel's if the package has no script.
"""

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check

FILES = {
    "index.js": "module.exports = require('../.generated');\n",
    "cli.js": "#!/usr/bin/env node\nconst fs = require('fs'), to = __dirname + '/../.generated';\n"
    "fs.mkdirSync(to); fs.writeFileSync(to + '/index.js', 'exports.VERSION = 7');\n",
}


def check(lab: Lab) -> str:
    scripts = {"quiet": {}, "client": {"postinstall": "touch built"}}
    packages = (
        npm_package(lab.folder(), name, files=FILES, bin={"generate": "cli.js"}, scripts=it) for name, it in scripts.items()
    )
    with site(lab, *packages) as here:
        machine = here.machine("pnpm")

        def after(command: str, name: str) -> str:
            files = {
                "package.json": {"name": "app", "dependencies": {name: "1.0.0"}},
                "pnpm-workspace.yaml": "allowBuilds:\n  client: true\n",
            }
            project = machine.lock(write(lab.folder("project"), files))
            getattr(machine, command)(project).ok("cannot judge: the first install")
            machine.plain(project / "node_modules/.bin/generate").ok("cannot judge: generating")
            require(machine.node(project, f"require('{name}').VERSION") == "7", "cannot judge: it never loads")
            getattr(machine, command)(project).ok("the second install")
            return machine.node(project, f"require('{name}').VERSION")

        require(after("own_install", "client") == "7", "cannot judge: pnpm deletes it too")
        require(after("install", "quiet") == "7", "cannot judge: it also goes without a script")
        found = after("install", "client")
    require(found == "7", f"keel's second run exits 0, and loading the package then gives {found}")
    return "the generated folder stays"


run_check(check)
