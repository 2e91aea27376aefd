"""The scripts in pnpm's .bin folders, which start a command with NODE_PATH set."""

import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from shlex import quote
from typing import NamedTuple

from keelmirror.ecosystems import semver
from keelmirror.install.trees.npm.commands import PackageFiles, collated
from keelmirror.install.trees.npm.project import Manifest, table

_SHEBANG = re.compile(rb"\s*#![ \t]*(?:/usr/bin/env(?:[ \t]+-S)?[ \t]+)?([^\r\n]+)")
_BY_SUFFIX = {".js": "node", ".cjs": "node", ".mjs": "node", ".sh": "sh"}
_IS_COMMAND = re.compile(r"(?!\.\.?$)[\w.!~*'()-]+|\$", re.ASCII).fullmatch
_OWNERS = {"npx": ("npm",)} | dict.fromkeys(("pn", "pnpm", "pnpx", "pnx"), ("pnpm", "@pnpm/exe"))
_START = """#!/bin/sh
self=$0
[ -L "$self" ] && self=$(readlink -f -- "$self")
case $self in */*) ;; *) self=./$self ;; esac
basedir=$(CDPATH= cd -P -- "${self%/*}" && pwd -P) || exit
"""


class PackageCommand(NamedTuple):
    name: str
    path: str  # within its package
    exists: bool  # its file may be yet to be built
    has_folder: bool  # and so may the folder of that
    interpreter: tuple[str, ...]
    owner: str  # its package's name
    version: semver.Order

    def rank(self, major: int) -> tuple[bool, Sequence[int], semver.Order]:
        """Of commands with one name, the highest gets it under this version of pnpm."""
        is_own = self.name == self.owner or (
            major > 10 and self.owner in _OWNERS.get(self.name, ())
        )
        if major < 12:
            return is_own, collated(self.owner).encode(), self.version
        return is_own, [*(-ord(it) for it in self.owner), 0], self.version  # the first by name


def read_commands(
    manifest: Manifest, files: PackageFiles, listing: Callable[[], Iterable[str]], start: str = ""
) -> Iterator[PackageCommand]:
    """`start` is where the package is among the files, with a slash."""
    owner, stated = str(manifest.get("name")), manifest.get("bin")
    commands = {owner: stated} if isinstance(stated, str) else table(stated)
    if not stated and (folder := table(manifest.get("directories")).get("bin")):
        folder = os.path.normpath(f"{start}{folder}") + "/"
        inside = (it[len(start) :] for it in listing() if it.startswith(folder))
        commands = {os.path.basename(it): it for it in inside if "/." not in it}
    for key, file in commands.items():
        name = key.partition("/")[2] if key.startswith("@") else key
        path = os.path.normpath(f"./{file}")
        if _IS_COMMAND(name) and not path.startswith("..") and path.isprintable():
            exists = start + path in files
            folder = start + path.removesuffix(os.path.basename(path))
            has_folder = exists or any(it.startswith(folder) for it in listing())
            shebang = _SHEBANG.match(files.read(start + path), 0, 2048) if exists else None
            usual = _BY_SUFFIX.get(os.path.splitext(path)[1], "")
            interpreter = tuple((os.fsdecode(shebang[1]) if shebang else usual).split())
            version = semver.order(str(manifest.get("version")))
            yield PackageCommand(name, path, exists, has_folder, interpreter, owner, version)


def shim(target: str, interpreter: tuple[str, ...], node_path: Iterable[str]) -> bytes:
    """Paths are relative to the shim's folder, so that the tree can move."""
    lines, ending = [], f'"$basedir"/{quote(target)} "$@"'
    if folders := ":".join(f'"$basedir"/{quote(it)}' for it in node_path):
        lines.append(f'export NODE_PATH={folders}"${{NODE_PATH:+:$NODE_PATH}}"')
    words = [*map(quote, interpreter), ending]
    if interpreter and "/" not in interpreter[0]:  # a package may have brought the interpreter
        lines.append(f'[ -x "$basedir"/{words[0]} ] && exec "$basedir"/{" ".join(words)}')
    lines += [f"exec {' '.join(words)}", f"# cmd-shim-target={target}\n"]
    return os.fsencode(_START + "\n".join(lines))
