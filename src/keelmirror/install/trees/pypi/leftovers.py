"""What it takes to uninstall a stopped release from the project's own virtual environment."""

from collections.abc import Collection, Sequence
from pathlib import Path

from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.install.trees.layout import StillNeeded
from keelmirror.install.trees.pypi.environments import Distribution
from keelmirror.install.trees.pypi.markers import normal_name
from keelmirror.install.trees.pypi.removal import paths_to_remove
from keelmirror.install.trees.pypi.wheels import headers
from keelmirror.toolchains.pypi.scan.holdings import installed
from keelmirror.toolchains.pypi.scan.import_path import read_settings
from keelmirror.toolchains.pypi.scan.record_file import RecordFile
from keelmirror.toolchains.pypi.scan.requirements import parse_requirement
from keelmirror.toolchains.pypi.scan.searched_sites import searched_sites


def removal(roots: Sequence[Path], site: Path, release: Target) -> list[Path]:
    """Empty if the site is another's, or nothing says exactly which files are the release's."""
    root = next((it for it in map(Path.resolve, roots) if site.parents[2:3] == (it,)), None)
    if not root or read_settings(root) is None:
        return []
    records = [Distribution("", "", str(it)) for it in site.glob("*.dist-info")]
    own = [it for it in records if release in (pin.release for pin in installed(Path(it.folder)))]
    if not (own and all(it.read("RECORD") for it in own)):
        return []
    relative = str(site.relative_to(root))
    files = {path for it in own for path in it.files(relative)}
    for other in (it for it in records if it not in own):
        shared = files & other.files(relative)
        if not all(_is_as_recorded(other, root, relative, it) for it in shared):
            return []  # one of the other's files has been overwritten
        files -= shared
    folders = [Path(it.folder) for it in own]
    paths = (root / it for it in paths_to_remove(root, relative, files, "uv"))
    return [*(it for it in paths if not any(map(it.is_relative_to, folders))), *folders]


def require_unneeded(
    taken_out: Sequence[str], staying: Sequence[Distribution], coming: Collection[str] = ()
) -> None:
    """Nothing says which extras were asked for, so what any of them needs counts as needed."""
    gone = {it.project for it in map(parse_target, taken_out) if it.ecosystem == "pypi"}
    gone -= {*coming, *(it.name for it in staying)}
    for package in staying if gone else ():
        for text in headers(package.read("METADATA")).get("requires-dist", ()):
            if (name := parse_requirement(text).project) in gone:
                raise StillNeeded(f"{name} is not taken out, since {package.name} needs it")


def installed_in(root: Path) -> list[Distribution]:
    found = (it for site in searched_sites(root) for it in site.glob("*.dist-info"))
    return [Distribution(normal_name(it.stem.rpartition("-")[0]), "", str(it)) for it in found]


def _is_as_recorded(owner: Distribution, root: Path, site: str, path: str) -> bool:
    if path.endswith(".pyc") or not (root / path).is_file():
        return True
    found = RecordFile("")
    found.add_content("", (root / path).read_bytes())
    rows = RecordFile(owner.read("RECORD")).rows.values()
    return any(it.endswith(found.rows[""]) and path in owner.files(site, it) for it in rows)
