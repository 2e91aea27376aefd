"""The wheels that PDM unpacks with `install.cache`, to which environments' files are links.

PDM's `packages` is itself a link, to a folder outside the caches, and PDM links to the real path.
Erasing a cache removes only that link. So nothing in the old folder is ever installed again, and
the environments that use it go on working. See journal/bugs/run-stop-empties-pdm-environments.md.
"""

import glob
import os
import shutil
from contextlib import suppress
from pathlib import Path

_LINK = "pdm/packages"  # in XDG_CACHE_HOME


def _store(root: Path) -> Path:
    return root.parent / "pdm-packages"


def _found(folder: Path, pattern: str) -> list[Path]:
    """Path.glob raises for a folder that goes meanwhile."""
    return [folder / it for it in glob.glob(pattern, root_dir=folder)]


def furnish(root: Path, cache: Path) -> None:
    """`root` holds all the caches, and `cache` is one that stands for XDG_CACHE_HOME."""
    if (link := cache / _LINK).is_symlink() and link.exists():
        return
    folder = _store(root) / os.urandom(8).hex()
    with suppress(OSError):  # on a full disk, PDM cannot unpack anything either
        folder.parent.mkdir(exist_ok=True)
        link.parent.mkdir(parents=True, exist_ok=True)
        if link.is_symlink():
            link.unlink()
        elif link.exists():  # PDM has made it, and environments may link to it
            link.rename(folder)
        link.symlink_to(os.path.relpath(folder.resolve(), link.parent.resolve()))
        folder.mkdir(exist_ok=True)  # last, so that it is never taken for a retired one


def _retired(root: Path) -> list[Path]:
    """The folders that no cache leads to."""
    folders = _found(_store(root), "*")
    current = {it.resolve() for it in _found(root, f"*/*/{_LINK}")}
    return [it for it in folders if it.resolve() not in current]


def _referrers(package: Path) -> list[Path]:
    """The .dist-info folders that PDM has linked to an unpacked wheel."""
    with suppress(FileNotFoundError, NotADirectoryError):
        lines = os.fsdecode((package / ".referrers").read_bytes()).splitlines()
        return [Path(it) for it in lines if it]
    return []


def unreferenced(root: Path) -> list[Path]:
    """What `pdm cache clear packages` would remove, for when the disk budget is passed."""
    return [
        it for it in _found(_store(root), "*/*") if not any(map(os.path.exists, _referrers(it)))
    ]


def remove_unused(root: Path) -> None:
    """While no command runs. An environment that is out of sight may only have been moved."""
    for folder in _retired(root):
        with suppress(OSError):
            for package in folder.iterdir():
                if all(it.parent.is_dir() and not it.exists() for it in _referrers(package)):
                    shutil.rmtree(package)
            folder.rmdir()
