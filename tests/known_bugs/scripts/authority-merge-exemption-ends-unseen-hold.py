"""A release from one hold must not end another that only the lost history has (REC-11, REC-13, STOP-4).

docs/operations.md: a release "of the version from the project's hold ends none that it has not seen".
The backup has a project on hold for its licence. After it, that hold is released, and a new one is placed for malware: on
the version (`version`), or on the project (`project`). The backup is restored while the one mirror that knows is down. The
licence hold is back, so somebody releases the file, or the version, from it. The mirror returns.
Right: the malware hold, which nobody has released, stops the file. Today it installs.
Cause: `merge._keep_held` keeps each exemption that is later than their hold, whichever hold it was made from.
Control: without the release from the licence hold, the malware hold stops the file.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run
from product import require, wheel


def check(lab):
    files = {name: wheel(lab.folder(), name, "1.0") for name in ("control", "version", "project")}
    projects = [f"pkg:pypi/{name}" for name in files]
    with Parted(lab) as site:

        def keel(*words):
            site.admin.keel(*words).ok(f"cannot judge: keel {words[0]}")

        site.publish(*files.values())
        keel("hold", *projects, "--reason", "licence")
        site.back_up()
        keel("release", *projects)
        keel(
            "hold",
            files["control"].purl,
            files["version"].purl,
            "pkg:pypi/project",
            "--reason",
            "malware",
        )
        site.lose_and_restore()
        time.sleep(2)  # the audit log counts in seconds
        keel(
            "release",
            f"{files['version'].purl}?file_name={files['version'].path.name}",
            files["project"].purl,
        )
        site.late_returns()
        print(
            site.admin.keel("log", "--action", "repair").text,
            site.admin.keel("status", "--strict").code,
        )
        codes = {name: site.client().fetch(it, patience=10).code for name, it in files.items()}
    require(codes["control"] == 3, f"cannot judge: the control is not held either: {codes}")
    figure = (
        f"after a late merge, fetches of files whose malware hold nobody has released exit {codes}"
    )
    require({*codes.values()} == {3}, figure)
    return figure


run(check)
