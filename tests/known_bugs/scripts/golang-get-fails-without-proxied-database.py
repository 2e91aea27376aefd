"""Holds if `go get` works under keel when the company's proxy does not pass the checksum database
on (P5).

Many proxies do not, and Go then asks sum.golang.org by itself. Here that name is served on
loopback, with a made-up key, behind the machine's own `https_proxy`. Today the agent claims to
pass that database on whatever its upstream does, and then answers every lookup with 404. So no
public module can be added, and the message advises to turn the checking off. spec/installers.md
admits it in passing.
Control: the same `go get` works without keel, and asks the database.
"""

import http.server
import json
import ssl

from lib.ecosystems_kit import Served, go_machine, go_project, module, show
from lib.product import Cluster, Lab, require, run_check

DATABASE, RELEASE = "sum.golang.org", "example.test/lib@v1.0.0"
# A certificate for the name, and a signed database with one record.
MAKE = r"""
import base64, datetime, hashlib, json, sys
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization as form
from cryptography.hazmat.primitives.asymmetric import ec, ed25519

name, record, pem = sys.argv[1:]
text = lambda data: base64.b64encode(data).decode()
key, who, now = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string(f"CN={name}"), datetime.datetime.now()
day = datetime.timedelta(days=1)
made = x509.CertificateBuilder(who, who, key.public_key(), 1, now - day, now + day)
made = made.add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), False)
made = made.add_extension(x509.BasicConstraints(True, None), True).sign(key, hashes.SHA256())
open(pem, "wb").write(made.public_bytes(form.Encoding.PEM))
open(pem + ".key", "wb").write(key.private_bytes(form.Encoding.PEM, form.PrivateFormat.PKCS8, form.NoEncryption()))
signer = ed25519.Ed25519PrivateKey.generate()
public = b"\1" + signer.public_key().public_bytes_raw()
short, leaf = hashlib.sha256(f"{name}\n".encode() + public).digest()[:4], hashlib.sha256(b"\0" + record.encode()).digest()
tree = f"go.sum database tree\n1\n{text(leaf)}\n"
note = f"{tree}\n\N{EM DASH} {name} {text(short + signer.sign(tree.encode()))}\n"
print(json.dumps([f"{name}+{short.hex()}+{text(public)}", f"0\n{record}\n{note}", leaf.hex()]))
"""


def check(lab: Lab) -> str:
    proxy, pem, asked = Served(lab), lab.folder() / "database.pem", []
    module(proxy.folder, "golang.org/x/text@v0.1.0")  # intake asks for it
    made = lab.sh(lab.keel.with_name("python"), "-Bc", MAKE, DATABASE, module(proxy.folder, RELEASE), pem)
    setting, lookup, leaf = json.loads(made.ok("cannot judge: making the database").out)
    pages = {f"/lookup/{RELEASE}": lookup.encode(), "/tile/8/0/000.p/1": bytes.fromhex(leaf)}
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(pem, f"{pem}.key")

    class Outside(http.server.BaseHTTPRequestHandler):
        """A proxy that answers as the database itself, and passes nothing on."""

        def do_CONNECT(self):
            self.send_response(200)
            self.end_headers()
            with context.wrap_socket(self.connection, server_side=True) as inner:
                Outside(inner, self.client_address, self.server)

        def do_GET(self):
            asked.append(self.path)
            self.send_response(200 if self.path in pages else 404)
            self.send_header("Content-Length", str(len(body := pages.get(self.path, b""))))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    env = {"GOSUMDB": setting, "https_proxy": lab.serve(Outside), "SSL_CERT_FILE": str(pem)}
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        go_machine(cluster, proxy.url, **env).plain("go", "get", RELEASE, cwd=go_project(lab)).ok("cannot judge: without keel")
        require(asked, "cannot judge: Go has not asked the database")
        code = show(go_machine(cluster, proxy.url, **env).run("go", "get", RELEASE, cwd=go_project(lab))).code
    figure = f"`go get` of a public module exits 0 without keel, and {code} under it"
    require(code == 0, figure)
    return figure


run_check(check)
