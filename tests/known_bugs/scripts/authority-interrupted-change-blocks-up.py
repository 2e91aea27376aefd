"""Holds if a `keel up` cluster can be started after a change was tried while it was down.

docs/operations.md: "`keel admin resume` finishes an interrupted change". With the cluster
stopped, an operator runs `keel admin add-mirror` or `keel token withdraw client`, and is told
that the change is kept. The obvious steps are `keel up` and `keel admin resume`.

Today neither can succeed. `keel up` goes by the unsent change, so it waits for a mirror whose
token nobody knows, or asks the nodes with a token that they lack. It gives up and stops all the
nodes, and `resume` then finds no authority. The cluster stays down however often the two are
repeated.
Control: after an interrupted `keel admin renew-root` the same steps work.
"""

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wheel


def recovers(lab: Lab, *change: str) -> bool:
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        site.publish(package := wheel(lab.folder(), "valid", "1.0"))
        site.down().ok("cannot judge: keel down")
        print("$ keel", *change, "\n" + site.operate(*change, "--timeout", 2).text.strip())
        for _ in range(2):
            for words in (("up", "--timeout", 15), ("admin", "resume", "--timeout", 3)):
                result = site.operate(*words)
                print("$ keel", *words[:-2], f"-> exit {result.code}:", result.text.strip().splitlines()[0][:110])
            if site.client().fetch(package, patience=3).right:
                return True
    return False


def check(lab: Lab) -> str:
    require(recovers(lab, "admin", "renew-root"), "cannot judge: not even after renew-root")
    changes = ("admin", "add-mirror", "added"), ("token", "withdraw", "client", "--yes")
    stuck = [" ".join(change[:3]) for change in changes if not recovers(lab, *change)]
    figure = f"{len(stuck)} of 2 clusters stay down through `keel up` and `keel admin resume`, twice each {stuck}"
    require(not stuck, figure)
    return figure


run_check(check)
