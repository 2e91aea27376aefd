"""The Python releases whose files lie in a folder: an environment's, or an unpacked sdist."""

import os
import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, read_bytes
from keelmirror.ecosystems.pypi.filenames import release_of
from keelmirror.errors import KeelError
from keelmirror.toolchains.pypi.scan import holdings
from keelmirror.toolchains.pypi.scan.replaced import recorded, replaced_among
from keelmirror.toolchains.scan.unpacked import Content, Unpacked, Unsettled, readable, real_path


def unpacked_in(folder: Path, since: int) -> Iterator[Content]:
    names = os.listdir(folder)
    if folder.parent.name.startswith("archive-v"):  # uv's cache, to which an environment may link
        for info in (folder / it for it in names if it.endswith(".dist-info")):
            if _is_uvs_download(info):
                yield Unpacked(
                    Holding(folder, holdings.installed(info), "use another version of {name}")
                )
        return
    # An sdist that this command has unpacked was judged as an archive, or is its own work.
    # Only uv unpacks one as it arrives.
    is_streamed = re.search(r"/sdists-v\d+/(pypi|index|url)/.*/src$", str(folder))
    if "PKG-INFO" in names:
        yield from readable(folder, _sdist(folder, None if is_streamed else since))
    way_out = "uninstall {name}, or upgrade it"
    if not folder.name.endswith("-packages"):  # pip removes nothing from a `--target`
        way_out += ", or install into an empty folder"
    replaced = replaced_among(folder, names)
    names = [it for it in names if it not in replaced]
    for info in (folder / it for it in names if holdings.INSTALLED.fullmatch(it)):
        with suppress(FileNotFoundError):
            # One that cannot be entered still has its name, by which it is judged.
            changed, has_installer = info.lstat().st_ctime_ns, os.path.exists(info / "INSTALLER")
            is_new = info.suffix == ".dist-info" and changed >= since and os.access(info, os.X_OK)
            holding = Holding(info, _pins(info), way_out)
            found = Unpacked(holding, partial(_own_files, info, replaced), has_installer)
            yield Unsettled(str(info), changed, found) if is_new and not has_installer else found


def _sdist(folder: Path, before: int | None) -> Iterator[Unpacked]:
    if before is None or (folder / "PKG-INFO").stat().st_ctime_ns < before:
        pin = Pin(holdings.stated_release(read_bytes(folder / "PKG-INFO")), installed=True)
        yield Unpacked(Holding(folder, (pin,), "use the sources of another version of {name}"))


def _pins(info: Path) -> tuple[Pin, ...]:
    with suppress(PermissionError):
        return holdings.installed(info)
    with suppress(KeelError):
        if named := holdings.INSTALLED.fullmatch(info.name):
            return (Pin(release_of(named["name"], named["version"]), installed=True),)
    return ()


def _is_uvs_download(info: Path) -> bool:
    """It keeps what it has built from a fork in the same way. Only the links to each differ."""
    cache, name = info.parents[2], re.sub("[_.]+", "-", info.name.partition("-")[0]).lower()
    direct = () if "+" in info.name else ("url/*", "path/*")  # a local label marks a patched one
    places = (f"{at}/{name}" for at in ("pypi", "index/*", *direct))
    links = (
        it
        for at in places
        for kind in (f"wheels-v*/{at}/*", f"sdists-v*/{at}/*/*/*")
        for it in cache.glob(kind)
    )
    return any(it.is_symlink() and it.readlink().name == info.parent.name for it in links)


def _own_files(info: Path, replaced: Collection[str], stopped: Collection[Path]) -> list[str]:
    """A RECORD can name any path, so only those in its environment count. Nor does a file that an
    allowed package has with the same content, such as the `__init__.py` of a namespace.
    """
    site = info.parent
    top = site.parents[2] if site.name.endswith("-packages") and site.parents[2:] else site
    infos = (it for it in site.glob("*.dist-info") if it.name not in replaced)
    others = {row for it in infos if it not in stopped for row in recorded(it)}
    if not (rows := recorded(info)):
        return _top_modules(info, {row[0].partition("/")[0] for row in others})
    names = [row[0] for row in rows if row not in others]
    if top == site:  # under `--target`, pip records the paths from before it has moved the files
        names = [it.removeprefix("../../") for it in names]
    paths = (os.path.normpath(site / it) for it in names)
    real = (f"{real_path(os.path.dirname(it))}/{os.path.basename(it)}" for it in paths)
    return [it for it in real if it.startswith(f"{top}/") and not os.path.isdir(it)]


def _top_modules(info: Path, of_others: Collection[str]) -> list[str]:
    """For an .egg-info, and for Debian's packages, which have no RECORD. If its own lists cannot be
    read, all that no other package has may be its own.
    """
    site, modules = info.parent, [info.name.partition("-")[0].lower()]
    if info.is_dir() and not all(os.access(it, os.R_OK) for it in (info, *info.glob("*"))):
        unowned = {it for it in os.listdir(site) if not it.endswith("-info")} - {*of_others}
        return [f"{site}/{it}" for it in {*unowned, *modules}]
    with suppress(*READ_ERRORS):
        modules = read_bytes(info / "top_level.txt").decode().split()
    return [f"{site}/{it}{end}" for it in filter(str.isidentifier, modules) for end in ("", ".py")]
