"""A PUT of a plain file should not publish bytes that contradict the checksum which it states (FILE-1, CMD-4).

Tools made for Artifactory first send `X-Checksum-Deploy: true` with `X-Checksum-Sha256` and no body, and upload only after a 404.
keel answers 200 and publishes an empty file, so the real one is never sent, and is refused afterwards. A damaged body is published
too, against its `X-Checksum-Sha256` or its `Content-Digest` (RFC 9530).
Cause: `_publish` (machine/generic/registry.py) and `receive` (machine/registry.py) read none of these headers.
Control: a whole body with its checksum is published.
"""

import base64
import hashlib
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from images2_kit import request
from install_kit import verdict
from product import Cluster, require, run_check


def check(lab):
    digest = hashlib.sha256(data := os.urandom(90_000))
    stated = {"X-Checksum-Sha256": digest.hexdigest()}
    cases = {
        "a checksum and no body": (b"", stated | {"X-Checksum-Deploy": "true"}),
        "a short body with X-Checksum-Sha256": (data[:50_000], stated),
        "a short body with Content-Digest": (
            data[:60_000],
            {"Content-Digest": f"sha-256=:{base64.b64encode(digest.digest()).decode()}:"},
        ),
    }
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        login, faults = {"Authorization": f"Bearer {write_token(cluster)}"}, []

        def ask(method, version, body=None, headers={}):
            return request(
                address, method, f"/generic/acme/model/{version}/weights.bin", body, login | headers
            )

        ask("PUT", 0, data, stated)
        require(ask("GET", 0).body == data, "cannot judge: a whole upload is not served")
        for version, (name, upload) in enumerate(cases.items(), 1):
            put, served, again = (
                ask("PUT", version, *upload),
                ask("GET", version),
                ask("PUT", version, data, stated),
            )
            if served.status == 200 and served.body != data:
                faults.append(
                    f"{name} gets {put.status}, {len(served.body)} bytes are served, and the real file gets {again.status}"
                )
    return verdict(faults, len(cases), "uploads publish other bytes than they state")


run_check(check, setup=not Path(".venv/bin/keel").exists())
