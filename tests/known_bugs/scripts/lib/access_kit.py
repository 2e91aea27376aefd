"""For the checks of tokens, sign-in and the second person. Everything listens on loopback."""

from __future__ import annotations

import base64
import contextlib
import hashlib
import http.client
import http.server
import json
import os
import random
import re
import socket
import threading
import time
import urllib.parse
from pathlib import Path

from product import Client, Cluster, Lab, Node, Result, free_port, require, wait_for

AUDIENCE = "https://keel.example"


def ask(
    url: str, token: str = "", body: bytes | None = None, timeout: float = 10
) -> tuple[int, bytes]:
    """A GET, or with a body a POST. Status 0 means that no whole answer came."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
    try:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        path = parts._replace(scheme="", netloc="").geturl()
        connection.request("GET" if body is None else "POST", path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def token_in(file: Path) -> str:
    return re.search(r'^token = "(.*)"', file.read_text(), re.M)[1]


def node_file(cluster: Cluster, node: Node) -> Path:
    return cluster.dir / "nodes" / node.name / "node.toml"


def holder(cluster: Cluster, name: str, *options: str) -> Client:
    """A machine with a newly issued token of this name."""
    file = cluster.lab.folder("token") / f"{name}.toml"
    issue = "token", "issue", name, *options, "--out", file, "--dir", cluster.dir
    cluster.admin.keel(*issue).ok("cannot judge: keel token issue")
    return cluster.client(env={"KEEL_CONFIG": str(file)})


def may_write(cluster: Cluster, token: str) -> bool:
    """Whether the leader lets it past the guard of /v1/write. The body is no write, so nothing is saved."""
    return any(ask(it.url + "/v1/write", token, b"\xc0")[0] == 400 for it in cluster.authorities)


def in_product(lab: Lab, code: str, *arguments: object, timeout: float = 120) -> Result:
    """Runs a script with the project's own modules, for messages that no command sends."""
    return lab.sh(lab.keel.with_name("python"), "-B", "-c", code, *arguments, timeout=timeout)


class Tap:
    """Takes over the address of a stopped node, passes all on, and notes the tokens that it is shown."""

    def __init__(self, cluster: Cluster, node: Node) -> None:
        self.tokens: set[str] = set()
        self._port, file = free_port(), node_file(cluster, node)
        file.write_text(f'listen = "127.0.0.1:{self._port}"\n' + file.read_text())
        self._listener = socket.create_server(("127.0.0.1", urllib.parse.urlsplit(node.url).port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near = self._listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self._port))
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                found = re.findall(rb"(?i)\r\nauthorization: bearer ([!-~]+)\r\n", data)
                self.tokens.update(it.decode() for it in found)
                sink.sendall(data)
        for each in (source, sink):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
        source.close()


def writers_among(cluster: Cluster, tap: Tap) -> list[str]:
    """The names of the tokens that a node was shown, and that can write."""
    found = [token for token in set(tap.tokens) if may_write(cluster, token)]
    return sorted(ask(cluster.authorities[0].url + "/v1/whoami", it)[1].decode() for it in found)


def _prime(bits: int) -> int:
    while True:
        number = random.getrandbits(bits) | 3 << bits - 2 | 1
        small = all(number % it for it in range(3, 2000, 2))
        if (
            small
            and number % 65537 != 1
            and all(pow(it, number - 1, number) == 1 for it in (2, 3, 5, 7))
        ):
            return number


def _text(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider:
    """A small OpenID Connect provider with a throwaway RS256 key. It confirms a device's code at once."""

    def __init__(self, lab: Lab) -> None:
        one, other = _prime(1024), _prime(1024)
        self._modulus, self._secret = one * other, pow(65537, -1, (one - 1) * (other - 1))
        self.person: dict[str, object] = {}  # the claims of whoever signs in next
        self.answers = threading.Event()  # clear it, and requests hang
        self.answers.set()
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                form = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
                provider.answers.wait()
                answer = provider.answer(self.path, dict(urllib.parse.parse_qsl(form)))
                body = json.dumps(answer).encode()
                self.send_response(400 if "error" in answer else 200)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_POST = do_GET

            def log_message(self, *_: object) -> None:
                pass

        self.issuer = lab.serve(Handler)

    def answer(self, path: str, form: dict[str, str]) -> dict[str, object]:
        if path == "/keys":
            return {
                "keys": [
                    {"kty": "RSA", "kid": "k", "n": _text(self._modulus.to_bytes(256)), "e": "AQAB"}
                ]
            }
        if path == "/device":
            codes = {"device_code": "d", "user_code": "U", "verification_uri": self.issuer}
            return codes | {"expires_in": 60, "interval": 0.1}
        if path == "/token":
            return {
                "access_token": "a",
                "token_type": "Bearer",
                "id_token": self.sign(aud="keel", **self.person),
            }
        paths = {"jwks_uri": "keys", "token_endpoint": "token", "authorization_endpoint": "authorize",
                 "device_authorization_endpoint": "device"}  # fmt: skip
        return {"issuer": self.issuer} | {name: f"{self.issuer}/{it}" for name, it in paths.items()}

    def sign(self, **claims: object) -> str:
        now = int(time.time())
        claims = {"iss": self.issuer, "iat": now, "exp": now + 300} | claims
        signed = ".".join(
            _text(json.dumps(it).encode()) for it in ({"alg": "RS256", "kid": "k"}, claims)
        )
        digest = (
            bytes.fromhex("3031300d060960864801650304020105000420")
            + hashlib.sha256(signed.encode()).digest()
        )
        padded = int.from_bytes(b"\0\1" + b"\xff" * (253 - len(digest)) + b"\0" + digest)
        return f"{signed}.{_text(pow(padded, self._secret, self._modulus).to_bytes(256))}"

    def job_token(self, **claims: object) -> str:
        return self.sign(
            **{"aud": AUDIENCE, "sub": "repo:acme/colors", "repository": "acme/colors"} | claims
        )

    @property
    def people_rule(self) -> str:
        return (f'[people]\nissuer = "{self.issuer}"\nclient-id = "keel"\n'
                '[people.groups]\nsecurity = { scopes = ["revoke", "audit"] }\n')  # fmt: skip

    @property
    def job_rule(self) -> str:
        return (f'[[job]]\nissuer = "{self.issuer}"\naudience = "{AUDIENCE}"\n'
                'claims = { repository = "acme/colors" }\nnames = ["pypi/colors"]\n')  # fmt: skip

    def sign_in_person(self, machine: Client, name: str, *options: object) -> Result:
        self.person = {
            "sub": name,
            "email": f"{name}@example.com",
            "email_verified": True,
            "groups": ["security"],
        }
        return machine.keel("login", "--device", *options)

    def sign_in_job(self, machine: Client, *options: object, **claims: object) -> Result:
        (file := machine.home / "identity").write_text(self.job_token(**claims))
        return machine.keel("login", "--identity-token", file, *options)


def set_rules(cluster: Cluster, *rules: str) -> None:
    (file := cluster.lab.folder("rules") / "rules.toml").write_text("".join(rules))
    cluster.admin.keel("admin", "sign-in", file, "--dir", cluster.dir).ok(
        "cannot judge: keel admin sign-in"
    )


def clock_off_by(lab: Lab, seconds: float) -> tuple[dict[str, str], Path]:
    """The environment of a process whose wall clock is wrong, and the link that says by how much."""
    folder = lab.checkout / "tests" / "support" / "wrong_clock"
    require(folder.is_dir(), "cannot judge: the tests' wrong clock has moved")
    os.symlink(str(seconds), link := lab.folder("clock") / "offset")
    return {
        "PYTHONPATH": str(folder),
        "WRONG_CLOCK": str(link),
        "PYTHONDONTWRITEBYTECODE": "1",
    }, link


class Receiver:
    """A webhook's other end, added to a cluster. Set `status` to make it fail."""

    def __init__(self, cluster: Cluster, name: str = "team") -> None:
        self.events: list[dict[str, object]] = []
        self.status = 200
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if (status := receiver.status) == 200:
                    receiver.events += message["events"]
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        add = "webhook", "add", name, cluster.lab.serve(Handler) + "/hook", "--dir", cluster.dir
        cluster.admin.keel(*add).ok("cannot judge: keel webhook add")
        wait_for(lambda: self.events, 20, "cannot judge: no first message")

    def texts(self, kind: str) -> list[str]:
        return [str(it["text"]) for it in self.events if it["type"] == kind]
