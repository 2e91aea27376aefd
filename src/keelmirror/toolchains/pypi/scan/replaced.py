"""Descriptions of releases whose code is gone, which `pip install --upgrade --target` leaves."""

import csv
from base64 import urlsafe_b64encode
from collections.abc import Iterable
from contextlib import suppress
from itertools import permutations
from pathlib import Path

from packaging.utils import canonicalize_name

from keelmirror.ecosystems.pins import READ_ERRORS, digest_of, read_bytes


def recorded(info: Path) -> list[tuple[str, str]]:
    """Each file's path as RECORD has it, and its hash."""
    with suppress(*READ_ERRORS, csv.Error):
        lines = read_bytes(info / "RECORD").decode(errors="surrogateescape").splitlines()
        return [(row[0], row[1]) for row in csv.reader(lines) if len(row) > 1]
    return []


def replaced_among(site: Path, names: Iterable[str]) -> set[str]:
    """Each .dist-info of whose files only those of another version of its project are left.
    Two versions with the same files do not replace each other.
    """
    projects: dict[str, list[Path]] = {}
    for name in (it for it in names if it.endswith(".dist-info")):
        projects.setdefault(canonicalize_name(name.partition("-")[0]), []).append(site / name)
    replaced = set[str]()
    for infos in (it for it in projects.values() if it[1:]):
        lists = {it: _files_of(it) for it in infos}
        paths = {path for it in lists.values() for path in it}
        present = {path: it for path in paths if (it := hash_of(site / path))}
        intact = {info: _intact(files, present) for info, files in lists.items()}
        left = {info: files.keys() & present for info, files in lists.items()}
        for old, new in permutations(filter(lists.get, infos), 2):
            if left[old] <= intact[new] and not left[new] <= intact[old]:
                replaced.add(old.name)
    return replaced


def _files_of(info: Path) -> dict[str, str]:
    """Under `--target`, pip records the paths from before it has moved the files."""
    moved = "" if info.parent.name.endswith("-packages") else "../../"
    rows = (it for it in recorded(info) if not it[0].startswith(f"{info.name}/"))
    return {path.removeprefix(moved): digest for path, digest in rows}


def _intact(files: dict[str, str], present: dict[str, str]) -> set[str]:
    """Bytecode that the installer has compiled is listed without a hash."""
    compiled = {path for path, it in files.items() if not it and "__pycache__/" in path}
    return compiled | {path for path, it in files.items() if it == present.get(path)}


def as_recorded(digest: bytes) -> str:
    return "sha256=" + urlsafe_b64encode(digest).decode().rstrip("=")


def hash_of(path: Path) -> str:
    """Empty if it is absent."""
    try:
        return as_recorded(digest_of(path))
    except (FileNotFoundError, NotADirectoryError):
        return ""
    except READ_ERRORS:
        return "unreadable"
