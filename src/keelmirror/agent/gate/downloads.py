"""Telling what an installer has downloaded into a cache, from the marks that it has left there.

Local files, checkouts and builds lie in the same caches, and are no downloads.
"""

import base64
import hashlib
import re
import zipfile
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO, NamedTuple

from keelmirror.agent.base.callers import Process, installer_of
from keelmirror.agent.caches import copies
from keelmirror.ecosystems.golang.paths import DOWNLOADS, file_of, matches, path_of
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, digest_of, read_bytes
from keelmirror.run.launcher import PROXY
from keelmirror.toolchains import file_hashes
from keelmirror.toolchains.cargo.scan.edits import archive_of
from keelmirror.toolchains.golang.installers.settings import GoSettings
from keelmirror.toolchains.golang.proxies import folders_among
from keelmirror.toolchains.installers.installer import Invocation
from keelmirror.toolchains.npm.scan.holdings import LOCKFILES
from keelmirror.toolchains.pypi.installers.embedded import proxy_for_pip

# Where unpacked downloads lie, by the program that takes them from there.
_PLACES = re.compile(
    r".*/(?:(?P<cargo>src/[^/]*-[0-9a-f]{16}/[^/]+)|(?P<uv>archive-v\d+/[^/]+)"
    r"|(?P<yarn>v\d+/npm-[^/]+/node_modules/(?:@[^/]+/)?[^/]+)|(?P<bun>[^/@][^/]*@@@\d+)"
    r"|(?P<go>[^/]+@v\d[^/]*))"
)


class Download(NamedTuple):
    pin: Pin  # with its archive's digest, if that is at hand
    is_from: Callable[[IO[bytes]], bool] | None = None  # for an archive with any other digest
    is_private: bool = False  # then it comes from the catalog only if it is published here
    is_local: bool = False  # from a folder. It may be a team's own, so no namesake is admitted


def taker_of(place: Path) -> str:
    """The installer in whose cache an unpacked package lies, if any."""
    return (found.lastgroup or "") if (found := _PLACES.fullmatch(str(place))) else ""


def has_proxy(env: Mapping[str, str], proxy: str) -> bool:
    """A tool such as tox passes on only the usual variables."""
    usual = env.get("https_proxy"), env.get("HTTPS_PROXY")
    return PROXY in env or proxy in usual or env.get("PIP_PROXY") == proxy_for_pip(proxy)


def call_of_reader(pid: int, proxy: str) -> Invocation:
    """`proxy` is its command's. One that may start without keel's variables is vetted as if it
    had them.
    """
    call = Process(pid).call
    if proxy and (has_proxy(call.env, proxy) or "--no-index" in call.arguments):
        return call._replace(env={PROXY: proxy, **call.env})
    return call


def is_taking(call: Invocation, *installers: str) -> bool:
    """Other programs may search or pack a cache. Without keel's variables, none uses the agent."""
    commands = installer.commands if (installer := installer_of(call)) else ()
    is_daemon = "gradle" in installers and any(".GradleDaemon" in it for it in call.arguments)
    return PROXY in call.env and (is_daemon or any(it in commands for it in installers))


def unpacked_download(holding: Holding, call: Invocation) -> Download | None:
    place, pin = holding.path, holding.pins[0]
    match taker_of(place):
        case "cargo":
            index = archive_of(place).parents[2] / "index" / place.parent.name
            is_on_disk = index.name.startswith("-")  # its address has no host
            return Download(pin) if pin.digests and not is_on_disk else None
        case "go":
            return _of_go(place, pin, GoSettings(call.env, call.cwd))
        case "yarn":
            remote = parse_json(read_bytes(place / ".yarn-metadata.json"))["remote"]
            if remote["type"] == "tarball" and remote["reference"].startswith("http"):
                return Download(pin._replace(digests=(digest_of(place / ".yarn-tarball.tgz"),)))
        case "bun":
            return Download(
                pin, lambda it: copies.is_from(str(place), file_hashes.of_tarball(it)[1])
            )
        case "uv" if pin.release:
            patterns = (f"wheels-v*/{it}/{pin.release.project}/*.http" for it in ("pypi", "*/*"))
            links = (it.with_suffix("") for each in patterns for it in place.parents[1].glob(each))
            if any(it.is_symlink() and it.readlink().name == place.name for it in links):
                info = str(next(place.glob("*.dist-info")))
                return Download(pin, lambda it: copies.is_from(info, file_hashes.of_wheel(it)[1]))
    return None


def _of_go(place: Path, pin: Pin, settings: GoSettings) -> Download | None:
    assert pin.release
    name = path_of(file_of(pin.release, ".zip"))
    if any((it / name).exists() for it in folders_among(settings.own_proxies)):
        return None
    cache = next(it for it in place.parents if (it / DOWNLOADS).is_dir())
    private = matches(f"{settings.routing.direct},{settings.routing.secret}", pin.release.project)
    return Download(pin, partial(_has_hash, cache / DOWNLOADS / f"{name}hash"), private)


def _has_hash(noted: Path, file: IO[bytes]) -> bool:
    """Go makes a zip of its own from a repository, so only the hash of the content is the same."""
    with zipfile.ZipFile(file) as archive:
        names = sorted(archive.namelist())
        lines = "".join(f"{hashlib.sha256(archive.read(it)).hexdigest()}  {it}\n" for it in names)
    return base64.b64encode(hashlib.sha256(lines.encode()).digest()) in read_bytes(noted)


def laid_by_pnpm(holding: Holding) -> Download | None:
    """Its store has only single files, and finds those of a package by the hash that is locked."""
    project, _, rest = str(holding.path).partition("/node_modules/")
    if not (rest and holding.pins and (release := holding.pins[0].release)):
        return None
    for name in ("pnpm-lock.yaml", "node_modules/.pnpm/lock.yaml"):
        with suppress(*READ_ERRORS):
            for pin in LOCKFILES["pnpm-lock.yaml"](Path(project, name)).pins:
                if pin.release == release and pin.integrity:
                    return Download(pin, partial(_has_integrity, pin.integrity))
    is_from_registry = rest.startswith(
        f".pnpm/{release.project.replace('/', '+')}@{release.version}"
    )
    return Download(Pin(release), lambda _: True) if is_from_registry else None


def _has_integrity(integrity: str, file: IO[bytes]) -> bool:
    kind, _, stated = integrity.split()[0].partition("-")
    digest = hashlib.file_digest(file, kind).digest()  # type: ignore[call-overload]
    return base64.b64encode(digest).decode() == stated
