"""A local PyPI, npm registry and advisory feed that can be made to misbehave."""

import base64
import gzip
import hashlib
import json
import re
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from html import escape
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import quote, unquote, urlsplit

from keelmirror.intake.web import STEP_BYTES
from tests.support import packages


class Said(NamedTuple):
    status: int = 200
    body: bytes = b""
    headers: dict = {}
    cut: int | None = None  # close the connection after this many bytes of the body
    padded_until: threading.Event | None = None  # white space keeps coming first, until it is set


def as_json(document):
    return Said(body=json.dumps(document).encode(), headers={"Content-Type": "application/json"})


def gzipped(said):
    return Said(said.status, gzip.compress(said.body), said.headers | {"Content-Encoding": "gzip"})


def advisory(name, ecosystem, project, versions=(), events=None, **fields):
    affected = {"package": {"ecosystem": ecosystem, "name": project}, "versions": list(versions)}
    if events:
        affected["ranges"] = [{"type": "ECOSYSTEM", "events": events}]
    record = {"id": name, "modified": "2025-01-01T00:00:00Z", "affected": [affected]}
    return record | {"summary": f"Malicious code in {project}"} | fields


class Upstream:
    """`twists` maps patterns of paths to functions from the right answer to the one sent."""

    def __init__(self, folder, host="127.0.0.1"):
        self.folder, self.html = folder, False
        self.pypi, self.npm, self.files, self.twists = {}, {}, {}, {}
        self.advisories, self.posted = [], []
        self.refuses_head = 0  # with this status
        self.hits, self.authorizations = Counter(), set()
        self.server = _Server((host, 0), _Handler)
        self.server.upstream = self
        self.url = f"http://{host}:{self.server.server_port}"

    @property
    def options(self):
        """For `keel up`."""
        return {"upstream": [f"pypi={self.url}/simple", f"npm={self.url}/npm"]}

    def add_python(self, name, version="1.0", *, build=packages.wheel, listed=None, **options):
        path = build(self.folder, name, version, **options)
        return self.add_file(name, path.name, path.read_bytes(), **listed or {})

    def add_file(self, project, filename, data, **listed):
        self.files[f"/files/{filename}"] = data
        file = {
            "filename": filename,
            "url": f"../../files/{quote(filename)}",
            "hashes": {"sha256": hashlib.sha256(data).hexdigest()},
            "size": len(data),
            "upload-time": "2020-01-02T03:04:05.678Z",
        } | listed
        project = re.sub(r"[-_.]+", "-", project).lower()
        self.pypi[project] = self.pypi.get(project, {}) | {filename: file}
        return file

    def add_npm(
        self,
        name,
        version="1.0.0",
        *,
        uploaded="2020-01-02T03:04:05.678Z",
        data=b"",
        at="",
        **options,
    ):
        data = data or packages.npm_tarball(self.folder, name, version, **options).read_bytes()
        path = at or f"/npm/{name}/-/{name.rpartition('/')[2]}-{version}.tgz"
        self.files[path] = data
        dist = {
            "tarball": self.url + path,
            "integrity": "sha512-" + base64.b64encode(hashlib.sha512(data).digest()).decode(),
            "shasum": hashlib.sha1(data).hexdigest(),
        }
        document = {"name": name, "version": version, "dist": dist}
        document["dependencies"] = options.get("dependencies") or {}
        page = self.npm.get(name, {"name": name, "versions": {}, "time": {}})
        self.npm[name] = page | {
            "versions": page["versions"] | {version: document},
            "time": page["time"] | {version: uploaded},
            "dist-tags": {"latest": version},
        }
        return document

    def after(self, path, count):
        """Wait until a path has been asked for some more times."""
        goal, deadline = self.hits[path] + count, time.monotonic() + 120
        while self.hits[path] < goal:
            assert time.monotonic() < deadline, f"{path} is not asked for"
            time.sleep(0.05)

    def answer(self, path):
        said = self._honest(path)
        for pattern, twist in list(self.twists.items()):
            said = twist(said) if re.fullmatch(pattern, path) else said
        return said

    def _honest(self, path):
        if path in self.files:
            return Said(body=self.files[path])
        if path == "/feed.json":
            return as_json({"vulns": self.advisories})
        if path == "/simple/":
            return as_json({"projects": [{"name": name} for name in list(self.pypi)]})
        if path in ("/npm/-/ping", "/npm/-/all"):
            return as_json({name: {} for name in list(self.npm) if path.endswith("all")})
        if (found := re.fullmatch("/simple/([^/]+)/", path)) and found[1] in self.pypi:
            files = list(self.pypi[found[1]].values())
            page = as_json({"meta": {"api-version": "1.1"}, "name": found[1], "files": files})
            headers = {"Content-Type": "application/vnd.pypi.simple.v1+json"}
            return _html(files) if self.html else page._replace(headers=headers)
        found = re.fullmatch("/npm/((?:@[^/]+/)?[^/]+)(?:/([^/]+))?", path)
        if found and (page := self.npm.get(found[1])):
            document = page.get("versions", {}).get(found[2]) if found[2] else page
            return as_json(document) if document else Said(404)
        return Said(404)


def _html(files):
    links = ""
    for file in files:
        fragment = "".join(f"#{name}={text}" for name, text in file["hashes"].items())
        yanked = f' data-yanked="{escape(file["yanked"])}"' if file.get("yanked") else ""
        links += f'<a href="{file["url"]}{fragment}"{yanked}>{file["filename"]}</a><br>\n'
    return Said(body=f"<html><body>{links}</body></html>".encode())


class _Server(ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, request, address):
        pass  # a node that a test has killed


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        upstream, path = self.server.upstream, unquote(urlsplit(self.path).path)
        upstream.hits[path] += 1
        upstream.authorizations.add(self.headers.get("Authorization"))
        said = upstream.answer(path)
        etag = f'"{hashlib.sha1(said.body).hexdigest()}"'
        if said.status == 200 and self.headers.get("If-None-Match") == etag:
            said = Said(304)
        with suppress(ConnectionError):
            self.send_response(said.status)
            if said.padded_until:
                return self._send_slowly(said)
            for name, value in (
                {"Content-Length": len(said.body), "ETag": etag} | said.headers
            ).items():
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(said.body[: said.cut])
        self.close_connection = said.cut is not None
        return None

    def _send_slowly(self, said):
        self.send_header("Connection", "close")
        self.end_headers()
        while not said.padded_until.wait(0.2):
            self.wfile.write(b" " * STEP_BYTES)
        self.wfile.write(said.body)

    def do_HEAD(self):
        said = self.server.upstream.answer(unquote(self.path))
        self.send_response(self.server.upstream.refuses_head or said.status)
        for name, value in ({"Content-Length": len(said.body)} | said.headers).items():
            self.send_header(name, str(value))
        self.end_headers()

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        zipped = self.headers.get("Content-Encoding") == "gzip"
        self.server.upstream.posted.append(gzip.decompress(body) if zipped else body)
        self.do_GET()

    def log_message(self, *_):
        pass


@contextmanager
def running_upstream(folder, host="127.0.0.1"):
    upstream = Upstream(folder, host)
    threading.Thread(target=upstream.server.serve_forever, args=(0.05,), daemon=True).start()
    try:
        yield upstream
    finally:
        upstream.server.shutdown()
        upstream.server.server_close()
