"""An installer takes no local archive of unknown origin. Other programs may read one."""

import asyncio
import os
import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.base.callers import Process
from keelmirror.agent.gate.cached_archives import is_in_a_cache
from keelmirror.agent.gate.verdicts import Source
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin
from keelmirror.ecosystems.pypi.filenames import file_target
from keelmirror.errors import Refusal, Refused
from keelmirror.gate.marks import INSTALLED, MODULES
from keelmirror.install.origins import Origins, note_known
from keelmirror.toolchains.npm.scan.holdings import TARBALLS
from keelmirror.toolchains.pypi.installers.common import present_in
from keelmirror.toolchains.pypi.scan.installed_files import is_seed
from keelmirror.toolchains.pypi.scan.requirements import ARCHIVES

# There it is an installed package's data, or in a cache, which is vetted as such.
_ELSEWHERE = re.compile(r"/(node_modules|(site|dist)-packages|(archive|sdists|builds)-v\d+)/")


def may_be_local_package(service: Source, path: Path, pins: Iterable[Pin]) -> bool:
    """By what it states, or by its name: a link that has the name may lead to a file without."""
    is_stated = any(it.local and it.release and it.release.ecosystem in INSTALLED for it in pins)
    if not (is_stated or path.name.lower().endswith((*ARCHIVES, *TARBALLS))):
        return False
    if _ELSEWHERE.search(str(path)):
        return False
    return not (path.is_relative_to((service.home / "run/caches").resolve()) or is_in_a_cache(path))


def note_origin(service: Source, path: Path, digest: bytes, reader: int, is_new: bool) -> bool:
    """Whether it is a seed, a wheel that the installer which reads it has just built, or a tarball
    that an installed package has brought along.
    """
    is_carried = path.name.endswith(TARBALLS) and MODULES in path.parts
    is_its_own = (is_carried and path.name[0] != ".") or (is_new and path.suffix == ".whl")
    with suppress(OSError):
        if is_seed(path) or (is_its_own and Process(reader).installer):
            note_known(service.home, digest)
            return True
    return False


async def refusal_if_unknown(
    service: Source, archive: Holding, content: Path, digest: bytes, reader: int
) -> Refusal | None:
    own = [it for it in archive.pins if it.release and digest in it.digests]
    if not (pin := await asyncio.to_thread(_taken_as, archive.path, own, digest, reader)):
        return None
    try:
        origins = Origins(service.client, service.home)
        return await origins.of_archive(archive._replace(pins=(pin,)), content)
    except Refused as error:
        return error.refusals[0]


def _names(word: str, path: Path, cwd: Path) -> bool:
    return os.path.basename(word) == path.name or os.path.realpath(cwd / word) == str(path)


def _taken_as(path: Path, own: list[Pin], digest: bytes, reader: int) -> Pin | None:
    """Nothing unless that process is an installer which takes it as a package. One also reads the
    archives among a source folder's files, and the wheel that it runs from.
    """
    with suppress(*READ_ERRORS):  # it has ended
        call, installer = (process := Process(reader)).call, process.installer
        if not (installer and installer.ecosystem in INSTALLED):
            return None
        is_asked = installer.installs(call) or installer.verb(call) in installer.downloading
        is_named = any(_names(it, path, call.cwd) for it in call.arguments)
        is_repacked = is_named and "pack" in call.arguments  # which would make it a build
        if not (is_asked or is_repacked or installer.may_download(call)):
            return None
        ours = [it for it in own if it.release and it.release.ecosystem == installer.ecosystem]
        if not ours:  # a build may be the first to tell its name
            file = file_target(path.name) if installer.ecosystem == "pypi" else None
            if file or (is_named and installer.installs(call)):
                return Pin(file and file.release, (digest,), local=True)
            return None
        if installer.ecosystem == "pypi" and not installer.installs(
            call
        ):  # `uv run` only looks at it
            places = (it.folder for it in installer.destinations(call))
            there = (pin for it in places for each in present_in(it) for pin in each.pins)
            if any(digest in it.digests for it in there):
                return None
        return ours[0]._replace(local=True)
    return None
