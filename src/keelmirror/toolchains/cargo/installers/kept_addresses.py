"""Putting an index's own `config.json` back, where Cargo has kept the agent's in the user's home.

A later Cargo without keel would ask the index's host for the agent's paths.
"""

import json
from collections.abc import Mapping
from contextlib import suppress

from keelmirror.disk import replace_file
from keelmirror.toolchains.cargo.installers.home import own_home

_OWN: dict[str, bytes] = {}  # by the download address that the agent has given in its place


def remember(given: str, own: bytes) -> None:
    _OWN[given] = own


def put_back(env: Mapping[str, str]) -> None:
    """A Cargo that is running has read its own already."""
    for path in own_home(env).glob("registry/index/*/config.json") if _OWN else ():
        with suppress(OSError, ValueError, LookupError, TypeError):
            own = _OWN[json.loads(path.read_bytes())["dl"]]
            replace_file(path, own, sync=False, mode=path.stat().st_mode & 0o777)
