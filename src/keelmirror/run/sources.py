"""The addresses that a command's settings and lockfiles name as sources of packages.

It reads the files of every installer, since an unknown one uses those of its ecosystem.
"""

import os
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.documents import parse_toml
from keelmirror.ecosystems.pins import GIT_ARCHIVE, READ_ERRORS, file_reader
from keelmirror.run.installers import INSTALLERS, SOURCE_KEYS, installer_named
from keelmirror.toolchains.installers.installer import Installer, Invocation

_URL = re.compile(r"""https?://[^\s"',<>]+""", re.I)
# What leads up to an address that is a source: a key or an option, or that and further addresses.
_LEAD = re.compile(
    rf"""([\w@:.-]*({SOURCE_KEYS})[\w-]*|(?<!\S)-[if])["']?[\s=:]*"""
    r"""(["']?([\w-]+=)?https?://\S+\s+)*["']?([\w-]+=)?$""",
    re.I,
)
_SUFFIXES = "|".join(re.escape(it) for each in ECOSYSTEMS.values() for it in each.suffixes)
_ARCHIVE = re.compile(rf"({_SUFFIXES})([#?]|$)")
_LOOK_BACK = 400
# At the start of a line, since a scope's own registry has a prefix or is indented.
_DEFAULT = re.compile(
    rf"""^(?:registry|index[-_]url|npmRegistryServer)[ \t=:"']+({_URL.pattern})""", re.M
)
_OF_THE_MACHINE = ("~/", "/")


def named_sources(call: Invocation) -> list[str]:
    texts = [" ".join(call.arguments), *(f"{name}={it}" for name, it in call.env.items())]
    return sorted(configured_sources(call).union(*map(_in_text, texts)))


def is_archive(url: str) -> bool:
    return bool(_ARCHIVE.search(url))


def ecosystem_sources(kind: str, call: Invocation, lists: Iterable[Path] = ()) -> set[str]:
    """Those for one ecosystem's installers, of which the call is one, and in its `lists`."""
    installers = [it for it in INSTALLERS if it.ecosystem == kind]
    named = _in_text(" ".join(call.arguments)) | _in_files(lists)
    return configured_sources(call, installers) | named


def configured_sources(call: Invocation, installers: Sequence[Installer] = INSTALLERS) -> set[str]:
    """Those in installers' own files and variables, where an address can mean nothing else."""
    found = _in_files(_files(call, installers=installers))
    for name, value in call.env.items():
        if "://" in value and installer_named(name.lower().partition("_")[0]) in installers:
            found |= _in_text(f"{name}={value}")
    for installer in installers:
        with suppress(*READ_ERRORS):
            found.update(installer.sources(call))
    return found


def machine_defaults(call: Invocation) -> set[str]:
    """The default indexes in the user's or the system's settings, if nothing else names them.

    An index that a project or a scope names too is where a package is meant to come from.
    """
    own, defaults = set(_files(call, _OF_THE_MACHINE)), set()
    others = _in_files(set(_files(call)) - own) | _in_text(" ".join(call.arguments))
    for path in filter(os.path.isfile, own):
        with suppress(*READ_ERRORS):
            text = path.read_text(errors="replace")
            defaults.update(_DEFAULT.findall(text))
            others.update(_URL.findall(_DEFAULT.sub("", text)))
    return {it.rstrip("/") for it in defaults} - {it.rstrip("/") for it in others}


def _in_files(paths: Iterable[Path]) -> set[str]:
    found: set[str] = set()
    for path in filter(os.path.isfile, paths):
        with suppress(*READ_ERRORS):  # the installer cannot read it either
            found |= (_read_toml if path.suffix == ".toml" else _read_text)(path)
    return found


def _files(
    call: Invocation, starts: tuple[str, ...] = ("",), installers: Sequence[Installer] = INSTALLERS
) -> Iterator[Path]:
    env, home = call.env, Path(call.env.get("HOME", "/"))
    for pattern in (it for each in installers for it in each.source_files if it.startswith(starts)):
        first, _, rest = pattern.partition("/")
        if first.startswith("$"):
            yield from [Path(env[first[1:]], rest)] if env.get(first[1:]) else []
        elif first == "~":
            yield from home.glob(rest)
            if rest.startswith(".config/") and (folder := env.get("XDG_CONFIG_HOME")):
                yield from Path(folder).glob(rest.removeprefix(".config/"))
        elif "*" in pattern:
            yield from call.cwd.glob(pattern)
        else:
            yield from (folder / pattern for folder in (call.cwd, *call.cwd.parents))


def _in_text(text: str) -> set[str]:
    """Of the archives on a host, one is enough."""
    found, archives = set(), {}
    for match in _URL.finditer(text):
        url = match[0]
        if is_archive(url) and not re.match(GIT_ARCHIVE, url):
            archives[url.split("/", 3)[2]] = url
            continue
        before = text[max(0, match.start() - _LOOK_BACK) : match.start()]
        if re.search(rf"{SOURCE_KEYS}|-[if]\s", before, re.I) and _LEAD.search(before):
            found.add(url)
    return found | set(archives.values())


def _in_document(value: object, keys: tuple[str, ...] = ()) -> Iterator[str]:
    if isinstance(value, dict):
        for key, item in value.items():
            yield from _in_document(item, (*keys, key)) if key not in ("urls", "git") else ()
    elif isinstance(value, list):
        for item in value:
            yield from _in_document(item, keys)
    elif isinstance(value, str):
        table = {"source", "scopes"}.intersection(keys)
        if (table or re.search(SOURCE_KEYS, ".".join(keys))) and _URL.fullmatch(value):
            yield value
        else:
            yield from _in_text(value)


_read_text = file_reader(_in_text)
_read_toml = file_reader(lambda text: set(_in_document(parse_toml(text))))
