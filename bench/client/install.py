"""All that `keel install` says to the mirrors, without reading a lockfile or laying a tree.

tests/bench/test_real_client.py compares the two.
"""

import asyncio
import gc
import os
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from traceback import format_exception

import msgspec
import tomli_w

from bench.client.store import HashingReceiver
from bench.client.tracing import Mark, Tracer, mark
from bench.history import Trace
from keelmirror.cli.connecting import run_with_client
from keelmirror.client.client import Client
from keelmirror.client.reports import Outbox, package_of, reports_of, stopped_among
from keelmirror.client.selection.early import connect_for_install
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refusal, Refused
from keelmirror.install.tuning import tune_process

# A real command makes its first request while it loads and plans, which takes this or more.
READING_SECONDS = 0.1
REPORT_SECONDS = 1  # after the verdict. A real command leaves most of this wait to its agent


@dataclass(frozen=True)
class Command:
    """One `keel install` where no agent runs."""

    config: Path
    home: Path
    targets: Sequence[Target]
    at: float = 0  # when it starts, in seconds since 1970
    timeout: float = 30
    prepare: Callable[[], None] | None = None  # gives its process a faulty clock or network
    connects_early: bool = True  # False if a relay has to see every connection
    inspect: Callable[[Client], object] | None = None  # for `Result.inspected`


@dataclass
class Result:
    """Times are in seconds since 1970."""

    began: float
    ended: float = 0  # at the verdict
    version: int | None = None
    dated: float = 0
    digests: list[bytes] = field(default_factory=list)  # as computed here, from the bytes
    refusals: list[Refusal] = field(default_factory=list)
    error: str = ""
    traceback: str = ""
    metadata_bytes: int = 0
    own_cpu: float = 0  # seconds of the benchmark's own hashing
    cpu: float = 0  # of its process, if it had its own
    cpu_wait: float = 0  # seconds for which that had work and no core
    inspected: object = None
    last_mark: Mark | None = None  # at the verdict
    trace: Trace | None = None

    @classmethod
    def of_error(cls, began: float, error: Exception) -> "Result":
        return cls(
            began, time.time(), error=repr(error), traceback="".join(format_exception(error))
        )

    def served(self, digests: Iterable[bytes]) -> bool:
        """False if it was refused. Wrong bytes and errors end the benchmark."""
        if self.error or not (self.refusals or self.digests == [*digests]):
            cause = self.traceback or self.error or "it got wrong bytes"
            raise KeelError(f"an install failed: {cause}")
        return not self.refusals


def write_config(config: ClientConfig, path: Path) -> Path:
    path.touch(0o600)
    path.write_text(tomli_w.dumps(msgspec.to_builtins(config)))
    return path


async def install(
    client: Client, home: Path, targets: Sequence[Target], reading: float = 0
) -> Result:
    """With a command's own client, or an agent's."""
    result, begun = Result(time.time()), client.begin()
    receiver = HashingReceiver(home)
    try:
        await begun.located
        if reading and not (home / "store").exists():
            begun = await client.ask_ahead(begun, [target.prefix for target in targets])
        if reading:
            first = begun.head_start.task if begun.head_start else begun.looking
            await asyncio.wait([first], timeout=reading)
        await client.upstream.addresses()
        head = (await client.deliver(targets, receiver, begun)).allowed_by
        assert head
        result.version, result.dated = head.version, head.dated / 1000
    except Refused as refused:
        result.version, result.refusals = refused.version, refused.refusals
    result.last_mark = mark()
    result.ended, result.metadata_bytes = result.last_mark.wall, client.metadata_bytes
    packages = [] if result.refusals else [package_of(it, it.digest) for it in receiver.entries]
    stopped = stopped_among(result.refusals)
    reports = reports_of(client.link, home, {}, result.began, packages, refused=stopped)
    await Outbox(client.link).send(reports, REPORT_SECONDS)
    receiver.save()
    result.digests = [] if result.refusals else receiver.digests()
    result.own_cpu = receiver.cpu
    return result


def run(command: Command) -> Result:
    """It takes over the process, which must be new."""

    async def work(client: Client, home: Path) -> Result:
        result = await install(client, home, command.targets, READING_SECONDS)
        result.inspected = command.inspect and command.inspect(client)
        return result

    for name in [name for name in os.environ if name.startswith("KEEL_")]:
        del os.environ[name]
    os.environ.update(KEEL_CONFIG=str(command.config), KEEL_HOME=str(command.home))
    if command.prepare:
        command.prepare()
    gc.disable()
    tune_process()
    tracer = Tracer()
    time.sleep(max(0, command.at - time.time()))
    began = mark()
    try:
        if command.connects_early:
            connect_for_install(is_fresh=not (command.home / "store").exists())
            # The real command imports meanwhile, and then goes on whether they have ended or not.
            for thread in threading.enumerate()[1:]:
                thread.join(READING_SECONDS)
        result = run_with_client(work, command.timeout)
    except Exception as error:
        result = Result.of_error(began.wall, error)
    result.began, result.cpu = began.wall, time.process_time() - began.cpu
    if ended := result.last_mark:
        result.cpu_wait = ended.cpu_wait - began.cpu_wait
        result.trace = tracer.trace(began, ended, len(command.targets))
    return result
