"""A mirror that was left out of a restore must be merged whichever replica leads (REC-11, REC-7, P3).

A file is revoked after the last backup, and the one mirror that knows is down during the restore. A replica is then
replaced, one that has not signed that mirror's beat, and comes to lead. The mirror returns.
Right: the revocation is merged. Today the mirror answers the leader with 401 for as long as that one leads, and the
revoked file goes on installing. `keel status` warns, but names no revocation and no remedy.
Cause: `Merger._copy` shows the leader's own token, which is in neither the mirror's old catalog nor its node.toml.
Control: once a replica leads that was not replaced, the same mirror is merged.
"""

import json
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run, within
from authority_kit import empty
from product import require, wait_for, wheel


def elect(site, is_wanted):
    """Restarts leaders until one is wanted."""
    for _ in range(15):
        if is_wanted(leader := site.leader()):
            return
        leader.kill()
        site.leader()
        leader.start()
        leader.wait_healthy()
    require(False, "cannot judge: the wanted replica was not elected")


def check(lab):
    bad = wheel(lab.folder(), "bad", "1.0")
    with Parted(lab, authorities=3) as site:
        first, gone, third = site.authorities
        site.publish(bad)
        site.back_up()
        gone.kill()
        site.revoke(bad)
        site.settle()
        late, near = site.late, site.near
        # The mirror's machine keeps the node.toml that it had at the restore.
        own = shutil.copy(site.config(late), site.config(late).with_name("own.toml"))
        late.command = [*late.command[: late.command.index("--config") + 1], str(own)]
        for node in first, third, near, late:
            node.kill()
        for node in first, gone, third, near:
            empty(node)
        site.restore(site.saved, gone, third, near, late).ok("cannot judge: the restore")
        for node in first, third, near:
            node.start()
        wait_for(
            lambda: "keel vouch" in site.admin.keel("status").text,
            30,
            "cannot judge: no vouch was asked for",
        )
        time.sleep(2)
        site.admin.keel("vouch", first.name, third.name).ok("cannot judge: keel vouch")
        wait_for(near.healthy, 60, "cannot judge: the restored cluster did not serve")
        site.operate("admin", "resend").ok("cannot judge: keel admin resend")
        wait_for(
            lambda: not site.operate("admin", "replace-replica", gone.name).code,
            30,
            "cannot judge: no replacement",
        )
        listed = json.loads((site.dir / "cluster.json").read_text())["nodes"]
        gone.pid = next(it["pid"] for it in listed if it["name"] == gone.name)
        elect(site, lambda it: it is gone)
        late.start()

        def is_refused():
            return site.client(near).fetch(bad).code == 3

        if within(3 * site.max_age, is_refused, every=1):
            return "the replaced replica has merged the mirror"
        print(site.admin.keel("status").text)
        site.client(near).fetch(bad).delivered("cannot judge: the fetch fails for another reason")
        elect(site, lambda it: it is not gone)
        require(within(30, is_refused, every=1), "cannot judge: no other leader merges it either")
    require(
        False,
        "while a replaced replica leads, a returned mirror is not merged, and its revoked file installs",
    )
    return None


run(check)
