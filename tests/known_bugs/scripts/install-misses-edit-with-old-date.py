"""Holds if a second `keel install` repairs a file that was overwritten by a copy that keeps its
date.

`cp -p`, `rsync -t --inplace` and shutil.copy2 do that. The file put there is from a revoked
release, and has another size. Today only a newer mtime counts as an edit, so keel says "checked
1 package in place" and "Verified", and the revoked code stays. Control: after a plain `cp`, the
file is repaired.
"""

from lib.install_kit import npm_package, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    bad, good = (npm_package(lab.folder(), "needed", version) for version in ("0.9.10", "1.0.0"))
    with site(lab, bad, good) as here:
        machine = here.machine()
        here.cluster.publish(bad, good)
        here.cluster.revoke(bad)
        machine.plain("tar", "xf", bad.path, cwd=(unpacked := lab.folder())).ok("cannot judge: tar")

        def after(*copy: str) -> str:
            manifest = {"name": "app", "dependencies": {"needed": "1.0.0"}}
            machine.install(project := machine.lock(write(lab.folder("project"), {"package.json": manifest}))).ok("keel install")
            machine.plain(*copy, unpacked / "package/index.js", project / "node_modules/needed").ok("cannot judge: cp")
            print(machine.install(project).ok("the second run").text.strip())
            return machine.node(project, "require('needed').VERSION")

        require(after("cp") == good.version, "cannot judge: a plain edit is not repaired either")
        said = after("cp", "-p")
    require(said == good.version, f"the second run exits 0, and the code is that of {said}, not {good.version}")
    return "the file is repaired"


run_check(check)
