"""A folder that nginx serves as npm's registry and as PyPI, and whose files keel's cluster gets."""

import asyncio
import base64
import json
import shutil
import tarfile
from collections import defaultdict
from collections.abc import Iterable
from contextlib import AbstractContextManager
from hashlib import sha256
from pathlib import Path
from typing import Any, NamedTuple

import yaml_rs

from bench.compare.servers import NGINX_TUNING
from keelmirror.client.writer import Upload, Writer
from keelmirror.config import ClientConfig
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.archives import inspect
from keelmirror.ecosystems.npm import tarball_name
from keelmirror.wire.writes import Publish
from tests.support import proxies
from tests.support.packages import npm_tarball

NPM, INDEX, FILES = (
    "https://registry.npmjs.org",
    "https://pypi.org",
    "https://files.pythonhosted.org",
)
# Both registries date every file so, since pnpm refuses one that is under a day old.
PUBLISHED, PUBLISHED_SECONDS = "2020-01-01T00:00:00Z", 1_577_836_800
_ARCHIVES = {"npm": ["*.tgz"], "pypi": ["*.whl", "*.tar.gz"]}
_ROUTES = """
    location /simple/ {{ root "{0}"; default_type text/html; try_files $uri/index.html =404; }}
    location ~ "^/(?!simple/)(@[^/]+/)?[^/]+$" {{
        root "{0}"; default_type application/json; try_files $uri/index.json =404;
    }}"""


class Locked(NamedTuple):
    name: str
    version: str
    integrity: str

    @property
    def path(self) -> str:
        return f"{self.name}/-/{tarball_name(self.name, self.version)}"


def npm_packages(lockfile: Path) -> set[Locked]:
    """It also gives each of them its public address in the lockfile."""
    lock, packages = json.loads(lockfile.read_text()), set()
    for place, it in lock["packages"].items():
        if "integrity" in it:
            name = it.get("name", place.rpartition("node_modules/")[2])
            packages.add(package := Locked(name, it["version"], it["integrity"]))
            it["resolved"] = f"{NPM}/{package.path}"
    lockfile.write_text(json.dumps(lock, indent=2))
    return packages


def pnpm_packages(lockfile: Path) -> set[Locked]:
    lock: Any = yaml_rs.loads(lockfile.read_text())
    return {
        Locked(*key.rpartition("@")[::2], it["resolution"]["integrity"])  # type: ignore[call-arg]  # two parts
        for key, it in lock["packages"].items()
    }


class StaticRegistry:
    def __init__(self, root: Path) -> None:
        self.root = root

    def archives(self, *ecosystems: str) -> list[Path]:
        """Of all, if none is named."""
        patterns = (pattern for it in ecosystems or _ARCHIVES for pattern in _ARCHIVES[it])
        return sorted(path for pattern in patterns for path in self.root.rglob(pattern))

    def nginx(self, folder: Path, extra: str = "", **options: Any) -> AbstractContextManager[Any]:
        extra += NGINX_TUNING + _ROUTES.format(self.root)
        server: AbstractContextManager[Any]
        server = proxies.nginx(folder, root=self.root, extra=extra, **options)
        return server

    def add_tarballs(
        self, packages: Iterable[Locked], cache: Path, url: str, stand_ins: bool = False
    ) -> None:
        """Those that are in this cache of npm's, each with a page that lists it under `url`.

        With `stand_ins`, the others get an empty package. It can be dated, and fails any install.
        """
        versions: dict[str, dict[str, object]] = defaultdict(dict)
        for it in sorted(packages):
            algorithm, _, encoded = it.integrity.partition("-")
            key = base64.b64decode(encoded).hex()
            cached = cache / f"_cacache/content-v2/{algorithm}/{key[:2]}/{key[2:4]}/{key[4:]}"
            if cached.exists() or stand_ins:
                (tarball := self.root / it.path).parent.mkdir(parents=True, exist_ok=True)
                source = cached if cached.exists() else npm_tarball(cache, it.name, it.version)
                shutil.copyfile(source, tarball)
                dist = {"tarball": f"{url}/{it.path}", "integrity": it.integrity}
                versions[it.name][it.version] = _package_json(tarball) | {"dist": dist}
        for name, each in versions.items():
            times = dict.fromkeys(each, PUBLISHED)
            page = {"name": name, "versions": each, "dist-tags": {}, "time": times}
            (self.root / name / "index.json").write_text(json.dumps(page))

    def move_to(self, url: str) -> None:
        """Have npm's pages list the files under this address."""
        for path in self.root.rglob("index.json"):
            page = json.loads(path.read_text())
            for version, it in page["versions"].items():
                it["dist"]["tarball"] = f"{url}/{Locked(page['name'], version, '').path}"
            path.write_text(json.dumps(page))

    def list_python_files(self) -> None:
        """Write the index's pages for the wheels and sdists that are in the folder."""
        links = defaultdict(list)
        for file in self.archives("pypi"):
            name = file.name.split("-")[0] if file.suffix == ".whl" else file.name.rsplit("-", 1)[0]
            link = f"/{file.relative_to(self.root)}#sha256={sha256(file.read_bytes()).hexdigest()}"
            links[ecosystem("pypi").normalize(name)].append(f'<a href="{link}">{file.name}</a>')
        for name, each in links.items():
            (page := self.root / "simple" / name).mkdir(parents=True)
            (page / "index.html").write_text("\n".join(each))


async def publish(admin: ClientConfig, archives: Iterable[Path]) -> None:
    uploads = await asyncio.gather(*(asyncio.to_thread(_upload_of, it) for it in archives))
    async with Writer(admin, timeout=900) as writer:
        await writer.publish(uploads)
        dates = [Publish(it.entry, dated=PUBLISHED_SECONDS) for it in uploads]  # as an import does
        await writer.spread(await writer.write(dates))


def _upload_of(path: Path) -> Upload:
    archive = inspect(path)
    return Upload(archive.entry, path, archive.attachments)


def _package_json(tarball: Path) -> dict[str, object]:
    with tarfile.open(tarball) as archive:
        member = next(it for it in archive if it.name.split("/")[1:] == ["package.json"])
        file = archive.extractfile(member)
        assert file
        return dict(json.load(file))
