"""What an installer has left in an environment, and taking some of that out."""

import glob
import os
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.roots import real_path
from keelmirror.toolchains.installers.toolchain import Keep
from keelmirror.toolchains.pypi.scan import holdings
from keelmirror.toolchains.pypi.scan.record_file import RecordFile
from keelmirror.toolchains.pypi.scan.replaced import replaced_among


def installed(sites: Iterable[Path], way_out: str, since: float = 0) -> list[Holding]:
    """What Python would import from these, or only what came after a time. A package hides its
    namesakes in the folders that follow.
    """
    found, projects = [], set[str]()
    for site in sites:
        infos = [*_came(site, since)]
        replaced = replaced_among(site, (it.name for it in infos))
        pins = [pin for it in infos if it.name not in replaced for pin in holdings.installed(it)]
        pins = [it for it in pins if it.release and it.release.project not in projects]
        projects.update(it.release.project for it in pins if it.release)
        found.append(Holding(site, tuple(pins), way_out))
    return found


def take_out(site: Path, stopped: Collection[Target], since: float, keep: Keep) -> None:
    """A wheel's RECORD can name any path, so only new files of its environment are removed, and
    none that another package has with the same content.
    """
    site = Path(real_path(site))
    top = site.parents[2] if site.name.endswith("-packages") and site.parents[2:] else site
    projects = {it.project for it in stopped}
    going, shared = [], set[tuple[Path, str]]()
    for info in _came(site, 0):
        names = {it.release.project for it in holdings.installed(info) if it.release}
        if names.isdisjoint(projects):
            shared.update(_recorded(info))
        elif info.stat().st_mtime >= since:  # `chmod -R` changes only the other date
            going.append(info)
    for info in going:
        own = [path for path, digest in _recorded(info) if (path, digest) not in shared]
        real = (
            Path(real_path(it.parent), it.name) for it in ([*own, *info.rglob("*")] if own else ())
        )
        paths = [it for it in dict.fromkeys(real) if it.is_relative_to(top)]
        keep([it for it in paths if it.is_symlink() or it.is_file()])
        for path in paths:
            _remove(path, site, since)


def _recorded(info: Path) -> list[tuple[Path, str]]:
    """Its files, each with its hash."""
    with suppress(FileNotFoundError, NotADirectoryError):
        rows = RecordFile((info / "RECORD").read_text(errors="surrogateescape")).rows
        return [(info.parent / path, row.rsplit(",", 2)[1]) for path, row in rows.items()]
    return []


def _remove(path: Path, site: Path, since: float) -> None:
    with suppress(FileNotFoundError, IsADirectoryError):
        if path.lstat().st_ctime < since:
            return
        path.unlink()
    for compiled in (path.parent / "__pycache__").glob(f"{glob.escape(path.stem)}.*.pyc"):
        compiled.unlink(missing_ok=True)
    for folder in (path.parent / "__pycache__", *path.parents):
        if site in folder.parents:
            with suppress(OSError):  # it has other files
                folder.rmdir()


def _came(site: Path, since: float) -> Iterator[Path]:
    with suppress(FileNotFoundError, NotADirectoryError):
        for name in (it for it in os.listdir(site) if it.endswith("-info")):
            with suppress(FileNotFoundError):
                if max((site / name).stat().st_ctime, (site / name).lstat().st_ctime) >= since:
                    yield site / name
