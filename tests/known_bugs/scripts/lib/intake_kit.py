"""What the checks of intake share: an upstream that has dates and ETags, and a malware feed."""

from __future__ import annotations

import hashlib
import json
import time
import urllib.parse

from product import Client, Cluster, Lab, Package
from reportkit import LONG_AGO, Plain


def now() -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime())


class Upstream(Plain):
    """A `Plain` whose Python index answers in JSON, with dates. Every page has an ETag.

    While `outage` is (status, headers, body), that is the answer to everything.
    """

    def __init__(self, lab: Lab, *packages: Package) -> None:
        super().__init__(lab)
        self.projects: dict[str, dict[str, dict]] = {}  # by name, by file name
        self.quarantined: set[str] = set()
        self.records: list[dict] = []
        self.outage: tuple[int, dict, bytes] | None = None
        self.feed = f"{self.url}/-/feed.json"
        for package in packages:
            self.add(package)

    def add(self, package: Package, when: str = LONG_AGO, **fields: object) -> None:
        if package.ecosystem == "npm":
            self.add_npm(package.name, package.version, data=package.data, time=when, **fields)
            return
        self.files[path := f"/files/{package.path.name}"] = package.data
        self.projects.setdefault(package.name, {})[package.path.name] = {
            "filename": package.path.name, "url": self.url + path, "upload-time": when,
            "hashes": {"sha256": package.sha256}, **fields,
        }  # fmt: skip

    def remove(self, package: Package) -> None:
        """The project's page stays."""
        if package.ecosystem == "npm":
            page = self.packuments[package.name]
            del page["versions"][package.version], page["time"][package.version]
            page["dist-tags"] = {"latest": [*page["versions"]][-1]} if page["versions"] else {}
            del self.files[self.path_of(package)]
        else:
            del self.projects[package.name][package.path.name], self.files[self.path_of(package)]

    def path_of(self, package: Package) -> str:
        if package.ecosystem == "npm":
            return f"/{package.name}/-/{package.name.rpartition('/')[2]}-{package.version}.tgz"
        return f"/files/{package.path.name}"

    def advise(self, package: Package, whole: bool = False) -> None:
        """Adds a malware record for this version, or for the whole project, as OpenSSF writes it."""
        named = {
            "ecosystem": {"npm": "npm", "pypi": "PyPI"}[package.ecosystem],
            "name": package.name,
        }
        affected = {"package": named, "versions": [package.version]}
        if whole:
            affected["ranges"] = [{"type": "ECOSYSTEM", "events": [{"introduced": "0"}]}]
        number = len(self.records) + 1
        self.records.append({"id": f"MAL-2026-{number}", "modified": "2026-01-01T00:00:00Z",
                             "summary": f"Malicious code in {package.name}", "affected": [affected]})  # fmt: skip

    def answer(self, handler) -> tuple[int, dict, bytes]:
        if self.outage:
            return self.outage
        status, headers, body = self._page(handler)
        if status != 200:
            return status, headers, body
        etag = f'"{hashlib.sha256(body).hexdigest()[:16]}"'
        if handler.headers.get("If-None-Match") == etag:
            return 304, {"ETag": etag}, b""
        return status, headers | {"ETag": etag}, body

    def _page(self, handler) -> tuple[int, dict, bytes]:
        path = urllib.parse.urlsplit(handler.path).path
        name = path.removeprefix("/simple/").strip("/")
        simple = {"Content-Type": "application/vnd.pypi.simple.v1+json"}
        page = {"meta": {"api-version": "1.4"}}
        if path in ("/-/ping", "/-/feed.json"):
            body = self.records if path.endswith(".json") else {}
            return 200, {"Content-Type": "application/json"}, json.dumps(body).encode()
        if path == "/simple/":
            return (
                200,
                simple,
                json.dumps(page | {"projects": [{"name": it} for it in self.projects]}).encode(),
            )
        if path.startswith("/simple/") and name in self.projects:
            page |= {"name": name, "files": list(self.projects[name].values())}
            if name in self.quarantined:
                page |= {"files": [], "project-status": {"status": "quarantined"}}
            return 200, simple, json.dumps(page).encode()
        return super().answer(handler)

    def options(self, name: str = "") -> list[str]:
        """Those of `keel up` that make it an upstream of both kinds."""
        suffix = name and f":{name}"
        return [
            "--upstream",
            f"pypi{suffix}={self.url}/simple",
            "--upstream",
            f"npm{suffix}={self.url}",
        ]


def fetch_code(cluster: Cluster, package: Package) -> int:
    """The exit code of a fetch on a fresh machine."""
    return cluster.client().fetch(package, patience=10).code


def becomes(probe, seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not probe():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def checked(client: Client, path) -> tuple[int, str]:
    result = client.keel("check", path)
    return result.code, " ".join(result.text.split())
