"""ops/get-keel.sh should not unpack a client that was revoked more than `max-age` ago.

Promises: P3, ROLL-3. Trigger: one of three mirrors is cut off from the other nodes, and the published client is revoked.
The others answer 410, and the script goes on until it finds the one that does not. So every job gets the revoked client,
for as long as any one mirror is cut off. Cause: the script's loop treats a 410 as any failure and asks for no beat, and
`/blobs/sha256/` (node/serving.py) serves readers however long ago the mirror's beat expired.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import behind_wires, get_keel, publish_client
from product import Cluster, require, run_check

TRIES = 5


def check(lab):
    with Cluster(lab, mirrors=3) as cluster:
        wires = behind_wires(cluster, far := cluster.mirrors[2])
        digests = {version: publish_client(cluster, version) for version in ("1.0", "2.0")}
        for digest in digests.values():
            require(
                get_keel(cluster.client(far), digest),
                "cannot judge: get-keel.sh does not get a valid client",
            )

        def installs_after_revocation(version):
            cluster.revoke(f"pkg:generic/keel@{version}")
            time.sleep(2 * cluster.max_age)
            return sum(get_keel(cluster.client(), digests[version]) for _ in range(TRIES))

        require(
            not installs_after_revocation("1.0"),
            "cannot judge: it is unpacked with no fault at all",
        )
        for wire in wires:
            wire.cut()
        got = installs_after_revocation("2.0")
    require(
        not got,
        f"2 max-age after its revocation, get-keel.sh unpacked the client in {got} of {TRIES} jobs",
    )
    return "the revoked client is refused"


run_check(check)
