"""Holds if `keel check` does not clear an npm lockfile whose tarball is revoked by its SHA-256.

docs/check.md: "A lockfile counts if any file that it names is stopped". The catalog lists the
version, but nobody has downloaded it, so it does not know that digest. Today the check exits 0,
while `npm ci` of that lockfile is refused. Learning the digest, or saying that the answer is
incomplete, would do. Control: once it is known, the check exits 3.
"""

import shutil

from lib.intake_kit import Upstream, becomes, checked
from lib.product import REVOKED, Lab, require, run_check, tarball
from lib.reportkit import said, site


def check(lab: Lab) -> str:
    sound, bad = (tarball(lab.folder(), "colours", it) for it in ("1.0.0", "1.0.1"))
    with site(lab, plain=Upstream(lab, sound, bad)) as s:
        s.js("npm", {"colours": "1.0.0"})[0].ok("cannot judge: the sound version")
        made, project = s.js("npm", {"colours": "1.0.1"}, keel=False)
        made.ok("cannot judge: the lockfile")
        s.cluster.revoke(f"sha256:{bad.sha256}")
        found = becomes(lambda: checked(s.machine, project)[0] != 0, 15)
        shutil.rmtree(project / "node_modules")
        result = s.run("npm", "ci", cwd=project)
        require(result.code, f"the revoked tarball installs: {said(result)}")
        require(checked(s.machine, project)[0] == REVOKED, "cannot judge: the lockfile is never refused")
    require(
        found, "a project that has the revoked tarball locked and installed is called clean, until an install of it is refused"
    )
    return "the project is not called clean"


run_check(check)
