"""A repository's commit and tags, read from its files as uv reads them for `cache-keys`.

Whatever uv would pass over with a warning raises NeedsInstaller or OSError.
"""

import re
from pathlib import Path

from keelmirror.install.trees.pypi.interpreters import NeedsInstaller

_TAGS = "refs/tags/"


def commit_and_tags(folder: Path) -> tuple[str | None, dict[str, str] | None]:
    """Both are None outside of a repository."""
    own = next(filter(Path.exists, (it / ".git" for it in (folder, *folder.parents))), None)
    if not own:
        return None, None
    if own.is_file():  # a worktree or a submodule
        own = own.parent / own.read_text().removeprefix("gitdir:").strip()
    common = own / _text(own / "commondir")
    lines = (it.split() for it in _text(common / "packed-refs").splitlines() if it[:1] not in "#^")
    refs = {name: commit for commit, name in lines}
    for path in filter(Path.is_file, (common / _TAGS).rglob("*")):
        refs[str(path.relative_to(common))] = _text(path)
    tags = {it.removeprefix(_TAGS): refs[it] for it in sorted(refs) if it.startswith(_TAGS)}
    if name := (commit := _text(own / "HEAD")).partition(" ")[2]:
        commit = _text(own / name) or _text(common / name) or refs.get(name, "")
    if not all(re.fullmatch("[0-9a-f]{40}", it) for it in (commit, *tags.values())):
        raise NeedsInstaller(f"{own} has no commit, or one of an unusual form")
    return commit, tags


def _text(path: Path) -> str:
    return path.read_text().strip() if path.exists() else ""
