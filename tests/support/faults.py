"""Faults from outside a process: wrong clocks, slow or full disks, flipped bits and held links."""

import asyncio
import errno
import os
import random
import subprocess
import threading
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from email.utils import parsedate_to_datetime
from pathlib import Path

from yarl import URL

from keelmirror.wire import hints, messages
from tests.support.background import entered_in_background
from tests.support.folders import files_under

HOUR = 3600


class WrongClock:
    """The wall clock of a node or a home, from its next start on. The machine's stays right."""

    def __init__(self, cluster, name, seconds=0):
        self._link = cluster.base / f"{name}.clock"
        self.set(seconds)
        hook = str(Path(__file__).with_name("wrong_clock"))
        path = os.pathsep.join(filter(None, (hook, os.environ.get("PYTHONPATH"))))
        cluster.prefixes[name] = "env", f"PYTHONPATH={path}", f"WRONG_CLOCK={self._link}"

    def set(self, seconds, *, timer=0):
        (new := self._link.with_suffix(".new")).symlink_to(f"{seconds} {timer}")
        new.replace(self._link)


def never_hedge(cluster, *names):
    """Restart mirrors so that what they fetch does not depend on the machine's speed."""
    hook = str(Path(__file__).with_name("patient_mirror"))
    path = os.pathsep.join(filter(None, (hook, os.environ.get("PYTHONPATH"))))
    cluster.prefixes.update(dict.fromkeys(names, ("env", f"PYTHONPATH={path}")))
    cluster.restart(*names)


class SlowSyncs:
    """Those of commands that start with `prefix`. Each waits for as long as `set` last said."""

    def __init__(self, folder, name):
        self._link, library = folder / f"{name}.sync", folder / "slow_syncs.so"
        if not library.exists():
            source = Path(__file__).with_name("slow_syncs.c")
            subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library, "-ldl"], check=True)
        self.prefix = "env", f"LD_PRELOAD={library}", f"SLOW_SYNCS={self._link}"

    def set(self, seconds):
        (new := self._link.with_suffix(".next")).symlink_to(str(round(seconds * 1000)))
        new.replace(self._link)


class SlowDisk(SlowSyncs):
    """The syncs of a node, from its next start on."""

    def __init__(self, cluster, name):
        super().__init__(cluster.base, name)
        cluster.prefixes[name] = self.prefix


class SmallDisk:
    """A tmpfs over a folder, seen only by commands that start with `prefix`.

    It is mounted in a user namespace, which takes no privileges and ends with its processes.
    """

    def __init__(self, folder, megabytes=64):
        folder.mkdir(parents=True, exist_ok=True)
        script = f'mount -t tmpfs -o size={megabytes}m keel "$0" && echo mounted && exec cat'
        command = "unshare", "--map-root-user", "--mount", "sh", "-c", script, folder
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout.readline() == b"mounted\n", "this test needs user namespaces"
        pid = self._holder.pid
        self.prefix = "nsenter", "--user", "--mount", "--preserve-credentials", f"--target={pid}"
        self.path = Path(f"/proc/{pid}/root{folder}")  # by which this process sees it
        assert self.path.stat().st_dev != folder.stat().st_dev

    def _top_up(self):
        with open(self.path / "ballast", "ab", buffering=0) as file:
            try:
                while True:
                    file.write(bytes(1 << 20))
            except OSError as error:
                assert error.errno == errno.ENOSPC

    @contextmanager
    def full(self):
        """Whatever is freed meanwhile is soon taken too, as by a log that has run away."""
        ended = threading.Event()

        def keep_full():
            while not ended.wait(0.02):
                self._top_up()

        self._top_up()
        (thread := threading.Thread(target=keep_full)).start()
        try:
            yield
        finally:
            ended.set()
            thread.join()
            (self.path / "ballast").unlink()

    def close(self):
        self._holder.communicate()


def flip_bits(folder, seed, each=8):
    """Flip bits in every file under a folder, in place, among the bytes that are not zero."""
    chance, hit = random.Random(seed), 0
    for path in files_under(folder):
        with suppress(FileNotFoundError):
            if "current" not in path.parts:  # a link to one of its neighbours
                with path.open("r+b", buffering=0) as file:
                    used = [at for at, byte in enumerate(file.read(8 << 20)) if byte]
                    for at in chance.sample(used, min(each, len(used))):
                        (byte,) = os.pread(file.fileno(), 1, at) or b"\0"
                        hit += os.pwrite(
                            file.fileno(), bytes([byte ^ 1 << chance.randrange(8)]), at
                        )
    assert hit


class Valve:
    """A TCP relay to a node. `holds` names what it keeps waiting: nothing, "news" or "all".

    It lets no hint through, as a proxy that reads HTTP would not.
    """

    def __init__(self, upstream):
        self._upstream, self.url = URL(upstream), None
        self.holds, self.has_held = None, False
        self.asked, self.answered = bytearray(), bytearray()

    async def _relay(self, reader, writer):
        news = False

        async def pump(source, sink, seen):
            nonlocal news
            with suppress(OSError):
                while data := await source.read(1 << 16):
                    if hints.is_question(data):
                        break
                    news |= any(path.encode() in data for path in (messages.FEED, messages.WATCH))
                    while self.holds == "all" or (self.holds == "news" and news):
                        self.has_held = True
                        await asyncio.sleep(0.02)
                    seen += data
                    sink.write(data)
                    await sink.drain()
            sink.close()

        ends = [writer]
        try:
            with suppress(OSError, asyncio.CancelledError):
                answers, far = await asyncio.open_connection("127.0.0.1", self._upstream.port)
                ends.append(far)
                await asyncio.gather(
                    pump(reader, far, self.asked), pump(answers, writer, self.answered)
                )
        finally:
            for end in ends:
                end.transport.abort()

    @asynccontextmanager
    async def _serving(self):
        with closing(await asyncio.start_server(self._relay, "127.0.0.1", 0)) as server:
            self.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            yield self


def valve_to(url):
    return entered_in_background(Valve(url)._serving())


def dated(answer):
    return parsedate_to_datetime(answer.headers["Date"]).timestamp()
