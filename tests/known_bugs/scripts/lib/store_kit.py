"""A small S3 server on loopback for checks of the object stores, and ways to ask a cluster about them."""

import hashlib
import http.server
import json
import shutil
import time
import urllib.parse
import uuid
from pathlib import Path
from xml.sax.saxutils import escape

from product import Cluster, Lab, Node, Package, wait_for

WHEN = "2026-01-01T00:00:00.000Z"


class Store:
    """One bucket without versions, kept in `objects`.

    With `down`, it hangs up on everyone. With a `pace`, each answer goes at so many bytes a second.
    `instead(method, key, query)` may give another answer, as (status, headers, body).
    """

    def __init__(self, lab: Lab, name: str, region: str) -> None:
        self.name, self.region, self.bucket = name, region, f"keel-{name}"
        self.objects: dict[str, bytes] = {}
        self.uploads: dict[str, tuple[str, dict[int, bytes]]] = {}
        self.down, self.pace, self.requests = False, 0, 0
        self.instead = lambda method, key, query: None
        store = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if store.down:
                    self.close_connection = True
                    return
                store.requests += 1
                url = urllib.parse.urlsplit(self.path)
                key = urllib.parse.unquote(url.path).lstrip("/").partition("/")[2]
                query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
                status, headers, content = store.instead(self.command, key, query) or store.answer(
                    self.command, key, query, self.headers, body
                )
                self.send_response(status)
                for field, value in {"Content-Length": str(len(content)), **headers}.items():
                    if value is not None:
                        self.send_header(field, value)
                self.end_headers()
                step = store.pace // 10 or len(content) + 1
                for at in range(0, len(content) * (self.command != "HEAD"), step):
                    time.sleep(0.1 * bool(at))
                    self.wfile.write(content[at : at + step])

            do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

            def log_message(self, *_: object) -> None:
                pass

        self.url = lab.serve(Handler)

    def answer(self, method, key, query, headers, body):
        if not key:
            return 200, {}, self._about_bucket(query).encode()
        if method == "POST" and "uploads" in query:
            self.uploads[upload := uuid.uuid4().hex] = key, {}
            return 200, {}, _xml("InitiateMultipartUploadResult", _xml("UploadId", upload)).encode()
        if upload := query.get("uploadId"):
            if upload not in self.uploads:
                return refusal(404, "NoSuchUpload")
            if method == "PUT":
                self.uploads[upload][1][int(query["partNumber"])] = body
                return 200, {"ETag": _tag(body)}, b""
            parts = self.uploads.pop(upload)[1]
            if method == "DELETE":
                return 204, {}, b""
            self.objects[key] = b"".join(parts[number] for number in sorted(parts))
            return 200, {}, _xml("CompleteMultipartUploadResult", _xml("Key", key)).encode()
        if method == "PUT":
            self.objects[key] = body
            return 200, {"ETag": _tag(body)}, b""
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, {}, b""
        if (content := self.objects.get(key)) is None:
            return refusal(404, "NoSuchKey")
        if span := headers.get("Range"):
            first, _, last = span.removeprefix("bytes=").partition("-")
            part = content[int(first) : int(last) + 1 if last else None]
            return (
                206,
                {"Content-Range": f"bytes {first}-{int(first) + len(part) - 1}/{len(content)}"},
                part,
            )
        return 200, {"ETag": _tag(content)}, content

    def _about_bucket(self, query) -> str:
        if "versioning" in query:
            return _xml("VersioningConfiguration", "")
        if "uploads" in query:
            rows = (_xml("Upload", _xml("Key", key) + _xml("UploadId", name))
                    for name, (key, _) in list(self.uploads.items()))  # fmt: skip
            return _xml("ListMultipartUploadsResult", _xml("IsTruncated", "false") + "".join(rows))
        after = query.get("continuation-token") or query.get("start-after", "")
        objects, most = dict(self.objects), int(query.get("max-keys", 1000))
        keys = sorted(it for it in objects if it.startswith(query.get("prefix", "")) and it > after)
        rows = "".join(
            _xml(
                "Contents",
                _xml("Key", escape(it))
                + _xml("Size", len(objects[it]))
                + _xml("LastModified", WHEN),
            )
            for it in keys[:most]
        )
        more = _xml("NextContinuationToken", escape(keys[most - 1])) if keys[most:] else ""
        return _xml("ListBucketResult", _xml("IsTruncated", str(bool(more)).lower()) + more + rows)

    def has(self, package: Package) -> bool:
        return package.data in list(self.objects.values())

    def lose(self) -> None:
        """For good, as with its region."""
        self.down = True
        self.objects.clear()

    def table(self, **changes: str) -> str:
        fields = {"name": self.name, "region": self.region, "url": self.url, "bucket": self.bucket,
                  "access-key": "KEY", "secret-key": "SECRET", **changes}  # fmt: skip
        return "[[store]]\n" + "".join(f'{field} = "{value}"\n' for field, value in fields.items())


def _xml(tag: str, content: object) -> str:
    return f"<{tag}>{content}</{tag}>"


def _tag(content: bytes) -> str:
    return f'"{hashlib.md5(content).hexdigest()}"'


def refusal(status: int, code: str):
    return status, {}, _xml("Error", _xml("Code", code)).encode()


def stores_file(lab: Lab, *stores: Store | str) -> Path:
    path = lab.folder() / "stores.toml"
    path.write_text("".join(it if isinstance(it, str) else it.table() for it in stores))
    return path


def status_of(node: Node) -> dict:
    code, body = node.get("/v1/status", 3)
    return json.loads(body) if code == 200 else {}


def leader_of(cluster: Cluster) -> Node:
    def find():
        return next(
            (it for it in cluster.authorities if status_of(it).get("state") == "leader"), None
        )

    return wait_for(find, 60, "cannot judge: there was no leader")


def on_disk(node: Node, package: Package) -> bool:
    """Whether any file of a node's blobs has these bytes. The package needs some random padding."""
    middle = package.data[len(package.data) // 2 :][:64]
    for path in (node.dir / "blobs").rglob("*"):
        try:
            if path.is_file() and middle in path.read_bytes():
                return True
        except FileNotFoundError:
            pass
    return False


def all_clear(cluster: Cluster) -> str:
    """The line of `keel status --strict` about the stores, if it has no warning and calls them up to date."""
    said = cluster.admin.keel("status", "--strict")
    lines = [
        line for line in said.out.splitlines() if "up to date" in line and "not" not in line.split()
    ]
    return lines[0] if lines and said.code == 0 else ""


def within(seconds: float, probe, every: float = 0.3):
    """The first true answer of `probe`, or else its last."""
    deadline = time.monotonic() + seconds
    while not (answer := probe()) and time.monotonic() < deadline:
        time.sleep(every)
    return answer


def empty(node: Node) -> None:
    """Kills a node, and erases its data."""
    if node.processes():
        node.kill()
    shutil.rmtree(node.dir)
    node.dir.mkdir()
