"""A merge must keep a revocation that awaits a second person, which also holds its copies (STOP-5, STOP-11, REC-11).

A version has an ordinary hold when the backup is made. Then it is revoked, which waits for a second person and holds
the same bytes under another name. The backup is restored without the one mirror that knows of that, a fixed version
is published, and the mirror returns. Nobody has released anything, yet `keel review` no longer shows a revocation that
waits. The next write that looks at the version, here a hold of the whole project, frees the copy, which then installs.
Cause: once both histories have touched a project, `merge._with_active` keeps our active hold whole and discards theirs
with its `proposer`. The next sweep then frees the bytes.
Control: without the publish of the fixed version, the revocation still waits and the copy stays held.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run
from product import REASON, require

BAD, COPY = "pkg:generic/tool@1.0", "pkg:generic/vendored-tool@1.0"


def after_the_merge(lab, fixed):
    """The exit code of a fetch of the copy, and whether the revocation still waits."""
    for name in "bad", "good":
        (lab.tmp / f"{name}.bin").write_bytes(os.urandom(1000))
    with Parted(lab) as site:

        def do(*words):
            return site.admin.keel(*words).ok(f"cannot judge: keel {words[0]}")

        def fetch():
            return site.client(site.near).keel("fetch", COPY, "--to", lab.folder()).code

        site.operate("admin", "second-person", 0).ok("cannot judge: keel admin second-person")
        for target in BAD, COPY:
            do("publish", lab.tmp / "bad.bin", "--as", target)
        do("hold", BAD, "--reason", "looks-odd")
        site.back_up()
        site.try_revoke(BAD)
        site.settle()
        require(fetch() == 3, "cannot judge: the waiting revocation does not hold the copy")
        site.lose_and_restore()
        if fixed:
            do("publish", lab.tmp / "good.bin", "--as", "pkg:generic/tool@1.1")
        site.late_returns()
        do("hold", "pkg:generic/tool", "--reason", "look-at-all")
        site.settle()
        print(review := site.admin.keel("review", BAD).text)
        return fetch(), REASON in review


def check(lab):
    require(
        after_the_merge(lab, False) == (3, True),
        "cannot judge: it is lost without the later publish too",
    )
    code, waits = after_the_merge(lab, True)
    figure = f"after the merge a fetch of the copy exits {code}, and the revocation {'still waits' if waits else 'is gone'}"
    require(code == 3 and waits, figure)
    return figure


run(check)
