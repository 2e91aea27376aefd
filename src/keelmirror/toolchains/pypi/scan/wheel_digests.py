"""Noting which local wheel an installed package came from, so that a stop of its digest finds it.

Installers keep no digest of a wheel from a folder of links, and uv installs it again from its cache
without opening it. So each local wheel that a command opens is remembered, by its RECORD.
"""

import csv
import re
import time
import zipfile
from collections.abc import Callable, Iterable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from keelmirror.disk import replace_file
from keelmirror.ecosystems.manifest import MAX_METADATA
from keelmirror.ecosystems.pins import READ_ERRORS, Pin, digest_of, read_bytes
from keelmirror.ecosystems.pypi.filenames import file_target, release_of
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.pypi.scan import holdings
from keelmirror.toolchains.pypi.scan.replaced import as_recorded, hash_of, recorded
from keelmirror.toolchains.records import fingerprint, load_record, save_record

_PROJECTS_KEPT, _WHEELS_KEPT = 5000, 8
_MARK, _BUILT = "keel_sha256", "keel_build"  # as `holdings` reads them
_APART = re.compile(r"\.data/|__pycache__/")  # what an installer moves or writes anew
_PIPS_BUILD = re.compile(r"/wheels(/[0-9a-f]{2}){3}/[0-9a-f]{50}/[^/]+$")


class _Wheel(NamedTuple):
    digest: bytes  # empty for one that pip has built, which counts as its sdist
    hashes: frozenset[str]  # of its files, but for the scripts that an installer rewrites
    opened: int


def _path(memory: Path, info: str) -> Path | None:
    if not (named := holdings.INSTALLED.fullmatch(info)):
        return None
    return memory / fingerprint(release_of(named["name"], named["version"]).prefix).hex()


def remember(memory: Path, wheel: Path, is_new: bool = False) -> None:
    if not (is_built := _PIPS_BUILD.search(str(wheel))) and is_new:
        return
    with suppress(*READ_ERRORS, zipfile.BadZipFile, csv.Error), zipfile.ZipFile(wheel) as archive:
        tops = (it.partition("/") for it in archive.namelist())
        info = next((it for it, _, name in tops if name == "RECORD" and ".dist-info" in it), "")
        with archive.open(f"{info}/RECORD") as record:
            rows = csv.reader(record.read(MAX_METADATA).decode().splitlines())
        hashes = frozenset(it[1] for it in rows if it[1:] and ".data/scripts/" not in it[0]) - {""}
        hashes = hashes or _hashes_in(archive, info)
        if hashes and (path := _path(memory, info)):
            new = _Wheel(b"" if is_built else digest_of(wheel), hashes, time.time_ns())
            others = [it for it in load_record(path, list[_Wheel]) or () if it.digest != new.digest]
            save_record(path, [new, *others][:_WHEELS_KEPT], _PROJECTS_KEPT)


def _hashes_in(archive: zipfile.ZipFile, info: str) -> frozenset[str]:
    """For a wheel whose RECORD states none, which installers take all the same."""
    hashes = set[str]()
    for name in archive.namelist():
        if not (name.endswith("/") or name.startswith(f"{info}/RECORD") or _APART.search(name)):
            digest = sha256()
            with archive.open(name) as member:
                while block := member.read(1 << 20):
                    digest.update(block)
            hashes.add(as_recorded(digest.digest()))
    return frozenset(hashes)


def _origin(memory: Path, info: Path, opened_since: Callable[[Target], int]) -> _Wheel | None:
    """The wheel that was opened last counts."""
    pins, path = holdings.installed(info), _path(memory, info.name)
    if not (path and pins and pins[0].tags and pins[0].release) or any(it.digests for it in pins):
        return None
    if not (wheels := load_record(path, list[_Wheel])):
        return None
    rows, since = recorded(info), opened_since(pins[0].release)
    hashes = {it or hash_of(info.parent / at) for at, it in rows if it or "__pycache__/" not in at}
    return next((it for it in wheels if it.opened >= since and it.hashes <= hashes), None)


def unmarked(memory: Path, info: Path, opened_since: Callable[[Target], int]) -> tuple[Pin, ...]:
    """What a .dist-info counts as besides while it has no mark."""
    with suppress(*READ_ERRORS):
        if (wheel := _origin(memory, info, opened_since)) and wheel.digest:
            return (holdings.installed(info)[0]._replace(digests=(wheel.digest,)),)
    return ()


def remember_linked(memory: Path, links: Iterable[Path], folders: Iterable[Path]) -> None:
    """An install that finds a release in place does not open its wheel in a folder of links."""
    if wheels := [it for at in links for it in holdings.archives_under(at) if it.suffix == ".whl"]:
        sites = (site for it in folders for site in holdings.sites_of(it))
        pins = (pin for it in sites for pin in holdings.environment(it).pins)
        installed = {it.release.prefix for it in pins if it.release}
        for wheel in wheels:
            if (file := file_target(wheel.name)) and file.release.prefix in installed:
                remember(memory, wheel)


def mark(memory: Path, info: Path, opened_since: Callable[[Target], int]) -> None:
    """For a .dist-info that has just been installed."""
    with suppress(*READ_ERRORS):
        if wheel := _origin(memory, info, opened_since):
            _add_note(info, _MARK if wheel.digest else _BUILT, wheel.digest.hex())
        elif _is_uvs_build(info):
            _add_note(info, _BUILT, "")


def _is_uvs_build(info: Path) -> bool:
    """Of a registry's sdist. uv's own note does not say whether keel saw that."""
    notes = (info / it for it in (_BUILT, "direct_url.json"))
    return (info / holdings.BUILT_BY_UV).exists() and not any(map(Path.exists, notes))


def _add_note(info: Path, name: str, text: str) -> None:
    mode = (record := info / "RECORD").stat().st_mode & 0o777
    # In that order, an uninstall never leaves it behind. The RECORD may be a cache's too.
    lines = read_bytes(record).rstrip(b"\r\n") + f"\n{info.name}/{name},,\n".encode()
    replace_file(record, lines, sync=False, mode=mode)
    replace_file(info / name, text.encode(), sync=False, mode=mode)
