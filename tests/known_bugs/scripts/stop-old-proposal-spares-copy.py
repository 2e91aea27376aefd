"""A revocation that awaits a second person should hold the same bytes under other names, also if 0.4.0 has saved it.

Promise: STOP-5. Trigger: the proposal is waiting at the upgrade. Its copy under another name goes on installing. The
changelog admits it outside its steps. Cause: authority/migration.py only sets format 4, and sweeps no waiting proposal.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import operate, previous_release
from product import REASON, REVOKED, Cluster, Package, StaticRegistry, require, run_check, wheel


def check(lab):
    folder, pairs = lab.folder(), []
    for name in ("before", "after"):
        original = wheel(folder, name, "1.0")
        copy = shutil.copy(original.path, folder / f"{name}_copy-1.0-py3-none-any.whl")
        pairs.append((original, Package("pypi", f"{name}-copy", "1.0", Path(copy))))
    upstream = StaticRegistry(lab, everything := [it for pair in pairs for it in pair])
    cluster = Cluster(lab, mirrors=1, arguments=["--upstream", f"pypi={upstream.pypi}"])
    cluster.admin.env |= previous_release(lab)

    def propose(package):
        require(
            cluster.try_revoke(package, reason=REASON).json.get("awaiting"),
            "cannot judge: it does not wait",
        )

    with cluster:
        cluster.client().fetch(*everything).delivered("cannot judge: a first fetch")
        operate(cluster, "admin", "second-person", 0).ok("cannot judge: keel admin second-person")
        propose(pairs[0][0])
        del cluster.admin.env["PYTHONPATH"]
        for node in (
            *cluster.having("intake"),
            *cluster.mirrors,
            *cluster.having("signer"),
            *cluster.authorities,
        ):
            node.kill()
            node.start()
            node.wait_healthy()
        propose(pairs[1][0])
        time.sleep(2 * cluster.max_age)
        cluster.client().fetch(pairs[1][1]).refused("cannot judge: a new proposal's copy", REVOKED)
        cluster.client().fetch(pairs[0][0]).refused(
            "cannot judge: the earlier proposal's own target", REVOKED
        )
        code = cluster.client().fetch(pairs[0][1]).code
    require(
        code == REVOKED,
        f"after the upgrade, the copy of a version that awaits its revocation is fetched with exit {code}",
    )
    return "the copy is held"


run_check(check)
