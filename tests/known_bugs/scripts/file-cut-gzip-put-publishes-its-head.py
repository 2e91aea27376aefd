"""A PUT whose gzip-encoded body ends before its stream does should be refused, and publish nothing.

FILE-1. keel answers 200, and publishes as much as it could decode. The version is then taken, so the whole file is refused.

Trigger: `gzip -c FILE | curl -T - -H 'Content-Encoding: gzip' URL`, where gzip dies half way.
Cause: aiohttp decodes the body, and does not check that a gzip stream has ended. Nor does receive (machine/registry.py).
"""

import gzip
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, write_token
from images2_kit import request
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        address, packed = agent_of(cluster.client()), gzip.compress(data := os.urandom(100_000))
        headers = {"Authorization": f"Bearer {write_token(cluster)}", "Content-Encoding": "gzip"}

        def stored(version, body):
            request(
                address, "PUT", path := f"/generic/tool/{version}/tool.bin", iter([body]), headers
            )
            answer = request(address, "GET", path)
            return answer.body if answer.status == 200 else None

        require(
            stored("1", packed) in (data, None),
            "cannot judge: a whole body is published as other bytes",
        )
        found = stored("2", packed[:50_000])
    require(found is None, f"it published {len(found or b''):,} of the file's {len(data):,} bytes")
    return "nothing is published"


run_check(check)
