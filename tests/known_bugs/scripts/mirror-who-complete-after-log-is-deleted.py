"""`keel who` must name a machine that fetched a file, or else say that its answer is incomplete.

Someone frees a running mirror's disk by deleting its access log, or empties the log's files as
one does with other logs. Today the mirror starts a new one without a gap, so the answer lacks
the fetch and says `complete: true`, also after a restart.
Control: before that, the fetch is listed and the answer is complete.
"""

import os
import shutil
import time
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wheel


def emptied(trail: Path) -> None:
    for path in trail.glob("[0-9]*"):
        os.truncate(path, 0)


def check(lab: Lab) -> str:
    wrong = []
    for name, free in (("deleted", shutil.rmtree), ("emptied", emptied)):
        with Cluster(lab, mirrors=1, arguments=["--workers", 2]) as cluster:
            file = wheel(lab.folder(), "later-revoked", "1.0")

            def who() -> tuple[list[str], bool]:
                said = cluster.admin.keel("who", file.purl, "--json").json
                return [it["machine"] for it in said.get("fetches", [])], bool(said.get("complete"))

            time.sleep(2)
            cluster.publish(file)
            cluster.client(env={"KEEL_MACHINE": "before"}).fetch(file).delivered("cannot judge: a fetch")
            require(who() == (["before"], True), "cannot judge: the fetch was not listed, or the answer incomplete")
            free(cluster.mirrors[0].dir / "trail")
            cluster.client(env={"KEEL_MACHINE": "after"}).fetch(file).delivered("a later fetch")
            machines, complete = who()
            if complete and set(machines) != {"before", "after"}:
                wrong.append(f"with the log {name}, it lists {machines} of 2 machines and says complete")
    require(not wrong, "; ".join(wrong))
    return "a log that was deleted or emptied shows as a gap"


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
