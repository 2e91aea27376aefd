"""Holds if the documented restore brings back a `keel up` cluster whose key was rotated since the
backup.

docs/operations.md: restore, start all the replicas, and run `keel admin resend`. The data folder
is lost, so no mirror knows the newer root.

Today `keel up` waits for a beat, which the replica cannot sign before `resend` has given it that
root. So it gives up and stops all the nodes, and `resend` finds no authority, however often both
are repeated.
Control: without the rotation the same steps work.
"""

from lib.authority_kit import Site, empty
from lib.product import Lab, require, run_check, wheel


def recovers(lab: Lab, rotated: bool) -> bool:
    package = wheel(folder := lab.folder(), "kept", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        site.publish(package)
        site.backup(folder / "backup").ok("cannot judge: the backup")
        if rotated:
            site.operate("admin", "rotate-key", site.authorities[0].name).ok("cannot judge: rotate-key")
        site.down().ok("cannot judge: keel down")
        site.erase_markers()
        for node in site.nodes:
            empty(node)
        site.restore(folder / "backup", *site.mirrors).ok("cannot judge: the restore")
        for _ in range(2):
            for words in (("up", "--timeout", 15), ("admin", "resend", "--timeout", 3)):
                result = site.operate(*words)
                print("$ keel", *words[:-2], f"-> exit {result.code}:", result.text.strip().splitlines()[0][:110])
            if site.client().fetch(package, patience=5).right:
                return True
    return False


def check(lab: Lab) -> str:
    require(recovers(lab, rotated=False), "cannot judge: not even without a rotation")
    require(recovers(lab, rotated=True), "the restored cluster stays down through `keel up` and `keel admin resend`, twice each")
    return "the restored cluster serves"


run_check(check)
