"""Holds if pnpm 10 still knows which builds it has ignored, after a later `keel install` has added
another package.

`pnpm approve-builds` offers just those. Today keel writes .modules.yaml anew without
ignoredBuilds, so there is nothing to approve, and the package stays unbuilt.
Control: pnpm names the package after its own two installs, and after keel's first.
"""

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    with site(lab, npm_package(lab.folder(), "addon", scripts={"install": "true"}), npm_package(lab.folder(), "plain")) as here:
        machine = here.machine("pnpm10")

        def known(install) -> list[bool]:
            project, found = lab.folder("project"), []
            for needs in ({"addon": "1"}, {"addon": "1", "plain": "1"}):
                install(machine.lock(write(project, {"package.json": {"name": "app", "dependencies": needs}}))).ok("an install")
                found.append("addon" in machine.plain("pnpm", "ignored-builds", cwd=project).out)
            return found

        own, keels = known(machine.own_install), known(machine.install)
    require(all(own) and keels[0], f"cannot judge: the controls gave {own} and {keels}")
    require(keels[1], "after keel's second install, pnpm has no ignored build to approve")
    return "pnpm still lists the ignored build"


run_check(check)
