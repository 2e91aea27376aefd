"""The scripts in pnpm's .bin folders, which start a command with NODE_PATH set."""

import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from shlex import quote
from typing import NamedTuple

import msgspec

from keelmirror.ecosystems import semver
from keelmirror.install.trees.npm.commands import (
    PackageFiles,
    PackageFolder,
    collated,
    make_runnable,
)
from keelmirror.install.trees.npm.pnpm_graph import HOISTED, LINK, VIRTUAL_STORE
from keelmirror.install.trees.npm.project import Manifest, NotUnderstood, table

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


# Commands, each with the folder of its package.
Offered = list[tuple[str, PackageCommand]]
# Those of one package: its key and its folder, and whether only the ones with a file count.
Offer = tuple[str, str, bool]


@dataclass
class CommandFolders:
    """The .bin folders of one tree. Paths are relative to `base`."""

    base: str
    major: int
    is_hoisting: bool
    shared: Sequence[str]  # the project's own node_modules folders
    offered: dict[str, Offered] = field(default_factory=dict)  # by key
    unbuilt: set[str] = field(default_factory=set)  # keys, whose missing commands must hide nothing
    bare: set[str] = field(default_factory=set)  # the node_modules whose shims set no NODE_PATH
    # For each node_modules, groups of offers. A name goes to the first group that has it.
    offers: dict[str, list[list[Offer]]] = field(default_factory=dict)
    written: dict[str, dict[str, bytes]] = field(default_factory=dict)  # what `shims` last gave

    def shims(self, modules: str) -> dict[str, bytes]:
        chosen = {
            command.name: (place, command)
            for group in reversed(self.offers[modules])
            for place, command in sorted(self._of(group), key=lambda it: it[1].rank(self.major))
        }
        found, folder = {}, f"{modules}/.bin"
        has_path = self.is_hoisting and modules not in self.bare
        is_shared = modules == HOISTED or modules in self.shared
        for name, (place, command) in chosen.items():
            if command.exists or self.major > 10:
                if any(mark in word for word in command.interpreter for mark in "\"'\\$"):
                    raise NotUnderstood(f"the shebang of the command {name} needs a shell")
                start, inside, _ = place.rpartition("/node_modules/")
                around = start + inside[:-1]
                node_path = [around and f"{place}/node_modules", around, HOISTED]
                if is_shared and self.major == 11 and not command.has_folder:
                    node_path = [*dict.fromkeys([f"{place}/node_modules", modules, HOISTED])]
                found[f"{folder}/{name}"] = shim(
                    self.relative(f"{place}/{command.path}", folder),
                    command.interpreter,
                    [self.relative(it, folder) for it in node_path if it and has_path],
                )
        self.written[modules] = found
        return dict(found)

    def _of(self, group: list[Offer]) -> Offered:
        return [
            it
            for key, _, must_exist in group
            for it in self.offered[key]
            if it[1].exists or not (must_exist or key in self.unbuilt)
        ]

    def relative(self, path: str, folder: str) -> str:
        if path.startswith("node_modules/"):  # many times quicker than relpath
            for start in (f"{VIRTUAL_STORE}/", "node_modules/", ""):
                if path.startswith(start) and f"{folder}/".startswith(start):
                    return "../" * f"{folder}/".count("/", len(start)) + path[len(start) :]
        return os.path.relpath(os.path.join(self.base, path), f"{self.base}/{folder}")

    def read(self, key: str, place: str) -> Offered:
        """From the tree."""
        files = PackageFolder(Path(self.base, place))
        self.offered[key] = offered_by(place, files, files.listing)
        return self.offered[key]

    def link_again(self, key: str) -> None:
        """Once a package's scripts have ended, which may have made or replaced its commands."""
        self.unbuilt.discard(key)
        offers = ((modules, it) for modules, groups in self.offers.items() for it in chain(*groups))
        places = {modules: place for modules, (offering, place, _) in offers if offering == key}
        for place in {*places.values()}:
            self._make_runnable(self.read(key, place))
        self._rewrite(places)

    def link_again_in(self, folder: str) -> None:
        """For what the scripts of the project's other folders have made."""
        if (modules := os.path.normpath(f"{folder}/node_modules")) not in self.offers:
            return
        for key, place, _ in chain(*self.offers[modules]):
            if key.startswith(LINK):
                offered = self.read(key, place)
                self._make_runnable(offered if self.major == 10 else [])
        self._rewrite([modules])

    def _make_runnable(self, offered: Offered) -> None:
        for path in (Path(self.base, place, it.path) for place, it in offered if it.exists):
            if self.major < 12:
                make_runnable([path])
            elif (mode := path.stat().st_mode) & 0o111 != 0o111:
                path.chmod(mode | 0o111)

    def _rewrite(self, folders: Iterable[str]) -> None:
        for modules in folders:
            before, after = self.written[modules], self.shims(modules)
            for path in {path for path, _ in before.items() ^ after.items()}:
                (file := Path(self.base, path)).unlink(missing_ok=True)
                if path in after:
                    file.parent.mkdir(parents=True, exist_ok=True)
                    with open(os.open(file, os.O_WRONLY | os.O_CREAT, 0o777), "wb") as program:
                        program.write(after[path])


def parse_manifest(text: bytes) -> Manifest:
    try:
        return table(msgspec.json.decode(text.decode("utf-8-sig", "replace")))
    except msgspec.DecodeError:
        return {}


def offered_by(
    place: str, files: PackageFiles, listing: Callable[[], Iterable[str]], start: str = ""
) -> Offered:
    if f"{start}package.json" not in files:
        return []
    manifest = parse_manifest(files.read(f"{start}package.json"))
    return [(f"{place}/{start}"[:-1], it) for it in read_commands(manifest, files, listing, start)]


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
