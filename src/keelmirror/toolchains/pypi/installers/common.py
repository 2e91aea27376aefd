"""What the modules of pip, uv and Poetry share."""

import os
import re
import shutil
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from itertools import chain, pairwise
from pathlib import Path

from keelmirror.config import user_home
from keelmirror.ecosystems.pins import READ_ERRORS, Holding, Pin, read_bytes
from keelmirror.ecosystems.pypi.filenames import best_file, file_target
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.installer import Destination, Invocation, Plan, past_its_shim
from keelmirror.toolchains.pypi.scan.holdings import environment, sites_of
from keelmirror.toolchains.pypi.scan.requirements import CONSTRAINTS, INCLUDES, WantedPackages
from keelmirror.toolchains.scan.settings_files import is_stream, texts

_LISTS = (*INCLUDES, *CONSTRAINTS)
_UNUSED = re.compile(r"(?<!\S)(#.*|(-i|--(extra-)?index-url)[ =]*\S+)")  # with --no-index
_REMOTE = re.compile(r"(?<!file)://")
# Its value is an array in TOML, and goes on in indented lines in pip's files.
_FIND_LINKS = re.compile(r"""find[-_]links["']?[ \t]*+[=:][ \t]*+(\[[^]]*+|.*+(?:\n[ \t].*+)*+)""")
_FEW = 5
_FLAGS = ("-U", "--upgrade", "-q", "--quiet", "--no-cache-dir")  # the usual ones


def asked_for(words: Sequence[str], call: Invocation) -> WantedPackages:
    """A guess from the words after a verb. One that follows an option may be its value, and is
    passed over unless it is a list, so that no upstream is asked for it.
    """
    wanted = WantedPackages()
    for before, word in pairwise(["", *words]):
        with suppress(*READ_ERRORS):
            is_list = before in INCLUDES or (before[:1] != "-" and word.endswith((".txt", ".toml")))
            if is_list and not is_stream(call.cwd / word) and os.path.isfile(call.cwd / word):
                wanted.add_file(call.cwd / word, call.cwd, call.env)
            elif not (is_list or word.startswith("-")) and (
                before[:1] != "-" or before in _FLAGS or "==" in word
            ):
                wanted.add_words([word], call.cwd)
    return wanted


def likely_environment(call: Invocation) -> Path:
    beside = call.program.parent.parent
    if call.name.startswith("pip") and (beside / "pyvenv.cfg").is_file():
        return beside
    return call.cwd / (call.env.get("VIRTUAL_ENV") or ".venv")


def has_no_index(call: Invocation, settings_files: Iterable[str]) -> bool:
    """And no address of a file or of a page of links, which that option leaves in use.
    A list that keel cannot read beforehand may have one.
    """
    if "--no-index" not in call.arguments or any("://" in it for it in call.arguments):
        return False
    said = [call.env.get(f"{it}_FIND_LINKS", "") for it in ("PIP", "UV")]
    files = (it for it in settings_files if not it.endswith(".txt"))
    for _, text in texts(files, call.env, call.cwd):
        said += _FIND_LINKS.findall(_UNUSED.sub("", text))
    lists, seen = [call.cwd / it for it in named_lists(call)], set[str]()
    for path in lists:
        if is_stream(path):
            return False
        if (real := os.path.realpath(path)) in seen:
            continue
        seen.add(real)
        with suppress(*READ_ERRORS):  # which the installer will report in its own words
            text = read_bytes(path).decode(errors="replace") if path.is_file() else ""
            said += (words := _UNUSED.sub("", text).split())
            lists += (path.parent / it for it in Words(words, _LISTS).values(*_LISTS))
    return not any(map(_REMOTE.search, said))


def named_destinations(call: Invocation, *variables: str) -> list[Destination]:
    """By the options that pip and uv share, or else by variables."""
    options = "--target", "-t", "--prefix"
    named = Words(call.arguments, options).values(*options)[-1:]
    return [
        Destination(call.cwd / it) for it in named or filter(None, map(call.env.get, variables))
    ]


def environments_of(python: str, call: Invocation, is_whole: bool = True) -> list[Destination]:
    """For a Python's name, path or folder. In a system's own, only what arrives counts."""
    found = python if "/" in python else shutil.which(python, path=call.env.get("PATH"))
    path = call.cwd / (found or python)
    top = path if path.is_dir() else path.parent.parent
    if (top / "pyvenv.cfg").is_file():
        return [Destination(top, is_whole)]
    user = call.env.get("PYTHONUSERBASE") or user_home(call.env) / ".local"
    return [Destination(it, False) for it in {top, path.resolve().parent.parent, call.cwd / user}]


def present_in(folder: Path) -> list[Holding]:
    with suppress(*READ_ERRORS):
        return [environment(it, "") for it in sites_of(folder)]
    return []


def upgrade_away(
    plan: Plan, named: Collection[str], present: Sequence[Holding], reinstalling: Sequence[str]
) -> None:
    """Make an upgrade replace the stopped packages that it names, by older versions if need be."""

    async def follow(agent: AgentServices) -> list[Holding]:
        if any(it.release and it.release.project in named for it in await agent.stopped(present)):
            plan.arguments = reinstalling
        return []

    plan.follow = follow


def require_no_foreign_builds(call: Invocation, variable: str, pattern: str) -> None:
    """No stop erases the wheels that were built in a script's own cache, so a launcher must give it
    keel's. `pattern` finds them, or their sources.
    """
    cache = Words(call.arguments, ["--cache-dir"]).value("--cache-dir") or call.env.get(variable)
    if cache and "/run/caches/" not in cache and any((call.cwd / cache).glob(pattern)):
        raise past_its_shim(call.name, f"its cache {cache} has builds that keel has not judged")


def named_lists(call: Invocation) -> list[str]:
    """The requirement and constraint files that pip or uv is given."""
    variables = (call.env.get(it, "") for it in ("PIP_CONSTRAINT", "UV_CONSTRAINT"))
    return [*Words(call.arguments, _LISTS).values(*_LISTS), *" ".join(variables).split()]


def to_prefetch(wanted: Iterable[Holding], installed: Iterable[Holding]) -> list[Target]:
    """Files where a lockfile gives their addresses, else releases, whose listings are needed."""
    have = {pin.release for holding in installed for pin in holding.pins}
    pins = (pin for holding in wanted for pin in holding.pins if pin.release not in have)
    return list(dict.fromkeys(filter(None, map(_to_fetch, pins))))


def to_explore(wanted: WantedPackages, installed: Iterable[Holding]) -> list[Target]:
    """The projects whose dependencies are left to the installer, as far as can be told."""
    locked = (pin for holding in wanted.holdings for pin in holding.pins if pin.digests)
    settled = chain(locked, (pin for holding in installed for pin in holding.pins))
    known = {pin.release.project for pin in settled if pin.release}
    pinned = {name for name, versions in wanted.versions.items() if versions.startswith("==")}
    # Many exact versions are the output of a resolver, and so are complete.
    known |= pinned if len(pinned) > _FEW else set()
    return [Target("pypi", name) for name in wanted.versions if name not in known]


def _to_fetch(pin: Pin) -> Target | None:
    return file_target(best_file(pin.filenames) or "") if pin.urls else pin.release
