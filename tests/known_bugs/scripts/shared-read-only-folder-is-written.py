"""A shared cache that is read-only should only be read (SHARE-5), and none should outgrow `shared-cache-bytes` (SHARE-3).

Its owner, an ordinary user, freezes a cache with `chmod -R a-w`. That user's next `keel fetch` makes the folder writable for everybody
again and adds files to it. They are counted nowhere, since `usage` stays read-only, so the cache now grows without any limit.
Cause: `SharedFolder.__init__` sets mode 777 on any folder that lacks it, and `_Sharing.add` writes without asking `is_writable`.
Control: a writable cache keeps to its budget over the same fetches.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, wheel

BUDGET = 3_000_000
AS_A_USER = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] * (
    os.getuid() == 0
)


def check(lab: Lab) -> str:
    jobs = [
        [wheel(lab.folder(), f"lib{job}x{n}", "1.0", padding=900_000) for n in range(2)]
        for job in range(7)
    ]
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(*(it for job in jobs for it in job))
        (config := cluster.dir / "small.toml").write_text(
            f"shared-cache-bytes = {BUDGET}\n" + (cluster.dir / "client.toml").read_text()
        )

        def sizes(freeze: bool) -> list[int]:
            shared, found = lab.folder("shared"), []
            for job in jobs:
                client = cluster.client(
                    env={"KEEL_SHARED_CACHE": str(shared), "KEEL_CONFIG": str(config)}
                )
                client.plain(
                    *AS_A_USER, lab.keel, "fetch", *(it.purl for it in job), "--to", lab.folder()
                ).ok("cannot judge: a fetch")
                if freeze and not found:
                    lab.sh("chmod", "-R", "a-w", shared).ok("cannot judge: chmod")
                found.append(sum(it.stat().st_size for it in shared.rglob("*") if it.is_file()))
            lab.sh("chmod", "-R", "u+w", shared)
            return found

        require(
            0 < max(sizes(False)) <= BUDGET,
            "cannot judge: a writable cache did not keep to its budget",
        )
        first, *_, last = sizes(True)
    require(
        last == first,
        f"a read-only shared cache grew from {first:,} to {last:,} bytes, with a budget of {BUDGET:,}",
    )
    return "it was only read"


run_check(check, setup=False)
