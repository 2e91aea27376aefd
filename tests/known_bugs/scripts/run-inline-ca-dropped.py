"""Holds if `keel run -- npm publish` trusts the `ca=` of .npmrc. Control: the same without keel."""

import http.server
import json
import ssl
import threading

from lib.install_kit import write
from lib.product import run_check
from lib.reportkit import site


class Registry(http.server.BaseHTTPRequestHandler):
    def do_GET(self, status=404):
        self.send_response(status)
        self.send_header("Content-Length", "2")
        self.end_headers()
        self.wfile.write(b"{}")

    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.do_GET(200)


def check(lab):
    key, pem = lab.tmp / "key", lab.tmp / "pem"
    lab.sh(
        *[
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=x",
            "-addext",
            "subjectAltName=DNS:localhost",
        ],
        "-keyout",
        key,
        "-out",
        pem,
    ).ok("openssl")
    server, context = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Registry), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem, key)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"https://localhost:{server.server_port}/"
    with site(lab) as here:
        for setting in (f"cafile={pem}", f"ca={json.dumps(pem.read_text())}", f"ca[]={json.dumps(pem.read_text())}"):
            for tool, *words in (("npm", "publish"), ("yarn1", "publish", "--non-interactive")):
                project = write(
                    here.project(tool, publishConfig={"registry": url}), {".npmrc": f"{setting}\n{url[6:]}:_authToken=x\n"}
                )
                here.run(tool, *words, cwd=project, keel=False).ok("cannot judge: without keel")
                here.run(tool, *words, cwd=project).ok(f"{tool} publish with {setting[:4]}")
    return "each publishes"


run_check(check)
