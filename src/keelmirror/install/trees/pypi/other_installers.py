"""Where Poetry, PDM and Pipenv have installed a project. Each has many settings for that."""

import os
from pathlib import Path

from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.pypi.interpreters import output_of

_ASKING_FOR_PYTHON = {
    "poetry.lock": ("poetry", "env", "info", "--executable"),
    "pdm.lock": ("pdm", "info", "--python"),
    "Pipfile.lock": ("pipenv", "--py"),
}
_PLAIN_OUTPUT = {"NO_COLOR": "1", "COLUMNS": "4096"}


def environments_of(request: InstallRequest, lockfile: str) -> list[Path]:
    """That of the Python which its installer names, or else the active one or `.venv`."""
    plain = request._replace(env={**request.env, **_PLAIN_OUTPUT})
    lines = os.fsdecode(output_of(plain, *_ASKING_FOR_PYTHON[lockfile])).splitlines()
    named = (Path(it).parent.parent for it in lines if it.startswith("/") and os.path.isfile(it))
    root = next(named, request.folder / (request.env.get("VIRTUAL_ENV") or ".venv"))
    if lockfile == "pdm.lock" and not os.path.isfile(root / "pyvenv.cfg"):
        return [root, *request.folder.glob("__pypackages__/*/lib")]
    return [root]
