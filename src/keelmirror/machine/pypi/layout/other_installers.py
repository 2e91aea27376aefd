"""Where Poetry, PDM and Pipenv have installed a project. Each has many settings for that."""

import os
from pathlib import Path

from keelmirror.machine.layout import InstallRequest
from keelmirror.machine.pypi.layout.interpreters import output_of

_ASKING_FOR_PYTHON = {
    "poetry.lock": ("poetry", "env", "info", "--executable"),
    "pdm.lock": ("pdm", "info", "--python"),
    "Pipfile.lock": ("pipenv", "--py"),
}
_PLAIN_OUTPUT = {"NO_COLOR": "1", "COLUMNS": "4096"}


def environment_of(request: InstallRequest, lockfile: str) -> Path:
    """The virtual environment that its installer names, or else the active one or `.venv`."""
    plain = request._replace(env={**request.env, **_PLAIN_OUTPUT})
    for line in os.fsdecode(output_of(plain, *_ASKING_FOR_PYTHON[lockfile])).splitlines():
        if line.startswith("/") and os.path.isfile(Path(line).parent.parent / "pyvenv.cfg"):
            return Path(line).parent.parent
    return request.folder / (request.env.get("VIRTUAL_ENV") or ".venv")
