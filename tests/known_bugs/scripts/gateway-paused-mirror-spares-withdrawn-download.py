"""A gateway should cut a withdrawn token's download, also while one of its two mirrors hangs.

Promises: ACC-3, GW-3 (a mirror's word stands for 2 s at most). Trigger: one of two mirrors is paused, and a token is
withdrawn during its download. The healthy mirror refuses the token at once, yet the transfer goes on for about 13 s.
Cause: `Tokens._ask` in gateway/tokens.py waits for a second refusal until the silent mirror's patience ends, and
`keep_judging` cuts nothing meanwhile. Control: with both mirrors running, the same download is cut.
"""

import http.client
import socket
import sys
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import token_in
from operator2_kit import Gateway, issue, operate
from product import Cluster, get, paused, require, run_check, wait_for, wheel

RATE, SECONDS = 4 << 20, 9


def check(lab):
    with Cluster(lab, mirrors=2, max_age=90) as cluster, ThreadPoolExecutor() as pool:
        cluster.publish(package := wheel(lab.folder(), "large", "1.0", padding=RATE * SECONDS))
        gateway, size = Gateway(cluster), len(package.data)
        url = gateway.link(package, cluster.token)
        require(
            get(url, cluster.token, 60)[1] == package.data,
            "cannot judge: a valid token got nothing",
        )

        def download(token, got):
            connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=60)
            connection.connect()
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
            connection.request(
                "GET", urllib.parse.urlsplit(url).path, headers={"Authorization": f"Bearer {token}"}
            )
            with suppress(OSError, http.client.HTTPException), connection.getresponse() as response:
                while response.status == 200 and (part := response.read(1 << 16)):
                    got.append(len(part))
                    time.sleep(len(part) / RATE)
            return time.monotonic()

        def goes_on(name, *hanging):
            ended = pool.submit(download, token_in(issue(cluster, name)), got := [])
            wait_for(lambda: got, 30, "cannot judge: the download did not begin", every=0.02)
            with paused(*hanging):
                operate(cluster, "token", "withdraw", name, "--yes").ok(
                    "cannot judge: keel token withdraw"
                )
                withdrawn = time.monotonic()
                seconds = ended.result() - withdrawn
            print(f"{name}: {sum(got)} of {size} bytes, until {seconds:.1f} s after the withdrawal")
            return sum(got) == size or seconds > 5

        require(
            not goes_on("control"), "cannot judge: the download is not cut with no fault at all"
        )
        wrong = goes_on("leaver", cluster.mirrors[1])
    require(not wrong, "while one of two mirrors hung, a withdrawn token's download went on")
    return "the download was cut"


run_check(check, setup=not Path(".venv/bin/keel").exists())
