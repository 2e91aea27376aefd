"""The files of a verified install, and writing them to a folder all at once."""

import fcntl
import os
import shutil
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from keelmirror.blobs.packs import write_all
from keelmirror.client.final_check import FinalCheck
from keelmirror.client.transfer.cache import Bytes
from keelmirror.client.transfer.downloads import CachedDownloads
from keelmirror.ecosystems import ecosystem
from keelmirror.errors import KeelError
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Entry

COPIES_AT_ONCE = 4


@dataclass
class Delivery:
    head: Statement  # the beat that it was judged by
    files: list[list[Entry]]  # for each target
    _downloads: CachedDownloads
    final_check: FinalCheck

    def content(self, entry: Entry) -> Bytes | Path:
        """A small file's bytes, or a path by which this process can read a large one."""
        return self._downloads.get(entry.digest)

    def names(self) -> dict[str, Entry]:
        """The files by name. Where names clash the project comes first, as with `npm pack`."""
        entries = {(e.filename, e.digest): e for files in self.files for e in files}.values()
        uses = Counter(entry.filename for entry in entries)
        versions = Counter((entry.project, entry.filename) for entry in entries)
        named: dict[str, Entry] = {}
        for entry in entries:
            name = entry.filename
            ecosystem(entry.ecosystem).check_filename(name)
            if uses[name] > 1 and entry.project.startswith("@"):
                name = f"{quote(entry.project[1:].partition('/')[0], safe='')}-{name}"
            elif uses[name] > 1 and entry.ecosystem != "npm":
                name = f"{quote(entry.project, safe='')}-{name}"
            if versions[entry.project, entry.filename] > 1:
                name = f"{quote(f'{entry.project}-{entry.version}', safe='')}-{entry.filename}"
            if (other := named.setdefault(name, entry)) is not entry:
                raise KeelError(f"{other.project} and {entry.project} both have a file {name}")
        return named

    def _write(self, named: dict[str, Entry], folder: str) -> None:
        with ThreadPoolExecutor(COPIES_AT_ONCE) as threads:
            copies = []
            for name, entry in named.items():
                if isinstance(content := self.content(entry), Path):
                    copies.append(threads.submit(shutil.copyfile, content, f"{folder}/{name}"))
                    continue
                fd = os.open(f"{folder}/{name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o666)
                try:
                    write_all(fd, [content], 0)
                finally:
                    os.close(fd)
            for copy in copies:
                copy.result()

    async def save(self, folder: Path) -> list[Path]:
        """Put every file in a folder under its name, or none. What they bundle is judged too."""
        named = self.names()
        try:
            folder.mkdir(parents=True, exist_ok=True)
            with _staging_in(folder) as staging:
                self._write(named, staging)
                self.head = await self.final_check.run()  # copying can take long
                with os.scandir(folder) as present:
                    if clashes := [it.path for it in present if it.name in named and it.is_dir()]:
                        raise KeelError(f"cannot write {clashes[0]}: a folder has that name")
                for name in named:
                    os.replace(f"{staging}/{name}", f"{folder}/{name}")
        except OSError as error:
            raise KeelError(f"cannot write to {folder}: {error.strerror}") from None
        return [folder / name for name in named]


@contextmanager
def _staging_in(folder: Path) -> Iterator[str]:
    """A hidden folder, which is locked while it is in use. Those that a kill has left go first."""
    for left in [it.parent for it in folder.glob(".keel-fetch-*/files")]:
        with suppress(OSError), open(left / "lock", "r+b") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(left)
    with (
        tempfile.TemporaryDirectory(prefix=".keel-fetch-", dir=folder) as staging,
        open(f"{staging}/lock", "w+b") as lock,
    ):
        with suppress(OSError):  # on a file system without locks, no other fetch gets it either
            fcntl.flock(lock, fcntl.LOCK_EX)
        os.mkdir(files := f"{staging}/files")
        yield files
