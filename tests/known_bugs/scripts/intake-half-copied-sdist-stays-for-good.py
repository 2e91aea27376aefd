"""Holds if an sdist that was asked for while it was being copied to its index installs once it is
whole (P5).

The index is a plain folder listing, which states no hashes. Today intake sees that the archive
is cut short, and admits it all the same. Admitted bytes never change, so that version is broken
for everybody, for good. docs/intake.md has "trusted as it first arrives" under "Limits".
Control: a wheel that arrives cut is not admitted, and is delivered later.
"""

from lib.intake_kit import becomes
from lib.product import Cluster, Lab, Package, require, run_check, wheel
from lib.reportkit import Plain, sdist_tar, zipped


def check(lab: Lab) -> str:
    (path := lab.folder() / "ledger-1.0.tar.gz").write_bytes(zipped(sdist_tar(lab, "ledger", "1.0")))
    packages, index = (wheel(lab.folder(), "billing", "1.0"), Package("pypi", "ledger", "1.0", path)), Plain(lab)
    for package in packages:
        index.add_pypi(package.name, package.path.name, package.data[: len(package.data) * 3 // 4], algorithm=None)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"pypi={index.pypi}", "--refresh", 2]) as cluster:
        early = [cluster.client().fetch(it, patience=3).code for it in packages]
        index.files |= {f"/files/{it.path.name}": it.data for it in packages}
        whole = [becomes(lambda: cluster.client().fetch(it).right, 15) for it in packages]
    require(whole[0], "cannot judge: the wheel is not delivered")
    figure = f"a fetch of the half-copied sdist exits {early[1]}, and the whole one is delivered afterwards: {whole[1]}"
    require(whole[1], figure)
    return figure


run_check(check)
