"""A merge must keep a person's hold that nobody has released (STOP-4, REC-11, REC-13, MORE-4).

A project was once held and released. After the last backup, an advisory names one of its versions, and a person holds
the whole project. The backup is restored while the one mirror that knows is down. Intake reads the advisory again, as
it does after every restore, and the mirror returns. No person has done anything since the restore.
Right: the project is held. Today the merge drops the hold without a word, and the project's other version installs.
Cause: `Unshared.decided_at` counts every "hold" or "release" line at a key, also a feed's. So `merge._contested` takes
the long-ended hold in the backup for a release that came after the person's new hold (`ended_since`).
Control: a project with the same history and no advisory is held after the same merge.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run
from intake_kit import Upstream
from product import REASON, require, wait_for, wheel


def check(lab):
    control, suspect = (wheel(lab.folder(), name, "1.0") for name in ("control", "lib"))
    upstream = Upstream(lab, control, suspect, advised := wheel(lab.folder(), "lib", "2.0"))
    projects = "pkg:pypi/control", "pkg:pypi/lib"
    with Parted(lab, [*upstream.options(), "--feed", upstream.feed]) as site:

        def await_advisory():
            wait_for(
                lambda: "MAL-" in site.admin.keel("review", advised.purl).text,
                60,
                "cannot judge: no advisory",
                every=1,
            )

        site.client(site.late).fetch(control, suspect, advised).delivered(
            "cannot judge: the first fetch"
        )
        site.admin.keel("hold", *projects, "--reason", "a-false-alarm").ok(
            "cannot judge: keel hold"
        )
        site.admin.keel("release", *projects).ok("cannot judge: keel release")
        site.back_up()
        upstream.advise(advised)
        await_advisory()
        site.admin.keel("hold", *projects, "--reason", REASON).ok("cannot judge: keel hold")
        site.client(site.late).fetch(suspect).refused("cannot judge: the hold", 3)
        time.sleep(1)  # the audit log counts in seconds
        site.lose_and_restore()
        await_advisory()
        site.late_returns()
        site.client(site.late).fetch(control).refused(
            "cannot judge: the merge, with no advisory", 3
        )
        print(
            site.admin.keel("log", "pkg:pypi/lib").text,
            site.admin.keel("log", "--action", "repair").text,
        )
        code = site.client(site.late).fetch(suspect).code
    figure = f"after the merge, a fetch from a project that a person has held exits {code}"
    require(code == 3, figure)
    return figure


run(check)
