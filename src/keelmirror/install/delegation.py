"""Lockfiles that only their own installer installs, such as yarn.lock and Cargo.lock.

keel imitates none of them. Where the installer is missing, or has no equal of an option, the
lockfile is left out and a line says why. No option is dropped in silence.
"""

from keelmirror.errors import UsageError
from keelmirror.install.trees.base import Lockfiles
from keelmirror.install.trees.layout import InstallerCommand, InstallRequest, find_program

_UNDER_WAY = "KEEL_INSTALL_DELEGATED"  # the lockfiles whose installers are around this process
_MANIFESTS = {
    **dict.fromkeys(("yarn.lock", "bun.lock", "bun.lockb"), "package.json"),
    **dict.fromkeys(("poetry.lock", "pdm.lock"), "pyproject.toml"),
    "Pipfile.lock": "Pipfile",
    "Cargo.lock": "Cargo.toml",
    "go.sum": "go.mod",
}


def command_for(lockfiles: Lockfiles, request: InstallRequest, name: str) -> InstallerCommand | str:
    """Or the line that says why there is none."""
    lockfile, outer = request.folder / name, request.env.get(_UNDER_WAY, "\n")
    try:
        argv = lockfiles.own_install(request, name)
    except UsageError as error:
        return f"{name} is not installed, since {error}"
    if f"\n{lockfile}\n" in outer:
        return f"{name} is not installed again, since {argv[0]} is installing it"
    if not find_program(argv[0], request.env, request.folder):
        return f"{name} is not installed, since {argv[0]} is not on the PATH"
    if not (request.folder / _MANIFESTS[name]).exists():  # it would install a project above
        return f"{name} is not installed, since there is no {_MANIFESTS[name]} beside it"
    return InstallerCommand(
        tuple(argv),
        f"{name} is for {argv[0]} to install",
        {_UNDER_WAY: f"{outer}{lockfile}\n"},
        environments={str(lockfile): ()},
        scripted_lockfiles=lambda: [lockfile] * (not request.ignore_scripts),
    )
