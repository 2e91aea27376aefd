"""Holds if a program's own `requests.Session().verify` counts below `keel run`, in a Python that
ignores PYTHONPATH (MORE-8, MORE-9).

Tests and deploy scripts name an internal CA that way. requests lets REQUESTS_CA_BUNDLE and
CURL_CA_BUNDLE outrank it, and keel always sets both. Control: without keel it connects.
"""

from lib.ecosystems_kit import write
from lib.product import Cluster, Lab, run_check

PROGRAM = """
import http.server, ssl, threading, requests
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self): self.send_response(200); self.end_headers()
server, context = http.server.HTTPServer(("127.0.0.1", 0), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("ca.pem", "key.pem")
server.socket = context.wrap_socket(server.socket, server_side=True)
threading.Thread(target=server.serve_forever, daemon=True).start()
session = requests.Session()
session.verify = "ca.pem"
print(session.get(f"https://127.0.0.1:{server.server_port}/").status_code)
"""


def check(lab: Lab) -> str:
    folder, making = (
        lab.folder(),
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem -subj /CN=own -addext subjectAltName=IP:127.0.0.1",
    )
    lab.sh(*making.split(), cwd=folder).ok("cannot judge: openssl")
    command = [lab.checkout / ".venv/bin/python", "-I", write(folder / "call.py", PROGRAM)]
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client()
        client.env = {name: it for name, it in client.env.items() if not name.lower().endswith(("_proxy", "_ca_bundle"))}
        client.plain(*command, cwd=folder).ok("cannot judge: without keel")
        client.run(*command, cwd=folder).ok("the call under keel")
    return "its own CA counts"


run_check(check, setup=False)
