"""Holds if a second `keel install` of an unchanged npm project leaves a tree that works as after
`npm ci`.

A dependency's postinstall writes its generated client to node_modules/.generated, as
@prisma/client 2 to 6 does with node_modules/.prisma. `npm ci` erases that folder and runs the
script again. Today keel's second run erases the folder as a stray, keeps the package as built,
runs no script and exits 0. Every later run leaves it broken too.
Controls: it works after one and two runs of `npm ci`, and after keel's first run.
"""

from lib.install_kit import npm_package, site, verdict, write
from lib.product import Lab, require, run_check

FILES = {
    "index.js": "module.exports = require('.generated/client');\n",
    "generate.js": "const fs = require('fs');\nfs.mkdirSync('../.generated/client', {recursive: true});\n"
    "fs.writeFileSync('../.generated/client/index.js', 'exports.works = true');\n",
}


def check(lab: Lab) -> str:
    orm, faults = npm_package(lab.folder(), "orm", files=FILES, scripts={"postinstall": "node generate.js"}), []
    manifest = {"name": "app", "dependencies": {"orm": "1.0.0"}, "allowScripts": {"orm": True}}
    with site(lab, orm) as here:
        for installer in ("npm11", "npm"):
            machine = here.machine(installer)

            def after(install, project) -> str:
                print(install(project).ok("cannot judge: an install").text.strip())
                return machine.node(project, "require('orm').works")

            control, project = (machine.lock(write(lab.folder("project"), {"package.json": manifest})) for _ in "ab")
            said = [after(machine.own_install, control), after(machine.own_install, control), after(machine.install, project)]
            require(said == ["true"] * 3, f"cannot judge: the controls gave {said}")
            said = [after(machine.install, project) for _ in range(2)]
            if said != ["true"] * 2:
                faults.append(f"{installer}: {said}")
    return verdict(faults, 2, "working trees are broken by running keel install again, with exit 0")


run_check(check)
