"""The second cache, from which Bun may link.

Bun opens files without the C library, so each one that it copies waits for the gate. See
journal/verdicts-in-shared-memory.md.
"""

import os
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.toolchains.installers.linked_cache import SecondCache

COPIED = "bun"  # in the ecosystem's folder
NO_SCRIPTS = ".no-scripts"  # as in gate/marks.py


class LinkedCache(SecondCache):
    def __init__(self, cache: Path) -> None:
        super().__init__(cache / COPIED)

    def unpacked(self, cache: Path) -> set[str]:
        return {*packages_in(str(cache))}

    def watch_for_edits(self) -> Callable[[Collection[str]], Iterable[str]]:
        """No date or mode shows what a script has changed. So the gate has this cache sealed before
        the first one starts, and then removes the mark.
        """
        (mark := self.folder / NO_SCRIPTS).touch()
        return lambda new: () if mark.exists() else new


def packages_in(cache: str) -> Iterator[str]:
    """Those from registries, tarballs and git, and not the links of its index."""
    with suppress(FileNotFoundError):
        for name in os.listdir(cache):
            if "@@" in name or name.startswith(("@G@", "@GH@", "@T@")):
                yield name
            elif name[0] == "@":
                yield from (f"{name}/{it}" for it in os.listdir(f"{cache}/{name}") if "@@" in it)
