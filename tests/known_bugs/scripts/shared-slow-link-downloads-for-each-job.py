"""All jobs that name one KEEL_SHARED_CACHE should download each file once (SHARE-1).

Six jobs on one host fetch one lockfile with twelve files of 9 MiB, as torch has. The host's link gives 24 Mbit/s for the first 15 s,
and is fast afterwards. No writer is dead or stalled. After a few seconds every job stops waiting, and downloads its own copy over the same link.
Cause: `SharedCache._follow` leaves a writer that falls 5 s behind 1 MiB/s for its one file, although all the files of a lockfile share
the link, and the follower's own download can only slow it. spec/sharing.md has that rule, and docs/sharing.md says "once".
Control: with a link that is fast throughout, one copy crosses it.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, wheel
from time_kit import Bandwidth, Wire

MACHINES, FILES, SIZE, SLOW, FAST, SLOW_SECONDS = 6, 12, 9 << 20, 3e6, 40e6, 15


def check(lab: Lab) -> str:
    packages = [wheel(lab.folder(), f"cuda{n}", "1.0", padding=SIZE) for n in range(FILES)]
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(*packages)
        cluster.client().fetch(*packages).delivered("cannot judge: filling the mirror")

        def copies(name: str, first_rate: float) -> float:
            wire = Wire(cluster.mirrors[0].url, uplink := Bandwidth(first_rate))
            clients = [
                cluster.client(wire.url, env={"KEEL_SHARED_CACHE": str(lab.tmp / name)})
                for _ in range(MACHINES)
            ]
            with ThreadPoolExecutor(MACHINES) as pool:
                purls = [it.purl for it in packages]
                running = [
                    pool.submit(it.keel, "fetch", *purls, "--to", it.home / "files")
                    for it in clients
                ]
                while uplink.carried < SLOW * SLOW_SECONDS and not all(it.done() for it in running):
                    time.sleep(0.1)
                uplink.rate = FAST
                for each in running:
                    each.result().ok("cannot judge: a fetch")
            for client in clients:
                for folder in (client.home / "files", client.keel_home):
                    shutil.rmtree(folder, ignore_errors=True)
            print(f"{name}: {(count := uplink.carried / (FILES * SIZE)):.1f} copies")
            return count

        require(copies("fast", FAST) < 1.5, "cannot judge: several copies crossed a fast link")
        count = copies("slow", SLOW)
    require(
        count < 1.5,
        f"{count:.1f} copies crossed the link of a host with {MACHINES} jobs, after it had been slow for {SLOW_SECONDS} s",
    )
    return f"{count:.1f} copies"


run_check(check, setup=False)
