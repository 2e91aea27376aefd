"""Holds if `keel install` of a Python project works when some folder above it has a
package-lock.json of its own (P5).

The project has requirements.txt, and a package.json for a formatter's settings, with no
dependencies and no lockfile. It is no member of any workspace. The folder above is another
project, or a home in which someone once ran `npm install`. Today keel takes that lockfile for
this project's, runs `npm ci` here, which has none, and exits 1.
Control: without the lockfile above, the same project installs.
"""

from lib.install_kit import any_wheel, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    needed = any_wheel(lab.folder(), "needed")
    files = {
        "code/service/requirements.txt": f"needed==1.0 --hash=sha256:{needed.sha256}\n",
        "code/service/package.json": {"private": True, "prettier": {"semi": False}},
    }
    with site(lab, needed) as here:
        machine = here.machine()
        machine.install(write(lab.folder("top"), files) / "code/service").ok("cannot judge: without the other lockfile")
        top = machine.lock(write(lab.folder("top"), files | {"package.json": {"name": "other"}}))
        result = machine.install(top / "code/service")
        print(*(it for it in result.text.splitlines() if it.startswith("keel:")), sep="\n")
    figure = f"keel install exits {result.code} below another project's lockfile"
    require(result.code == 0, figure)
    return figure


run_check(check)
