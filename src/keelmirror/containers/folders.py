"""Telling by its files whether a folder is a copy of an image in containers/storage."""

import os
from filecmp import cmp

# Runtimes mount their own over these, so an export need not have the image's.
_REPLACED = {"/dev", "/proc", "/sys", "/run", "/etc/hostname", "/etc/hosts", "/etc/resolv.conf"}
_WHITEOUT, _OPAQUE = ".wh.", ".wh..wh..opq"


def copied_files(root: str, layers: list[str]) -> set[str]:
    """The paths of an image's regular files, if the folder has every one, byte for byte.

    `layers` are the folders of the image's layers, the top one first.
    """
    waiting, files = [("", layers)], []
    for folder, showing in waiting:
        for name, (entry, below) in _merged(folder, showing).items():
            if (path := f"{folder}/{name}") in _REPLACED:
                continue
            if entry.is_dir(follow_symlinks=False):
                waiting.append((path, below))
            elif entry.is_file(follow_symlinks=False):
                copy = root + path
                if not os.path.isfile(copy) or os.path.getsize(copy) != entry.stat().st_size:
                    return set()
                files.append((entry.path, copy))
    return {it for _, it in files} if all(cmp(*it, shallow=False) for it in files) else set()


def has_only(root: str, files: set[str]) -> bool:
    """Of the regular files that are not empty."""
    folders = [root]
    for entry in (it for folder in folders for it in os.scandir(folder)):
        if entry.path in files or entry.path.removeprefix(root) in _REPLACED:
            continue
        if entry.is_dir(follow_symlinks=False):
            folders.append(entry.path)
        elif entry.is_file(follow_symlinks=False) and entry.stat().st_size:
            return False
    return True


def _merged(folder: str, layers: list[str]) -> dict[str, tuple[os.DirEntry[str], list[str]]]:
    """What an overlay shows in a folder: each name's top entry, and the layers that add to it."""
    found: dict[str, tuple[os.DirEntry[str], list[str]]] = {}
    hidden = set[str]()
    for layer in layers:
        entries = {it.name: it for it in os.scandir(layer + folder)}
        for name, entry in entries.items():
            if name not in hidden and not name.startswith(_WHITEOUT):
                _, below = found.setdefault(name, (entry, []))
                if entry.is_dir(follow_symlinks=False):
                    below.append(layer)
                else:
                    hidden.add(name)
        hidden.update(it.removeprefix(_WHITEOUT) for it in entries if it.startswith(_WHITEOUT))
        marks = (it for it in os.listxattr(layer + folder) if it.endswith(".opaque"))
        if _OPAQUE in entries or any(os.getxattr(layer + folder, it) == b"y" for it in marks):
            break
    return found
