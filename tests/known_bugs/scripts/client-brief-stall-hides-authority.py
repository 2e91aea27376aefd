"""A publish through a gateway should outlast a stall of the replicas that `keel publish` outlasts.

Promises: GW-4, MORE-3, MORE-10. Trigger: two of three replicas are paused for 6 s, just when a gateway (or an agent, or
`keel login`) with a reading configuration looks for them. It answers 500, "cannot find the authority".
Cause: `find_replicas` in client/replicas.py needs a majority's answers, asks each address once, for 2 s, and never again.
Control: the same upload with no stall, and `keel publish` during the same stall.
"""

import http.client
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import token_in
from operator2_kit import Gateway, issue
from product import Cluster, paused, require, run_check, wheel

STALL = 6


def check(lab):
    with (
        Cluster(lab, authorities=3, mirrors=1, max_age=90) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        token = token_in(issue(cluster, "publisher", "--scope", "publish"))

        def put(gateway, version):
            connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=90)
            connection.request(
                "PUT",
                f"/generic/tool/{version}/tool.bin",
                version,
                {"Authorization": f"Bearer {token}"},
            )
            return (response := connection.getresponse()).status, response.read()[:170]

        def stalled(work, *arguments):
            with paused(*cluster.authorities[1:]):
                result = pool.submit(work, *arguments)
                time.sleep(STALL)
            return result.result()

        require(
            put(Gateway(cluster, "control"), "1")[0] == 200, "cannot judge: it fails with no stall"
        )
        stalled(cluster.try_publish, wheel(lab.folder(), "lib", "1.0")).ok(
            "cannot judge: keel publish during the stall"
        )
        status, body = stalled(put, Gateway(cluster), "2")
    require(status == 200, f"during a stall of {STALL} s, an upload got {status}: {body!r}")
    return "the upload outlasted the stall"


run_check(check, setup=not Path(".venv/bin/keel").exists())
