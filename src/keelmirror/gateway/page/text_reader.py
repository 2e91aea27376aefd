"""Fetching a version's smallest file, having `texts` read it, and keeping what it found."""

import asyncio
import shutil
import sys
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target
from keelmirror.gateway.page.texts import METADATA, Texts
from keelmirror.verify.leaves import Entry
from keelmirror.verify.verdict import allowed_files

AT_ONCE, KEPT, SECONDS = 2, 100, 60
MAX_BYTES = 64 << 20
_WITH_TEXTS = {"maven": ".pom", "golang": ".zip"}  # elsewhere, any of a release's files has them


class TextReader:
    def __init__(self, client: Client, home: Path) -> None:
        self._client, self._home = client, home
        self._kept: dict[bytes, Texts] = {}  # by digest, the latest last
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def texts(self, files: list[Entry]) -> Texts:
        """Of a version that installs. Looking at one never has a file admitted."""
        if not (files and ecosystem(kind := files[0].ecosystem).has_installers):
            return Texts()
        usable = (
            it for it in allowed_files(files) if it.filename.endswith(_WITH_TEXTS.get(kind, ""))
        )
        if not (file := min(usable, key=lambda it: (not it.metadata, it.size), default=None)):
            return Texts(unread="Its README shows once it is admitted, at its first install.")
        if not (found := self._kept.pop(file.digest, None)):
            async with self._turns:
                found = await self._read(file)
        self._kept[file.digest] = found
        if len(self._kept) > KEPT:
            del self._kept[next(iter(self._kept))]
        return found

    async def _read(self, file: Entry) -> Texts:
        with TemporaryDirectory(prefix="texts-", dir=self._home) as folder:
            path = Path(folder, "file")
            if file.metadata and file.ecosystem == "pypi":
                path.write_bytes((await self._client.blobs([file.metadata]))[file.metadata.digest])
                return await _in_a_process(METADATA, path)
            if file.size > MAX_BYTES:
                return Texts(unread=f"Its file is over the limit of {MAX_BYTES >> 20} MiB.")
            delivery = await self._client.fetch([Target.of(file)])
            if isinstance(content := delivery.content(file), Path):
                await asyncio.to_thread(shutil.copyfile, content, path)
            else:
                path.write_bytes(content)
            return await _in_a_process(file.ecosystem, path)


async def _in_a_process(kind: str, path: Path) -> Texts:
    command = sys.executable, "-P", "-m", Texts.__module__, kind, path
    process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    try:
        async with asyncio.timeout(SECONDS):
            return msgspec.json.decode((await process.communicate())[0], type=Texts)
    except (TimeoutError, msgspec.DecodeError):
        return Texts(unread="Reading its file takes too much time or memory.")
    finally:
        with suppress(ProcessLookupError):
            process.kill()
