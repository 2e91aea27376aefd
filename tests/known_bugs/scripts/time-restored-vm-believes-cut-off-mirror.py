"""A machine that is restored with its memory must refuse a file that was revoked over max-age ago, whatever honest mirror it asks (P3).

Neither of its clocks has seen the pause. Its only mirror in reach is cut off from the replicas and the signers, and
- has been restarted, which docs/reliability.md admits, or
- has only been paused, and on waking takes its neighbour's long expired beat, which the manual does not name.
Either mirror dates its answer as if its old beat had just come, and `keel fetch` delivers the revoked file with exit 0.
Cause: `SignedCatalog.announce` sets `_came` to now however old the beat is, and `Link.note_date` takes the unsigned
`Keel-Date` that follows from it as the install's one answer.
Control: the same machine is refused by a mirror that is cut off as long, and was neither restarted nor paused.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, sleep_until, wheel
from time_kit import Machine, Wire, restart_behind

MAX_AGE = 24
CASES = "control", "restarted", "paused"


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "sleeper", "1.0")
    delivered = []
    for case in CASES:
        with Cluster(lab, mirrors=2, max_age=MAX_AGE) as cluster:
            mirror, machine = cluster.mirrors[0], Machine(lab)
            wire = Wire(cluster.authorities[0].url)
            restart_behind(cluster, cluster.mirrors, {cluster.authorities[0].url: wire})
            cluster.publish(package)
            cluster.client(cluster.mirrors[1]).fetch(package).delivered(
                "cannot judge: filling the mirror"
            )
            client = cluster.client(mirror, env=machine.env)
            if (
                case == "paused"
            ):  # it misses the region's last beat, which this machine gets from the other mirror
                mirror.pause()
                time.sleep(3)
            wire.cut()
            client.fetch(package, env={"KEEL_MIRRORS": cluster.mirrors[1].url}).delivered(
                "cannot judge: a first fetch"
            )
            snapshot = time.monotonic()
            for signer in cluster.having("signer"):  # as out of reach as the replica is
                signer.pause()
            cluster.revoke(package)
            saved = time.monotonic()
            if case == "restarted":
                sleep_until(snapshot + MAX_AGE / 2)
                mirror.kill()
                mirror.start()
            sleep_until(saved + MAX_AGE)
            if case == "paused":
                mirror.resume()
            time.sleep(3)
            machine.set(wall=(lost := snapshot - time.monotonic()), timer=lost)
            late, fetched = time.monotonic() - saved, client.fetch(package, patience=5)
        print(
            f"{case}: exit {fetched.code}, {late:.0f} s after the revocation:",
            " ".join(fetched.result.text.split())[:200],
        )
        require(
            case != "control" or not fetched.files, "cannot judge: the control was delivered too"
        )
        delivered += [case] * bool(fetched.files)
    require(
        not delivered,
        f"a file revoked over max-age ago was delivered through a cut-off mirror that had been: {', '.join(delivered)}",
    )
    return "all were refused"


run_check(check, setup=False)
