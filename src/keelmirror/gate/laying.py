"""Who has made a package's folder: an installer, or a program that may have brought a user's files.

Only an installer's own work can be laid again, so only that is taken out without a stop.
"""

from __future__ import annotations

import os

from keelmirror.gate import marks

# They store, copy or compare files, and neither install nor run any.
_KEEPERS = {"git", "hg", "svn", "jj", "cp", "mv", "rsync", "tar", "bsdtar", "cpio", "zip", "unzip"}
_KEEPERS |= {"diff", "cmp", "grep", "rg", "wc", "md5sum", "sha1sum", "sha256sum", "sha512sum"}
_UNPACKERS = {"tar", "bsdtar", "cpio", "unzip"}


def is_keeper(pid: int, *, may_unpack: bool = True) -> bool:
    try:
        name = os.readlink(f"/proc/{pid}/exe").rpartition("/")[2]
    except OSError:
        return False
    return name in _KEEPERS and (may_unpack or name not in _UNPACKERS)


class Makers:
    """Of the folders that one command has made."""

    def __init__(self) -> None:
        self._of: dict[str, tuple[bytes, bool] | None] = {}  # None for a keeper
        self.unzipping = set[bytes]()  # the command lines that have opened a zip

    def note(self, path: str, pid: int, call: bytes, *, is_installer: bool) -> None:
        self._of[path] = None if is_keeper(pid) else (call, is_installer)

    def is_installers(self, package: str, consulted: dict[bytes, set[str]]) -> bool:
        """One that keel does not know shows itself by reading its notes, in that tree or in its
        cache.
        """
        if not (maker := self._maker_of(package)) or maker[1]:
            return bool(maker)
        read, name = [*consulted.get(maker[0], ())], package.rpartition(f"/{marks.MODULES}/")[2]
        cached = (it for it in read if it.endswith(f"/{name}"))
        has_cache = any(os.path.exists(f"{it}/.yarn-metadata.json") for it in cached)
        return has_cache or marks.tree_of(package) in read

    def may_be_installers(self, package: str, since: int, consulted: dict[bytes, set[str]]) -> bool:
        """Of Python's, by a note that was written anew. A copy keeps its date, is a link, as
        conda's are, or its maker has read the original or a zip.
        """
        try:
            note = os.stat(f"{package}/INSTALLER")
            os.stat(f"{package}/RECORD")  # which a test's stand-in for a package lacks
        except OSError:
            return False
        if note.st_mtime_ns < since or note.st_nlink > 1 or not (maker := self._maker_of(package)):
            return False
        name, read = package[package.rindex("/") :], [*consulted.get(maker[0], ())]
        has_original = any(it.endswith(name) and it != package for it in read)
        return not (has_original or maker[0] in self.unzipping)

    def _maker_of(self, path: str) -> tuple[bytes, bool] | None:
        while path and path not in self._of:
            path = path.rpartition("/")[0]
        return self._of.get(path)
