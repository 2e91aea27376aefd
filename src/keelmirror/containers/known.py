"""The images that this machine has pulled or started, in KEEL_HOME."""

import os
from contextlib import suppress
from pathlib import Path

from keelmirror.containers.image import KNOWN, UNREADABLE, Image, read_json
from keelmirror.disk import replace_file

MAX_IMAGES = 2000


def remember(home: Path, image: Image) -> None:
    """Beyond MAX_IMAGES, the longest unused is forgotten. A full disk fails no pull or start."""
    path, data = home / KNOWN / image.key, image.encoded()
    with suppress(OSError):
        if path.exists() and path.read_bytes() == data:
            path.touch()
            return
        path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(path, data, sync=False)
        if len(files := _files(path.parent)) > MAX_IMAGES:
            for old in sorted(files, key=lambda it: it.stat().st_mtime)[:-MAX_IMAGES]:
                os.unlink(old)


def _files(folder: Path) -> list[os.DirEntry[str]]:
    try:
        return [it for it in os.scandir(folder) if not it.name.endswith(".tmp")]
    except FileNotFoundError:
        return []


class KnownImages:
    def __init__(self, home: Path) -> None:
        self._home = home
        self._read: dict[tuple[str, int], Image] = {}

    def images(self) -> list[Image]:
        found = {}
        for file in _files(self._home / KNOWN):
            with suppress(*UNREADABLE):  # a power cut may have emptied it
                key = file.name, file.stat().st_mtime_ns
                found[key] = self._read.get(key) or Image(**read_json(file.path))
        self._read = found
        return list(found.values())
