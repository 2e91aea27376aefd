"""Telling a mirror what was installed. Nothing here raises, and no install relies on it.

A report is a file in the home's outbox until a mirror has it. It names its list of packages by a
hash, and the list travels only if the mirror asks for it.
"""

import asyncio
import os
import random
import time
import zlib
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from keelmirror.client.endpoints import in_order
from keelmirror.client.freshness import Link
from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import BadAnswer, Damaged, KeelError
from keelmirror.verify.leaves import Entry
from keelmirror.wire import installs
from keelmirror.wire.installs import NO_LIST, MissingLists, Package, Report, Reports
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.pool import IS_LISTENER

FORMAT = 1
MAX_UNSENT = 1000
SHORT_LIST = 400  # bytes, which are not worth a second request
ANSWER_SECONDS = 0.1  # the longest that a command waits for a near mirror
SENDING_SECONDS = 0.01  # and for its request to leave for a far one
PATIENCE = 10
LONGEST_PAUSE = 600
# The names of CI jobs. The first whose variables are all set counts.
_JOBS = (
    "{KEEL_JOB}",
    "{GITHUB_SERVER_URL}/{GITHUB_REPOSITORY}/actions/runs/{GITHUB_RUN_ID}",
    "{CI_JOB_URL}",  # GitLab
    "{BUILDKITE_BUILD_URL}",
    "{CIRCLE_BUILD_URL}",
    "{BUILD_URL}",  # Jenkins
)


class _Unsent(NamedTuple):
    report: Report
    packages: bytes  # the encoded list
    time: float


def _package_of(entry: Entry) -> Package:
    digest = entry.digest[: installs.DIGEST_BYTES].hex()
    return f"{entry.ecosystem}/{entry.project}", entry.version, digest


def place_of(machine: str, folder: Path, env: Mapping[str, str]) -> tuple[str, str, str]:
    """The machine, the folder and the job of a command."""
    return _text(env.get("KEEL_MACHINE") or machine), _text(folder), _text(_job_of(env))


def _job_of(env: Mapping[str, str]) -> str:
    for form in _JOBS:
        with suppress(KeyError):
            if job := form.format_map(env):
                return job
    return ""


def _text(value: object) -> str:
    return str(value).encode(errors="replace").decode()[-installs.MAX_TEXT :]


class Reporter:
    def __init__(self, link: Link) -> None:
        self._link, self.outbox = link, link.trusted.folder / "reports"
        self._is_closed, self._failed = False, asyncio.Event()
        self._wait: float | None = None  # seconds, once there has been a report
        self._sending: dict[asyncio.Task[None], Path] = {}

    async def aclose(self) -> None:
        self._is_closed = True
        for task in self._sending:
            task.cancel()
        await asyncio.gather(*self._sending, return_exceptions=True)

    async def report_files(
        self, files: Sequence[Entry], folder: Path, env: Mapping[str, str]
    ) -> None:
        if files:
            self.report(map(_package_of, files), folder, env)
            await self.wait_briefly()

    def report(self, packages: Iterable[Package], folder: Path, env: Mapping[str, str]) -> None:
        encoded, link = installs.encode_list(packages), self._link
        report = Report(installs.list_name(encoded), *place_of(link.machine, folder, env))
        path = self._keep(unsent := _Unsent(report, encoded, time.time()))
        if self._is_closed:  # an agent has another client by now, with the same outbox
            return
        is_far = link.width(mirror := in_order(link.mirrors)[0]) > 1
        is_first = self._wait is None

        async def send() -> None:
            if not await self._send(mirror.url, {path: unsent}, whole=is_far and is_first):
                self._failed.set()

        self._sending[task := asyncio.create_task(send())] = path
        task.add_done_callback(self._sending.pop)
        if is_first:
            self._wait = SENDING_SECONDS if is_far else ANSWER_SECONDS

    async def wait_briefly(self) -> None:
        """Only for a process's first report, since its machine may end with that command."""
        if self._sending and (seconds := self._wait):
            self._wait = 0
            await asyncio.wait(self._sending, timeout=seconds)

    async def keep_sending(self) -> None:
        """Until cancelled: what this process could not send, and what others have left."""
        while True:
            await self.send_unsent()
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE):
                    await self._failed.wait()
            self._failed.clear()

    async def send_unsent(self) -> None:
        """Until none is left. It tries one mirror at a time, ever more seldom."""
        IS_LISTENER.set(True)  # so that a busy mirror lets installs in first
        began, turn = time.monotonic(), 0
        while self.unsent():
            pause = min(1 + (time.monotonic() - began) / 4, LONGEST_PAUSE)
            await asyncio.sleep(pause * random.uniform(0.5, 1))
            mirrors = in_order(self._link.mirrors)
            # Every other try goes to the one that was last heard from.
            latest = max(mirrors, key=lambda it: it.heard)
            url = (mirrors[(turn + 1) // 2 % len(mirrors)] if turn % 2 else latest).url
            paths, turn = self.unsent(), turn + 1
            for at in range(0, len(paths), installs.MAX_REPORTS):
                batch = await asyncio.to_thread(self._read, paths[at:][: installs.MAX_REPORTS])
                if batch and not await self._send(url, batch):
                    break

    async def _send(self, url: str, batch: Mapping[Path, _Unsent], *, whole: bool = False) -> bool:
        async def tell(some: Iterable[_Unsent], lists: Iterable[bytes]) -> list[str]:
            now = time.time()
            reports = [replace(it.report, age=max(int(now - it.time), 0)) for it in some]
            message = Reports(reports, [zlib.compress(it, 1) for it in lists if it])
            call = self._link.caller.call
            return (
                await call(url, installs.REPORT, message, MissingLists, patience=PATIENCE)
            ).names

        by_list = {it.report.packages: it for it in batch.values() if it.packages}
        unasked = (it.packages for it in by_list.values() if whole or len(it.packages) < SHORT_LIST)
        try:
            for name in by_list.keys() & await tell(batch.values(), unasked):
                await tell([by_list[name]], [by_list[name].packages])
        except (OSError, KeelError):
            return False
        for path in batch:
            with suppress(OSError):
                path.unlink()
        return True

    def unsent(self) -> list[Path]:
        """Other than those that are on their way."""
        with suppress(OSError):
            paths = (self.outbox / it for it in os.listdir(self.outbox) if "." not in it)
            return [it for it in paths if it not in self._sending.values()]
        return []

    def _keep(self, unsent: _Unsent) -> Path:
        """One that it cannot keep whole still tells that this machine has installed something."""
        if len(self.unsent()) >= MAX_UNSENT or len(unsent.packages) > installs.MAX_LIST:
            unsent = _without_list(unsent.report.machine, unsent.time)
        path = self.outbox / installs.list_name(encode(unsent.report))
        with suppress(OSError):  # it is sent all the same
            self.outbox.mkdir(mode=0o700, exist_ok=True)
            replace_file(path, seal(FORMAT, encode(unsent)), sync=False)
        return path if unsent.packages else self.outbox / NO_LIST  # since that stands for others

    def _read(self, paths: Sequence[Path]) -> dict[Path, _Unsent]:
        found = {}
        for path in paths:
            try:
                found[path] = decode(unseal(FORMAT, path.read_bytes(), path), _Unsent)
            except (Damaged, BadAnswer):
                found[path] = _without_list(self._link.machine, time.time())
            except (OSError, KeelError):  # another process has sent it, or it is a later release's
                continue
        return found


async def report_once(
    link: Link, files: Sequence[Entry], folder: Path, env: Mapping[str, str]
) -> None:
    """For a command without an agent. Another process sends what a mirror has not confirmed."""
    await (reporter := Reporter(link)).report_files(files, folder, env)
    await reporter.aclose()
    if reporter.unsent():
        from keelmirror.client.report_sender import start

        start()


def _without_list(machine: str, when: float) -> _Unsent:
    return _Unsent(Report(NO_LIST, machine, "", ""), b"", when)
