"""Holds if modules install from an upstream that answers GET, which is all that the GOPROXY
protocol asks of one.

Athens routes .info and .mod for GET alone, so a HEAD gets 405. Other proxies send a zip's
request on to an object store, with a link that is signed for GET, so a HEAD gets 403. Go never
sends a HEAD. Today intake looks for each file with one, and takes either answer for an outage:
every module of such an upstream is unavailable, for good.
Controls: plain Go builds from both, and keel builds from the same files where HEAD is answered.
"""

import http.server
import os

from lib.ecosystems_kit import Served, go_machine, go_project, module, show
from lib.product import Cluster, Lab, get, require, run_check

# By the owner in a module's path: the files for which HEAD is refused, and with what.
REFUSED = {"athens": ((".info", ".mod", "@latest"), 405), "signed": ((".zip",), 403), "usual": ((), 0)}


def check(lab: Lab) -> str:
    files = Served(lab)

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            ends, refusal = next((it for name, it in REFUSED.items() if f"/{name}" in self.path), ((), 0))
            status, body = get(files.url + self.path)
            self.send_response(refusal if self.command == "HEAD" and self.path.endswith(ends) else status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body * (self.command == "GET"))

        do_HEAD = do_GET

        def log_message(self, *_: object) -> None:
            pass

    url, codes = lab.serve(Proxy), {}
    sums = {it: module(files.folder, f"example.test/{it}@v1.0.0") for it in REFUSED}
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={url}"]) as cluster:
        machine = go_machine(cluster, url)
        for name in ("usual", "athens", "signed"):
            project = go_project(lab, f"example.test/{name}@v1.0.0", sums=sums[name])
            machine.plain("go", "run", ".", cwd=project, timeout=300).ok(f"cannot judge: plain Go, {name}")
            codes[name] = show(machine.run("go", "run", ".", cwd=project)).code
            require(codes["usual"] == 0, "cannot judge: an upstream that answers HEAD")
    figure = f"`go run` exits {codes['athens']} where HEAD gets 405, and {codes['signed']} where a zip's gets 403"
    require(not any(codes.values()), figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
