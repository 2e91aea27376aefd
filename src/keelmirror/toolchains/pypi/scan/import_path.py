"""The folders outside of a site folder from which its Python imports too.

They are read from files. Asking Python would run the code in its .pth files, which may be stopped.
"""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from keelmirror.ecosystems.pins import READ_ERRORS, read_bytes

_ADDED_PATH = re.compile(
    r"""\bsys\.path\.(?:append\(|insert\(\d++,)\s*+r?["'](/[^"']++)["']\s*+\)"""
)
_ADDED_SITE = re.compile(r"""\baddsitedir\(\s*+r?["']([^"']++)["']\s*+[,)]""")


class Added(NamedTuple):
    path: Path
    is_site: bool  # Python reads its .pth files too
    may_be_first: bool = False  # code may have put it before the environment's own folder


def added_folders(site: Path) -> list[Added]:
    """Those that .pth files name, and then the system's if they are searched, in Python's order."""
    found: dict[Added, None] = {}
    pending = [Added(it, True) for it in reversed([site, *_system_sites(site)])]
    while pending:
        if os.path.exists((named := pending.pop()).path):
            real = named._replace(path=Path(os.path.realpath(named.path)))
            if named.is_site and real not in found:
                pending += reversed([*_named_in(named.path)])
            found[real] = None
    return [it for it in found if it.path != Path(os.path.realpath(site))]


def _named_in(site: Path) -> Iterator[Added]:
    for file in sorted(site.glob("[!.]*.pth")):
        with suppress(*READ_ERRORS):  # Python passes over it too
            text = read_bytes(file).decode("utf-8-sig", "surrogateescape")
            reorders = "sys.path" in text
            for line in text.splitlines():
                if line.startswith(("import ", "import\t")):
                    yield from (
                        Added(site / it, True, reorders) for it in _ADDED_SITE.findall(line)
                    )
                    yield from (Added(Path(it), False, True) for it in _ADDED_PATH.findall(line))
                elif line.strip() and not line.startswith("#"):
                    yield Added(Path(os.path.abspath(site / line.rstrip())), False, reorders)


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
