"""A version that was published before `keel revoke --all-versions` must not install after it (P3, REC-11).

The last version of a project is published after the last backup, and the one mirror that has it is down during the
restore. Then the whole project is revoked, with exit 0 and no warning. The mirror returns.
Right: that version is revoked or held. Today the merge lists it as allowed, and it installs.
Cause: `stopping.each_version` turns the command into the versions that the catalog has, and leaves no mark on a project
that is published here. So `merge._take` adds the older publish as if it had come later.
Control: in another project `keel hold` is used at the same moment, and covers the version that the merge brings.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run
from product import REASON, require, wheel


def check(lab):
    first, last, held_first, held_last = (
        wheel(lab.folder(), n, v) for n in ("lib", "control") for v in ("1.0", "2.0")
    )
    with Parted(lab) as site:
        site.publish(first, held_first)
        site.back_up()
        site.publish(last, held_last)
        site.client(site.late).fetch(last, held_last).delivered("cannot judge: the first fetch")
        site.lose_and_restore()
        site.operate("admin", "resend").ok("cannot judge: keel admin resend")
        site.admin.keel("revoke", "pkg:pypi/lib", "--all-versions", "--yes", "--reason", REASON).ok(
            "cannot judge: keel revoke"
        )
        site.admin.keel("hold", "pkg:pypi/control", "--reason", REASON).ok(
            "cannot judge: keel hold"
        )
        site.late_returns()
        time.sleep(site.max_age)
        for package in first, held_last:
            site.client().fetch(package).refused("cannot judge: the control", 3)
        code = site.client().fetch(last, patience=10).code
    figure = f"after --all-versions and a late merge, a fetch of a version from before that command exits {code}"
    require(code == 3, figure)
    return figure


run(check)
