"""SIGTERM should leave a gateway's requests 10 s to end, uploads too.

GW-8. A download of 8 s does end. An upload that needs one more second gets no answer, so each rolling restart fails the pushes and publishes under way.

Trigger: SIGTERM while the body of a PUT is arriving.
Cause: serve (gateway/worker.py) calls aiohttp's runner.cleanup, which first marks every connection as closing. Such a connection drops
all data that it receives from then on, so the handler waits for its body until it is cancelled after 5 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import request, started_gateway
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        process, address = started_gateway(lab, cluster.client())
        headers = {"Authorization": f"Bearer {write_token(cluster)}", "Content-Length": "200000"}

        def put(version, half_way):
            def pieces():
                for number in range(20):
                    if number == 10:
                        half_way()
                    time.sleep(0.1)
                    yield bytes(10_000)

            return request(address, "PUT", f"/generic/tool/{version}/tool.bin", pieces(), headers)

        require(
            (answer := put("1", lambda: None)).status == 200,
            f"cannot judge: an upload with no signal: {answer}",
        )
        answer = put("2", process.terminate)
        process.wait(60)
    require(
        answer.status == 200,
        f"an upload whose last byte was sent 1 s after SIGTERM failed: {answer}",
    )
    return "the upload ends well"


run_check(check)
