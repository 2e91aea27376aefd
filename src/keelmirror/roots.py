"""Paths that lead through `/proc` into the mounts of another process."""

from __future__ import annotations

import os

_MOST_LINKS = 40  # as the kernel has it


def split_root(path: str) -> tuple[str, str]:
    """`/proc/PID/root`, `/proc/PID/fd/N` or nothing, and the path as that process names it."""
    parts = path.split("/", 5)
    size = {"root": 4, "fd": 5}.get("".join(parts[3:4]), 0) if path.startswith("/proc/") else 0
    root = "/".join(parts[:size])
    return root, path[len(root) :]


def real_path(path: str | os.PathLike[str]) -> str:
    """As `os.path.realpath`, which would lead from there back into the caller's own mounts."""
    root, rest = split_root(os.fspath(path))
    if not root:
        return os.path.realpath(path)
    real, pending, links = "", rest.split("/")[::-1], 0
    while pending:
        if (name := pending.pop()) == "..":
            real = real.rpartition("/")[0]
        elif name in ("", "."):
            continue
        elif links < _MOST_LINKS and (target := _target_of(f"{root}{real}/{name}")):
            real, links = "" if target.startswith("/") else real, links + 1
            pending += target.split("/")[::-1]
        else:
            real += f"/{name}"
    return root + real


def _target_of(link: str) -> str:
    try:
        return os.readlink(link)
    except OSError:
        return ""
