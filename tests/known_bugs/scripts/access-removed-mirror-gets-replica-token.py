"""Holds if a running replica shows the address of a removed mirror no token that can write.

"A change is a write to the catalog, so running nodes follow it by themselves." Today a replica
keeps the list of mirrors that it started with, and asks those for files that it lacks, with its
own token. So a mirror that was removed as stolen is still asked, and a mirror that was added
since never is. Either half of a fix passes: asking only listed mirrors, or asking with a token
that cannot write.
Control: the replica gets the lost file back, and has shown that address no such token before it
lost the file.
"""

import http.server
import threading
import time
import urllib.parse

from lib.access_kit import ask, may_write, node_file, token_in
from lib.product import Cluster, Lab, require, run_check, wait_for, wheel


def listen_at(url, tokens):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            tokens.add(self.headers.get("Authorization", "").removeprefix("Bearer "))
            self.send_error(503)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", urllib.parse.urlsplit(url).port), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=2, arguments=["--signers", 0]) as cluster:
        (replica,), (gone, kept) = cluster.authorities, cluster.mirrors
        cluster.publish(package := wheel(lab.folder(), "large", "1.0", padding=3 << 20))
        cluster.client(kept).fetch(package).delivered("cannot judge: a fetch")
        cluster.admin.keel("admin", "remove-mirror", gone.name, "--dir", cluster.dir).ok("cannot judge: remove-mirror")
        listen_at(gone.url, tokens := set())
        time.sleep(cluster.max_age)

        def writers():
            found = [it for it in set(tokens) if it and may_write(cluster, it)]
            return sorted(ask(replica.url + "/v1/whoami", it)[1].decode() for it in found)

        require(not writers(), "the removed mirror is shown a token that can write without any fault")
        copies = [it for it in replica.dir.rglob("*") if it.is_file() and it.stat().st_size == len(package.data)]
        require(copies, "cannot judge: the replica's copy was not found")
        blob, token = f"{replica.url}/blobs/sha256/{package.sha256}", token_in(node_file(cluster, kept))
        kept.kill()  # so that it is not by luck the first to be asked
        for each in copies:  # the disk loses a file
            each.unlink()
        require(ask(blob, token)[0] != 200, "cannot judge: the replica still has the file")
        time.sleep(15)
        kept.start()
        wait_for(lambda: ask(blob, token) == (200, package.data), 60, "cannot judge: it was not repaired", 1)
        shown = writers()
    figure = f"{len(shown)} tokens that can write went to a removed mirror's address {shown}"
    require(not shown, figure)
    return figure


run_check(check)
