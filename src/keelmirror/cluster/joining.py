"""Running a mirror from a join token: getting in, staying in, and leaving."""

import asyncio
import logging
import random
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import uvloop
from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig, NodeConfig, read_toml
from keelmirror.disk import locked, make_folders, replace_file, seal, unseal
from keelmirror.errors import Damaged, Forbidden, KeelError, Rejected
from keelmirror.mirror import main as mirror
from keelmirror.node.process import LOG_FORMAT
from keelmirror.node.server import run_node
from keelmirror.trust.certificates import new_key
from keelmirror.trust.clock import SYSTEM
from keelmirror.trust.tokens import new_token
from keelmirror.verify.beats import period
from keelmirror.wire.joining import JOIN, Admission, Join, own_token
from keelmirror.wire.messages import encode

log = logging.getLogger(__name__)

FORMAT = 1
ASK_SECONDS = 15
LEAVE_SECONDS = 10
LOOK_SECONDS = 0.2  # at the join file
RENEW_MS = 3600_000


class _Saved(msgspec.Struct):
    secret: str
    url: str
    config: NodeConfig | None = None


class JoiningMirror:
    def __init__(self, join_file: Path, folder: Path, url: str, **own: object) -> None:
        """`own` has its settings that the cluster does not give, such as `listen`."""
        self._join_file, self._folder, self._own = join_file, folder, own
        self._path = folder / "joined"
        self._certificate = folder / "tls.pem" if url.startswith("https:") else None
        self._saved = _Saved(new_token(), url)
        self._renew_at = 0  # since boot
        self._stored = b""  # what its disk has of `_saved`
        self._shown: bytes | None = None  # the join file at the last call

    def run(self) -> None:
        logging.basicConfig(level=logging.INFO, format=LOG_FORMAT)
        make_folders(self._folder)
        with ExitStack() as stack:
            try:
                stack.enter_context(locked(self._path.with_suffix(".lock"), wait=False))
            except BlockingIOError:
                raise KeelError(f"a mirror is already running on {self._folder}") from None
            self._load()
            run_node(uvloop.run(self._get_in()), "mirror", self._serve)

    def _load(self) -> None:
        """At another address it is another mirror, since its disk may be a copy of one's."""
        with suppress(FileNotFoundError, Damaged):
            content = unseal(FORMAT, self._path.read_bytes(), self._path)
            if (saved := msgspec.json.decode(content, type=_Saved)).url == self._saved.url:
                self._saved, self._stored = saved, msgspec.json.encode(saved)
        self._save()

    def _save(self) -> None:
        if (content := msgspec.json.encode(self._saved)) != self._stored:
            replace_file(self._path, seal(FORMAT, content))
            self._stored = content

    def _read_join_file(self) -> bytes | None:
        with suppress(OSError):
            if self._join_file.is_file():  # a pipe can be read only once
                return self._join_file.read_bytes()
        return None

    async def _get_in(self) -> NodeConfig:
        while True:
            try:
                await self._ask(ASK_SECONDS)
            except Rejected:
                raise
            except KeelError as error:
                log.warning("cannot join just now: %s", error)
            except OSError as error:
                if not self._saved.config:
                    raise
                log.warning("cannot save its admission: %s", error)
            if config := self._saved.config:  # that of its last run will do
                paths = {"dir": str(self._folder), "certificate": str(self._certificate or "")}
                log.info("running as %s, at %s", config.name, config.url)
                return replace(config, token=own_token(self._saved.secret), **paths, **self._own)
            await asyncio.sleep(random.uniform(1, 3))

    async def _ask(self, seconds: float, *, leaving: bool = False) -> None:
        """The file is read each time, so that a new join token needs no restart."""
        is_due = self._certificate and not leaving and SYSTEM.since_boot() >= self._renew_at
        secret, public = new_key() if is_due else (b"", b"")
        asked = Join(self._saved.secret, self._saved.url, public, leaving)
        self._shown = self._read_join_file()
        try:
            async with Writer(read_toml(self._join_file, ClientConfig), seconds) as writer:
                admission = await writer.ask_leader(JOIN, Admission, encode(asked))
        except Forbidden:
            raise Forbidden(
                f"{self._join_file} has no join token that is in force"
                "\nnext: make one with `keel admin join-token`"
            ) from None
        if self._certificate and secret:
            replace_file(self._certificate, admission.certificates + secret)
            self._renew_at = SYSTEM.since_boot() + RENEW_MS
        self._saved.config = admission.config
        await asyncio.to_thread(self._save)

    async def _stay_in(self, max_age: float) -> None:
        """It shows a new join token at once, since the old one may be about to be withdrawn."""
        while True:
            due = time.monotonic() + min(max_age, 90) * random.uniform(0.2, 0.4)
            while time.monotonic() < due and self._read_join_file() == self._shown:
                await asyncio.sleep(LOOK_SECONDS)
            try:
                await self._ask(ASK_SECONDS)
            except (KeelError, OSError) as error:
                log.warning("cannot renew its membership: %s", error)

    async def _serve(self, config: NodeConfig) -> None:
        serving = asyncio.create_task(mirror.main(config))
        staying = asyncio.create_task(self._stay_in(config.max_age))
        try:
            await asyncio.shield(serving)
        except asyncio.CancelledError:  # by a signal, of which a second one ends this too
            staying.cancel()
            began = time.monotonic()
            try:
                await self._ask(LEAVE_SECONDS, leaving=True)
                await asyncio.sleep(period(config.max_age))  # for the installs that have begun
                log.info("has left, in %.0f s", time.monotonic() - began)
            except (KeelError, OSError) as error:
                log.warning("cannot tell the leader that it leaves: %s", error)
        finally:
            staying.cancel()
            serving.cancel()
            await asyncio.wait([serving, staying])
