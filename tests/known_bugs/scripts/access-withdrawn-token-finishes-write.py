"""Holds if a revocation that arrives in full only after its token was withdrawn is not saved.

The protocol says that an open stream is cut within a second of a withdrawal. Today a write's
token is looked at once, when the request's head comes. Its body may follow for 30 s, as a long
list does over a slow link, and is then saved for good: `keel log` shows the withdrawal, and
after it that token's revocation.
Control: an equally slow write of a token that stays valid is saved.
"""

import contextlib
import socket
import time
import urllib.parse
from pathlib import Path

from lib.access_kit import holder, in_product, token_in
from lib.product import REVOKED, Cluster, Lab, require, run_check, wheel

BODY = """
import sys
from keelmirror.verify.leaves import FORMAT
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import Stop, Write
print(encode(Write([Stop("revoke", sys.argv[1], "test")], format=FORMAT)).hex())
"""


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        packages = {name: wheel(lab.folder(), name, "1.0") for name in ("kept", "leaked")}
        cluster.publish(*packages.values())
        port, begun = urllib.parse.urlsplit(cluster.authorities[0].url).port, []
        for name, package in packages.items():
            token = token_in(Path(holder(cluster, name, "--scope", "revoke").env["KEEL_CONFIG"]))
            body = bytes.fromhex(in_product(lab, BODY, package.purl).ok("cannot judge: a write's body").out)
            head = f"POST /v1/write HTTP/1.1\r\nHost: keel\r\nAuthorization: Bearer {token}\r\n"
            link = socket.create_connection(("127.0.0.1", port), 10)
            link.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body[:10])
            begun.append((link, body[10:]))
        cluster.admin.keel("token", "withdraw", "leaked", "--yes", "--dir", cluster.dir).ok("cannot judge: withdraw")
        time.sleep(5)
        for link, rest in begun:
            with contextlib.suppress(OSError):
                link.sendall(rest)
        time.sleep(cluster.max_age)
        print(cluster.admin.keel("log", "--limit", 3).text)
        cluster.client().fetch(packages["kept"]).refused("cannot judge: the valid token's write", REVOKED)
        code = cluster.client().fetch(packages["leaked"]).code
    figure = f"a revocation that arrived 5 s after its token's withdrawal was {'saved' if code == REVOKED else 'not saved'}"
    require(code == 0, figure)
    return figure


run_check(check)
