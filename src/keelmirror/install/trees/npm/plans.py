"""Plans of trees. Making one takes longer than linking its files, so the last few are kept."""

from binascii import a2b_base64
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from keelmirror import __version__
from keelmirror.install.trees.npm.machine import this_platform
from keelmirror.install.trees.npm.project import JsProject, NotUnderstood
from keelmirror.toolchains.records import fingerprint, load_record, save_record

PLANS_KEPT = 24
_STRONGEST_FIRST = ("sha512", "sha384", "sha256", "sha1")
# What another keel planned does not count, whatever its version is called.
_CODE = sorted(it.stat().st_mtime_ns for it in Path(__file__).parent.glob("*.py"))
P = TypeVar("P")


class PlannedArchive(msgspec.Struct, array_like=True, gc=False):
    name: str
    version: str
    hashes: tuple[tuple[str, bytes], ...]
    url: str
    places: list[str]
    optional: bool = True  # in all of them


class _SavedPlan(msgspec.Struct):
    """With the questions that were asked as it was made, and a fingerprint of the answers."""

    folders: list[str]
    programs: list[str]
    patterns: object
    answers: bytes
    plan: msgspec.Raw


def kept_plan(
    project: JsProject, kind: type[P], lock: bytes, settings: object, make: Callable[[], P]
) -> P:
    """`make` may read the lockfile, the settings, manifests, members and programs' versions."""

    def answers(folders: list[str], programs: list[str], patterns: object) -> bytes:
        manifests, versions = map(project.manifest, folders), map(project.machine.version, programs)
        return fingerprint(repr([*manifests, *versions, *sorted(project.members(patterns))]))

    inputs = [lock, repr(settings), sorted(project.request.absent), this_platform()]
    key = fingerprint([__version__, _CODE, kind.__name__, *inputs])
    path = project.request.home / "plans" / key.hex()
    saved = load_record(path, _SavedPlan)
    if saved and saved.answers == answers(saved.folders, saved.programs, saved.patterns):
        return msgspec.msgpack.decode(saved.plan, type=kind)
    project.patterns = None
    plan = make()
    asked = list(project.manifests), list(project.machine.versions), project.patterns
    saved = _SavedPlan(*asked, answers(*asked), msgspec.Raw(msgspec.msgpack.encode(plan)))
    save_record(path, saved, PLANS_KEPT)
    return plan


class ArchiveCollector:
    def __init__(self) -> None:
        self._archives: dict[tuple[str, str, str], PlannedArchive] = {}

    def add(
        self, name: str, version: str, integrity: str, url: str, place: str, optional: bool
    ) -> None:
        if not (archive := self._archives.get(key := (name, version, integrity))):
            # Only its hashes tell a private registry's package from a public namesake.
            if not (hashes := strongest_hashes(integrity)):
                raise NotUnderstood(f"the lockfile has no hash for {name}@{version}")
            self._archives[key] = archive = PlannedArchive(name, version, hashes, url, [])
        archive.places.append(place)
        archive.optional &= optional

    def all(self) -> list[PlannedArchive]:
        return list(self._archives.values())


def strongest_hashes(integrity: str) -> tuple[tuple[str, bytes], ...]:
    stated = [it.partition("?")[0].partition("-") for it in integrity.split()]
    with suppress(ValueError):
        for algorithm in _STRONGEST_FIRST:
            if hashes := [(kind, a2b_base64(it)) for kind, _, it in stated if kind == algorithm]:
                return tuple(hashes)
    return ()
