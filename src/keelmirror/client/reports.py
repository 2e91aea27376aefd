"""Telling a mirror what was installed or refused. Nothing here raises, and no install relies on it.

A report goes out after the install, on the connection that this has left open. Unless a mirror
confirms it at once, it waits in the home's outbox until one has.
"""

import asyncio
import os
import random
import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from msgspec.structs import replace

from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.endpoints import in_order
from keelmirror.disk import locked, replace_file, seal, unseal
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import BadAnswer, Cause, Damaged, KeelError, Refusal, UsageError
from keelmirror.verify.leaves import Entry
from keelmirror.wire import installs
from keelmirror.wire.installs import MAX_PACKAGES, Package, Report, Reports
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.pool import IS_LISTENER

FORMAT = 1
MAX_UNSENT = 1000
PROMPT_SECONDS = 0.5  # after which an agent puts a report in the outbox, and goes on waiting
PATIENCE = 5
LOOK_SECONDS, LONGEST_PAUSE = 3, 600
_LOST = "lost"  # the file that stands for the reports that a full outbox had no room for
# The names of CI jobs. The first whose variables are all set counts.
_JOBS = (
    "{KEEL_JOB}",
    "{GITHUB_SERVER_URL}/{GITHUB_REPOSITORY}/actions/runs/{GITHUB_RUN_ID}",
    "{CI_JOB_URL}",  # GitLab
    "{BUILDKITE_BUILD_URL}",
    "{CIRCLE_BUILD_URL}",
    "{BUILD_URL}",  # Jenkins
)


def package_of(target: Target | Entry | None, digest: bytes = b"") -> Package:
    if target and target.project:
        return f"{target.ecosystem}/{target.project} {target.version or ''}", digest
    return "", digest or (target and target.digest) or b""


def stopped_among(refusals: Iterable[Refusal]) -> list[str]:
    """Only these are reported. In an outage, the whole fleet is refused for staleness."""
    return [it.package for it in refusals if it.cause is Cause.REVOKED and it.state != "unsafe"]


def job_of(env: Mapping[str, str]) -> str:
    for form in _JOBS:
        with suppress(KeyError):
            if job := form.format_map(env):
                return job
    return ""


def reports_of(
    link: Link,
    folder: Path,
    env: Mapping[str, str],
    began: float,
    installed: Sequence[Package] = (),
    whole: Iterable[tuple[str, Path]] = (),
    refused: Iterable[str] = (),
    unsure: Sequence[Package] = (),
) -> list[Report]:
    """`began` is by the wall clock, of which only the time that has passed since is believed.

    `whole` has the trees that have nothing but what is `installed`, each with its ecosystem.
    What is `unsure` was at hand for the command, which may not have taken it.
    """
    now = link.trusted.now() or link.clock.wall()
    when = max(now - max(link.clock.wall() - int(began * 1000), 0), 0)
    place = _text(link.machine), _text(folder), _text(job_of(env)), when
    stopped = list[Package]()
    for name in refused:
        with suppress(UsageError):  # a local archive may state any name
            stopped.append(package_of(parse_target(name)))
    kinds = _tags(link, whole) if len(installed) <= MAX_PACKAGES else ""
    reports = [Report(*place, False, kinds, it) for it in _packed(installed, or_empty=bool(kinds))]
    reports += (Report(*place, False, installs.UNSURE, it) for it in _packed(unsure))
    return reports + [Report(*place, True, "", it) for it in _packed(stopped)]


def _tags(link: Link, trees: Iterable[tuple[str, Path]]) -> str:
    """No other machine has the same, although it may have this one's name and folders."""
    paths = dict[str, bytes]()
    for kind, path in sorted({(kind, os.path.realpath(bytes(it))) for kind, it in trees}):
        paths[kind] = paths.get(kind, b"") + path + b"\0"
    own = _machine_id(link) if paths else b""
    return " ".join(f"{kind}:{sha256(own + it).hexdigest()[:10]}" for kind, it in paths.items())


def _machine_id(link: Link) -> bytes:
    """Of the home, which may be a copy, and so also of its token and its first network card."""
    path, home = link.trusted.folder / "id", os.urandom(16)
    with suppress(OSError):
        if not path.exists():
            replace_file(path, home, sync=False)
        home = path.read_bytes() or home
    card = b""
    with suppress(OSError, ValueError):
        card = min(Path("/sys/class/net").glob("*/device")).with_name("address").read_bytes()
    return home + card + link.rights.holder.encode()


def _packed(packages: Sequence[Package], *, or_empty: bool = False) -> Iterable[bytes]:
    for at in range(0, len(packages) or or_empty, MAX_PACKAGES):
        packed = installs.pack(packages[at : at + MAX_PACKAGES])
        yield packed if len(packed) <= installs.MAX_LIST else b""


def _text(value: object) -> str:
    return str(value).encode(errors="replace").decode()[-installs.MAX_TEXT :]


class Outbox:
    def __init__(self, link: Link) -> None:
        self._link, self._folder = link, link.trusted.folder / "reports"

    async def send(self, reports: list[Report], seconds: float, *, lingers: bool = False) -> bool:
        """Whether a mirror has confirmed them. After so many seconds they are kept for later, and
        it stops waiting unless it `lingers`.
        """
        if not reports:
            return True
        usual = max(in_order(self._link.mirrors), key=lambda it: it.delivered)
        telling = asyncio.create_task(self._tell(usual.url, reports))
        try:
            await asyncio.wait([telling], timeout=seconds)
        except asyncio.CancelledError:
            lingers = False
            raise
        finally:
            is_told = telling.done() and not telling.cancelled() and telling.result()
            paths = [] if is_told else [*map(self._keep, reports)]
            if not lingers:
                telling.cancel()
        if lingers and (is_told := await telling):
            _delete(it for it in paths if it.name != _LOST)
        return is_told

    async def keep_sending(self) -> None:
        """Until cancelled: what this process could not send, and what others have left."""
        while True:
            await self.send_kept()
            await asyncio.sleep(LOOK_SECONDS)

    async def send_kept(self) -> None:
        """Until none is left, unless another process is at it. It tries one mirror at a time, ever
        more seldom, and a busy one lets it in last.
        """
        IS_LISTENER.set(True)
        if self._kept():
            with suppress(OSError), locked(self._folder / ".sender", wait=False):
                began, turn = time.monotonic(), 0
                while paths := self._kept():
                    mirrors = in_order(self._link.mirrors)
                    # Every other try goes to the one that was last heard from.
                    latest = max(mirrors, key=lambda it: it.heard)
                    url = (mirrors[(turn + 1) // 2 % len(mirrors)] if turn % 2 else latest).url
                    batch = await asyncio.to_thread(self._read, paths)
                    if batch and await self._tell(url, [*batch.values()]) and _delete(batch):
                        continue
                    pause = min(0.5 + (time.monotonic() - began) / 4, LONGEST_PAUSE)
                    turn += 1
                    await asyncio.sleep(pause * random.uniform(0.5, 1))

    async def _tell(self, url: str, reports: list[Report]) -> bool:
        try:
            await self._link.caller.read(url, installs.REPORT, Reports(reports), patience=PATIENCE)
        except (OSError, KeelError):
            return False
        return True

    def _kept(self) -> list[Path]:
        with suppress(OSError):
            return [self._folder / it for it in os.listdir(self._folder) if "." not in it]
        return []

    def _keep(self, report: Report) -> Path:
        """One that it has no room for still tells that this machine has installed something."""
        path = self._folder / sha256(encoded := encode(report)).hexdigest()[:32]
        if len(self._kept()) >= MAX_UNSENT:
            path, encoded = self._folder / _LOST, encode(replace(report, whole="", packages=b""))
        with suppress(OSError):
            self._folder.mkdir(mode=0o700, exist_ok=True)
            replace_file(path, seal(FORMAT, encoded), sync=False)
        return path

    def _read(self, paths: Sequence[Path]) -> dict[Path, Report]:
        """As many as one message takes."""
        found, size, link = dict[Path, Report](), 0, self._link
        for path in paths:
            try:
                found[path] = decode(unseal(FORMAT, content := path.read_bytes(), path), Report)
            except (Damaged, BadAnswer):
                now = link.trusted.now() or link.clock.wall()
                found[path] = Report(_text(link.machine), "", "", now, False, "", b"")
            except (OSError, KeelError):  # it has been sent, or it is a later release's
                continue
            if (size := size + len(content)) > installs.MAX_MESSAGE // 4:
                break
        return found


def _delete(paths: Iterable[Path]) -> bool:
    try:
        for path in paths:
            path.unlink(missing_ok=True)
    except OSError:
        return False
    return True
