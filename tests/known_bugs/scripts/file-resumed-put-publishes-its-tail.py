"""A PUT that carries only a part of a plain file should be refused, as HTTP asks of a server that cannot resume.

`curl -C OFFSET -T FILE` sends the rest of a file, with a Content-Range. keel answers 200, and publishes that rest as the whole file.
The version is then taken, so the real file is refused.
Cause: _publish (machine/generic/registry.py) and receive (machine/registry.py) never look at Content-Range.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from product import Cluster, get, require, run_check


def check(lab):
    (file := lab.folder() / "weights.bin").write_bytes(data := os.urandom(90_000))
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        token = write_token(cluster)

        def put(version, *options):
            url = f"http://{address}/generic/acme/model/{version}/weights.bin"
            result = lab.sh(
                "curl",
                "-q",
                "-sS",
                "--fail",
                "--noproxy",
                "*",
                "-u",
                f"me:{token}",
                *options,
                "-T",
                file,
                url,
            )
            return result, get(url, token, 30)

        require(put(1)[1] == (200, data), "cannot judge: a whole upload")
        resumed, (status, served) = put(2, "-C", 60_000)
        again, afterwards = put(2)
    require(
        status != 200 or served == data,
        f"curl exited {resumed.code}, and {len(served):,} of {len(data):,} bytes are published as the file;"
        f" a whole upload then exits {again.code}",
    )
    require(afterwards == (200, data), "a whole upload afterwards is not served")
    return "no part is published"


run_check(check)
