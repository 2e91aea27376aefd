"""A gateway should cut a download once its token is withdrawn or has expired, as a mirror does.

Promises: ACC-3, ACC-8. Trigger: a caller is reading a large file slowly when its token ends. It gets all the rest.
Cause: `answer` in gateway/server.py looks at the token only when a request begins, and has nothing like the nodes'
`Server.while_allowed`.
"""

import contextlib
import http.client
import sys
import time
import urllib.parse
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import token_in
from operator2_kit import Gateway, issue, operate
from product import Cluster, get, require, run_check, wheel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(large := wheel(lab.folder(), "large", "1.0", padding=80 << 20))
        through_gateway = Gateway(cluster).link(large, cluster.token)

        def arrives_whole(url, token, end):
            parts = urllib.parse.urlsplit(url)
            connection = http.client.HTTPConnection(parts.netloc, timeout=30)
            connection.request("GET", parts.path, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            require(response.status == 200, f"cannot judge: a valid token got {response.status}")
            got = len(response.read(1 << 20))
            end()
            with contextlib.suppress(OSError, http.client.HTTPException):
                for _ in range(16):  # for 8 s
                    got += len(response.read(1 << 18))
                    time.sleep(0.5)
                while chunk := response.read(1 << 20):
                    got += len(chunk)
            require(get(url, token, 30)[0] == 401, "cannot judge: the token has not ended")
            return got == len(large.data)

        def withdrawn(url, name):
            def withdraw():
                return operate(cluster, "token", "withdraw", name, "--yes").ok(
                    "cannot judge: keel token withdraw"
                )

            return arrives_whole(url, token_in(issue(cluster, name)), withdraw)

        at_mirror = f"{cluster.mirrors[0].url}/blobs/sha256/{large.sha256}"
        require(
            not withdrawn(at_mirror, "control"), "cannot judge: a mirror does not cut it either"
        )
        wrong = ["a withdrawn token"] * withdrawn(through_gateway, "leaver")
        brief = token_in(issue(cluster, "guest", "--for", 6))
        wrong += ["an expired one"] * arrives_whole(through_gateway, brief, lambda: time.sleep(7))
    require(
        not wrong,
        f"8 s after their end, the gateway sent the last 75 of 80 MiB to {' and '.join(wrong)}",
    )
    return "both downloads were cut"


run_check(check)
