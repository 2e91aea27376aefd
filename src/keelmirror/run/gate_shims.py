"""The shims by which a program leaves the gate. They judge nothing."""

import os
import shlex
from collections.abc import Mapping
from hashlib import sha256
from pathlib import Path

from keelmirror.gate import outside
from keelmirror.gate.starting import PRIVILEGED, gains_privileges
from keelmirror.run.environment import real_program
from keelmirror.run.launcher import SHIMS
from keelmirror.toolchains.installers.installer import script


def for_command(env: Mapping[str, str], folder: Path) -> str:
    """Its PATH, on which `sudo` and its like are started from outside the gate."""
    names = PRIVILEGED.split() if os.geteuid() else []
    programs = [str(it) for name in names if (it := real_program(name, env))]
    bodies = {
        os.path.basename(it): f'exec {shlex.join(outside.command(it))} "$@"'
        for it in filter(gains_privileges, programs)
    }
    return _in_front(bodies, env, folder)


def _in_front(bodies: Mapping[str, str], env: Mapping[str, str], folder: Path) -> str:
    """Commands with other programs on their PATH get another folder."""
    if not bodies:
        return env["PATH"]
    shims = folder / SHIMS / sha256(os.fsencode("".join(bodies.values()))).hexdigest()[:16]
    for name, body in bodies.items():
        script(shims / name, env, body)
    return f"/proc/self/root{shims}{os.pathsep}{env['PATH']}"
