"""Which indexes the packages of an environment may have come from. Their own files do not say."""

import re
from collections.abc import Mapping
from contextlib import suppress
from glob import glob
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, read_bytes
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
_VARIABLE = re.compile(r"(PIP|UV|PDM)_\w*(INDEX|INDEX_URL|FIND_LINKS|PYPI_URL)")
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
        names = (*_ENVIRONMENT_FILES, *beside)
        files += (text for _, text in texts(names, env, site.absolute()))
    named = [it for text in files for it in _NAMING.findall(re.sub(r"(?m)^\s*#.*", "", text))]
    named += (it for name, it in env.items() if _VARIABLE.fullmatch(name))
    return ["https://pypi.org/simple", *(url for it in named for url in _URL.findall(it))]
