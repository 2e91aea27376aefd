"""The sections and sources of Python's lockfiles that `keel check` knows."""

from collections.abc import Iterator

from keelmirror.toolchains.pypi.scan.lockfiles import PythonLock
from keelmirror.toolchains.scan.known import unknown, unknown_keys

_SECTIONS = {
    "uv": "version revision requires-python resolution-markers environment-markers"
    " supported-markers required-markers conflicts options manifest package",
    "pylock": "lock-version environments requires-python extras dependency-groups default-groups"
    " created-by packages tool",
    "poetry": "package extras metadata",
    "pdm": "package metadata",
}
_UV_SOURCES = ("registry", "git", "url", "subdirectory", "path", "directory", "editable", "virtual")
_POETRY_SOURCES = ("legacy", "git", "directory", "file", "url")
_PYLOCK_ENTRY = (
    *("name", "version", "marker", "requires-python", "dependencies", "index", "tool"),
    *("vcs", "directory", "archive", "sdist", "wheels", "attestation-identities"),
)
_PIPFILE_SPEC = 6


def unknown_parts(lock: PythonLock) -> Iterator[str]:
    if lock.tool == "pipenv":  # in which every other section is a group of packages
        if (spec := lock.document["_meta"].get("pipfile-spec", 0)) not in range(_PIPFILE_SPEC + 1):
            yield unknown("its format", spec)
        return
    yield from unknown_keys(lock.document, _SECTIONS[lock.tool].split())
    for fields in (it.fields for it in lock.packages):
        if lock.tool == "uv":
            yield from unknown_keys(fields["source"], _UV_SOURCES, "the kind of source")
        elif lock.tool == "pylock":
            yield from unknown_keys(fields, _PYLOCK_ENTRY, "an entry's key")
        elif lock.tool == "poetry":
            kind = fields.get("source", {}).get("type", "legacy")
            yield from [unknown("the kind of source", kind)] * (kind not in _POETRY_SOURCES)
