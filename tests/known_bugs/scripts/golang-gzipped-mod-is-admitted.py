"""Holds if a go.mod that its upstream sends with `Content-Encoding: gzip` is admitted as the text
that it is.

A proxy in a bucket sends what was stored compressed that way to everybody, and Go takes the
encoding off. Today intake takes it off only where an archive is under it. It admits the
compressed bytes as the module's go.mod, and admitted bytes never change: every build ends in
Go's SECURITY ERROR, also after upstream has stopped compressing.
Controls: plain Go builds the module, and keel builds one whose zip is sent with that encoding.
"""

import gzip
import http.server
import os

from lib.ecosystems_kit import Served, go_machine, go_project, module, show
from lib.product import Cluster, Lab, get, require, run_check


def check(lab: Lab) -> str:
    files, compressed = Served(lab), {"/example.test/text/@v/v1.0.0.mod", "/example.test/code/@v/v1.0.0.zip"}

    class Bucket(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = get(files.url + self.path)
            self.send_response(status)
            if self.path in compressed:
                body = gzip.compress(body, mtime=0)
                self.send_header("Content-Encoding", "gzip")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body * (self.command == "GET"))

        do_HEAD = do_GET

        def log_message(self, *_: object) -> None:
            pass

    url, releases = lab.serve(Bucket), ("example.test/text@v1.0.0", "example.test/code@v1.0.0")
    text, code = (go_project(lab, it, sums=module(files.folder, it)) for it in releases)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={url}"]) as cluster:
        machine = go_machine(cluster, url)
        machine.plain("go", "run", ".", cwd=text, timeout=300).ok("cannot judge: plain Go")
        machine.run("go", "run", ".", cwd=code).ok("cannot judge: a zip that is sent compressed")
        first = show(machine.run("go", "run", ".", cwd=text), 12)
        compressed.clear()
        later = go_machine(cluster, url).run("go", "run", ".", cwd=text)
    figure = (f"the build exits {first.code}, and on a new machine {later.code} once upstream sends plain text;"
              f" Go reports a checksum mismatch: {'checksum mismatch' in later.text}")  # fmt: skip
    require(first.code == later.code == 0, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
