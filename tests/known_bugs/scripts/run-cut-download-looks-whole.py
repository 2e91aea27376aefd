"""Holds if a download that its server resets halfway fails under `keel run`, as it does without.

An answer without a length ends when its connection does, so only a reset tells the client that
it is cut. Today the agent turns the reset into an orderly end, and curl exits 0 with half the
content.
Control: without keel curl fails, and under keel it gets the same answer whole.
"""

import http.server
import os
import socket
import struct
import time

from lib.product import Cluster, Lab, require, run_check


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nfirst half, ")
        time.sleep(0.3)
        if self.path == "/whole":
            self.wfile.write(b"second half")
        else:
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(self.connection.detach())


def check(lab: Lab) -> str:
    url = lab.serve(Handler)
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client()
        require(client.plain("curl", "-s", f"{url}/cut").code, "cannot judge: curl sees no reset")
        require(client.run("curl", "-s", f"{url}/whole").out.endswith("second half"), "cannot judge: a whole answer")
        result = client.run("curl", "-s", f"{url}/cut")
    require(result.code, f"curl exited 0 with {result.out!r}")
    return f"curl exited {result.code}"


run_check(check)
