"""Taking files out of an environment, and finishing that after a kill."""

import fcntl
import json
import os
import re
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from keelmirror.disk import sync_folder
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import STAGING
from keelmirror.install.trees.pypi.environments import Distribution
from keelmirror.install.trees.renames import Renames, clear_away
from keelmirror.toolchains.pypi.scan.suffixes import COMING, GOING

UNFINISHED = ".keel-unfinished"
FORMAT = 1
_CACHED = re.compile(r"(.*/)?__pycache__/([^/]*?)\.[^./]+(\.opt-\d)?\.pyc")


def paths_to_remove(root: Path, site: str, listed: Iterable[str], installer: str) -> list[str]:
    """What uninstalling these files takes: they, their bytecode and folders left empty."""
    files = {it for it in listed if not it.startswith(("/", "../")) and it not in (".", "..")}
    folders, is_uv = {""}, installer == "uv"
    for path in files:
        while (path := path.rpartition("/")[0]) not in folders:
            folders.add(path)

    def within(folder: str) -> Iterator[str]:
        """What goes from a folder, or the folder itself if nothing stays. Links are not entered."""
        going: list[str] = []
        is_kept = f"{site}/".startswith(f"{folder}/") or folder in ("", "bin")
        is_kept |= is_uv and not folder.startswith(site)
        for entry in os.scandir(root / folder):
            path = f"{folder}/{entry.name}".removeprefix("/")
            if not entry.is_dir(follow_symlinks=False):
                cached = _CACHED.fullmatch(path)
                source = cached and (is_uv or not cached[3]) and f"{cached[1] or ''}{cached[2]}.py"
                inner = [path] if path in files or source in files else []
            elif entry.name == "__pycache__" and is_uv and folder.startswith(f"{site}/"):
                inner = [path]
            elif path in folders or entry.name == "__pycache__":
                inner = list(within(path))
            else:
                inner = []
            going += inner
            is_kept = is_kept or inner != [path]
        yield from going if is_kept else [folder]

    return list(within("")) if files else []


@contextmanager
def changing(
    root: Path, site: str, files: Collection[str], skeleton: Collection[str]
) -> Iterator[None]:
    """While packages go and come, no RECORD lists their files. So this list does, on disk."""
    if not (files or skeleton) or not root.is_dir():  # a new root comes in one rename
        yield
        return
    listing = {"format": FORMAT, "site": site, "files": [*files], "skeleton": [*skeleton]}
    with (draft := root / STAGING / UNFINISHED).open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        json.dump(listing, file)
        file.flush()
        os.fsync(file.fileno())
        draft.rename(root / UNFINISHED)
        sync_folder(root)
        try:
            yield
        except OSError:
            if not (skeleton or _changing_records(root)):  # all has been undone
                (root / UNFINISHED).unlink()
            raise
        (root / UNFINISHED).unlink()


def _changing_records(root: Path) -> list[Path]:
    return [it for end in (GOING, COMING) for it in root.glob(f"lib/*/site-packages/*{end}")]


def finish_removal(root: Path) -> None:
    """Remove what a change that was cut short has left, unless a package has it by now."""
    path = root / UNFINISHED
    with suppress(FileNotFoundError, NotADirectoryError), path.open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if not os.fstat(file.fileno()).st_nlink:  # that change was under way, and has ended
            return
        try:
            listing = json.load(file)
            site, files = listing["site"], {*listing["files"]}
            if listing["format"] != FORMAT:
                raise ValueError
        except (ValueError, LookupError, TypeError):
            raise KeelError(f"{path} cannot be read\nnext: remove {root}") from None
        if not (root / "pyvenv.cfg").exists():
            files.update(listing["skeleton"])
        _remove_unlisted(root, site, files)
        path.unlink()
    if records := _changing_records(root):  # last, since they name the releases of those files
        site = str(records[0].parent.relative_to(root))
        files = {path for it in records for path in Distribution("", "", str(it)).files(site)}
        _remove_unlisted(root, site, files, records)


def _remove_unlisted(root: Path, site: str, files: set[str], then: Iterable[Path] = ()) -> None:
    for folder in (root / site).glob("*.dist-info"):
        files -= Distribution("", "", str(folder)).files(site)
    paths = [root / it for it in paths_to_remove(root, site, files, "uv")]
    clear_away(trash := root / STAGING)
    trash.mkdir()
    renames = Renames(str(trash))
    for path in (*paths, *then):
        renames.discard(str(path))
    clear_away(trash)
