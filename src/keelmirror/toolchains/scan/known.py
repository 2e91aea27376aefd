"""Holding a document against what its reader knows, so that nothing else passes as clean."""

import re
from collections.abc import Collection
from pathlib import Path

from keelmirror.ecosystems.pins import Reading, Skipped, Unread, read_bytes

_LOCKFILE = re.compile(r".*(\.lock[b]?|\.lockfile|[._-]lock\.(jsonc?|ya?ml|toml))")
_SMALLEST = 100  # bytes. Programs also call their locks so, which hold little or nothing
# A hash in npm's form, a package's file, or one of the public registries.
_OUR_PACKAGES = re.compile(
    rb"sha512-[\w+/]{86}|\d\.(tgz|crate|jar)\b|\.whl\b|\b(npm|pypi|pipx|cargo):[\w@]"
    rb"|registry\.(npmjs|yarnpkg)|pythonhosted\.org|pypi\.org|crates\.io|repo1?\.maven|proxy\.golang"
)


def unknown(what: str, value: object) -> str:
    """The cause for an incomplete check."""
    return f"this release of keel does not know {what} {str(value)[:200]!r}"


def may_be_lockfile(name: str, start: bytes) -> bool:
    return len(start) >= _SMALLEST and bool(_LOCKFILE.fullmatch(name))


def other_lockfile(path: Path) -> Reading:
    """One of a tool that no reader knows."""
    if _OUR_PACKAGES.search(read_bytes(path)):
        yield Unread(path, "keel does not read this kind of lockfile")
    else:
        yield Skipped(path, "it is no lockfile that keel knows, and shows none of its ecosystems")


def unknown_keys(table: object, known: Collection[str], what: str = "its section") -> list[str]:
    """An empty section hides nothing."""
    items = table.items() if isinstance(table, dict) else ()
    return [
        unknown(what, key) for key, it in items if key not in known and it not in ({}, [], None)
    ]


def unknown_settings(table: dict[str, object], known: Collection[str]) -> list[str]:
    """A switch or a number names no package and no file, and what it lays out is read on disk."""
    naming = {key: it for key, it in table.items() if not isinstance(it, bool | int | float)}
    return unknown_keys(naming, known, "its setting")
