"""Holds if the address of a replica that was replaced is shown no token that can write.

`keel admin replace-replica --url` is how a lost or stolen machine is shut out: its key and its
token are void. Today every file from `keel token issue` still sends its full token to the old
address with each write, since a writer asks all configured replicas who leads. Whoever has that
machine, or gets its address, collects them. Its certificate cannot be revoked, and
docs/operations.md names no step for issued files.
Control: the folder's own admin.toml, which the command updates, shows that address nothing, and
both files can write.
"""

import http.server
import json
import threading
import time
import urllib.parse
from pathlib import Path

from lib.access_kit import holder, may_write, token_in
from lib.product import Cluster, Lab, free_port, require, run_check, wait_for, wheel


def listen_at(url, tokens):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            tokens.add(self.headers.get("Authorization", "").removeprefix("Bearer "))
            self.send_error(503)

        do_POST = do_PUT = do_GET

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", urllib.parse.urlsplit(url).port), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def check(lab: Lab) -> str:
    with Cluster(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as cluster:
        security = holder(cluster, "security", "--scope", "revoke")
        cluster.publish(*(packages := [wheel(lab.folder(), f"bad{n}", "1.0") for n in range(2)]))
        old = next(it for it in reversed(cluster.authorities) if json.loads(it.get("/v1/status")[1])["state"] != "leader")
        replace = "admin", "replace-replica", old.name, "--url", f"http://127.0.0.1:{free_port()}"
        cluster.admin.keel(*replace, "--dir", cluster.dir).ok("cannot judge: keel admin replace-replica")
        cluster.up()
        time.sleep(2 * cluster.max_age)
        listen_at(old.url, tokens := set())
        cluster.revoke(packages[0])
        require(token_in(cluster.dir / "admin.toml") not in tokens, "admin.toml's token went to the old address")
        own = token_in(Path(security.env["KEEL_CONFIG"]))
        wait_for(lambda: may_write(cluster, own), 20, "cannot judge: the issued token cannot write")
        print(security.keel("revoke", packages[1].purl, "--reason", "test", "--yes").text.strip())
        time.sleep(1)
        shown = [it for it in set(tokens) if it and may_write(cluster, it)]
    figure = f"{len(shown)} tokens that can write went to the replaced replica's address; the one that revokes: {own in shown}"
    require(not shown, figure)
    return figure


run_check(check)
