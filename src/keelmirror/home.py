"""Where KEEL_HOME is. Every command waits for this file, so it imports little."""

from __future__ import annotations

import os
import stat

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Mapping

DEFAULT_AGENT_PORT = 7337
ALLOW_UNKNOWN = "KEEL_ALLOW_UNKNOWN_FILES"  # carries that option to the agent and the gate


def home_of(env: Mapping[str, str]) -> str:
    """In a container, HOME may be unset or unwritable. A folder that exists is never given up,
    since it has the newest beat that this machine has seen.
    """
    if named := env.get("KEEL_HOME"):
        return os.path.abspath(named)
    if state := env.get("XDG_STATE_HOME"):
        return os.path.abspath(os.path.join(state, "keel"))
    user = env.get("HOME") or os.path.expanduser("~")
    usual = above = os.path.abspath(os.path.join(user, ".local/state/keel"))
    while not os.path.lexists(above):
        above = os.path.dirname(above)
    if user != "~" and (above == usual or (env.get("HOME") and os.access(above, os.W_OK))):
        return usual
    return _private_folder(os.path.abspath(env.get("TMPDIR") or "/tmp"))


def _private_folder(shared: str) -> str:
    """The same one each time. Others may have made or linked any name there."""
    user, number = os.geteuid(), 0
    while True:
        path = os.path.join(shared, f"keel-{user}" + (f"-{number}" if number else ""))
        try:
            os.mkdir(path, 0o700)
        except FileExistsError:
            found = os.lstat(path)
            if not stat.S_ISDIR(found.st_mode) or found.st_uid != user or found.st_mode & 0o077:
                number += 1
                continue
        except OSError:  # whoever uses it says why that fails
            pass
        return path
