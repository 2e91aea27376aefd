"""The installers' private caches, and the durable record of what may be in them.

Commands below the gate share one set. A stop takes its package out of that, with what may have been
derived from it, and the others stay warm. Commands without a gate have another set, which starts
anew at each stop of something that this machine has had. Programs find either through a link,
which leads to an empty folder without fresh metadata or a live agent.
"""

import asyncio
import errno
import logging
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from keelmirror.agent.caches import pdm_packages
from keelmirror.agent.caches.trash import TRASH, discard, empty_trash
from keelmirror.client.client import Client
from keelmirror.client.transfer.budget import Unit
from keelmirror.disk import locked, replace_file, sync_folder
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.install.served import HEADER, Served, parse_served, questions_on
from keelmirror.run.installers import INSTALLERS
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import EVICTED
from keelmirror.toolchains.records import load_record, save_record
from keelmirror.verify.leaves import Entry
from keelmirror.verify.records import DOUBT_BYTES

_KEEPING_STOPPED = b"keel served 4\n"  # its cache kept stopped packages, which it does not name
_EARLIER_HEADERS = b"keel served 2\n", b"keel served 3\n"  # with nothing stopped in their caches
OTHER = "other"  # beside the ecosystems' folders, for the programs that keel does not know
# An installer may store a file this long after it was served, so its stop is acted on again then.
SETTLING_SECONDS = 30
_GENERATIONS_KEPT = 8
_VETTED, _UNGATED, _EMPTY, IN_USE = "vetted", "ungated", "empty", "in-use.lock"
_LINKS = {True: "gated", False: "current"}
_EVICTIONS_KEPT = 200
_ORPHANED = "orphaned"  # as empty, and kept so for the watchdog, which cannot furnish one


class InstallerCache:
    """One ecosystem's record, and its folder for commands below the gate."""

    def __init__(self, root: Path, ecosystem: str) -> None:
        self._root, self._ecosystem = root, ecosystem
        self.folder, self._record = root / _VETTED / ecosystem, root / f"{ecosystem}.served"
        self._served: dict[Target, Served] = {}
        self._unwritten: dict[Target, Served] = {}
        self._unchecked: set[Target] = set()
        self._settled_at: dict[Target, float] = {}  # of those that this agent has served
        self._evicted: set[Target] = set()  # once, and not yet settled
        self._checked_at = b""  # the record of the beat that allowed all the others
        self._keys = 0  # that beat's root: keys that a later one retires may have forged anything
        self._writing, self.evictions = asyncio.Lock(), 0
        self._in_memory = False  # the record is gone for lack of room, so the next agent erases all
        self.noted = 0  # files, since this agent started
        self.by_digest: dict[bytes, Target] = {}  # by its start, of all that it has ever had
        self._by_project: dict[str, set[Target]] = {}  # likewise
        try:
            record = self._record.read_bytes()
            clean = () if (self.folder / EVICTED).exists() else (_KEEPING_STOPPED,)
            if not (
                record.startswith((HEADER, *clean, *_EARLIER_HEADERS)) and record[-1:] == b"\n"
            ):
                raise ValueError
            self._served = parse_served(record)
            self._index(self._served)
            if not record.startswith(HEADER):
                self._rewrite()
        except (OSError, ValueError):
            discard(root, [root / ecosystem])  # numbered folders, from before 0.3.0
            self._erase()

    def _index(self, served: dict[Target, Served]) -> None:
        for key, it in served.items():
            if key.filename:
                self.by_digest[it.digest_start] = key
                self._by_project.setdefault(key.project, set()).add(key)

    async def change(self, work: Callable[[], None]) -> None:
        """In a thread. What it moves cannot slip past an eviction."""

        async def alone() -> None:
            async with self._writing:
                await asyncio.to_thread(work)

        await asyncio.shield(alone())

    async def erase(self) -> None:
        async with self._writing:
            self._erase()

    def _erase(self) -> None:
        used, self.evictions = self.folder.exists(), self.evictions + 1
        self._record.unlink(missing_ok=True)
        _renew_ungated(self._root)
        discard(
            self._root,
            [
                *_without(self.folder, _lasting(self.folder)),
                *self._root.glob(f"{_VETTED}/{OTHER}/*"),
            ],
        )
        self._served, self._unchecked, self._evicted = {}, set(), set()
        self.folder.mkdir(parents=True, exist_ok=True)
        _furnish(self.folder)
        _furnish(self.folder.with_name(OTHER))
        if used:
            (self.folder / EVICTED).touch()
        sync_folder(self.folder.parent)
        self._in_memory = True
        with suppress(OSError):
            self._rewrite()

    def has_served(self, file: Target) -> bool:
        return file.filename is not None and file in self._served and file not in self._evicted

    def has_served_release(self, release: Target) -> bool:
        return bool(self.files_of(release))

    def files_of(self, release: Target) -> list[Target]:
        """Those that this agent knows to have been served, even if they are stopped now."""
        ours = [*self._by_project.get(release.project, ())]
        return [it for it in ours if not release.version or it.release.prefix == release.prefix]

    def digests_by_name(self) -> dict[str, tuple[bytes, ...]]:
        """The starts of those that were served under each file's name."""
        found: dict[str, tuple[bytes, ...]] = {}
        for key, it in self._served.items():
            found[key.filename or ""] = *found.get(key.filename or "", ()), it.digest_start
        return found

    def projects(self) -> list[Target]:
        return [Target(self._ecosystem, it) for it in self._by_project]

    async def note(
        self,
        entries: Iterable[Entry],
        others: Iterable[Target] = (),
    ) -> None:
        """Returns once these are on disk. Requests that arrive together share one sync.

        The `others` are bundled or local: releases, digests, or both in one.
        """
        new = {Target.of(it): Served(it.digest[:DOUBT_BYTES], it.size) for it in entries}
        self.noted += len(new)
        self._index(new)
        new |= dict.fromkeys(others, Served())
        self._settled_at |= dict.fromkeys(new, time.monotonic() + SETTLING_SECONDS)
        self._unchecked |= self._evicted.intersection(new)
        self._evicted.difference_update(new)
        while missing := {key: it for key, it in new.items() if self._served.get(key) != it}:
            self._unwritten |= missing
            await asyncio.shield(self._write())

    async def _write(self) -> None:
        async with self._writing:
            batch, self._unwritten = self._unwritten, {}
            if batch:
                if not (self._in_memory or await asyncio.to_thread(self._append, batch)):
                    self._erase()
                    return
                self._served |= batch
                self._unchecked.update(batch)

    def _append(self, batch: dict[Target, Served]) -> bool:
        """False if the record is gone or torn, so that it vouches for nothing any more."""
        try:
            with open(os.open(self._record, os.O_WRONLY | os.O_APPEND), "ab") as file:
                file.write(_encoded(batch))
                file.flush()
                os.fdatasync(file.fileno())
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                return False
            self._record.unlink(missing_ok=True)
            sync_folder(self._root)
            self._in_memory = True
        return True

    def _rewrite(self) -> None:
        replace_file(self._record, HEADER + _encoded(self._served))
        self._in_memory = False

    def _doubts(self, client: Client) -> set[bytes] | None:
        known = client.head and client.head.keys == self._keys
        return client.doubts_since(self._checked_at) if known else None

    def needs_blind_proofs(self, client: Client) -> bool:
        """Whether vetting would ask a mirror about files that no record doubts."""
        if not self._served or (client.head and client.head.record == self._checked_at):
            return False
        starts, doubts = {it.digest_start for it in self._served.values()}, self._doubts(client)
        return doubts is None or (b"" in starts and doubts.isdisjoint(starts))

    async def vet(
        self,
        client: Client,
        stopping: Callable[[Target, Refusal], None],
        others: Iterable[Client] = (),
    ) -> None:
        """Act on what the client's newest beat does not allow, after telling of each.

        What it may not read is judged by the `others` that use this cache, and goes if none may.
        """
        if not self._record.exists():
            async with self._writing:
                if self._in_memory:
                    with suppress(OSError):
                        self._rewrite()
                elif not self._record.exists():
                    self._erase()
        at, keys = (client.head.record, client.head.keys) if client.head else (b"", 0)
        doubts = self._doubts(client)
        suspects = set(self._served if doubts is None else self._unchecked)
        if doubts is not None and at != self._checked_at:
            # What has no digest here may never have been listed, and then no record doubts it.
            starts = ((key, it.digest_start) for key, it in self._served.items())
            suspects.update(key for key, it in starts if not it or it in doubts)
        asked = [(key, it) for key in suspects - self._evicted for it in questions_on(key)]
        gone, named = set(), set()
        refusals, borrowed = await _refusals([it for _, it in asked], client, others)
        for position, refusal in refusals.items():
            key, question = asked[position]
            if refusal.cause is Cause.REVOKED or key.filename:
                gone.add(key)
                named.update([key] if question.project and refusal.cause is Cause.REVOKED else [])
                stopping(question, refusal)
        if gone:
            self._note_taken_out(gone)
        # The gate denies neither what is only unlisted, nor a tarball's copy for its digest alone.
        if any(it.filename or self._ecosystem == "npm" for it in gone - named):
            await self.erase()
        elif gone := gone | {it for it in self._evicted if self._settled_at[it] < time.monotonic()}:
            await asyncio.shield(self._evict(gone))
        self._unchecked = (self._unchecked - suspects) | ({asked[it][0] for it in borrowed} - gone)
        if doubts is None and await self._has_other_bytes(client):
            await self.erase()
        self._checked_at, self._keys = at, keys

    async def _evict(self, gone: set[Target]) -> None:
        async with self._writing:
            now = time.monotonic()
            if not await asyncio.to_thread(self._take_out, gone):
                self._erase()
                return
            settled = {it for it in gone if self._settled_at.get(it, 0) < now}
            self._evicted = (self._evicted | gone) - settled
            if settled:
                self._served = {key: it for key, it in self._served.items() if key not in settled}
                with suppress(OSError):  # a record that names too much is sound
                    await asyncio.to_thread(self._rewrite)

    def _take_out(self, gone: set[Target]) -> bool:
        self.evictions += 1
        served = {it: self._served.get(it, Served()) for it in gone if it.project}
        sizes = {key: it.size for key, it in served.items()}
        stopped = Eviction(sizes, (it.digest_start for it in served.values()))
        ours = [it for it in INSTALLERS if self._ecosystem in (it.ecosystem, *it.also_caches)]
        try:
            (self.folder / EVICTED).touch()
            _renew_ungated(self._root)
            vetted = self.folder.parent
            paths = [path for it in ours for path in it.evict(vetted / it.ecosystem, stopped)]
            discard(self._root, [*paths, *vetted.glob(f"{OTHER}/*")])
            _furnish(vetted / OTHER)
        except READ_ERRORS as error:
            logging.warning("the caches of %s start anew: %r", self._ecosystem, error)
            return False
        return True

    def taken_out(self) -> dict[Target, int]:
        """The latest that stops have taken out, and when. An installer may just miss them."""
        path = self._root / EVICTED / self._ecosystem
        return dict(load_record(path, list[tuple[Target, int]]) or ())

    def _note_taken_out(self, gone: set[Target]) -> None:
        dated = self.taken_out() | {it: time.time_ns() for it in gone if it.project}
        latest = sorted(dated.items(), key=lambda it: it[1])[-_EVICTIONS_KEPT:]
        save_record(self._root / EVICTED / self._ecosystem, latest, len(ECOSYSTEMS))

    async def _has_other_bytes(self, client: Client) -> bool:
        served = {key: it.digest_start for key, it in self._served.items() if self.has_served(key)}
        while served:
            try:
                files = await client.allowed(targets := list(served), installed=True)
                return [it.digest[:DOUBT_BYTES] for each in files for it in each] != [
                    *served.values()
                ]
            except Refused as error:
                # A stop that has come meanwhile is for the next check, and concerns only its files.
                causes = Cause.REVOKED, Cause.UNLISTED
                if not all(it.cause in causes and it.position >= 0 for it in error.refusals):
                    raise
                for target in {targets[it.position] for it in error.refusals}:
                    del served[target]
                    self._unchecked.add(target)
        return False


class Caches(dict[str, InstallerCache]):
    """Each ecosystem's, by its name."""

    def __init__(self, root: Path) -> None:
        self.root, self.empty, self.vetted = root, root / _EMPTY, root / _VETTED
        self._watchdog: subprocess.Popen[bytes] | None = None
        self._may_have_retired = True  # a folder of PDM's packages
        root.mkdir(parents=True, exist_ok=True)
        self._make_empty(self.empty)
        self.shut()
        super().__init__((name, InstallerCache(root, name)) for name in ECOSYSTEMS)

    def link_for(self, gated: bool) -> Path:
        return self.root / _LINKS[gated]

    def folder_for(self, gated: bool) -> Path:
        """It stays as it is for a running command, if the beat expires or a new one is started."""
        return self.vetted if gated else _generations(self.root)[-1]

    async def start_anew(self, ecosystem: str, gated: bool) -> None:
        if gated:
            await self[ecosystem].erase()
        else:
            _renew_ungated(self.root)

    @property
    def is_open(self) -> bool:
        return all(_target(self.link_for(it)) == self.folder_for(it).name for it in _LINKS)

    def open_for(self, seconds: float) -> None:
        """They are shut after that time, whatever becomes of the agent."""
        if seconds <= 0:
            return self.shut()
        if not self._watchdog or self._watchdog.poll() is not None:
            script, links = Path(__file__).with_name("watchdog.py"), map(self.link_for, _LINKS)
            command = [sys.executable, "-IS", str(script), _ORPHANED, *map(str, links)]
            self._watchdog = subprocess.Popen(
                command, stdin=subprocess.PIPE, bufsize=0, start_new_session=True
            )
        assert self._watchdog.stdin
        os.set_blocking(self._watchdog.stdin.fileno(), False)
        self._watchdog.stdin.write(b"%f\n" % seconds)
        if not self.is_open:
            self._make_empty(self.root / _ORPHANED)
            for gated in _LINKS:
                _furnish_all(folder := self.folder_for(gated))
                _lead(self.link_for(gated), folder)
        return None

    def shut(self) -> None:
        if links := [it for it in map(self.link_for, _LINKS) if _target(it) != _EMPTY]:
            self._make_empty(self.empty)
            for link in links:
                _lead(link, self.empty)

    def close(self) -> None:
        with suppress(OSError):
            self.shut()
        if self._watchdog:
            self._watchdog.kill()
            self._watchdog.communicate()

    def _make_empty(self, folder: Path) -> None:
        discard(self.root, [it for each in folder.glob("*") for it in _contents(each)])
        _furnish_all(folder)

    def served_as(self, digest: bytes) -> Target | None:
        """The file that these bytes probably are."""
        return next(
            filter(None, (it.by_digest.get(digest[:DOUBT_BYTES]) for it in self.values())), None
        )

    def files_noted(self) -> int:
        return sum(cache.noted for cache in self.values())

    def are_in_use(self) -> bool:
        with suppress(OSError), locked(self.root / IN_USE, wait=False):
            return False
        return True

    async def empty_trash(self) -> None:
        old = [it for each in _generations(self.root)[:-1] for it in _but_lasting(each)]
        if old and not self.are_in_use():
            discard(self.root, old)
        self._may_have_retired |= any(self.root.glob(f"{TRASH}/*"))
        if (self.root / TRASH).exists():
            await asyncio.to_thread(empty_trash, self.root)
        if self._may_have_retired and not self.are_in_use():
            self._may_have_retired = False
            await asyncio.to_thread(pdm_packages.remove_unused, self.root)


async def _refusals(
    targets: list[Target], client: Client, others: Iterable[Client]
) -> tuple[dict[int, Refusal], list[int]]:
    """By position, each from the first client that may read it. And those that `client` may not."""

    async def ask(client: Client, positions: Sequence[int]) -> dict[int, Refusal]:
        asked = [targets[it] for it in positions]
        found = await client.verdicts(asked, installed=True) if asked else []
        return {positions[it.position]: it for it in found}

    refusals = await ask(client, range(len(targets)))
    borrowed = [at for at, it in refusals.items() if it.is_restricted]
    for other in others:
        if closed := [at for at, it in refusals.items() if it.is_restricted]:
            with suppress(KeelError):  # its credentials may have ended
                await other.refresh(current=other.head != client.head)
                found = await ask(other, closed)
                refusals = {at: it for at, it in refusals.items() if not it.is_restricted} | found
    return refusals, borrowed


def _generations(root: Path) -> list[Path]:
    """The folders for commands without a gate, the newest last."""
    numbers = sorted(int(it.suffix[1:]) for it in root.glob(f"{_UNGATED}.[0-9]*"))
    return [root / f"{_UNGATED}.{it}" for it in numbers or [0]]


def _renew_ungated(root: Path) -> None:
    """The last few stay for as long as any command is running."""
    *old, last = _generations(root)
    # Gradle's init script is the only file that an unused one has.
    if any(names for at, _, names in os.walk(last) if not at.endswith("/init.d")):
        _furnish_all(new := last.with_suffix(f".{int(last.suffix[1:]) + 1}"))
        sync_folder(root)
        if _target(link := root / _LINKS[False]) == last.name:
            _lead(link, new)
        discard(root, [it for each in old[:-_GENERATIONS_KEPT] for it in _but_lasting(each)])


def _target(link: Path) -> str:
    with suppress(OSError):
        return os.readlink(link)
    return ""


def _lead(link: Path, folder: Path) -> None:
    (staged := link.with_suffix(f".{os.urandom(8).hex()}")).symlink_to(folder.name)
    staged.replace(link)


def _furnish_all(folder: Path) -> None:
    folder.mkdir(exist_ok=True)
    for name in (*ECOSYSTEMS, OTHER):
        (folder / name).mkdir(exist_ok=True)
        _furnish(folder / name)


def cache_units(home: Path) -> Iterator[Unit]:
    """For the disk budget. It needs no agent."""
    root = home / "run" / "caches"
    for folder in (*root.glob(f"{_VETTED}/*"), *root.glob(f"{_UNGATED}.*/*")):
        name = str(folder.relative_to(root)).removeprefix(f"{_VETTED}/")
        yield Unit("installers", name, *_size_and_use([folder]), partial(_remove, root, folder))
    if unused := pdm_packages.unreferenced(root):
        yield Unit("installers", "pdm", *_size_and_use(unused), partial(_remove_pdms, root))


def _size_and_use(folders: Iterable[Path]) -> tuple[int, float]:
    size, used = 0, 0.0
    for parent, _, names in (it for folder in folders for it in os.walk(folder)):
        for name in names:
            with suppress(FileNotFoundError):
                status = os.lstat(os.path.join(parent, name))
                size, used = size + status.st_blocks * 512, max(used, status.st_atime)
    return size, used


def _remove_pdms(root: Path) -> bool:
    try:
        with locked(root / IN_USE, wait=False):
            discard(root, pdm_packages.unreferenced(root))
    except BlockingIOError:
        return False
    empty_trash(root)
    return True


def _remove(root: Path, folder: Path) -> bool:
    try:
        with locked(root / IN_USE, wait=False):
            discard(root, _contents(folder))
            if folder.name == OTHER:
                _furnish(folder)
            if folder.parent.name == _VETTED:
                (root / f"{folder.name}.served").unlink(missing_ok=True)
    except BlockingIOError:
        return False
    empty_trash(root)
    return True


def _lasting(folder: Path) -> list[Path]:
    """In an ecosystem's folder."""
    return [path for it in INSTALLERS if it.ecosystem == folder.name for path in it.lasting(folder)]


def _contents(folder: Path) -> list[Path]:
    """What to discard in order to empty an ecosystem's folder."""
    lasting = _lasting(folder)
    return [it for each in folder.glob("*") for it in _without(each, lasting)]


def _but_lasting(generation: Path) -> list[Path]:
    return _without(generation, [it for each in generation.glob("*") for it in _lasting(each)])


def _without(path: Path, kept: list[Path]) -> list[Path]:
    """What to discard in place of a path, so that those stay."""
    if not (below := [it for it in kept if it.is_relative_to(path)]):
        return [path]
    return [] if path in below else [it for each in path.iterdir() for it in _without(each, below)]


def _furnish(folder: Path) -> None:
    if folder.name == OTHER:
        pdm_packages.furnish(folder.parents[1], folder)
    for installer in INSTALLERS:
        if installer.ecosystem == folder.name:
            installer.furnish(folder)


def _encoded(served: dict[Target, Served]) -> bytes:
    return msgspec.json.Encoder().encode_lines(served.items())
