"""A restore must not revoke and erase a published file that no history has revoked (STOP-10, REC-7, P2).

A file that is published here has the same bytes as an upstream's. After the last backup an advisory names the
upstream's, and `keel review --revoke` revokes that and spares the company's. The backup is then restored, and the
mirror that has the revocation is merged by the leader, as a surviving replica would be.
Right: the company's file still installs. Today the merge revokes it for good, and every node erases its bytes.
Cause: sparing is recorded in the revoked entry's `role`. `merge._stricter` copies only `state` and `reason` onto the
backup's entry, whose role is still CODE, so `marking.mark` makes a tombstone.
Control: if the mirror runs during the restore, its catalog is the base, and the company's file installs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run
from intake_kit import Upstream
from product import require, wait_for, wheel

OWN = "pkg:generic/our-tool@1.0"


def fetch_after_the_restore(lab, late):
    upstream = Upstream(lab, public := wheel(lab.folder(), "squatter", "1.0"))
    with Parted(lab, [*upstream.options(), "--feed", upstream.feed]) as site:

        def fetch():
            return site.client(site.near).keel("fetch", OWN, "--to", lab.folder())

        site.admin.keel("publish", public.path, "--as", OWN).ok("cannot judge: keel publish")
        site.client().fetch(public).delivered("cannot judge: the upstream's file")
        site.back_up()
        upstream.advise(public)
        wait_for(
            lambda: "MAL-" in site.admin.keel("review", public.purl).text,
            60,
            "cannot judge: no advisory",
            every=1,
        )
        site.admin.keel("review", public.purl, "--revoke", "--yes").ok(
            "cannot judge: keel review --revoke"
        )
        site.settle()
        fetch().ok("cannot judge: the review has not spared the company's file")
        site.lose_and_restore(late_is_down=late)
        site.late_returns()
        site.client(site.near).fetch(public).refused(
            "cannot judge: the revocation was not merged", 3
        )
        print((result := fetch()).text)
        return result.code


def check(lab):
    require(
        fetch_after_the_restore(lab, False) == 0,
        "cannot judge: it is refused with the mirror running too",
    )
    code = fetch_after_the_restore(lab, True)
    require(
        code == 0,
        f"the merge has revoked a published file that both histories allow: a fetch exits {code}",
    )
    return "the company's file still installs"


run(check)
