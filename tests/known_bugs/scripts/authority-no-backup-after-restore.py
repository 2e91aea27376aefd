"""Holds if backups can still be made after the documented restore.

One file is published after the last backup, and nobody fetches it. The replica then loses its
disk and is restored. The mirror's catalog brings back that file's entry, but its bytes are on no
node.

Today the restore does not mention it, and from then on every `keel backup` fails with "no
replica sends 2 of the blobs", naming no file. So later publishes and revocations reach no
backup, until each such file is found and published again, or revoked for good. A backup could
keep all that exists, and name the rest.
Control: if nothing was published after the backup, a later one is made and restores the new
revocation.
"""

from lib.authority_kit import Site, empty
from lib.product import REVOKED, Lab, require, run_check, wheel


def later_backup_works(lab: Lab, published_since: bool) -> bool:
    bad = wheel(folder := lab.folder(), "bad", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        site.publish(bad)
        site.backup(folder / "backup").ok("cannot judge: the backup")
        if published_since:
            site.await_version(site.publish(wheel(folder, "unfetched", "1.0")), site.mirrors)
        site.authorities[0].kill()
        empty(site.authorities[0])
        print(site.restore(folder / "backup").ok("cannot judge: the restore").out.strip())
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        site.revoke(bad)
        nightly = site.backup(folder / "backup")
        print(f"the next backup, exit {nightly.code}: {nightly.text.strip()}")

        site.down().ok("cannot judge: keel down")
        for node in site.nodes:
            empty(node)
        site.restore(folder / "backup", *site.mirrors).ok("cannot judge: the second restore")
        require(site.try_up(), "cannot judge: the cluster does not serve after the second restore")
        return site.client().fetch(bad).code == REVOKED


def check(lab: Lab) -> str:
    require(later_backup_works(lab, published_since=False), "cannot judge: no backup follows any restore")
    require(
        later_backup_works(lab, published_since=True),
        "after a restore that lost one file's bytes, no backup takes a later revocation",
    )
    return "backups go on after a restore"


run_check(check)
