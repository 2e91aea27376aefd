"""What has to be built, and the notes that an installer leaves of where it came from."""

import json
import os
import re
import stat
import struct
import time
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from keelmirror.install.trees.layout import LockedArchive
from keelmirror.install.trees.pypi.git_state import commit_and_tags
from keelmirror.install.trees.pypi.interpreters import NeedsInstaller
from keelmirror.toolchains.pypi.scan.uv_files import table

PUBLIC_INDEXES = ("https://pypi.org/simple", "https://pypi.python.org/simple")
_AGENT = re.compile(r"http://127\.0\.0\.1:[0-9]+/pypi/simple")
_USUAL_KEYS = ["pyproject.toml", "setup.py", "setup.cfg", {"dir": "src"}]
_SPAN = re.compile(r"([0-9]{1,6}) ?(hour|day|week)s?|P([0-9]{1,6})([DW])")
_SECONDS = {"h": 3600, "d": 24 * 3600, "w": 7 * 24 * 3600}
_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("I76xqI164x")  # its mask, and the time of birth


class Source(NamedTuple):
    """An sdist of the catalog's, or a folder of this machine."""

    name: str  # empty, like the next, if only the build can tell
    version: str
    place: LockedArchive | Path
    notes: Mapping[str, bytes]  # the files that go into its .dist-info
    is_editable: bool = False
    elsewhere: Collection[str] = ()  # projects that its build would not take from the index
    listed_as: str = ""  # in a list of requirements, if not by its name
    extras: Collection[str] = ()  # that the list asks of it
    # The uv that has its backend built in. That runs no package's code, and so needs no gate.
    own_backend: str = ""


class BuildRules(NamedTuple):
    """As far as the installer's settings let keel build."""

    installer: str  # whose builds keel's are to be like: uv or pip
    indexes: Collection[str] = ()  # in which it would look for a build's requirements
    keeps_wheels: bool = True
    constraints: Mapping[str, str] = {}  # specifiers, by project
    # A file counts if it was uploaded before the first time, and does not if after the second.
    cutoff: tuple[float, float] | None = None


def is_catalogs(index: str) -> bool:
    """Whether the catalog answers for this index, whatever its upstreams are."""
    return index.rstrip("/") in PUBLIC_INDEXES or bool(_AGENT.fullmatch(index.rstrip("/")))


def uv_cutoff(setting: str) -> tuple[float, float]:
    """Of `exclude-newer`. A day ends in uv's time zone, and a span of days with the calendar."""
    from datetime import UTC, datetime

    if span := _SPAN.fullmatch(setting):
        moment = time.time() - int(span[1] or span[3]) * _SECONDS[(span[2] or span[4])[0].lower()]
        return moment - _SECONDS["h"], moment + _SECONDS["h"]
    if (stated := datetime.fromisoformat(setting)).tzinfo:
        return stated.timestamp() - 1, stated.timestamp() + 1
    moment = stated.replace(tzinfo=UTC).timestamp()
    return moment - _SECONDS["d"], moment + 2 * _SECONDS["d"]


def uv_direct_url(folder: Path, is_editable: bool) -> bytes:
    url = "file://" + quote(os.fsencode(folder), "/!$&'()*+,;=:@[]")
    return _compact({"url": url, "dir_info": {"editable": is_editable}})


def pip_direct_url(folder: Path, is_editable: bool) -> bytes:
    about = {"editable": True} if is_editable else {}
    return json.dumps({"dir_info": about, "url": folder.as_uri()}).encode()


def _compact(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False).encode()


def uv_cache_info(folder: Path, env: Mapping[str, str]) -> bytes:
    """uv builds a folder again once this changes. It follows `CacheInfo` of uv 0.14."""
    changes, variables, folders = [], {}, dict[str, object]()
    commit = tags = None
    for key in table(folder / "pyproject.toml", "tool", "uv").get("cache-keys", _USUAL_KEYS):
        [(kind, name)] = [("file", key)] if isinstance(key, str) else key.items()
        if kind == "env":
            variables[name] = env.get(name)
        elif kind == "git":
            wanted, found = (
                name if isinstance(name, dict) else {"commit": name},
                commit_and_tags(folder),
            )
            commit = found[0] if wanted.get("commit") else commit
            tags = found[1] if wanted.get("tags") else tags
        elif kind not in ("file", "dir") or not {*"*?[{"}.isdisjoint(name):
            raise NeedsInstaller(f"uv's cache-keys has {name!r:.80}")
        elif not os.path.exists(path := folder / name):
            folders |= {name: None} if kind == "dir" else {}
        elif stat.S_ISDIR((status := path.stat()).st_mode) and kind == "dir":
            folders[name] = _birth(path) or status.st_ino
        elif stat.S_ISREG(status.st_mode) and kind == "file":
            changes.append(status.st_ctime_ns)
    return _compact(
        {
            "timestamp": _time(*divmod(max(changes), 10**9)) if changes else None,
            "commit": commit,
            "tags": tags,
            "env": dict(sorted(variables.items())),
            "directories": dict(sorted(folders.items())),
        }
    )


def _time(seconds: int, nanoseconds: int) -> dict[str, int]:
    return {"secs_since_epoch": seconds, "nanos_since_epoch": nanoseconds}


def _birth(path: Path) -> dict[str, int] | None:
    """None where the file system keeps no such time."""
    try:
        import ctypes

        statx = ctypes.CDLL(None).statx
    except (ImportError, AttributeError):
        raise NeedsInstaller("this Python cannot read when a folder was made") from None
    found = ctypes.create_string_buffer(_STATX.size)
    if statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, found):
        return None
    mask, seconds, nanoseconds = _STATX.unpack(found)
    return _time(seconds, nanoseconds) if mask & _STATX_BTIME else None
