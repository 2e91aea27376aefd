"""Holds if a sound backup restores when it may only be read.

Backups are often kept write-protected, or mounted from a snapshot, and docs/operations.md has
the user `keel` restore one that an operator made. Here the backup is made read-only with chmod.

Today `keel restore` opens the backup's catalog for writing, fails, and says that the backup "is
damaged". Control: the same user restores the same backup once it may be written. Root is not
bound by permissions, so for root the commands run in a user namespace, as in the project's
tests.
"""

import os

from lib.authority_kit import Site, empty
from lib.product import Lab, Result, require, run_check, wheel

ORDINARY = ("unshare", "--map-user=4321", "--map-group=4321") * (os.geteuid() == 0)


def check(lab: Lab) -> str:
    package, backup = wheel(lab.folder(), "kept", "1.0"), lab.folder() / "backup"
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        replica = site.authorities[0]
        site.publish(package)
        site.backup(backup).ok("cannot judge: the backup")

        def restore(mode: str) -> Result:
            replica.kill()
            empty(replica)
            lab.sh("chmod", "-R", mode, backup).ok("cannot judge: chmod")
            return site.admin.plain(*ORDINARY, lab.keel, "restore", backup, "--config", site.config(replica))

        restore("u+w").ok("cannot judge: a restore from a backup that may be written")
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        replica = site.authorities[0]
        result = restore("a-w")
        lab.sh("chmod", "-R", "u+w", backup)
        result.ok("a restore from a sound, read-only backup")
        replica.command[:0] = ORDINARY
        replica.start()
        replica.wait_healthy(30)
        site.publish(wheel(lab.folder(), "later", "1.0"))
        site.client().fetch(package).delivered("a fetch after the restore")
    return "a read-only backup restores"


run_check(check)
