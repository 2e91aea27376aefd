"""Laying a new tree as `keel install` does, before `keel run` starts the installer that makes it.

No proxy is faster than the bare installer, but over a laid tree it has little left to do. No option
is read: the command must be, word for word, one that `keel install` stands in for. It then runs as
always, and reports whatever went wrong here.
"""

import os

# With 1, the installer neither downloads nor unpacks. Off since its cache then stays empty, which a
# later --offline needs. Turn it on for pnpm on a machine that is thrown away: a cold install then
# takes 0.55 of the time. uv gains little. See journal/verdicts-in-shared-memory.md.
SWITCH = "KEEL_LAY_FIRST"
_LEAST_BYTES = 20_000  # of a lockfile. With fewer packages, a second start of keel costs more
_PNPM = "pnpm", "install", "--frozen-lockfile"
# Each command's ecosystem, its lockfile, and what must not be there.
_NODE = "npm", "pnpm-lock.yaml", ("node_modules", "package-lock.json", "npm-shrinkwrap.json")
_COMMANDS: dict[tuple[str, ...], tuple[str, str, tuple[str, ...]]] = {
    _PNPM: _NODE,
    (*_PNPM, "--ignore-scripts"): _NODE,
    ("uv", "sync", "--frozen"): ("pypi", "uv.lock", (".venv",)),
}


def start(command: list[str]) -> int:
    """Gives the pid of the process that lays the command's tree, or 0."""
    if tuple(command) not in _COMMANDS or os.environ.get(SWITCH) != "1":
        return 0
    ecosystem, lockfile, absent = _COMMANDS[tuple(command)]
    if any(map(os.path.lexists, absent)) or os.environ.get("UV_PROJECT_ENVIRONMENT"):
        return 0
    try:
        if os.path.getsize(lockfile) < _LEAST_BYTES:
            return 0
        if pid := os.fork():
            return pid
    except OSError:
        return 0
    try:
        from keelmirror.cli.installing import lay_only
        from keelmirror.gate.below import stand_aside
        from keelmirror.run.launcher import restore_own_proxy

        stand_aside()
        restore_own_proxy()
        lay_only({"only": [ecosystem], "ignore_scripts": "--ignore-scripts" in command})
    finally:
        os._exit(0)
