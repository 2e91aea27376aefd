"""Finding the installs whose script has started this one. Each install waits for this file."""

import os

HELD = "KEEL_INSTALL_LOCKS"  # each tree and its mark, for every install around a script


def held_by_ancestors(env: dict[str, str]) -> dict[str, str]:
    """The variable as the nearest ancestor has it, where a script has cleared its environment."""
    pid, start = 0 if HELD in env else os.getppid(), f"{HELD}=".encode()
    while pid:
        for variable in _read(pid, "environ").split(b"\0"):
            if variable.startswith(start):
                return {HELD: os.fsdecode(variable[len(start) :])}
        fields = _read(pid, "stat").rpartition(b")")[2].split()
        pid = int(fields[1]) if fields else 0
    return {}


def _read(pid: int, part: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{part}", "rb") as file:
            return file.read()
    except OSError:  # it has ended, or is another user's
        return b""
