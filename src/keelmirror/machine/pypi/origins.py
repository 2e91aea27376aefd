"""Which indexes the packages of an environment may have come from. Their own files do not say."""

import os
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from glob import escape, glob
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, UNKNOWN_REGISTRY, by_identity, read_bytes
from keelmirror.machine.pypi.projects import script_block
from keelmirror.machine.pypi.requirements import decode
from keelmirror.machine.settings_files import texts

_FILES = (
    *("/etc/pip.conf", "/etc/xdg/pip/pip.conf", "~/.pip/pip.conf", "~/.config/pip/pip.conf"),
    *("/etc/uv/uv.toml", "~/.config/uv/uv.toml", "~/.config/pdm/config.toml"),
    *("$PIP_CONFIG_FILE", "$UV_CONFIG_FILE", "pip.conf", "uv.toml", "pdm.toml"),
    *("pyproject.toml", "Pipfile", "requirements.txt"),
)
# Of the environments that a list may be installed in.
_ENVIRONMENT_FILES = (".venv/pip.conf", "venv/pip.conf", "$VIRTUAL_ENV/pip.conf")
_LISTS = ("*req*.txt", "*req*.in", "*constraints*.txt", "requirements/*", "*/*requirements*.txt")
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


def indexes(site: Path, env: Mapping[str, str]) -> list[str]:
    """PyPI, and all that the settings around a folder or a list of requirements name."""
    files = [text for _, text in texts(_FILES, env, site.absolute())]
    with suppress(*READ_ERRORS):
        own = decode(read_bytes(site))
        files += (own, script_block(own))
        beside = glob("*/pip.conf", root_dir=site.parent, include_hidden=True)
        above = (it for folder in _folders_above(site) for it in _settings_below(folder))
        names = (*_ENVIRONMENT_FILES, *beside, *above)
        files += (text for _, text in texts(names, env, site.absolute()))
    for path in (
        it
        for folder in _projects_of(site)
        for at in _LISTS
        for it in glob(f"{escape(str(folder))}/{at}")
    ):
        with suppress(*READ_ERRORS):
            files.append(decode(read_bytes(path)))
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


def _folders_above(path: Path) -> Sequence[Path]:
    """Up to the root of its repository, or else its own and the next."""
    parents = path.absolute().parents
    root = next((at for at, it in enumerate(parents) if os.path.lexists(it / ".git")), 1)
    return parents[: root + 1]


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
