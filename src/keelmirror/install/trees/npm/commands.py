"""The commands that packages bring."""

import os
import re
import stat
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Protocol

from keelmirror.toolchains.npm.scan.npmrc import listed

_CRLF_SHEBANG = re.compile(rb"(#![^\n]{1,2044})\r\n")


class PackageFiles(Protocol):
    """A package in the store, or in a folder."""

    def __contains__(self, path: str) -> bool: ...

    def read(self, path: str) -> bytes: ...


class PackageFolder:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def __contains__(self, path: str) -> bool:
        return os.path.isfile(f"{self.folder}/{path}")

    def read(self, path: str) -> bytes:
        return (self.folder / path).read_bytes()

    def listing(self) -> Iterator[str]:
        for folder, folders, files in os.walk(self.folder):
            folders[:] = [it for it in folders if it != "node_modules"]
            yield from (os.path.relpath(f"{folder}/{it}", self.folder) for it in files)


def collated(name: str) -> str:
    """Sorts as English does in JavaScript, with punctuation first."""
    return name.lower().translate(str.maketrans("_-.@/", "\1\2\3\4\5"))


def commands_of(name: str, stated: object) -> dict[str, str]:
    """A `bin` field's names and files. Neither can lead out of its folder."""
    if not isinstance(stated, dict):
        stated = (
            {name: stated} if isinstance(stated, str) else {str(it): it for it in listed(stated)}
        )
    found = {}
    for key, file in stated.items():
        command = re.split(r"[/\\:]", key.rstrip("/"))[-1]
        if isinstance(file, str) and command not in ("", ".", "..") and "\0" not in key + file:
            found[command] = os.path.normpath("/" + file.replace("\\", "/")).lstrip("/")
    return found


def with_unix_shebang(script: bytes) -> bytes | None:
    """None if its first line is no shebang that ends in CRLF."""
    line = _CRLF_SHEBANG.match(script)
    return line[1] + script[line.end() - 1 :] if line else None


def make_runnable(paths: Iterable[Path]) -> None:
    """What installers do to the commands in the project's own folders."""
    for path in paths:
        if (mode := path.stat().st_mode) & 0o111 != 0o111:
            path.chmod(mode | 0o111)
        if fixed := with_unix_shebang(path.read_bytes()):
            path.write_bytes(fixed)


def restoring(paths: Iterable[Path]) -> Callable[[], None]:
    """Gives what puts these files and links back, should they be gone by then."""
    saved = {
        it: (it.lstat().st_mode, os.readlink(bytes(it)) if it.is_symlink() else it.read_bytes())
        for it in paths
        if os.access(it, os.R_OK) and it.is_file()
    }
    return partial(_restore, saved)


def _restore(saved: Mapping[Path, tuple[int, bytes]]) -> None:
    for path, (mode, content) in saved.items():
        if not os.path.lexists(path):
            path.parent.mkdir(parents=True, exist_ok=True)
            if stat.S_ISLNK(mode):
                os.symlink(content, path)
            else:
                path.write_bytes(content)
                path.chmod(mode)
