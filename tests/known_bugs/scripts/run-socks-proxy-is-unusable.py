"""Holds if a user whose proxy is SOCKS, as from `ssh -D`, reaches other hosts under `keel run`.

docs/installers.md: other hosts are passed on "through your own proxy if you have one". Today the
agent answers 502 to every request if that proxy is not HTTP.
Control: without keel, curl gets the page through that proxy.
"""

import socketserver
import threading

from lib.product import Cluster, Lab, free_port, require, run_check


class Socks(socketserver.BaseRequestHandler):
    """Agrees to any connection, and is the web server too."""

    def handle(self) -> None:
        for answer in (b"\5\0", b"\5\0\0\1" + bytes(6), b"HTTP/1.0 200 OK\r\n\r\nhello"):
            self.request.recv(4096)
            self.request.sendall(answer)


def check(lab: Lab) -> str:
    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Socks)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    command = "curl", "-s", f"http://127.0.0.1:{free_port()}/"
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client(env={"ALL_PROXY": f"socks5://127.0.0.1:{proxy.server_address[1]}"})
        require(client.plain(*command).out == "hello", "cannot judge: without keel")
        result = client.run(*command)
    require(result.out == "hello", f"curl exited {result.code} with: {result.out}")
    return "the request went through the user's proxy"


run_check(check)
