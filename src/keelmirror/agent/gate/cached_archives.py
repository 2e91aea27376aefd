"""Telling which archives an installer has downloaded into a cache. `downloads` has unpacked ones.

Local files, checkouts and builds lie in the same caches, and are no downloads.
"""

import json
import os
import re
import zipfile
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from keelmirror.agent.base.callers import Process, installer_of
from keelmirror.agent.gate.downloads import Download, call_of_reader, is_taking
from keelmirror.ecosystems.pins import READ_ERRORS, Pin, read_bytes
from keelmirror.ecosystems.pypi.filenames import file_target
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import integrity_hashes
from keelmirror.toolchains.installers.installer import Invocation
from keelmirror.toolchains.maven.scan.placed import artifact_at
from keelmirror.toolchains.npm.scan.installed import files_under
from keelmirror.toolchains.npm.scan.specs import GIT, release_in_url
from keelmirror.toolchains.opened import stated_by
from keelmirror.toolchains.pypi.installers.poetry import project_of
from keelmirror.toolchains.pypi.scan import uv_files
from keelmirror.toolchains.pypi.scan.holdings import stated_release
from keelmirror.toolchains.pypi.scan.lockfiles import digests_in

# Where they lie, by the program that takes them from there. Maven's may lie anywhere.
_PLACES = re.compile(
    r".*/(?:(?P<npm>_cacache/content-v2/\w+/\w\w/\w\w/\w+)|(?P<pip>http-v2/(?:\w/){5}\w{56}\.body)"
    r"|(?P<poetry>artifacts/(?:\w\w/){3}\w{58}/[^/]+)|(?P<gradle>files-2\.1(?:/[^/]+){5})"
    r"|(?P<pip_build>wheels/(?:\w\w/){3}\w{50}/[^/]+\.whl))"
)
_MAVENS_NOTES = "_remote.repositories"
_METADATA = re.compile(r"([^/]+\.dist-info)/METADATA")
_NPMS_ENTRY = re.compile(r'"key":"make-fetch-happen:request-cache:([^"]++)","integrity":"([^"]++)')


def is_in_a_cache(path: Path) -> bool:
    return bool(_PLACES.fullmatch(str(path))) or os.path.exists(path.with_name(_MAVENS_NOTES))


def is_bystander(pid: int) -> bool:
    """Whether this process is surely no installer, so that nothing is vetted for it."""
    with suppress(OSError):
        return not (installer_of(call := Process(pid).call) or is_taking(call, "gradle"))
    return False


def download_at(
    path: Path, digest: bytes, pid: int, proxy: str, since: int, is_new: bool
) -> Download | None:
    """If it is one, and that process is its installer. `since` is when the command began."""
    taker = found.lastgroup if (found := _PLACES.fullmatch(str(path))) else None
    with suppress(*READ_ERRORS, zipfile.BadZipFile):  # or the process has ended
        if taker and is_taking(call := call_of_reader(pid, proxy), taker.removesuffix("_build")):
            if taker == "poetry":
                return Download(_of_poetry(path, call, is_new))
            return Download(_pin(taker, path, digest, since))
        if _is_from_a_repository(path) and is_taking(call_of_reader(pid, proxy), "mvn", "gradle"):
            return Download(Pin(artifact_at(path), (digest,)))
    return None


def _pin(taker: str, path: Path, digest: bytes, since: int) -> Pin:
    """Without a release if it is no download."""
    if taker == "gradle":
        return Pin(artifact_at(path), (digest,))
    if taker == "npm":
        url = _fetched_by_npm(path.parents[4], since).get("".join(path.parts[-3:]))
        return Pin(release_in_url(url) or _as_stated(path).release if url else None, (digest,))
    if taker == "pip" and zipfile.is_zipfile(path) and (pin := _as_wheel(path)):
        return pin._replace(digests=(digest,))
    return _of_pips_build(path) if taker == "pip_build" else _as_stated(path)


def _as_stated(path: Path) -> Pin:
    return next((it for it in stated_by(path, False) if it.local), Pin(None))


def _of_pips_build(wheel: Path) -> Pin:
    """It counts as the sdist that pip has noted beside it, if that was a download."""
    origin = json.loads(read_bytes(wheel.with_name("origin.json")))
    if not (_is_download(origin["url"]) and (file := file_target(wheel.name))):
        return Pin(None)
    noted = origin["archive_info"]
    return Pin(
        file.release,
        digests_in(f"sha256:{noted.get('hashes', {}).get('sha256')} {noted.get('hash')}"),
    )


def _of_poetry(path: Path, call: Invocation, is_new: bool) -> Pin:
    """A wheel that it has built lies beside its sdist, and counts as that, or is from git."""
    if sources := [it for it in path.parent.iterdir() if it.name.endswith((".tar.gz", ".zip"))]:
        return _as_stated(sources[0])
    pin = _as_stated(path)
    lock = project_of(call) / "poetry.lock"
    if lock.is_file() and any(it.hex().encode() in read_bytes(lock) for it in pin.digests):
        return pin
    is_built = is_new or (pin.release and _is_from_git(pin.release, call))
    return Pin(None) if is_built else pin


def _is_from_git(release: Target, call: Invocation) -> bool:
    project, name = project_of(call), "[-_.]+".join(map(re.escape, release.project.split("-")))
    for locked in uv_files.table(project / "poetry.lock").get("package", ()):
        if re.fullmatch(name, locked["name"], re.I):
            return bool(locked.get("source", {}).get("type") == "git")
    manifest = read_bytes(project / "pyproject.toml").decode()
    return bool(re.search(rf"(?<![\w.-]){name}(?![\w.-])[^\n]*\bgit *[+=]", manifest, re.I))


def _is_download(url: str) -> bool:
    return url.startswith(("http:", "https:")) and not GIT.match(url)


def _as_wheel(path: Path) -> Pin | None:
    """pip keeps no file's name."""
    with zipfile.ZipFile(path) as wheel:
        for info in filter(None, map(_METADATA.fullmatch, wheel.namelist())):
            tags = re.findall(r"(?m)^Tag: *(\S+)", wheel.read(f"{info[1]}/WHEEL").decode())
            return Pin(stated_release(wheel.read(info[0])), tags=frozenset(tags))
    return None


@lru_cache(maxsize=8)
def _fetched_by_npm(cache: Path, _since: int) -> dict[str, str]:
    """The address of each download by its hashes. The index is read once for each command."""
    found: dict[str, str] = {}
    for path in files_under(cache / "index-v5"):
        with suppress(*READ_ERRORS):
            for url, integrity in _NPMS_ENTRY.findall(os.fsdecode(read_bytes(path))):
                if _is_download(url):
                    found |= dict.fromkeys(integrity_hashes(integrity).values(), url)
    return found


def _is_from_a_repository(path: Path) -> bool:
    """Maven notes each file's repository beside it, and an empty name for what it has installed."""
    notes = os.fsdecode(read_bytes(path.with_name(_MAVENS_NOTES)))
    origins = re.findall(rf"(?m)^{re.escape(path.name)}>(.*)=", notes)
    return bool(origins) and all(origins)
