"""Holds if a Gradle build under `keel run` still trusts the company's CA that Java's own trust
store has (RUN-2).

docs/maven.md: "Projects, `settings.xml` and `gradle.properties` stay as they are", and other
hosts are passed on undecrypted. The build reads a file from a server of the company's that is no
repository, as for a report or a build cache. Its CA is in the store that
`-Djavax.net.ssl.trustStore` names. Today keel puts a store of its own in that one's place, and
the build fails. The page admits it. Controls: it works without keel, and under keel once
SSL_CERT_FILE names the CA.
"""

import http.server
import ssl
import threading

from lib.ecosystems_kit import Served, gradle_project, jvm_machine, show
from lib.product import Cluster, Lab, require, run_check


class Hello(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def check(lab: Lab) -> str:
    key, certificate, store = (lab.tmp / it for it in ("key.pem", "company.pem", "company.jks"))
    request = "req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=company -addext subjectAltName=IP:127.0.0.1"
    lab.sh("openssl", *request.split(), "-keyout", key, "-out", certificate).ok("cannot judge: openssl")
    keytool = next((lab.checkout / ".venv/gradle").rglob("bin/keytool"), "keytool")
    options = "-importcert -noprompt -storetype JKS -storepass changeit"
    lab.sh(keytool, *options.split(), "-file", certificate, "-keystore", store).ok("cannot judge: keytool")
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate, key)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Hello)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    task = f"tasks.register('report') {{ doLast {{ new URI('https://127.0.0.1:{server.server_port}/').toURL().text }} }}"
    with Cluster(lab, mirrors=1, max_age=90) as cluster:

        def build(keel: bool, **env: str):
            machine = jvm_machine(cluster, Served(lab).url)
            machine.env["JAVA_TOOL_OPTIONS"] += f" -Djavax.net.ssl.trustStore={store}"
            run, project = machine.run if keel else machine.plain, gradle_project(lab, "", more=task)
            return run("gradle", "--no-daemon", "-q", "report", cwd=project, env={"no_proxy": "127.0.0.1", **env})

        build(False).ok("cannot judge: without keel")
        build(True, SSL_CERT_FILE=str(certificate)).ok("cannot judge: with SSL_CERT_FILE")
        result = show(build(True), 9)
    figure = f"with the CA in Java's own trust store the build exits {result.code} under keel"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=False)
