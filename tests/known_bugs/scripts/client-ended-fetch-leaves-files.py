"""`keel fetch` should give all files or none, also if its job is cancelled (CMD-5).

SIGTERM arrives while a large file is copied into the folder. The small file and part of the large one stay there, in a hidden folder
that no later fetch removes. Whatever then packs or copies the folder takes them along.
Cause: Delivery.save (client/delivery.py) stages in a TemporaryDirectory, and SIGTERM ends the process without leaving it.
Control: a fetch that runs to its end leaves just its files.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, require, run_check, wheel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        small, large, other = (
            wheel(lab.folder(), "small", "1.0"),
            wheel(lab.folder(), "large", "1.0", padding=150 << 20),
            wheel(lab.folder(), "other", "1.0"),
        )
        cluster.publish(small, large, other)
        client = cluster.client()

        def strays(cancel):
            to = lab.folder("to")
            fetch = subprocess.Popen(
                [lab.keel, "fetch", small.purl, large.purl, "--to", to], env=client.env
            )
            while cancel and fetch.poll() is None:
                if any(files for _, _, files in os.walk(to)):
                    fetch.terminate()
                    break
                time.sleep(0.001)
            fetch.wait(60)
            client.keel("fetch", other.purl, "--to", to).ok("cannot judge: the next fetch")
            found = {str(it.relative_to(to)) for it in to.rglob("*") if it.is_file()} - {
                other.path.name
            }
            return [] if found == {small.path.name, large.path.name} else sorted(found)

        require(not strays(False), "cannot judge: the control left other files")
        for _ in range(3):
            require(
                not (left := strays(True)),
                f"after a cancelled fetch and another one, the folder still has {', '.join(left)}",
            )
    return "all files or none"


run_check(check)
