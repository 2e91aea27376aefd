"""Holds if a restore keeps a revocation that a running intake node has in its catalog.

docs/operations.md: "A restore merges the backup with the catalogs of the nodes that answer, so
later revocations survive if any of those has them." Intake follows the replicas and keeps the
whole catalog. After the backup a file is revoked, and then the machine with the replica and the
mirror loses its disk. Intake runs on, with the revocation.

Today `keel restore` neither asks intake nor mentions it, and needs no `--without` for it. Intake
then takes the restored catalog in place of its own, no alarm is raised, and the revoked file
installs again.
Control: if the mirror keeps its disk, the revocation survives. Refusing to go on would be right
too.
"""

from lib.authority_kit import Site, empty
from lib.intake_kit import Upstream
from lib.product import REVOKED, Lab, require, run_check, wheel


def after_a_restore(lab: Lab, mirror_lost: bool) -> int:
    bad = wheel(folder := lab.folder(), "bad", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", "0", *Upstream(lab).options()]) as site:
        site.publish(bad)
        site.backup(folder / "backup").ok("cannot judge: the backup")
        site.await_version(site.revoke(bad), site.having("intake") + site.mirrors)
        for node in site.authorities + site.mirrors * mirror_lost:
            node.kill()
            empty(node)
        restore = site.restore(folder / "backup", *site.mirrors * mirror_lost)
        print(f"exit {restore.code}: {restore.text.strip()}")
        if restore.code and mirror_lost:
            return REVOKED
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        site.operate("admin", "resend").ok("cannot judge: resend")
        return site.settled_fetch(bad)


def check(lab: Lab) -> str:
    require(after_a_restore(lab, mirror_lost=False) == REVOKED, "cannot judge: lost with the mirror's catalog too")
    code = after_a_restore(lab, mirror_lost=True)
    require(code != 0, "the revoked file installs again, though a running intake node had its revocation")
    return f"the revoked file stays refused (exit {code})"


run_check(check)
