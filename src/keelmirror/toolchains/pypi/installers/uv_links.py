"""The second cache, from which uv may link."""

import os
from base64 import urlsafe_b64decode
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from pathlib import Path

from keelmirror.toolchains.installers import linked_cache
from keelmirror.toolchains.installers.tagging import hash_files
from keelmirror.toolchains.pypi.scan.record_file import RecordFile

COPIED, MANY = "uv", linked_cache.MANY  # in the ecosystem's folder
LINKED = COPIED + linked_cache.LINKED


class LinkedCache(linked_cache.SecondCache):
    seals_early = True

    def __init__(self, cache: Path) -> None:
        super().__init__(cache / COPIED)

    def unpacked(self, cache: Path) -> set[str]:
        return {f"{it.name}/{name}" for it in cache.glob("archive-v*") for name in os.listdir(it)}

    def other_links(self) -> Iterable[Path]:
        """uv's index of equal files."""
        return self.folder.glob("files-v*")

    def watch_for_edits(self) -> Callable[[Collection[str]], Iterable[str]]:
        before = self._last_build()

        def edited(wheels: Collection[str]) -> Iterable[str]:
            if self._last_build() == before:
                return ()
            sound = linked_cache.on_all_cores(self._is_as_recorded, wheels)
            return (it for it, is_sound in zip(wheels, sound, strict=True) if not is_sound)

        return edited

    def _last_build(self) -> list[int]:
        """uv makes a folder in there for each build."""
        return [it.stat().st_ctime_ns for it in self.folder.glob("builds-v*")]

    def _is_as_recorded(self, wheel: str) -> bool:
        with suppress(OSError, ValueError):
            (record,) = (folder := self.folder / wheel).glob("*.dist-info/RECORD")
            rows = RecordFile(record.read_text()).rows
            rows.pop(f"{record.parent.name}/RECORD", None)
            stated = (it.rsplit(",", 2)[1].removeprefix("sha256=") for it in rows.values())
            found = hash_files(bytes(folder), os.fsencode("\0".join([*rows, ""])))
            return found == b"".join(urlsafe_b64decode(f"{it}=") for it in stated) != b""
        return False
