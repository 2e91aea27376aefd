"""Holds if a table that has both a purl and a column of versions stops the versions that it lists,
or is rejected.

docs/incidents.md: "If any line is ambiguous, all such lines are named and nothing is saved."
Today the purl wins and the versions are dropped in silence. So `keel revoke` exits 0 and leaves
a listed version installing, and `keel hold` of a purl without a version, as OSV writes it, holds
sound versions too. Control: the same table with a column of names.
"""

from lib.intake_kit import fetch_code
from lib.product import REASON, Cluster, Lab, require, run_check, tarball

VERSIONS = "1.0.0", "1.0.1", "1.0.2"
TABLES = {
    "control": ("revoke", 'ecosystem,package,affected versions\nnpm,control,"1.0.1, 1.0.2"\n'),
    "colours": ("revoke", 'package,affected versions,purl\ncolours,"1.0.1, 1.0.2",pkg:npm/colours@1.0.1\n'),
    "widths": ("hold", 'purl,affected versions\npkg:npm/widths,"1.0.1, 1.0.2"\n'),
}


def check(lab: Lab) -> str:
    folder, wrong = lab.folder(), {}
    with Cluster(lab, mirrors=1) as cluster:
        for name, (command, table) in TABLES.items():
            cluster.publish(*(packages := [tarball(folder, name, it) for it in VERSIONS]))
            (path := folder / f"{name}.csv").write_text(table)
            result = cluster.admin.keel(command, "--from", path, "--reason", REASON, "--yes", "--wait")
            stopped = [it.version for it in packages if fetch_code(cluster, it)]
            if stopped != ([] if result.code and name != "control" else ["1.0.1", "1.0.2"]):
                wrong[name] = f"keel {command} exits {result.code} and stops {stopped}"
    require("control" not in wrong, f"cannot judge: {wrong.get('control')}")
    figure = f"{len(wrong)} of 2 tables that list 1.0.1 and 1.0.2 are misread: {list(wrong.values())}"
    require(not wrong, figure)
    return figure


run_check(check)
