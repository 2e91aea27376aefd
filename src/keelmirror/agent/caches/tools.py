"""The tools that run from where they lie in a private cache, and which of their files have changed.

An installer ends by writing a note or a link. Whatever is younger than that is not its work.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

_RENAMED_WITHIN = 100_000_000  # ns, from the writing of a seal
_OWN_WORK = "__pycache__", ".lock"


class Tool(NamedTuple):
    folder: Path
    seal: Path  # what its installer has written last
    links: tuple[Path, ...] = ()  # by which its installer finds it

    def changes(self) -> Iterator[str]:
        """All of it, if it was restored with its dates. Python's bytecode follows its sources."""
        sealed = self.seal.lstat()
        is_restored = sealed.st_ctime_ns > sealed.st_mtime_ns + _RENAMED_WITHIN
        arrived = 0 if is_restored else sealed.st_ctime_ns
        modules = self.folder / "node_modules"
        folders = [str(modules if modules.is_dir() else self.folder)]
        for folder in folders:
            with suppress(FileNotFoundError), os.scandir(folder) as entries:
                for entry in (it for it in entries if it.name not in _OWN_WORK):
                    status = entry.stat(follow_symlinks=False)
                    is_folder = entry.is_dir(follow_symlinks=False)
                    folders += [entry.path] * is_folder
                    # Only a folder that was moved here has two dates.
                    is_filled = is_folder and status.st_ctime_ns == status.st_mtime_ns
                    if status.st_ctime_ns > arrived and not is_filled:
                        yield entry.path

    def is_running(self) -> bool:
        """A process names its folder, in its arguments or on its PATH."""
        name = os.fsencode(f"/{self.folder.name}/")
        for pid in filter(str.isdecimal, os.listdir("/proc")):
            with suppress(OSError):
                if any(
                    name in Path("/proc", pid, it).read_bytes() for it in ("cmdline", "environ")
                ):
                    return True
        return (self.folder / "concurrency.lock").exists()  # npx is installing it


def changed_tools(cache: Path) -> list[tuple[Tool, list[str]]]:
    """In an ecosystem's folder."""
    found = []
    for tool in _tools_in(cache):
        with suppress(FileNotFoundError):  # it is still being installed, or has gone
            if changes := [*tool.changes()]:
                found.append((tool, changes))
    return found


def _tools_in(cache: Path) -> Iterator[Tool]:
    for folder in cache.glob("npm/_npx/*"):
        yield Tool(folder, folder / "node_modules/.package-lock.json")
    links = *cache.glob("pnpm-cache/dlx/*/pkg"), *cache.glob("uv/environments-v*/*/*")
    for link in filter(Path.is_symlink, links):
        if (folder := link.resolve()).is_relative_to(cache.resolve()):
            yield Tool(folder, link, (link,))
