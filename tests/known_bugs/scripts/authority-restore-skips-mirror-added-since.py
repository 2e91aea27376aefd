"""Holds if a restore asks, or names, a mirror that only another mirror's catalog lists (REC-7).

docs/operations.md: new node.toml files are copied out "when convenient", and a restore has the
operator name "any mirror that is down", since it may know of a revocation. A mirror is added
after the last backup. A file is revoked while the first mirror is down. The replica then loses
its disk, and is restored with the node.toml that it was set up with, while the added mirror is
frozen for a moment. Today the restore merges the first mirror's catalog, which lists the added
one, and neither asks nor names that. The revocation is lost, and the file installs again, also
from the mirror that had it.
Control: with the newest node.toml the restore names that mirror, and once it answers the
revocation survives.
"""

from pathlib import Path

from lib.authority_kit import Site, empty
from lib.product import REVOKED, Lab, paused, require, run_check, wait_for, wheel


def after_a_restore(lab: Lab, copied_out: bool) -> list[int]:
    bad = wheel(folder := lab.folder(), "bad", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        config = site.config(site.authorities[0])
        on_its_machine = config.read_text()
        site.publish(bad)
        site.backup(folder / "backup").ok("cannot judge: the backup")
        site.operate("admin", "add-mirror", "added").ok("cannot judge: add-mirror")
        require(site.try_up(), "cannot judge: the cluster does not serve")
        (first, added), replica = site.mirrors, site.authorities[0]
        site.await_version(site.status_of(replica)["version"], site.mirrors)
        first.kill()
        site.await_version(site.revoke(bad), [added])
        site.client(added).fetch(bad).refused("cannot judge: the revoked file", REVOKED)
        replica.kill()
        empty(replica)
        if not copied_out:
            config.write_text(on_its_machine)
        with paused(added):
            first.start()
            wait_for(lambda: site.status_of(first), 30, "cannot judge: the first mirror did not start")
            restore = site.restore(folder / "backup")
        print(f"exit {restore.code}: {restore.text.strip()}")
        if restore.code:
            require("added" in restore.text, "cannot judge: the restore failed")
            empty(replica)
            site.restore(folder / "backup").ok("cannot judge: the restore, with every mirror answering")
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        return [site.settled_fetch(bad, first), site.client(added).fetch(bad, patience=10).code]


def check(lab: Lab) -> str:
    require(set(after_a_restore(lab, copied_out=True)) == {REVOKED}, "cannot judge: lost with the newest node.toml too")
    codes = after_a_restore(lab, copied_out=False)
    figure = f"after the restore, fetches of the revoked file from the first and the added mirror exit {codes}"
    require(0 not in codes, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
