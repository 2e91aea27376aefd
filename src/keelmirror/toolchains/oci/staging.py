"""The blobs of pushes that have no manifest yet. They wait on this machine, and not in the catalog.

All is in files, since a gateway has several processes. A finished blob is its bytes and a note with
its entry. A mounted one has only the note, with the entry of the repository that has it. One
that a push was told is in the catalog has a promise, with that entry.
"""

import asyncio
import fcntl
import os
import re
import secrets
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
from aiohttp import web
from msgspec.structs import replace

from keelmirror.blobs.spool import naming_disk_trouble
from keelmirror.ecosystems.archives import InspectedArchive, hash_file
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Rejected
from keelmirror.toolchains.registry.interface import Problem
from keelmirror.verify.leaves import Entry
from keelmirror.wire.writes import MAX_FILE_BYTES

IDLE_SECONDS = 3600  # after which what a repository has waiting is deleted
MAX_SECONDS = 86400  # for one file, however busy its repository is
MAX_FILES = 10_000  # of one repository
FREE_BYTES = 64 << 20  # that an upload leaves, so that the machine can still save its beats

_timers: dict[Path, asyncio.TimerHandle] = {}


class BytesNeeded(Rejected):
    """The leader lacks a blob that was not uploaded, since the catalog had it."""

    def __init__(self) -> None:
        super().__init__("a blob that was there has been erased since: push the image again")


class Staged(NamedTuple):
    entry: Entry
    attachments: list[bytes]
    source: Path | Target


class Staging:
    """Of one repository."""

    def __init__(self, home: Path, project: Target) -> None:
        self._project, self._folder = project, home / "pushes" / project.prefix.hex()
        if self._folder.parent not in _timers:
            _keep_clean(self._folder.parent)

    def _new_path(self) -> Path:
        self._folder.mkdir(0o700, parents=True, exist_ok=True)
        return self._folder / secrets.token_hex(16)

    def begin(self) -> str:
        """Returns the name of a new upload."""
        with naming_disk_trouble(self._folder):
            path = self._new_path()
            if sum(not it.endswith(".promise") for it in os.listdir(self._folder)) >= MAX_FILES:
                raise Problem(429, f"{self._project} has too many unfinished uploads")
            path.touch(0o600)
        return path.name

    def _path_of(self, upload: str) -> Path:
        if not (re.fullmatch("[0-9a-f]{32}", upload) and (self._folder / upload).exists()):
            raise Problem(404, "there is no such upload: it has ended, or began at another gateway")
        return self._folder / upload

    def size(self, upload: str) -> int:
        with naming_disk_trouble(self._folder):
            return self._path_of(upload).stat().st_size

    def cancel(self, upload: str) -> None:
        self._path_of(upload).unlink(missing_ok=True)

    @contextmanager
    def opened(self, upload: str) -> Iterator[BinaryIO]:
        """For one request at a time."""
        with naming_disk_trouble(self._folder):
            file = self._path_of(upload).open("r+b", buffering=0)
        with file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise Problem(416, "another request is still adding to this upload") from None
            file.seek(self.size(upload))  # which fails if that one has just finished it
            yield file

    def keep(self, blob: InspectedArchive, upload: str = "") -> None:
        """An upload that has been hashed, or else another repository's blob."""
        name = self._folder / blob.entry.digest.hex()
        with naming_disk_trouble(self._folder):
            if upload:
                self._path_of(upload).replace(name)
            (note := self._new_path()).write_bytes(msgspec.msgpack.encode(blob))
            note.replace(name.with_suffix(".note"))

    def find(self, digest: bytes) -> Staged | None:
        name = self._folder / digest.hex()
        with suppress(OSError, msgspec.DecodeError):  # as after a crash: it is then sent again
            note = name.with_suffix(".note").read_bytes()
            entry, attachments = msgspec.msgpack.decode(note, type=InspectedArchive)
            os.utime(name.with_suffix(".note"))
            if entry.project != self._project.project:
                return Staged(replace(entry, project=self._project.project), [], Target.of(entry))
            os.utime(name)
            if name.stat().st_size == entry.size:
                return Staged(entry, attachments, name)
        return None

    async def checked(self, digest: bytes) -> Staged | None:
        """As `find`, but bytes that have been damaged are discarded."""
        if (staged := self.find(digest)) and isinstance(staged.source, Path):
            with suppress(OSError):
                if (await asyncio.to_thread(hash_file, staged.source))[0].digest == digest:
                    return staged
                self.discard(digest)
            return None
        return staged

    def promise(self, entry: Entry) -> None:
        """A push will not send it, and a revocation may drop it before the manifest comes."""
        with suppress(OSError):  # a full disk fails only such a push
            (note := self._new_path()).write_bytes(msgspec.msgpack.encode(entry))
            note.replace(self._folder / f"{entry.digest.hex()}.promise")

    def promised(self, digest: bytes) -> Staged | None:
        with suppress(OSError, msgspec.DecodeError):
            note = (self._folder / f"{digest.hex()}.promise").read_bytes()
            return Staged(entry := msgspec.msgpack.decode(note, type=Entry), [], Target.of(entry))
        return None

    def withhold(self, digest: bytes) -> None:
        """Keep a refused image's blob from readers. Another push may still need it."""
        if self.find(digest):
            try:
                (self._folder / f"{digest.hex()}.withheld").touch()
            except OSError:
                self.discard(digest)

    def is_withheld(self, digest: bytes) -> bool:
        return (self._folder / f"{digest.hex()}.withheld").exists()

    @contextmanager
    def taken(self, digest: bytes) -> Iterator[Staged | None]:
        """As `find`, with bytes that stay although another push has them too, and ends first."""
        staged, link = self.find(digest), None
        if staged and isinstance(staged.source, Path):
            try:
                os.link(staged.source, link := self._new_path())
                staged = staged._replace(source=link)
            except FileNotFoundError:
                staged = None
        try:
            yield staged
        finally:
            if link:
                link.unlink(missing_ok=True)

    def discard(self, digest: bytes) -> None:
        for suffix in (".note", "", ".withheld"):
            (self._folder / f"{digest.hex()}{suffix}").unlink(missing_ok=True)


async def append(request: web.Request, file: BinaryIO) -> None:
    """Add a request's body to an upload. What came before a cut stays, so that it can resume."""
    folder = Path(file.name).parent

    def require_room(more: int) -> None:
        if file.tell() + more > MAX_FILE_BYTES:
            problem = Problem(413, f"the blob is over the limit of {MAX_FILE_BYTES >> 30} GiB")
        elif more and shutil.disk_usage(folder).free < more + FREE_BYTES:
            problem = Problem(507, "the registry's disk has no room for this blob")
        else:
            return
        Path(file.name).unlink(missing_ok=True)
        raise problem

    require_room(request.content_length or 0)
    async for chunk in request.content.iter_any():
        require_room(len(chunk))
        write_all(file, chunk)


def write_all(file: BinaryIO, data: bytes) -> None:
    left = memoryview(data)
    with naming_disk_trouble(Path(file.name).parent):
        while left:
            left = left[file.write(left) :]


def _keep_clean(folder: Path) -> None:
    _timers[folder] = asyncio.get_running_loop().call_later(IDLE_SECONDS / 10, _keep_clean, folder)
    for repository in folder.glob("*"):
        with suppress(OSError):  # it is in use, and its turn comes again
            ages = {it: time.time() - it.stat().st_mtime for it in repository.iterdir()}
            if min([time.time() - repository.stat().st_mtime, *ages.values()]) > IDLE_SECONDS:
                shutil.rmtree(repository)
            for path in (it for it, age in ages.items() if age > MAX_SECONDS):
                path.unlink(missing_ok=True)
