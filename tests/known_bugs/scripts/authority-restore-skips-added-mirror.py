"""Holds if a restore asks the mirrors that the backup lists, and not only those in an old
node.toml.

docs/operations.md: new node.toml files are copied out "when convenient", and "later revocations
survive" if any node that answers has them. A mirror is added, a backup is made that lists it,
and then a file is revoked. The machine with the replica's disk and the first mirror is lost. The
replica is restored with the node.toml that it was set up with, and `--without` names the mirror
that is down.

Today the restore neither asks the added mirror nor mentions it, though it runs. The revocation
is lost, and that mirror goes on to serve the revoked bytes (P4).
Control: with the newest node.toml the revocation survives. Refusing to go on would be right too.
"""

from lib.authority_kit import Site, empty
from lib.product import REVOKED, Lab, require, run_check, wheel


def after_a_restore(lab: Lab, copied_out: bool) -> int:
    bad = wheel(folder := lab.folder(), "bad", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        config = site.config(site.authorities[0])
        on_its_machine = config.read_text()
        site.publish(bad)
        site.operate("admin", "add-mirror", "added").ok("cannot judge: add-mirror")
        require(site.try_up(), "cannot judge: the cluster does not serve")
        first, added = site.mirrors
        if not copied_out:
            config.write_text(on_its_machine)
        site.backup(folder / "backup").ok("cannot judge: the backup")

        site.await_version(site.revoke(bad), site.mirrors)
        site.client(added).fetch(bad).refused("cannot judge: the revoked file", REVOKED)
        for node in (site.authorities[0], first):
            node.kill()
            empty(node)
        restore = site.restore(folder / "backup", first)
        print(f"exit {restore.code}: {restore.text.strip()}")
        if restore.code:
            return REVOKED
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        return site.settled_fetch(bad, added)


def check(lab: Lab) -> str:
    require(after_a_restore(lab, copied_out=True) == REVOKED, "cannot judge: lost with the newest node.toml too")
    code = after_a_restore(lab, copied_out=False)
    require(code != 0, "the revoked file installs again, from the running mirror that had its revocation and was never asked")
    return f"the revoked file stays refused (exit {code})"


run_check(check)
