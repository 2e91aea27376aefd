"""The site folders of an environment that its Python searches."""

import os
import re
from pathlib import Path

from keelmirror.toolchains.pypi.scan.holdings import sites_of
from keelmirror.toolchains.pypi.scan.import_path import read_settings


def searched_sites(root: Path) -> list[Path]:
    return [it for it in sites_of(root) if not _is_of_another_python(root, it)]


def _is_of_another_python(root: Path, site: Path) -> bool:
    """As an upgrade leaves one. Only if pyvenv.cfg and the link to Python agree on the version."""
    python = os.path.basename(os.path.realpath(root / "bin/python"))
    names = {python, site.parent.name}
    if len(names) == 1 or not all(re.fullmatch(r"python\d\.\d+", it) for it in names):
        return False
    # A link may make it the current one's too.
    if any(it.resolve() == site for it in root.glob(f"lib*/{python}/*-packages")):
        return False
    settings = read_settings(root) or {}
    version = settings.get("version") or settings.get("version_info", "")
    return f"python{version}.".startswith(f"{python}.")
