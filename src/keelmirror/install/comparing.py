"""Comparing the files of a local archive or an installed package with those of the catalog's."""

import asyncio
import tempfile
import zipfile
from collections.abc import Callable, Iterable, Mapping
from contextlib import aclosing, suppress
from io import BytesIO
from pathlib import Path
from typing import IO

from keelmirror.client.client import Client
from keelmirror.client.upstream import admitting_only
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refused
from keelmirror.install.conditions import of_files
from keelmirror.toolchains import file_hashes
from keelmirror.toolchains.pypi.scan.installed_files import ENTRY_POINTS
from keelmirror.toolchains.scan.installed_files import Files, InstalledPackage, hash_of_bytes
from keelmirror.verify.leaves import Entry, State
from keelmirror.verify.verdict import is_stopped
from keelmirror.wire.wants import Condition

_WHEELS_END = 4 << 20  # bytes, in which its RECORD lies as a rule


async def read_file(client: Client, entry: Entry, only_end: bool = False) -> IO[bytes]:
    file = BytesIO() if entry.size <= _WHEELS_END else tempfile.TemporaryFile()  # noqa: SIM115
    file.seek(start := max(0, entry.size - _WHEELS_END) if only_end else 0)
    async with aclosing(client.stream(entry, start)) as chunks:
        async for chunk in chunks:
            file.write(chunk)
    file.seek(0)
    return file


async def is_installed_from(
    client: Client, package: InstalledPackage, files: Iterable[Entry]
) -> bool:
    """Whether it has no other code than one of them that is allowed. Raises Refused if that cannot
    be told.
    """
    if not (files := [*files]):
        return False
    try:
        own = await asyncio.to_thread(package.read)
    except file_hashes.ERRORS:
        return False
    if not own:
        return not all(map(is_stopped, files))
    sources = _sources(own)

    def matches(entry: Entry, hashes: Mapping[str, str]) -> bool:
        is_sdist = entry.ecosystem == "pypi" and not entry.filename.endswith(".whl")
        return package.is_among(hashes, sources if is_sdist else own)

    with admitting_only(lambda _: of_files(sources, may_add=package.may_add)):
        return await _any_matches(client, files, matches)


async def prefetch_origins(
    client: Client, likely: Iterable[tuple[InstalledPackage, Entry]]
) -> None:
    """Those files that packages were probably installed from, in one batch."""
    conditions = dict[Target, Condition | None]()
    for package, entry in (it for it in likely if not is_stopped(it[1])):
        if entry.state is not State.SEEN:
            conditions[Target.of(entry)] = None
            continue
        with suppress(*file_hashes.ERRORS):
            if own := _sources(await asyncio.to_thread(package.read)):
                conditions[Target.of(entry)] = of_files(own, may_add=package.may_add)
    if conditions:
        with admitting_only(conditions.get):
            await client.prefetch([*conditions], large=False)


def _sources(files: Files) -> Files:
    return {name: it for name, it in files.items() if name != ENTRY_POINTS}


async def is_repacked_from(client: Client, archive: Path, files: Iterable[Entry]) -> bool:
    """Likewise, whether it has just the files of one."""
    if not (files := [*files]):
        return False
    try:
        with archive.open("rb") as file:
            own = _code(await asyncio.to_thread(_hashes, file, archive.name, False))
    except file_hashes.ERRORS:
        return False
    return await _any_matches(client, files, lambda _, hashes: _code(hashes) == own)


def _code(hashes: Mapping[str, str]) -> dict[str, str]:
    return {name: it for name, it in hashes.items() if not name.endswith(".dist-info/RECORD")}


async def _any_matches(
    client: Client, files: list[Entry], matches: Callable[[Entry, Mapping[str, str]], bool]
) -> bool:
    for listed in files:
        if not (found := await allowed(client, listed)):
            continue
        entry = found[0]
        for as_recorded in (True, False) if entry.filename.endswith(".whl") else (False,):
            with await read_file(client, entry, as_recorded) as file, suppress(*file_hashes.ERRORS):
                hashes = await asyncio.to_thread(_hashes, file, entry.filename, as_recorded)
                if matches(entry, hashes):
                    return True
    return False


async def allowed(client: Client, file: Entry) -> list[Entry]:
    """It alone, or nothing. Intake admits it, if it has yet to."""
    try:
        return (await client.allowed([Target.of(file)]))[0]
    except Refused as error:
        if error.cause not in (Cause.REVOKED, Cause.UNLISTED):
            raise
    return []


def _hashes(file: IO[bytes], name: str, as_recorded: bool) -> dict[str, str]:
    if name.endswith((".whl", ".zip")):
        files = file_hashes.of_wheel(file, as_recorded=as_recorded)[1].files
        return files if as_recorded else files | _plain_scripts(file)
    return file_hashes.of_tarball(file)[1].files


def _plain_scripts(wheel: IO[bytes]) -> dict[str, str]:
    """Each with the usual first line, since an installer replaces all of that."""
    with zipfile.ZipFile(wheel) as archive:
        scripts = {it: archive.read(it) for it in archive.namelist() if ".data/scripts/" in it}
    return {
        f"{name}#!": hash_of_bytes(b"#!python\n" + data.partition(b"\n")[2])
        for name, data in scripts.items()
        if data.startswith(b"#!python")
    }
