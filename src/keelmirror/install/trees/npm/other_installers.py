"""Which of Yarn and Bun a project is for, and whether the one on the PATH can read its lockfile."""

from collections.abc import Sequence
from pathlib import Path

from keelmirror.ecosystems.pins import read_bytes
from keelmirror.ecosystems.semver_ranges import satisfies
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.npm.machine import NodePlatform
from keelmirror.toolchains.npm.scan.project import NpmProject, settings


def named_lockfile(folder: Path, lockfiles: Sequence[str]) -> str | None:
    """That of the installer in `packageManager`."""
    manager = str(settings(folder / "package.json").get("packageManager")).partition("@")[0]
    return next((it for it in lockfiles if it.partition(".")[0] == manager), None)


def originals(folder: Path, lockfiles: Sequence[str]) -> list[str]:
    """One for each installer. Bun can write a yarn.lock as a copy of its own, and says so there."""
    buns = [it for it in lockfiles if it != "yarn.lock"][:1]
    if "yarn.lock" not in lockfiles or (buns and b"\n# bun " in read_bytes(folder / "yarn.lock")):
        return buns
    return ["yarn.lock", *buns]


def is_after_yarn_1(lockfile: Path) -> bool:
    return b"\n__metadata:" in b"\n" + read_bytes(lockfile)


def check_version(request: InstallRequest, lockfile: str) -> None:
    """An installer that cannot read the lockfile would choose the versions anew."""
    name, needed = "bun", ">=1.1.39" if lockfile == "bun.lock" else "*"
    if lockfile == "yarn.lock":
        name, needed = "yarn", ">=2.0.0-0" if is_after_yarn_1(request.folder / lockfile) else "1"
    version = NodePlatform(request.env, request.folder).version(name)
    if not version and (manager := NpmProject(request.folder).manager()):
        version = (manager.project == name and manager.version) or ""  # Corepack has yet to get it
    if not satisfies(version or "1.22.0", needed, True):  # Corepack's default Yarn
        raise KeelError(
            f"{lockfile} is for {name} {needed.removesuffix('.0.0-0')}, and the {name} on the PATH"
            f" is {version or 'of an unknown version'}"
            f"\nnext: put the project's {name} on the PATH"
        )
