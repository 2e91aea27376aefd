"""Finding the paths that an installer's settings name, in INI, YAML and TOML files alike."""

import os
import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from keelmirror.config import user_folder, user_home
from keelmirror.ecosystems.pins import READ_ERRORS, as_node_decodes, read_bytes

_MOST_LINKS = 40  # as many as the kernel follows


def configured(
    files: Iterable[str], keys: str, env: Mapping[str, str], cwd: Path
) -> Iterator[Path]:
    """`files` are as in `Installer.source_files`, and `keys` is a pattern."""
    for path, value in stated(files, keys, env, cwd):
        # Installers differ on where a relative path starts.
        yield from {Path(os.path.normpath(it / value)) for it in (cwd, path.parent)}


def stated(
    files: Iterable[str], keys: str, env: Mapping[str, str], cwd: Path
) -> Iterator[tuple[Path, str]]:
    """Each value with its file."""
    line = re.compile(rf"""^[ \t]*+["']?(?:{keys})["']?[ \t=:]++(?:"(.+?)"|'(.+?)'|(.*\S))""", re.M)
    home = str(user_home(env))
    for path, text in texts(files, env, cwd):
        for found in line.findall(text):
            value = re.sub(r"\$\{(\w+)\}", lambda it: env.get(it[1], ""), "".join(found[-3:]))
            yield path, home + value[1:] if value.startswith("~/") else value


def texts(files: Iterable[str], env: Mapping[str, str], cwd: Path) -> Iterator[tuple[Path, str]]:
    home = str(user_home(env))
    for path in dict.fromkeys(it for pattern in files for it in _paths(pattern, env, home, cwd)):
        with suppress(*READ_ERRORS):  # the installer cannot read it either
            yield path, as_node_decodes(read_bytes(path))


def _paths(pattern: str, env: Mapping[str, str], home: str, cwd: Path) -> Iterable[Path]:
    first, _, rest = pattern.partition("/")
    if "lock" in pattern or "shrinkwrap" in pattern:  # which are large, and have no settings
        return []
    if first.startswith("$"):
        return [cwd / env[first[1:]] / rest] if env.get(first[1:]) else []
    if rest.startswith(".config/"):
        moved = user_folder(env, "XDG_CONFIG_HOME", ".config").glob(rest.removeprefix(".config/"))
        return [*Path(home).glob(rest), *moved]
    return Path(home).glob(rest) if first == "~" else [it / pattern for it in (cwd, *cwd.parents)]


def is_stream(path: Path) -> bool:
    """Whether only the program that is given this path can read it: a pipe, a terminal, or one of
    its own descriptors, however the path leads there.
    """
    with suppress(OSError):  # nobody can read it
        for _ in range(_MOST_LINKS):
            if Path(os.path.realpath(path.parent)).is_relative_to(os.path.realpath("/proc/self")):
                return True
            if not path.is_symlink():
                return not (path.is_file() or path.is_dir() or path.samefile(os.devnull))
            path = path.parent / path.readlink()
    return False
