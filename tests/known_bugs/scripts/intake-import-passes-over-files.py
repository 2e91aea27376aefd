"""Holds if `keel import FOLDER` exits 0 only when it has published all the packages there, or has
named the rest.

docs/intake.md: "`import` publishes every file ... A file that cannot be imported is named at the
end, with exit code 1." Today it says nothing of a project's folder that is a symbolic link, nor
of sdists in .tar.bz2, .tar.xz or .tar, which pip installs and an import by URL takes. The old
registry is then switched off. Control: a plain wheel is imported.
"""

import bz2
import lzma

from lib.product import Cluster, Lab, Package, require, run_check, wheel
from lib.reportkit import sdist_tar


def check(lab: Lab) -> str:
    old, volume = lab.folder("packages"), lab.folder("volume")
    plain, others = wheel(old, "plain", "1.0"), [wheel(volume, "linked", "1.0")]
    (old / "linked").symlink_to(volume)
    for name, suffix, pack in (("older", "tar.bz2", bz2.compress), ("smaller", "tar.xz", lzma.compress), ("bare", "tar", bytes)):
        (path := old / f"{name}-1.0.{suffix}").write_bytes(pack(sdist_tar(lab, name, "1.0")))
        others.append(Package("pypi", name, "1.0", path))
    with Cluster(lab, mirrors=1) as cluster:
        result = cluster.admin.keel("import", old)
        print(result.text)
        cluster.client().fetch(plain).delivered("cannot judge: the plain wheel")
        lacking = [it for it in others if not cluster.client().fetch(it).right]
    silent = [it.path.name for it in lacking if not (result.code and it.name in result.text)]
    figure = f"exit {result.code}, and {len(silent)} of 4 packages are neither imported nor named: {silent}"
    require(not silent, figure)
    return figure


run_check(check)
