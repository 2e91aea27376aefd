"""Which indexes the packages of an environment may have come from. Their own files do not say."""

import os
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from glob import glob
from pathlib import Path

from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    UNKNOWN_REGISTRY,
    Holding,
    Pin,
    by_identity,
    read_bytes,
)
from keelmirror.toolchains.pypi.scan.projects import script_block
from keelmirror.toolchains.pypi.scan.requirements import decode
from keelmirror.toolchains.scan.settings_files import texts

_FILES = (
    *("/etc/pip.conf", "/etc/xdg/pip/pip.conf", "~/.pip/pip.conf", "~/.config/pip/pip.conf"),
    *("/etc/uv/uv.toml", "~/.config/uv/uv.toml", "~/.config/pdm/config.toml"),
    *("$PIP_CONFIG_FILE", "$UV_CONFIG_FILE", "pip.conf", "uv.toml", "pdm.toml"),
    *("pyproject.toml", "Pipfile", "requirements.txt"),
)
# Of the environments that a list may be installed in.
_ENVIRONMENT_FILES = tuple(
    f"{it}/pip.conf" for it in (".venv", "venv", ".env", "env", "$VIRTUAL_ENV")
)
_LIST = re.compile(r".*(req|constraints).*\.(txt|in)")
_NOT_SEARCHED = ".git", "node_modules", "site-packages", "dist-packages"
_VARIABLE = re.compile(r"(PIP|UV|PDM)_\w*(INDEX|INDEX_URL|FIND_LINKS|PYPI_URL)")
_EXPANDED = re.compile(r"\$\{?(\w++)\}?")
_GIT_SOURCE = re.compile(r"""\bgit *+= *+["'][^"']*+""")  # which is of one package, and no index
_URL = re.compile(r"""https?://[^\s"',]+""")
# An option or a setting with its further lines, or the `url` of a table of sources.
_NAMING = re.compile(
    r"(?:index[-_]url|find[-_]links|^-[if]\b|^index *+=).*+(?:\n[ \t]++\S.*+)*+"
    r"|^\[\[?[\w.]*?(?:index|source|pypi)[\w.]*+\]\]?.*+(?:\n(?!\[).*+)*+",
    re.MULTILINE,
)


def indexes(site: Path, env: Mapping[str, str], searched: Sequence[Path]) -> list[str]:
    """PyPI, and all that the settings around a folder or a list of requirements name."""
    files = [text for _, text in texts(_FILES, env, site.absolute())]
    with suppress(*READ_ERRORS):
        own = decode(read_bytes(site))
        files += (own, script_block(own))
    if not site.name.endswith("-packages"):  # so any environment's pip may have been used
        beside = glob("*/pip.conf", root_dir=site.parent, include_hidden=True)
        above = (it for folder in _folders_above(site, searched) for it in _settings_below(folder))
        names = (*_ENVIRONMENT_FILES, *beside, *above)
        files += (text for _, text in texts(names, env, site.absolute()))
    lists = (it for folder in _projects_of(site) for it in _lists_below(folder))
    files += (_text_of(str(it)) for it in lists)
    return _named_in(files, env)


def with_indexes(root: Path, holdings: list[Holding], env: Mapping[str, str]) -> list[Holding]:
    """An index that is named anywhere in an archive, such as an image's layer, holds for all."""
    if not any(_lacks_index(pin) for it in holdings for pin in it.pins):
        return holdings
    urls = set(_named_in([_text_of(it) for it in _settings_anywhere(root)], env))
    for it in holdings:
        if it.path.suffix in (".txt", ".in", "") or any(map(_lacks_index, it.pins)):
            urls.update(indexes(it.path, env, [root]))
    named = tuple(sorted(urls))

    def located(pin: Pin) -> Pin:
        return pin._replace(urls=pin.urls + named) if _lacks_index(pin) else pin

    return [it._replace(pins=tuple(map(located, it.pins))) for it in holdings]


def _lists_below(project: Path) -> Iterator[Path]:
    """At any depth, but not among installed packages."""
    for folder, below, names in os.walk(project):
        is_environment = "pyvenv.cfg" in names and folder != str(project)
        below[:] = (it for it in below if it not in _NOT_SEARCHED and not is_environment)
        is_of_lists = "requirements" in Path(folder).relative_to(project).parts
        for name in names:
            is_list = is_of_lists and ("." not in name or name.endswith((".txt", ".in", ".pip")))
            if is_list or _LIST.fullmatch(name):
                yield Path(folder, name)


def _settings_anywhere(root: Path) -> Iterator[str]:
    """But for those that are an installed package's data."""
    endings = tuple(f"/{it.lstrip('~/')}" for it in _FILES)
    for folder, below, names in os.walk(root):
        below[:] = (
            it for it in below if it not in ("site-packages", "dist-packages", "node_modules")
        )
        yield from (path for it in names if (path := f"{folder}/{it}").endswith(endings))


def _lacks_index(pin: Pin) -> bool:
    return bool(pin.release and pin.release.ecosystem == "pypi" and (pin.installed or pin.required))


def _text_of(path: str) -> str:
    with suppress(*READ_ERRORS):
        return decode(read_bytes(path))
    return ""


def _named_in(files: Sequence[str], env: Mapping[str, str]) -> list[str]:
    named = [it for text in files for it in _NAMING.findall(re.sub(r"(?m)^\s*#.*", "", text))]
    named += (it for name, it in env.items() if _VARIABLE.fullmatch(name))
    urls = (url for it in named for url in _URL.findall(_expanded(it, env)))
    return ["https://pypi.org/simple", *urls]


def _projects_of(path: Path) -> list[Path]:
    """A project's folder, or that of an environment. Any of its lists may have been installed."""
    if path.name.endswith("-packages"):
        roots = path.absolute().parents[2:3]
        return [it.parent for it in roots if os.path.isfile(it / "pyvenv.cfg")]
    return [path] if os.path.isdir(path) else []


def _expanded(text: str, env: Mapping[str, str]) -> str:
    """A variable that is not set here may name any index elsewhere, unless it is for a login."""
    text = re.sub(r"://[^/\s]*@", "://", _GIT_SOURCE.sub("", text))
    return _EXPANDED.sub(lambda it: env.get(it[1]) or f" {UNKNOWN_REGISTRY} ", text)


def _folders_above(path: Path, searched: Sequence[Path]) -> Sequence[Path]:
    """Up to the root of its repository, which a submodule's is not.

    Without one, up to where the search began, and at least its own and the next.
    """
    parents, starts = Path(os.path.abspath(path)).parents, set(map(os.path.abspath, searched))
    top = 1
    for at, it in enumerate(parents):
        if os.path.isdir(it / ".git"):
            return parents[: at + 1]
        if str(it) in starts or os.path.lexists(it / ".git"):
            top = max(top, at)
    return parents[: top + 1]


def _settings_below(folder: Path) -> list[str]:
    """Those of the environments in a folder."""
    with suppress(OSError):
        names = (f"{it}/pip.conf" for it in _environments_in(folder))
        return [it for it in names if os.path.exists(folder / it)]
    return []


@by_identity
def _environments_in(folder: Path) -> list[str]:
    return [
        os.path.dirname(it) for it in glob("*/pyvenv.cfg", root_dir=folder, include_hidden=True)
    ]
