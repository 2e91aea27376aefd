"""A valid download through a gateway should outlast a brief failure of the gateway's report (P5, LESS-55).

Trigger: a proxy in front of the only mirror answers `POST /v1/served` with 503, for 2 s and at least four times. Beats, tokens
and files pass as ever. The download gets 503, long before the gateway's timeout.
Cause: `Reports._send` (gateway/reports.py) gives up after `ROUNDS` tries, however little time they took.
Right: the caller gets the file. The fault ends by itself, so a gateway that waits for its report keeps GW-5 too.
Control: the same download works before the fault and after it.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from images2_kit import request, started_gateway
from product import Answer, Cluster, Proxy, require, run_check, tarball, wait_for

SECONDS, FAILURES = 2, 4
PATIENCE = 180


class Front(Proxy):
    failed = None  # during the fault, the time of each report that has failed

    def answer(self, asked):
        is_failing = (failed := self.failed) is not None and asked.target.startswith("/v1/served")
        if is_failing and (len(failed) < FAILURES or time.monotonic() < failed[0] + SECONDS):
            failed.append(time.monotonic())
            return Answer(503, [("Content-Length", "0")], [])
        return super().answer(asked)


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        package, front = tarball(lab.folder(), "colours", "1.0.0"), Front(lab, cluster.mirrors[0])
        wait_for(
            lambda: cluster.try_publish(package).code == 0,
            PATIENCE,
            "cannot judge: nothing was published",
        )
        _, address = started_gateway(lab, cluster.client(front.url))

        def download():
            login = {"Authorization": f"Bearer {cluster.token}"}
            return request(
                address, "GET", "/npm/colours/-/colours-1.0.0.tgz", headers=login, timeout=PATIENCE
            )

        def trial():
            """The answer, unless something other than the report has decided it."""
            wait_for(
                lambda: download().body == package.data,
                PATIENCE,
                "cannot judge: no download before the fault",
            )
            front.failed = failed = []
            answer, front.failed = download(), None
            print(
                f"{answer}, after reports that failed at {[round(it - failed[0], 1) for it in failed]} s"
            )
            return (failed or answer.body == package.data) and answer

        answer = wait_for(trial, PATIENCE, "cannot judge: no download came as far as its report")
        wait_for(
            lambda: download().body == package.data,
            PATIENCE,
            "cannot judge: no download after the fault",
        )
    require(
        answer.body == package.data,
        f"a brief failure of the report refuses a valid download: {answer}",
    )
    return "the download outlasts the failure of its report"


run_check(check, setup=not Path(".venv/bin/keel").exists())
