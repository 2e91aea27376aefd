"""Holds if a plain HTTP request through the agent reaches the host that it names, and no other.

A client keeps one connection to its proxy for all hosts. The agent reads only the first request
on it, asks that server to close, and from then on copies bytes. It does not tell the client. So
today, if the first server keeps the connection, the next request goes to it, token and all, and
its answer is taken for the second host's. If it closes without saying so, as Python's
http.server does, about one POST in 75 fails.
Control: without keel each server gets its own request.
"""

import http.server

from lib.product import Cluster, Lab, require, run_check


def server(lab: Lab, name: str, tokens: list[str]) -> str:
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            tokens.extend(self.headers.get_all("Authorization", []))
            self.send_response(200)
            self.send_header("Content-Length", str(len(name)))
            self.end_headers()
            self.wfile.write(name.encode())
            self.close_connection = False

        def log_message(self, *_: object) -> None:
            pass

    return lab.serve(Handler)


def check(lab: Lab) -> str:
    first_saw, second_saw = [], []
    first, second = server(lab, "first.", first_saw), server(lab, "second.", second_saw)
    command = "curl", "-s", first, "--next", "-s", "-H", "Authorization: Bearer for-the-second", second
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client()
        require(client.plain(*command).out == "first.second." and not first_saw, "cannot judge: without keel")
        result = client.run(*command)
    require(not first_saw, f"the first server got {first_saw}, and the two answers were {result.out!r}")
    require(result.out == "first.second.", f"the two answers were {result.out!r}")
    return "each server got its own request"


run_check(check)
