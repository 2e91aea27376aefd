"""In a merge the later change of a person's hold wins, also if the project has been held and released since (REC-13, P5).

A version is held after the last backup, which is restored while the one mirror that knows is down. The operator holds
the version again, finds it sound and releases it. Later the project is held and released. Then the mirror returns.
Right: the version installs, since its release is the latest decision. Today the old hold comes back.
Cause: `stopping._hold` erases the ended holds within its target, and `merge._contested` needs that record to see that
the other history's hold has ended since.
Control: without the hold of the project, the version installs after the merge.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run
from product import REASON, require, wheel


def fetch_after_the_merge(lab, *targets):
    package = wheel(lab.folder(), "lib", "1.0")
    with Parted(lab) as site:
        site.publish(package)
        site.back_up()
        site.admin.keel("hold", package.purl, "--reason", REASON).ok("cannot judge: keel hold")
        site.lose_and_restore()
        time.sleep(2)  # the audit log counts in seconds
        for target in targets:
            site.admin.keel("hold", target, "--reason", "again").ok("cannot judge: keel hold")
            site.admin.keel("release", target).ok("cannot judge: keel release")
        site.client(site.near).fetch(package).delivered("cannot judge: the release had no effect")
        site.late_returns()
        return site.client(site.near).fetch(package).code


def check(lab):
    require(
        fetch_after_the_merge(lab, "pkg:pypi/lib@1.0") == 0,
        "cannot judge: the hold returns without the project's too",
    )
    code = fetch_after_the_merge(lab, "pkg:pypi/lib@1.0", "pkg:pypi/lib")
    require(
        code == 0,
        f"a version that was released after its last hold is held again by the merge: exit {code}",
    )
    return "the released version installs"


run(check)
