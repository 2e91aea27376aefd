"""Holds if `keel check` does not clear an npm lockfile whose tarball is revoked by SHA-256 and not
listed.

docs/check.md: "A lockfile counts if any file that it names is stopped". The project was locked
and installed without keel, so the catalog does not list the version, and the lockfile states
only a SHA-512. Today the check exits 0, while `npm ci` of that lockfile is refused. Learning the
digest, or saying that the answer is incomplete, would do.
Control: once the refused install has had the version listed, the check exits 3.
"""

import shutil

from lib.intake_kit import Upstream, becomes, checked
from lib.product import REVOKED, Lab, require, run_check, tarball
from lib.reportkit import said, site


def check(lab: Lab) -> str:
    bad = tarball(lab.folder(), "colours", "1.0.1")
    with site(lab, plain=Upstream(lab, bad)) as s:
        made, project = s.js("npm", {"colours": "1.0.1"}, keel=False)
        made.ok("cannot judge: the lockfile")
        s.cluster.revoke(f"sha256:{bad.sha256}")
        found = becomes(lambda: checked(s.machine, project)[0] != 0, 15)
        shutil.rmtree(project / "node_modules")
        result = s.run("npm", "ci", cwd=project)
        require(result.code, f"the revoked tarball installs: {said(result)}")
        require(becomes(lambda: checked(s.machine, project)[0] == REVOKED, 15), "cannot judge: the lockfile is never refused")
    require(found, "a project that has the revoked tarball locked and installed is called clean, since its version is not listed")
    return "the project is not called clean"


run_check(check)
