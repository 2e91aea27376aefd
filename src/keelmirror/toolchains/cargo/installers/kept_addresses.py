"""Putting an index's own `config.json` back, where Cargo has kept the agent's in the user's home.

A later Cargo without keel would ask the index's host for the agent's paths.
"""

import json
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from keelmirror.disk import replace_file
from keelmirror.toolchains.cargo.installers.home import own_home

DOWNLOADS = "crates/{sha256-checksum}/{crate}-{version}.crate"  # the agent's, below an index
_CONFIGS = "registry/index/*/config.json"
_OWN: dict[str, bytes] = {}  # by the download address that the agent has given in its place
_EARLIER: dict[Path, bytes] = {}  # as they were before a Cargo started, for an index that is down


def remember(given: str, own: bytes) -> None:
    _OWN[given] = own


def note_own(env: Mapping[str, str]) -> None:
    for path in own_home(env).glob(_CONFIGS):
        with suppress(OSError):
            if DOWNLOADS.encode() not in (content := path.read_bytes()) and content.strip():
                _EARLIER[path] = content


def put_back(env: Mapping[str, str]) -> None:
    """A Cargo that is running has read its own already."""
    for path in own_home(env).glob(_CONFIGS) if _OWN or _EARLIER else ():
        with suppress(OSError, ValueError, LookupError, TypeError, AttributeError):
            if (given := json.loads(path.read_bytes())["dl"]).endswith(DOWNLOADS):
                own = _OWN.get(given) or _EARLIER[path]
                replace_file(path, own, sync=False, mode=path.stat().st_mode & 0o777)
