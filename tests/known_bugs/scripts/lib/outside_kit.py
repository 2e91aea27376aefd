"""A registry of images on loopback whose habits a check can change, and the clients to go with it."""

import contextlib
import hashlib
import http.server
import json
import os
import re
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

from product import Cluster, get, wait_for

HOST = "registry.example.test"  # a name that never resolves
MANIFEST = "application/vnd.oci.image.manifest.v1+json"


def in_checkouts_python():
    """Starts the script again with the checkout's Python, which can import `tests.support`."""
    python = Path.cwd() / ".venv/bin/python"
    if not python.exists():
        subprocess.run(["make", "setup"], check=True, capture_output=True)
    if Path(sys.prefix).resolve() != python.parent.parent.resolve():
        os.execv(python, [str(python), *sys.argv])
    sys.path.insert(0, os.getcwd())


def digest(data):
    return "sha256:" + hashlib.sha256(data).hexdigest()


def error(status, code, message, headers=()):
    body = json.dumps({"errors": [{"code": code, "message": message}]}).encode()
    return status, {"Content-Type": "application/json", **dict(headers)}, body


class Registry:
    """Serves pulls. A subclass has its habits in `answer`, which gives status, headers and body."""

    def __init__(self, lab):
        self.files, self.tags, self.requests = {}, {}, []
        registry = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                status, headers, body = registry.answer(
                    self.command, urlsplit(self.path).path, self.headers
                )
                registry.requests.append(
                    (self.command, self.path, status, self.headers["User-Agent"])
                )
                self.send_response(status)
                for name, value in (headers | {"Content-Length": len(body)}).items():
                    self.send_header(name, str(value))
                self.end_headers()
                if self.command == "GET":
                    self.wfile.write(body)

            do_HEAD = do_GET

            def handle(self):
                if self.rfile.peek(1)[:1] != b"\x16":  # some clients try TLS first
                    super().handle()

            def log_message(self, *_):
                pass

        self.url = lab.serve(Handler)
        self.address = urlsplit(self.url).netloc

    def answer(self, method, path, headers):
        if path == "/v2/":
            return 200, {"Docker-Distribution-API-Version": "registry/2.0"}, b"{}"
        if not (asked := re.fullmatch("/v2/(.+)/(manifest|blob)s/([^/]+)", path)):
            return error(404, "UNSUPPORTED", "no such route")
        name = self.tags.get((asked[1], asked[3]), asked[3])
        if name not in self.files:
            return error(404, f"{asked[2].upper()}_UNKNOWN", "not here")
        kind = MANIFEST if asked[2] == "manifest" else "application/octet-stream"
        return 200, {"Content-Type": kind, "Docker-Content-Digest": name}, self.files[name]

    def _keep(self, kind, data):
        self.files[digest(data)] = data
        return {
            "mediaType": f"application/vnd.oci.image.{kind}",
            "digest": digest(data),
            "size": len(data),
        }

    def add(self, name, tag):
        """A new image, which cannot run. Gives its digest."""
        config = self._keep("config.v1+json", json.dumps({"author": os.urandom(8).hex()}).encode())
        manifest = {
            "schemaVersion": 2,
            "mediaType": MANIFEST,
            "config": config,
            "layers": [self._keep("layer.v1.tar", os.urandom(2000))],
        }
        self.tags[name, tag] = self._keep("manifest.v1+json", json.dumps(manifest).encode())[
            "digest"
        ]
        return self.tags[name, tag]

    def add_runnable(self, lab, name, tag):
        """A new image that prints its file /text. Gives that text."""
        from tests.support.containers import runnable_image

        layout, text = lab.folder("layout"), f"ran-{os.urandom(6).hex()}"
        self.tags[name, tag] = runnable_image(layout, text)[0]
        self.files |= {f"sha256:{it.name}": it.read_bytes() for it in layout.glob("blobs/sha256/*")}
        return text


@contextlib.contextmanager
def site(lab, registry, host=HOST):
    """A cluster that takes the images of `host` from that registry, and a machine whose agent runs."""
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"oci:{host}={registry.url}"]) as cluster:
        machine = cluster.client()
        machine.may_have_agent = True
        subprocess.Popen(
            [lab.keel, "agent"],
            env=machine.env,
            cwd=machine.home,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        wait_for(lambda: get(f"{machine.agent_url}/v2/")[0] == 200, 60, "cannot judge: no agent")
        yield cluster, machine


def ask(machine, path, timeout=45):
    """The agent's status and body for a path below the upstream's name. Status 0 is no answer."""
    return get(f"{machine.agent_url}/v2/{HOST}/{path}", timeout=timeout)


def said(status, body):
    with contextlib.suppress(ValueError, LookupError):
        return f"HTTP {status}, {json.loads(body)['errors'][0]['message'][:330]}"
    return f"HTTP {status}" if status else "no answer"


def pull(machine, name, reference):
    """The digest of the image once all of it has come, or else what went wrong."""
    status, body = ask(machine, f"{name}/manifests/{reference}")
    if status != 200:
        return said(status, body)
    manifest = json.loads(body)
    for part in (manifest["config"], *manifest["layers"]):
        status, data = ask(machine, f"{name}/blobs/{part['digest']}")
        if status != 200:
            return said(status, data)
    return digest(body)


@contextlib.contextmanager
def runtime_host(lab, machine, *options):
    """Real runtimes in namespaces of their own, and what `keel setup --containers` printed for them."""
    from tests.support.containers import container_host

    with container_host(lab.folder("host")) as host:
        done = machine.keel("setup", "--containers", host.settings, *options)
        yield host, done.ok("cannot judge: keel setup --containers").text


def podman(host, *words, home=None):
    """With `hooks_dir` in containers.conf, as `keel setup` says, and no option that names keel."""
    from tests.support.tools import PODMAN

    settings = Path(host.env["CONTAINERS_CONF"])
    if "hooks_dir" not in (text := settings.read_text()):
        settings.write_text(f'{text}\nhooks_dir = ["{host.settings}/hooks.d"]\n')
    places = "--root", host.folder / "podman", "--runroot", "/run/podman"
    return host.run(PODMAN, *places, *words, code=None, env={"HOME": str(home or host.folder)})


def revoked(cluster, machine, host, name, tag):
    """Revokes an upstream's image, and waits until the agent refuses it."""
    cluster.revoke(f"pkg:oci/{host}/{name}@{tag}")
    url = f"{machine.agent_url}/v2/{host}/{name}/manifests/{tag}"
    wait_for(lambda: get(url)[0] == 403, 30, "cannot judge: the agent did not refuse the image")
