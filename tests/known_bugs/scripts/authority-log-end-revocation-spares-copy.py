"""A confirmed revocation that a restore finds at the end of a survivor's log must stop all that it stopped (STOP-5, REC-14, P2).

The same bytes are published under two names. One name is revoked, which revokes both. A follower with a slow disk has
stored that entry, and not yet applied it, when all nodes stop. Only its disk is left, and the backup is restored.
Right: the revocation "becomes a hold", of both. Today the copy installs, and the warning does not name it.
Cause: `log_tail._stops` drops a tombstone's digest if a revoked version has it, and a person's hold stops only one name.
Control: the name that was revoked is held, with the reason that shows that it came from the log's end.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, slow_disk
from authority_kit import Site, empty
from product import Short, require, wait_for

NAMED, COPY = "pkg:generic/tool@1", "pkg:generic/copy-of-tool@1"


def attempt(lab):
    """The exit code of a fetch of the copy, or None if the entry was not at the log's end."""
    (file := lab.folder() / "tool.bin").write_text("steals tokens")
    switch, saved = lab.folder() / "slow", lab.folder() / "backup"
    with Site(lab, authorities=3, mirrors=1, max_age=90, arguments=["--signers", 0]) as site:

        def fetch(target):
            return site.client().keel("fetch", target, "--to", lab.folder(), "--timeout", 10)

        first, second, survivor = site.authorities
        survivor.kill()
        for name in NAMED, COPY:
            site.admin.keel("publish", "--as", name, file).ok("cannot judge: keel publish")
        survivor.start(slow_disk(lab, 8, switch))
        wait_for(survivor.healthy, 30, "cannot judge: the follower did not return")
        site.backup(saved).ok("cannot judge: the backup")
        time.sleep(1)
        switch.touch()
        site.revoke(NAMED)
        fetch(COPY).expect(3, "cannot judge: the copy, before the restore")
        for node in survivor, *(lost := [first, second, *site.mirrors]):
            node.kill()
        for node in lost:
            empty(node)
        site.restore(saved, second, survivor, *site.mirrors).ok("cannot judge: the restore")
        for node in site.nodes:
            node.start()
        wait_for(site.mirrors[0].healthy, 60, "cannot judge: the restored cluster did not serve")
        if "not confirmed" not in fetch(NAMED).text:
            return None
        print(site.admin.keel("status").text[-300:])
        return fetch(COPY).code


def check(lab):
    for _ in range(4):
        if (code := attempt(lab)) is not None:
            figure = f"after the restore the revoked name is held, and a fetch of its revoked copy exits {code}"
            require(code == 3, figure)
            return figure
    raise Short("cannot judge: the revocation was never at the end of the survivor's log")


run(check)
