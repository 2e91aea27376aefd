"""Leaving PYTHONPATH unset for a command that has a default for it.

Keel's hook on that path would hide the default. The hook judges nothing, so it gives way.
"""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, open_regular
from keelmirror.toolchains.installers.installer import Changes
from keelmirror.toolchains.pypi.installers.pip import HOOK

_DEFAULT = re.compile(rb"\bPYTHONPATH[ \t]*\?=|\$\{PYTHONPATH:?[-=][^}]")  # make's, and a shell's
_IN_ENV_FILE = re.compile(rb"^(export )?PYTHONPATH[ \t]*=", re.MULTILINE)
_MAKEFILES = ("GNUmakefile", "makefile", "Makefile")
_MOST_WORDS, _MOST_BYTES = 50, 1 << 18


def giving_way(argv: Sequence[str], env: Mapping[str, str], cwd: Path) -> Changes:
    """It looks at the command's words, the files that they name, and the makefile of `make`."""
    if env.get("PYTHONPATH") != str(HOOK) or env.get("KEEL_PIP_NO_BUILDS"):
        return {}
    line = " ".join(argv)
    words = re.findall(r"""[^\s=;&|()'"]+""", line)[:_MOST_WORDS]
    words += _MAKEFILES if any(Path(it).name == "make" for it in words) else ()
    is_own = _DEFAULT.search(line.encode(errors="replace"))
    return {"PYTHONPATH": None} if is_own or any(_has_default(cwd / it) for it in words) else {}


def _has_default(path: Path) -> bool:
    with suppress(*READ_ERRORS), open_regular(path) as file:
        return bool(
            (_IN_ENV_FILE if ".env" in path.name else _DEFAULT).search(file.read(_MOST_BYTES))
        )
    return False
