"""Holds if a file that upstream has deleted stays held when the rest of its release comes back.

Someone adds a malicious wheel to a sound release. The index quarantines the project, deletes
that wheel, and lifts the quarantine. Today the release's hold then ends for all its files, the
deleted one too. Intake also keeps the page's ETag, so no later look holds it again: it installs
for good. Controls: the quarantine holds both, and the sound one returns.
"""

import shutil
from pathlib import Path

from lib.intake_kit import Upstream, becomes
from lib.product import REVOKED, Cluster, Lab, Package, require, run_check, wheel


def check(lab: Lab) -> str:
    sound, built = wheel(lab.folder(), "tables", "1.0"), wheel(lab.folder(), "tables", "1.0", padding=99)
    added = Package("pypi", "tables", "1.0", Path(shutil.copy(built.path, lab.folder() / "tables-1.0-1-py3-none-any.whl")))
    upstream = Upstream(lab, sound, added, wheel(lab.folder(), "six", "1.0"))
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--refresh", 2]) as cluster:

        def code(package: Package) -> int:
            target = f"{package.purl}?file_name={package.path.name}"
            return cluster.client().keel("fetch", target, "--to", lab.folder()).code

        require(code(sound) == code(added) == 0, "cannot judge: the first fetch")
        upstream.quarantined.add("tables")
        require(becomes(lambda: code(sound) == code(added) == REVOKED, 30), "cannot judge: a quarantine holds nothing")
        upstream.remove(added)
        upstream.quarantined.clear()
        require(becomes(lambda: code(sound) == 0, 30), "cannot judge: the sound wheel did not return")
        freed = code(added) == 0
        held_again = becomes(lambda: code(added) == REVOKED, 30)
        print(cluster.admin.keel("log", "pkg:pypi/tables").text)
    require(held_again, "the wheel that upstream deleted installs again, and still does 15 looks later")
    require(not freed, "the wheel that upstream deleted installed again, until later looks held it")
    return "the deleted wheel stays held"


run_check(check)
