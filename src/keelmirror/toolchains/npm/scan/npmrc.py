"""Reading an .npmrc as npm does."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from keelmirror.ecosystems.pins import read_bytes

_VARIABLE = re.compile(r"\$\{([^${}?]+)\??\}")
_ESCAPE_OR_COMMENT = re.compile(r"\\([\\;#])|[;#].*")
_SECTION = re.compile(r"\[[^]]*\]\s*")  # the whole line, which npm does not trim first


def read_npmrc(path: Path, env: Mapping[str, str]) -> dict[str, Any]:
    found: dict[str, Any] = {}
    text = read_bytes(path).decode(errors="replace") if path.is_file() else ""
    for line in text.splitlines():  # npm keeps a byte order mark, and takes it for a space
        if _SECTION.fullmatch(line):  # a section's keys are no settings
            break
        key, equals, value = map(_unquoted, line.lstrip("\ufeff").partition("="))
        if key:
            typed = (
                typed_setting(_VARIABLE.sub(lambda it: env.get(it[1], ""), value))
                if equals
                else True
            )
            if key.endswith("[]"):
                typed = [*listed(found.get(key := key[:-2])), typed]
            found[key] = typed
    return found


def _unquoted(text: str) -> str:
    """A key or a value, without its quotes or else its comment."""
    text = text.strip()
    is_quoted = len(text) > 1 and text[0] == text[-1] and text[0] in "'\""
    return text[1:-1] if is_quoted else _ESCAPE_OR_COMMENT.sub(r"\1", text).strip()


def typed_setting(value: str) -> Any:
    if "\n\n" in value:  # how npm hands a list on to scripts
        return value.split("\n\n")
    return {"true": True, "false": False, "null": None}.get(value, value)


def listed(value: object) -> list[Any]:
    return value if isinstance(value, list) else [] if value is None else [value]
