"""`keel install` should lay the optional packages that `npm ci` lays (INS-2).

The `node` on the PATH is a wrapper in the project's bin folder, as with a checked-in toolchain, and package.json has
devEngines.runtime with the name "node". keel takes the project's own version, 1.0.0, for Node's. So it leaves out every optional
package that needs a current Node, such as the binaries of esbuild and rollup, without a word, and says "Verified".
Cause: _stated (machine/npm/layout/machine.py) believes any package.json near the program that has `"name": "node"` anywhere in it.
Control: the same project with the wrapper in another folder.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package, site, write
from product import require, run_check


def check(lab):
    binary = npm_package(lab.folder(), "bundler-native", engines={"node": ">=18"})
    with site(
        lab,
        binary,
        npm_package(lab.folder(), "bundler", optionalDependencies={"bundler-native": "1.0.0"}),
    ) as here:
        machine = here.machine("npm")
        manifest = {"name": "app", "version": "1.0.0", "dependencies": {"bundler": "1"}}
        manifest["devEngines"] = {"runtime": {"name": "node", "version": ">=18", "onFail": "warn"}}

        def has_binary(install, inside):
            project = machine.lock(write(lab.folder("project"), {"package.json": manifest}))
            folder = write(
                project if inside else lab.folder(),
                {"bin/node": f'#!/bin/sh\nexec "{machine.tools}/node" "$@"\n'},
            )
            (folder / "bin/node").chmod(0o755)
            print(
                install(project, env={"PATH": f"{folder}/bin:{machine.client.env['PATH']}"})
                .ok("an install")
                .text
            )
            return binary.installed_in(project)

        require(
            has_binary(machine.own_install, True) and has_binary(machine.install, False),
            "cannot judge: a control lacks the package",
        )
        require(
            has_binary(machine.install, True),
            "keel install exited 0 without the optional package that npm ci installs",
        )
    return "the optional package is there"


run_check(check)
