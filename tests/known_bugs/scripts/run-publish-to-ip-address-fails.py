"""Holds if `keel run -- npm publish` reaches an HTTPS registry that is named by its IP address.

The certificate names that address. Controls: the same without keel, and with keel to a registry
that has a host name.
"""

import http.server
import ssl
import threading

from lib.install_kit import write
from lib.product import require, run_check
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

    def log_message(self, *_):
        pass


def check(lab):
    failed = []
    with site(lab) as here:
        for kind, host in (("DNS", "localhost"), ("IP", "127.0.0.1")):
            key, pem = (folder := lab.folder()) / "key", folder / "pem"
            made = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=x -addext subjectAltName={kind}:{host}"
            lab.sh(*made.split(), "-keyout", key, "-out", pem).ok("cannot judge: openssl")
            server, context = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Registry), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(pem, key)
            server.socket = context.wrap_socket(server.socket, server_side=True)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            url = f"https://{host}:{server.server_port}/"
            for tool, *words in (("npm", "publish"), ("yarn1", "publish", "--non-interactive")):
                project = write(
                    here.project(tool, publishConfig={"registry": url}), {".npmrc": f"cafile={pem}\n{url[6:]}:_authToken=x\n"}
                )
                here.run(tool, *words, cwd=project, keel=False).ok("cannot judge: without keel")
                result = here.run(tool, *words, cwd=project)
                if kind == "DNS":
                    result.ok(f"cannot judge: {tool} to a host name")
                elif result.code:
                    failed.append(tool)
                    print(tool, result.text[-500:])
    require(not failed, f"under keel, these cannot publish to an IP address: {failed}")
    return "each publishes"


run_check(check, setup=False)
