"""A listening agent should erase revoked files from the shared cache, also those of a burst that it hears of late (SHARE-3).

While the agent's link is down for a few seconds, a cached file is revoked with 3,000 others. It stays in the cache, where
every user of the host can read it, until somebody asks for it or it is pruned. It cannot be installed.
Cause: so many records are not sent, `doubts_since` gives None for "unknown", and `keep_erasing` in client/shared_erasure.py takes that for "none".
Control: a file that is revoked alone during such a break is erased.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, wait_for, wheel
from time_kit import Wire

OTHERS, MAX_AGE = 3000, 20


def check(lab: Lab) -> str:
    folder, shared = lab.folder(), lab.folder("shared")
    control, bad, *others = (wheel(folder, f"lib{n}", "1.0") for n in range(2 + OTHERS))
    with Cluster(lab, mirrors=1, max_age=MAX_AGE) as cluster:
        cluster.publish(control, bad, *others)
        env = {"KEEL_SHARED_CACHE": str(shared)}
        cluster.client(env=env).fetch(control, bad).delivered("cannot judge: a first fetch")
        wire = Wire(cluster.mirrors[0].url)
        cluster.client(wire.url, env=env).run("true").ok("cannot judge: starting the agent")
        time.sleep(2)

        def is_cached(package) -> bool:
            return any(shared.rglob(f"{package.sha256}*"))

        def revoke_meanwhile(*packages) -> None:
            wire.cut()
            cluster.revoke(*packages)
            time.sleep(2)
            wire.mend()

        require(
            is_cached(control) and is_cached(bad),
            "cannot judge: the files are not in the shared cache",
        )
        revoke_meanwhile(control)
        wait_for(
            lambda: not is_cached(control),
            2 * MAX_AGE,
            "cannot judge: a file that was revoked alone was not erased",
        )
        revoke_meanwhile(bad, *others)
        wait_for(
            lambda: not is_cached(bad),
            2 * MAX_AGE,
            f"a file that was revoked with {OTHERS} others was not erased from the shared cache",
        )
    return "it was erased"


run_check(check, setup=False)
