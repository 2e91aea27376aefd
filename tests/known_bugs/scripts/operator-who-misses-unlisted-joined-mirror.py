"""`keel who` should not call its answer complete while it leaves out a mirror that the cluster has admitted.

Promise: INC-2. Trigger: the leader cannot reach a joined mirror's own address, as with a pod's, so it is not listed. It
has its certificate and the catalog, and serves the jobs beside it, which name it in KEEL_MIRRORS. `keel who` says that
nobody fetched the file, with `complete: true`, and once the mirror has gone the log says that it "never served".
Cause: a mirror in the state "starting" serves like any other, but `current_mirrors` in incident/queries.py has only
listed ones, and `_described` in authority/joined_mirrors.py takes "starting" to mean that it has served nobody.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import Daemon, Wire, join_file, status
from product import Client, Cluster, free_port, get, require, run_check, wait_for, wheel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        file = join_file(cluster)

        def is_missed(name, reachable):
            wire = Wire(direct := f"http://127.0.0.1:{free_port()}")
            wire.is_cut = not reachable
            where = (
                "--data",
                lab.folder(),
                "--listen",
                direct.removeprefix("http://"),
                "--url",
                wire.url,
            )
            Daemon(Client(lab, file), "mirror", "--join", file, "--workers", 1, *where)
            wait_for(
                lambda: get(direct + "/healthz")[0], 30, "cannot judge: the mirror did not start"
            )
            if reachable:
                wait_for(
                    lambda: wire.url in str(status(cluster)["nodes"]),
                    30,
                    "cannot judge: it was not listed",
                )
            cluster.publish(package := wheel(lab.folder(), name, "1.0"))
            if (
                not cluster.client(direct, env={"KEEL_MACHINE": "job-7"})
                .fetch(package, patience=15)
                .right
            ):
                require(not reachable, "cannot judge: a listed mirror does not serve")
                return False  # serving nobody until it is listed is right too
            answer = cluster.admin.keel("who", package.purl, "--json", "--timeout", 10).json
            print(answer)
            return answer["complete"] and not any(
                it["machine"] == "job-7" for it in answer["fetches"]
            )

        require(
            not is_missed("control", True), "cannot judge: it misses a listed mirror's download too"
        )
        missed = is_missed("lib", False)
    require(
        not missed,
        "job-7 got the file from an admitted mirror, and `keel who` lists nobody with complete: true",
    )
    return "the answer has the job, or admits the gap"


run_check(check)
