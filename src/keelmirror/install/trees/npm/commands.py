"""The commands that packages bring."""

import os
import re
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Protocol

from keelmirror.disk import sync_folder
from keelmirror.install.trees.renames import clear_away
from keelmirror.toolchains.npm.scan.npmrc import listed

_SAVED = "node_modules/.keel-commands"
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


def save_commands(base: Path, paths: Iterable[Path]) -> None:
    """Copies of the user's own entries in .bin folders, synced before an installer clears those."""
    for path in filter(os.path.lexists, paths):
        (copy := base / _SAVED / path.relative_to(base)).parent.mkdir(parents=True, exist_ok=True)
        if path.is_dir() and not path.is_symlink():
            shutil.copytree(path, copy, symlinks=True, dirs_exist_ok=True)
        elif path.is_symlink() or (path.is_file() and os.access(path, os.R_OK)):
            shutil.copy2(path, copy, follow_symlinks=False)
    for folder, _, names in os.walk(base / _SAVED):
        for file in (it for name in names if not (it := Path(folder, name)).is_symlink()):
            with file.open("rb") as opened:
                os.fsync(opened.fileno())
        sync_folder(Path(folder))


def restore_commands(base: Path) -> None:
    """Those that are gone. It follows the installer, or after a kill begins the next install."""
    if not (saved := base / _SAVED).is_dir() or saved.is_symlink():
        return
    for folder, folders, files in os.walk(saved):
        if folder.endswith("/node_modules/.bin"):
            place = base / Path(folder).relative_to(saved)
            for name in (it for it in (*folders, *files) if not os.path.lexists(place / it)):
                place.mkdir(parents=True, exist_ok=True)
                shutil.move(f"{folder}/{name}", place / name)
            folders.clear()
    clear_away(saved)
