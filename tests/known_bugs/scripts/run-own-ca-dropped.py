"""Holds if a program under `keel run` still trusts the CA that the user's variable names by a
relative path.

The agent copies the user's bundle and adds its own CA. It looks for the file from its own
folder, `/`, and takes a bundle that it does not find for an empty one. So today the program
trusts nothing but keel, and every https request to another host fails. A folder in
REQUESTS_CA_BUNDLE is dropped in the same way.
Control: the relative path works without keel, and the absolute one under keel.
"""

import http.server
import ssl
import threading

from lib.product import Cluster, Lab, run_check


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def check(lab: Lab) -> str:
    project = lab.folder("project")
    request = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out company.pem -subj /CN=site"
    lab.sh(*request.split(), "-addext", "subjectAltName=IP:127.0.0.1", cwd=project).ok("cannot judge: openssl")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(project / "company.pem", project / "key.pem")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    command = "curl", "-sS", f"https://127.0.0.1:{server.server_port}/"
    relative, absolute = ({"CURL_CA_BUNDLE": str(it)} for it in ("company.pem", project / "company.pem"))
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client()
        client.plain(*command, cwd=project, env=relative).ok("cannot judge: without keel")
        client.run(*command, cwd=project, env=absolute).ok("cannot judge: an absolute path")
        result = client.run(*command, cwd=project, env=relative)
    result.ok("curl with CURL_CA_BUNDLE=company.pem")
    return "the user's CA is still trusted"


run_check(check)
