"""Holds if Gradle uses an HTTPS build cache that has `allowUntrustedServer`, and one that asks for
a client certificate.

Control: one whose certificate is in SSL_CERT_FILE, and that asks for none.
"""

import http.server
import ssl
import threading
from pathlib import Path

from lib.ecosystems_kit import Served, gradle_project, jvm_machine, show, write
from lib.product import Cluster, Lab, require, run_check

KEYS = (
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout k.pem -out c.pem -subj /CN=127.0.0.1 -days 2"
    " -addext subjectAltName=IP:127.0.0.1 && openssl pkcs12 -export -in c.pem -inkey k.pem -out c.p12 -passout pass:secret"
)


def cache(keys: Path, mutual: bool) -> tuple[str, list[str]]:
    stored = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_error(404)

        def do_PUT(self) -> None:
            stored.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    server, context = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(keys / "c.pem", keys / "k.pem")
    context.load_verify_locations(keys / "c.pem")
    context.verify_mode = ssl.CERT_REQUIRED if mutual else ssl.CERT_NONE
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"https://127.0.0.1:{server.server_port}/cache/", stored


def check(lab: Lab) -> str:
    known, unknown, unused = lab.folder(), lab.folder(), []
    for keys in (known, unknown):
        lab.sh("sh", "-c", KEYS, cwd=keys).ok("cannot judge: openssl")
    with Cluster(lab, mirrors=1) as cluster:
        machine = jvm_machine(cluster, Served(lab).url)
        machine.env |= {"SSL_CERT_FILE": str(known / "c.pem"), "no_proxy": "127.0.0.1"}
        login = [f"-Djavax.net.ssl.keyStore={known}/c.p12", "-Djavax.net.ssl.keyStorePassword=secret"]
        for name in ("control", "untrusted", "client certificate"):
            url, stored = cache(unknown if name == "untrusted" else known, mutual := "client" in name)
            remote = f"url = '{url}'; push = true; allowUntrustedServer = {str(name == 'untrusted').lower()}"
            write((project := gradle_project(lab, "")) / "src/main/java/A.java", "class A {}")
            write(project / "settings.gradle", f"buildCache {{ local.enabled = false; remote(HttpBuildCache) {{ {remote} }} }}")
            show(machine.run("gradle", "--build-cache", "compileJava", *login * mutual, cwd=project, timeout=170))
            unused += [name] * (not stored)
            require("control" not in unused, "cannot judge: the control's cache is not used")
    require(not unused, f"these build caches are not used: {unused}")
    return "both are used"


run_check(check, setup=False)
