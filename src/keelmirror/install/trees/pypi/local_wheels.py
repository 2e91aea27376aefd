"""Whether a package is installed from a wheel on this machine. Installers note only its path."""

import os
import zipfile
import zlib
from pathlib import Path

from keelmirror.install.trees.pypi.environments import VirtualEnvironment
from keelmirror.install.trees.pypi.markers import normal_name

_UNREADABLE = OSError, LookupError, RuntimeError, EOFError, zipfile.BadZipFile, zlib.error


def installed_from(wheel: Path, environment: VirtualEnvironment) -> str | None:
    """The package's name, if it has the wheel's files, unchanged, and no other modules."""
    name, site = normal_name(wheel.name.partition("-")[0]), environment.site
    if wheel.suffix != ".whl" or not (package := environment.installed.get(name)):
        return None
    info = f"{site}/{os.path.basename(package.folder)}/"
    folders = {"purelib": f"{site}/", "platlib": f"{site}/", "scripts": "bin/", "data": ""}
    others = package.files(site)
    try:
        with zipfile.ZipFile(wheel) as archive:
            for member in (it for it in archive.infolist() if not it.is_dir()):
                path, (top, _, rest) = f"{site}/{member.filename}", member.filename.partition("/")
                if top.endswith(".data"):
                    kind, _, rest = rest.partition("/")
                    path = folders[kind] + rest
                others.discard(path)
                if path == f"{info}RECORD" or "/__pycache__/" in path:
                    continue
                wanted, found = archive.read(member), (environment.root / path).read_bytes()
                if path.startswith("bin/") and wanted.startswith(b"#!python"):
                    wanted, found = wanted.partition(b"\n")[2], found.partition(b"\n")[2]
                if wanted != found:
                    return None
    except _UNREADABLE:
        return None
    added = (it for it in others if it.startswith(f"{site}/") and not it.startswith(info))
    return name if all("/__pycache__/" in it for it in added) else None
