"""A machine that knows the signed time should show its token to no node whose certificate has expired by that time (ACC-3, MORE-17).

Certificates cannot be revoked, so expiry is all that ends a retired mirror's key. The only mirror has a certificate of the cluster's CA
that ended two days ago. A machine whose wall clock is three days slow, and which has just been told the signed time, sends its
token there and installs. docs/threat-model.md admits it.
Cause: `Validity.doubt` in wire/calls.py believes a wall clock within the certificate's dates, and then never looks at the signed time.
Control: a machine with the same history and a right clock refuses that mirror.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, wait_for, wheel
from time_kit import Machine

ISSUE = """
import datetime, pathlib, sys
from keelmirror.trust import certificates
certificates.NODE_LIFETIME = datetime.timedelta(days=-2)
pathlib.Path(sys.argv[2]).write_bytes(certificates.issue(pathlib.Path(sys.argv[1]).read_bytes(), sys.argv[3], "127.0.0.1"))
"""


def check(lab: Lab) -> str:
    package, later = (wheel(lab.folder(), name, "1.0") for name in ("private", "later"))
    (machine := Machine(lab)).set(wall=-3 * 86400)
    with Cluster(lab, mirrors=1, max_age=90, arguments=["--tls"]) as cluster:
        cluster.publish(package, later)
        right, slow, (mirror,) = cluster.client(), cluster.client(env=machine.env), cluster.mirrors
        for client in (right, slow):
            client.fetch(package).delivered("cannot judge: with a valid certificate")
        mirror.kill()
        pem = cluster.dir / "nodes" / mirror.name / "tls.pem"
        issue = (
            lab.keel.with_name("python"),
            "-Bc",
            ISSUE,
            cluster.dir / "offline/ca.pem",
            pem,
            mirror.name,
        )
        lab.sh(*issue).ok("cannot judge: the certificate")
        mirror.start()
        wait_for(
            lambda: "expired" in right.fetch(later, patience=3).result.text,
            60,
            "cannot judge: a right clock names no expiry",
        )
        fetched = slow.fetch(later, patience=15)
    print(fetched.result.text[:300])
    figure = f"with a slow wall clock and the signed time at hand, a fetch from a mirror whose certificate ended two days ago exits {fetched.code}"
    require(fetched.code != 0, figure)
    return figure


run_check(check, setup=False)
