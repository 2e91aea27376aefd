"""A restore must take a held file's bytes from a mirror that has them (REC-7, REC-16).

docs/operations.md: "the replicas look for its bytes on the other nodes", and a file is lost "if none has them".
Two files are published after the last backup and reach the mirror. One is held. The backup is restored.
Today the held one is called lost, with the advice to revoke it, and every backup exits 1. Its only copy stays in the
mirror's cache, so once that is emptied, which the manual allows, a release leaves a file that is lost for good.
Cause: `BlobInventory._copy` asks mirrors as any reader does, and a mirror withholds held bytes.
Control: the file that is not held is recovered.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site, empty
from product import REASON, require

HELD, CONTROL = "pkg:generic/held@1", "pkg:generic/control@1"


def check(lab):
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        (replica,), (mirror,), saved = site.authorities, site.mirrors, lab.folder() / "backup"

        def fetch(target):
            return site.client().keel("fetch", target, "--to", lab.folder(), "--timeout", 5)

        site.backup(saved).ok("cannot judge: the backup")
        for name in HELD, CONTROL:
            (file := lab.folder() / "tool.bin").write_text(name * 100)
            site.admin.keel("publish", "--as", name, file).ok("cannot judge: keel publish")
            fetch(name).ok("cannot judge: the first fetch")
        site.admin.keel("hold", HELD, "--reason", REASON, "--wait").ok("cannot judge: keel hold")
        replica.kill()
        empty(replica)
        site.restore(saved).ok("cannot judge: the restore")
        replica.start()
        replica.wait_healthy()
        within(20, lambda: not site.admin.keel("status", "--strict").code, every=2)
        print(site.admin.keel("status").text[-300:])
        mirror.kill()
        empty(mirror)
        mirror.start()
        mirror.wait_healthy()
        site.admin.keel("release", HELD).ok("cannot judge: keel release")
        time.sleep(1)
        fetch(CONTROL).ok("cannot judge: the control")
        code = fetch(HELD).code
    figure = f"a held file that a mirror had throughout the restore is released, and its fetch exits {code}"
    require(code == 0, figure)
    return figure


run(check)
