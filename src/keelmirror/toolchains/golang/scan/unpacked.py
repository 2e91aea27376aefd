"""The Go modules whose files lie in a folder: `vendor`, or a version's in a module cache."""

import os
import re
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.golang.paths import DOWNLOADS, file_of, path_of, release_of, unescape
from keelmirror.ecosystems.pins import Holding, read_bytes
from keelmirror.toolchains.golang.scan.finder import cached, cached_files
from keelmirror.toolchains.golang.scan.projects import UPGRADE, pin_of
from keelmirror.toolchains.scan.unpacked import Unpacked

# `# PATH VERSION`, or `# PATH [VERSION] => OTHER VERSION`. Its packages follow, a line each.
_MODULE = re.compile(r"^# (?:.* => )?(\S+) (v\S+)\n((?:(?!# ).*\n)*)", re.MULTILINE)


def unpacked_in(folder: Path, since: int) -> Iterator[Unpacked]:
    if "@v" not in folder.name:
        text = read_bytes(folder / "modules.txt").decode(errors="replace").replace("\r", "")
        for path, version, lines in _MODULE.findall(f"{text}\n"):
            if release := release_of(path, version):
                place, way_out = folder / f"{path}@{version}", f"{UPGRADE} and `go mod vendor`"
                holding = Holding(place, (pin_of(release, [".zip"]),), way_out)
                names = (it for it in lines.splitlines() if it and not it.startswith("#"))
                packages = tuple(str(folder / it) for it in names)
                yield Unpacked(holding, partial(_files_in, packages), folders=packages)
    elif folder.name == "@v":  # of an unpacked module, `go mod download` reads only the hash
        top = Path(str(folder).rpartition(f"/{DOWNLOADS}/")[0], DOWNLOADS)
        for at, file in cached_files(folder, top):
            place = at.with_suffix(".ziphash") if at.suffix == ".zip" else at
            yield Unpacked(Holding(place, cached(at, file).pins, UPGRADE))
    elif cache := next((it for it in folder.parents if (it / DOWNLOADS).is_dir()), None):
        path, _, version = unescape(str(folder.relative_to(cache))).partition("@")
        if release := release_of(path, version):
            file = file_of(release, ".zip")
            pins = cached(cache / DOWNLOADS / path_of(file), file).pins
            yield Unpacked(Holding(folder, pins, UPGRADE))


def _files_in(packages: tuple[str, ...], _stopped: object) -> Iterator[str]:
    """Not whole folders, since another module may lie below one of this module's packages."""
    for package in filter(os.path.isdir, packages):
        yield from (it.path for it in os.scandir(package) if it.is_file())
