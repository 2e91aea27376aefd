"""Holds if a restore keeps a person's overruling of an advisory that both the backup and the mirror
have.

An advisory names 1.0 by mistake, and a person overrules it. It later names 2.0 too, which is
held. A backup is made, and then another advisory for the same project arrives. The replica loses
its disk and is restored. In every catalog 1.0 is allowed, so the stricter state is "allowed"
too.

Today the merge keeps one hold for each advisory, and this one has two: the overruled part and
the rest. So the overruling is dropped, intake holds 1.0 again, and the restore's list of what it
has held again lacks it.
Control: if the project has not changed since the backup, 1.0 installs after the restore.
"""

import time

from lib.authority_kit import Site, empty
from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Lab, require, run_check, wheel


def after_a_restore(lab: Lab, changed: bool) -> int:
    folder = lab.folder()
    sound, second, third = packages = [wheel(folder, "named", it) for it in ("1.0", "2.0", "3.0")]
    upstream = Upstream(lab, *packages)
    options = ["--signers", "0", "--refresh", "3", "--feed", upstream.feed, *upstream.options()]
    with Site(lab, mirrors=1, arguments=options) as site:

        def await_hold(package) -> None:
            require(becomes(lambda: fetch_code(site, package) == REVOKED, 45), "cannot judge: nothing is held")

        site.client().fetch(*packages).delivered("cannot judge: a first fetch")
        upstream.advise(sound)
        await_hold(sound)
        site.admin.keel("review", "--release", "--yes").ok("cannot judge: the review")
        upstream.records[0]["affected"][0]["versions"].append(second.version)
        upstream.records[0]["modified"] = "2026-02-01T00:00:00Z"
        await_hold(second)
        site.backup(folder / "backup").ok("cannot judge: the backup")
        if changed:
            upstream.advise(third)
            await_hold(third)
        require(fetch_code(site, sound) == 0, "cannot judge: the overruled version is refused before the restore")

        site.authorities[0].kill()
        empty(site.authorities[0])
        print(site.restore(folder / "backup").ok("cannot judge: the restore").out)
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        time.sleep(10)
        return site.settled_fetch(sound)


def check(lab: Lab) -> str:
    require(after_a_restore(lab, changed=False) == 0, "cannot judge: it is refused after any restore")
    code = after_a_restore(lab, changed=True)
    figure = f"after a restore, a fetch of a version that was overruled before the backup exits {code}"
    require(code == 0, figure)
    return figure


run_check(check)
