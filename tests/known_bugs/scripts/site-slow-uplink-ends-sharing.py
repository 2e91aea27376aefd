"""Machines of one site should take large files from each other, so that one to three copies cross their uplink (SITE-1).

Six machines fetch one lockfile with twelve files of 9 MiB, as torch has. Their uplink gives 24 Mbit/s for the first 15 s, and is fast
afterwards. Tracker, peers and mirror are all well. After 10 s every machine leaves the site for good, and each takes its own copy.
Cause: `Swarm._steer` gives a file up after fewer than three chunks in a third of the timeout. All files' spans share the uplink, so
that happens exactly when the uplink is the limit, and `LargeFiles._run` never returns to the peers.
Control: with an uplink that is fast throughout, at most three copies cross it.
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

        def copies(site: str, first_rate: float) -> float:
            wire = Wire(cluster.mirrors[0].url, uplink := Bandwidth(first_rate))
            clients = [cluster.client(wire.url, env={"KEEL_SITE": site}) for _ in range(MACHINES)]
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
                client.keel("agent", "--stop")
                for folder in (client.home / "files", client.keel_home):
                    shutil.rmtree(folder, ignore_errors=True)
            print(f"{site}: {(count := uplink.carried / (FILES * SIZE)):.1f} copies")
            return count

        require(copies("fast", FAST) <= 3, "cannot judge: over three copies crossed a fast uplink")
        count = copies("slow", SLOW)
    require(
        count <= 3,
        f"{count:.1f} copies crossed the uplink of {MACHINES} machines, after it had been slow for {SLOW_SECONDS} s",
    )
    return f"{count:.1f} copies"


run_check(check, setup=False)
