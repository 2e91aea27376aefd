"""An upstream registry of images whose answers can be bent, and the checkout's real image tools.

Everything listens on loopback.
"""

import contextlib
import gzip
import hashlib
import http.server
import io
import json
import os
import re
import subprocess
import tarfile
import tomllib
from base64 import b64encode
from pathlib import Path

from product import Cluster, execute, free_port, get, wait_for

HOST = "registry.example.test"  # a name that never resolves
MANIFEST = "application/vnd.oci.image.manifest.v1+json"
INDEX = "application/vnd.oci.image.index.v1+json"
LAYER = "application/vnd.oci.image.layer.v1.tar+gzip"
CONFIG = "application/vnd.oci.image.config.v1+json"


def digest(data):
    return "sha256:" + hashlib.sha256(data).hexdigest()


def described(kind, data):
    return {"mediaType": kind, "digest": digest(data), "size": len(data)}


def layer(files):
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
        for name, data in files.items():
            header = tarfile.TarInfo(name)
            header.size = len(data)
            archive.addfile(header, io.BytesIO(data))
    return gzip.compress(buffer.getvalue(), 1, mtime=0)


class Registry:
    """`hook(handler)` may answer first, with (status, headers, body). A body may be pieces, if the
    headers have its length. `asked` lists (method, path)."""

    def __init__(self, lab):
        self.files, self.tags, self.asked, self.hook = {}, {}, [], None
        registry = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                registry.asked.append((self.command, self.path))
                status, headers, body = (registry.hook and registry.hook(self)) or registry.answer(
                    self.path
                )
                self.send_response(status)
                whole = isinstance(body, bytes)
                for pair in (({"Content-Length": len(body)} if whole else {}) | headers).items():
                    self.send_header(*pair)
                self.end_headers()
                if self.command == "GET":
                    for piece in [body] if whole else body:
                        self.wfile.write(piece)

            do_HEAD = do_GET

            def log_message(self, *_):
                pass

        self.url = lab.serve(Handler)
        self.address = self.url.removeprefix("http://")

    def answer(self, path):
        as_json = {"Content-Type": "application/json"}
        if path == "/v2/":
            return 200, as_json, b"{}"
        if found := re.fullmatch(r"/v2/(.+)/(manifests|blobs|tags)/([^/?]+)(\?.*)?", path):
            name, kind, which, _ = found.groups()
            if kind == "tags" and name in self.tags:
                return (
                    200,
                    as_json,
                    json.dumps({"name": name, "tags": sorted(self.tags[name])}).encode(),
                )
            if (
                data := self.files.get((name, self.tags.get(name, {}).get(which, which)))
            ) is not None:
                media = (
                    json.loads(data)["mediaType"]
                    if kind == "manifests"
                    else "application/octet-stream"
                )
                return 200, {"Content-Type": media, "Docker-Content-Digest": digest(data)}, data
        return 404, as_json, b'{"errors": [{"code": "MANIFEST_UNKNOWN", "message": "unknown"}]}'

    def add(self, name, tag, config, layers):
        """`config` and each layer are (media type, bytes). Returns the manifest's digest."""
        body = json.dumps(
            {
                "schemaVersion": 2,
                "mediaType": MANIFEST,
                "config": described(*config),
                "layers": [described(*it) for it in layers],
            }
        ).encode()
        self.files |= {
            (name, digest(it)): it for it in (body, config[1], *(it for _, it in layers))
        }
        self.tags.setdefault(name, {})[tag] = digest(body)
        return digest(body)

    def image(self, name, tag, *layers):
        layers = layers or [layer({"mark": os.urandom(16)})]
        rootfs = {"type": "layers", "diff_ids": [digest(gzip.decompress(it)) for it in layers]}
        config = json.dumps({"os": "linux", "architecture": "amd64", "rootfs": rootfs}).encode()
        return self.add(name, tag, (CONFIG, config), [(LAYER, it) for it in layers])


def tool(lab, name, *words, login=None, cwd=None, timeout=90):
    """Runs crane, skopeo, oras or helm, remembering nothing. `login` is an address and a token."""
    home = lab.folder("tool")
    auths = {login[0]: {"auth": b64encode(f"me:{login[1]}".encode()).decode()}} if login else {}
    (home / "config.json").write_text(json.dumps({"auths": auths}))
    env = dict.fromkeys(["HOME", "DOCKER_CONFIG", "XDG_RUNTIME_DIR", "TMPDIR"], str(home))
    env |= dict.fromkeys(["REGISTRY_AUTH_FILE", "HELM_REGISTRY_CONFIG"], str(home / "config.json"))
    env |= {"PATH": os.defpath, "_CONTAINERS_ROOTLESS_UID": "1"}
    return execute([lab.checkout / ".venv" / name / name, *words], cwd or home, env, timeout)


def pull(lab, reference, **options):
    """With skopeo. Returns also the digest of the image that came, or None."""
    to = lab.folder("pulled")
    result = tool(
        lab,
        "skopeo",
        "--insecure-policy",
        "copy",
        "-q",
        "--all",
        "--preserve-digests",
        "--src-tls-verify=false",
        f"docker://{reference}",
        f"dir:{to}",
        **options,
    )
    return result, digest((to / "manifest.json").read_bytes()) if result.code == 0 else None


def write_token(cluster):
    return tomllib.loads((cluster.dir / "admin.toml").read_text())["token"]


def agent_of(machine):
    """Starts it, and returns its address."""
    machine.run("true").ok("cannot judge: no agent")
    return machine.agent_url.removeprefix("http://")


def cluster_for(lab, registry, *arguments, host=HOST):
    return Cluster(
        lab,
        mirrors=1,
        max_age=60,
        arguments=["--upstream", f"oci:{host}={registry.url}", *arguments],
    )


@contextlib.contextmanager
def gateway(lab, machine, workers=1):
    """Yields its address."""
    address = f"127.0.0.1:{free_port()}"
    with open(Path(lab.folder("gateway"), "log"), "w") as log:
        command = [lab.keel, "gateway", "--listen", address, "--workers", str(workers)]
        process = subprocess.Popen(
            command, env=machine.env, cwd=machine.home, stdout=log, stderr=log
        )
    try:
        wait_for(lambda: get(f"http://{address}/healthz")[0] == 200, 60, "cannot judge: no gateway")
        yield address
    finally:
        process.terminate()
        process.wait()
