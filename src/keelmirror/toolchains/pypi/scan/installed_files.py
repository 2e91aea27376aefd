"""The installed Python packages whose origin has yet to be shown, and their files."""

import csv
import json
import os
import re
import zipfile
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.pins import GIT_ARCHIVE, READ_ERRORS, Holding, Pin, read_bytes
from keelmirror.toolchains.pypi.scan import holdings
from keelmirror.toolchains.pypi.scan.import_path import read_settings
from keelmirror.toolchains.pypi.scan.replaced import recorded
from keelmirror.toolchains.scan.installed_files import (
    Files,
    InstalledPackage,
    hash_at,
    hash_of_bytes,
    stamp_of,
)

ENTRY_POINTS = "entry_points.txt"  # the only code in a .dist-info. An sdist need not have it
_SEEDS = "pip", "setuptools", "wheel"
_DEBIANS_SEEDS = "/usr/share/python-wheels"
_METADATA = re.compile(r"(^|/)([^/]+\.(dist|egg)-info|EGG-INFO)/")
# What an installer writes in place of `#!python`. It needs three lines for a long path.
_SHEBANG = re.compile(rb"#!/bin/sh\n'''exec' [^\n]*\n' '''\n|#![^\n]*\n")
_FIRST_LINES = b"#!python\n", b"#!python\r\n", b"#!pythonw\n"


def is_seed(wheel: Path) -> bool:
    """Whether Python or virtualenv brings it along for new environments."""
    folder = str(wheel.parent)
    is_theirs = folder.endswith(("/ensurepip/_bundled", "/seed/wheels/embed", _DEBIANS_SEEDS))
    return is_theirs and wheel.name.partition("-")[0] in _SEEDS


def packages_in(holding: Holding) -> Iterator[InstalledPackage]:
    """But for seeds, what was built below the gate, and what came from a forge's git commit."""
    releases = (it.release for it in holding.pins if it.installed)
    if not (wanted := {it for it in releases if it and it.ecosystem == "pypi"}):
        return
    is_one = holdings.INSTALLED.fullmatch(holding.path.name)
    for info in [holding.path] if is_one else sorted(holding.path.glob("*.*")):
        with suppress(FileNotFoundError):
            is_record = info.name.endswith(("-info", ".egg"))
            pins = (holdings.installed(info) or holdings.misnamed(info)) if is_record else ()
            if pins and pins[0].release in wanted:
                pin = next((it for it in pins if it.digests), pins[0])
                if not (_needs_no_archive(info, pin) or _is_vendored(info)):
                    found = InstalledPackage(info, pin, partial(_files_of, info), stamp_of(info))
                    yield found._replace(is_installer=_is_only_pip(info, pin))


def _is_only_pip(info: Path, pin: Pin) -> bool:
    own = re.compile(rf"(pip|{re.escape(info.name)})/(?!.*\.\.).*|(\.\./)+bin/pip[\d.]*")
    with suppress(*READ_ERRORS):
        if pin.release and pin.release.project == "pip" and not pin.digests:
            names = [name for name, _ in recorded(info)]
            points = read_bytes(info / ENTRY_POINTS) if (info / ENTRY_POINTS).exists() else b""
            is_plugin = b"[" in points.replace(b"[console_scripts]", b"")  # which others load
            return bool(names) and all(map(own.fullmatch, names)) and not is_plugin
    return False


def _is_vendored(info: Path) -> bool:
    """Whether all its files are those of an installed package around it, and compared with that."""
    for site in () if info.parent.name.endswith("-packages") else info.absolute().parents[1:]:
        if site.name.endswith("-packages") or any(site.glob("*.dist-info")):
            below = os.path.relpath(info.parent, site)
            own = {os.path.normpath(f"{below}/{name}") for name in _files_of(info)}
            own = {it for it in own if os.path.lexists(site / it)}
            own.add(f"{below}/{info.name}/METADATA")
            for outer in site.glob("*.dist-info"):
                with suppress(*READ_ERRORS):
                    if holdings.installed(outer) and own <= {name for name, _ in recorded(outer)}:
                        return True
            return False
    return False


def _needs_no_archive(info: Path, pin: Pin) -> bool:
    with suppress(*READ_ERRORS):
        if re.match(GIT_ARCHIVE, json.loads(read_bytes(info / "direct_url.json"))["url"]):
            return True
    if not pin.digests and os.path.exists(info / holdings.BUILT_BELOW_GATE):
        return True
    return bool(pin.release and pin.release.project in _SEEDS) and _is_seeded(info)


def _is_seeded(info: Path) -> bool:
    site, stem = Path(os.path.abspath(info.parent)), info.name.removesuffix(".dist-info")
    if os.path.exists(site / f"{stem}.virtualenv"):
        return True
    libraries = [site.parent]
    with suppress(*READ_ERRORS):
        settings = read_settings(root := site.parents[2]) or {}
        # `home` may be the folder of a link to Python, and the environment may have a copy.
        pythons = root / "bin/python", settings.get("executable", root / "bin/python")
        for home in {
            Path(settings["home"]),
            *(Path(os.path.realpath(it)).parent for it in pythons),
        }:
            libraries += home.parent.glob(f"lib*/{site.parent.name}")
    have = {it for name, it in recorded(info) if it and not name.startswith(("../", info.name))}
    for folder in (*(it / "ensurepip/_bundled" for it in libraries), Path(_DEBIANS_SEEDS)):
        for wheel in folder.glob(f"{stem}-*.whl"):
            with suppress(*READ_ERRORS, zipfile.BadZipFile), zipfile.ZipFile(wheel) as archive:
                rows = csv.reader(archive.read(f"{info.name}/RECORD").decode().splitlines())
                if have and have <= {it[1] for it in rows if it[1:]}:
                    return True
    return False


def _files_of(info: Path) -> Files:
    """Each is read, since a RECORD's hashes are only its wheel's word."""
    site, files = info.parent, dict[str, list[str]]()
    commands = set[str]()
    with suppress(FileNotFoundError, NotADirectoryError):
        text = read_bytes(info / ENTRY_POINTS)
        commands.update(re.findall(r"(?m)^\s*+([^=\s\[]++)\s*+=", text.decode(errors="replace")))
        files |= {ENTRY_POINTS: [hash_of_bytes(text)]} if info.suffix == ".dist-info" else {}
    rows = dict(recorded(info)) or dict.fromkeys(_unrecorded(info), "")
    checkouts = {top for top in {it.partition("/")[0] for it in rows} if _is_checkout(site, top)}
    for name in rows:
        # Under `--target`, pip records the paths from before it has moved the files.
        path = site / (name if site.name.endswith("-packages") else name.removeprefix("../../"))
        is_script = path.parent.name == "bin" and name.startswith(("../", "bin/"))
        is_compiled = name.endswith(".pyc") and "__pycache__/" in name
        is_generated = is_script and _is_generated(path.name, commands, info)
        is_own = name.partition("/")[0] in checkouts
        if not (is_compiled or is_generated or is_own or _METADATA.search(name)):
            with suppress(FileNotFoundError):
                files[name] = [hash_at(path), *(_as_in_wheel(path) if is_script else ())]
    changed = {it: files[it][0] for it in files if rows.get(it) not in (None, "", files[it][0])}
    others = (it for it in site.glob("*.dist-info") if changed and it != info)
    shared = {name for it in others for name, hashed in recorded(it) if changed.get(name) == hashed}
    return {name: it for name, it in files.items() if name not in shared}


def _is_checkout(site: Path, name: str) -> bool:
    """Whether it is a link to sources in the environment's own project."""
    if not (os.path.islink(site / name) and (above := site.resolve().parents[2:4])[1:]):
        return False
    root, real = above[0], (site / name).resolve()
    is_beside = real.is_relative_to(above[1]) and not real.is_relative_to(root)
    return is_beside and real.is_dir() and not real.relative_to(above[1]).parts[0].startswith(".")


def _is_generated(script: str, commands: set[str], info: Path) -> bool:
    """An installer makes it from an entry point. pip names its own after the Python."""
    return script in commands or (info.name.startswith("pip-") and script.startswith("pip3"))


def _as_in_wheel(script: Path) -> list[str]:
    first = _SHEBANG.match(data := read_bytes(script))
    return [hash_of_bytes(it + data[first.end() :]) for it in _FIRST_LINES] if first else []


def _unrecorded(info: Path) -> Iterator[str]:
    """An egg's files, or else those of its top modules."""
    site, tops = info.parent, [info.name.partition("-")[0].lower()]
    with suppress(FileNotFoundError, NotADirectoryError):
        tops = read_bytes(info / "top_level.txt").decode().split()
    found = [info] if info.suffix == ".egg" else [it for top in tops for it in _modules(site, top)]
    if not found:  # so any may be its own that no other package has
        owned = {name.partition("/")[0] for it in site.glob("*-info") for name, _ in recorded(it)}
        found = [it for it in site.iterdir() if not (it.name in owned or it.name.endswith("-info"))]
    for top in found:
        paths = (Path(at, it) for at, _, names in os.walk(top) for it in names)
        yield from (os.path.relpath(it, site) for it in (paths if top.is_dir() else [top]))


def _modules(site: Path, name: str) -> list[Path]:
    named = (site / it for it in os.listdir(site) if it.partition(".")[0] == name)
    return [it for it in named if not it.name.endswith("-info")]
