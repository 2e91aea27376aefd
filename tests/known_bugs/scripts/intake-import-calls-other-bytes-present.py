"""Holds if `keel import` of an npm registry names a version that the catalog has with other bytes.

docs/intake.md: "A file that cannot be imported is named at the end, with exit code 1." A version
was built twice during the move, once for each registry. Today npm's SHA-512 is compared with
nothing, so it counts as "here already", exit 0, and every lockfile of the old registry fails its
integrity check. Control: the same conflict of a wheel is named.
"""

from lib.intake_kit import Upstream
from lib.product import Cluster, Lab, require, run_check, tarball, wheel


def check(lab: Lab) -> str:
    there, here = ([kind(lab.folder(), "billing", "1.0.0", padding=9) for kind in (wheel, tarball)] for _ in range(2))
    old = Upstream(lab, *there)
    (names := lab.folder() / "names.txt").write_text("billing\n")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(*here)
        python, js = (cluster.admin.keel("import", it, "--names", names) for it in (f"pypi={old.pypi}", f"npm={old.npm}"))
    require(python.code == 1 and there[0].path.name in python.text, "cannot judge: no conflict is named")
    figure = f"the import of a version that is here with other bytes exits {js.code}: {js.text.strip()[:200]}"
    require(js.code == 1 and "billing" in js.text, figure)
    return figure


run_check(check)
