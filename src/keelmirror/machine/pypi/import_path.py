"""The folders outside of a site folder from which its Python imports too.

They are read from files. Asking Python would run the code in its .pth files, which may be stopped.
"""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, read_bytes

_ADDED_SITE = re.compile(r"""\baddsitedir\(\s*+r?["']([^"']++)["']\s*+[,)]""")


def added_folders(site: Path) -> list[Path]:
    """Those that .pth files name, and then the system's if they are searched, in Python's order."""
    found = {Path(os.path.realpath(site)): None}
    pending = [(it, True) for it in reversed([site, *_system_sites(site)])]
    read = set[Path]()
    while pending:
        named, is_site = pending.pop()
        if not os.path.exists(named):
            continue
        found[folder := Path(os.path.realpath(named))] = None
        if is_site and folder not in read:
            read.add(folder)
            pending += reversed([*_named_in(named)])
    return [*found][1:]


def _named_in(site: Path) -> Iterator[tuple[Path, bool]]:
    """Each with whether Python reads its .pth files too."""
    for file in sorted(site.glob("[!.]*.pth")):
        with suppress(*READ_ERRORS):  # Python passes over it too
            for line in read_bytes(file).decode("utf-8-sig", "surrogateescape").splitlines():
                if line.startswith(("import ", "import\t")):
                    yield from ((site / it, True) for it in _ADDED_SITE.findall(line))
                elif line.strip() and not line.startswith("#"):
                    yield Path(os.path.abspath(site / line.rstrip())), False


def _system_sites(site: Path) -> list[Path]:
    with suppress(*READ_ERRORS):
        python, _, root, *_ = Path(os.path.abspath(site)).parents
        settings = (os.path.isfile(root / "pyvenv.cfg") and read_settings(root)) or {}
        if settings.get("include-system-site-packages", "").lower() == "true":
            base = Path(settings["home"]).parent
            places = f"local/lib/{python.name}", "lib/python3", f"lib*/{python.name}"
            return [it for place in places for it in sorted(base.glob(f"{place}/*-packages"))]
    return []


def read_settings(root: Path) -> dict[str, str] | None:
    """Those of pyvenv.cfg. None unless the folder is a virtual environment."""
    with suppress(FileNotFoundError, NotADirectoryError):
        lines = (it.partition("=") for it in (root / "pyvenv.cfg").read_text().splitlines())
        return {key.strip().lower(): value.strip() for key, _, value in lines}
    return None
