"""The graph of a Python environment, by the metadata of what is installed there."""

import json
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from email.message import Message
from email.parser import HeaderParser
from pathlib import Path
from urllib.parse import unquote, urlsplit

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from keelmirror.ecosystems.pins import READ_ERRORS, read_bytes
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.pypi.scan import holdings, projects, uv_files
from keelmirror.toolchains.pypi.scan.requirements import INCLUDES, local_path, read_requirements
from keelmirror.toolchains.scan.dependency_graph import DependencyGraph, Described

_LONGEST_NAME = 100  # of a licence. A longer `License` is its text
_CLASSIFIER = "License :: "


def add_site(graph: DependencyGraph, site: Path, project: Path, lists: Sequence[Path]) -> None:
    """The project needs what its pyproject.toml names, and whatever no other package needs.

    Its other lists of requirements only say which extras are wanted.
    """
    releases, requires = dict[str, Target](), {"": [*_stated_in(project)]}
    for info in sorted(site.glob("*.dist-info")):
        with suppress(*READ_ERRORS):
            release = next((it.release for it in holdings.installed(info) if it.release), None)
            text = read_bytes(info / "METADATA").decode(errors="replace")
            metadata, origin = HeaderParser().parsestr(text), _origin(info)
            needs = [*_requirements(metadata.get_all("Requires-Dist") or ())]
            if origin and origin.is_dir() and origin.is_relative_to(project):
                requires[""] += needs
            else:
                described = Described(_licenses(metadata), set(), not origin, bool(release))
                release = release or holdings.stated_release(text.encode())
                releases[release.project], requires[release.project] = release, needs
                graph.packages[release] = described
    version = re.fullmatch(r"python(\d\.\d+)t?", site.parent.name)
    python = {"python_version": version[1], "python_full_version": version[1]} if version else {}
    pending = [(name, "") for name in requires]
    asked = (it for it in _requirements(_asked_in(project, lists)) if _applies(it, python))
    extras = {(canonicalize_name(it.name), extra) for it in asked for extra in it.extras}
    pending += [it for it in sorted(extras) if it[0] in releases]
    seen, needed = set(pending), set[Target]()
    for name, extra in pending:
        for it in (it for it in requires[name] if _applies(it, python | {"extra": extra})):
            if other := releases.get(canonicalize_name(it.name)):
                (graph.packages[releases[name]].needs if name else graph.direct).add(other)
                needed.update([other] * (other.project != name))
                pending += (new := {(other.project, each) for each in it.extras} - seen)
                seen |= new
    graph.direct.update({*releases.values()} - needed)


def _applies(requirement: Requirement, environment: dict[str, str]) -> bool:
    with suppress(*READ_ERRORS):
        return not requirement.marker or requirement.marker.evaluate(environment)
    return True


def _stated_in(project: Path) -> Iterator[Requirement]:
    with suppress(*READ_ERRORS):
        table = uv_files.table(project / "pyproject.toml")
        yield from _requirements(table["project"]["dependencies"])


def _asked_in(project: Path, lists: Sequence[Path]) -> Iterator[str]:
    """In the lists and those that they include, or else in any table of the project's members."""
    pending = [it.resolve() for it in lists or [project / "requirements.txt"]]
    for path in pending:
        with suppress(*READ_ERRORS):
            for option, value, *_ in read_requirements(path, os.environ):
                if option in INCLUDES and (included := local_path(value, path.parent)):
                    pending += {included.resolve()} - {*pending}
                elif not option:
                    yield value
    with suppress(*READ_ERRORS):
        for folder in () if lists else {project, *uv_files.members(project)}:
            document = uv_files.table(folder / "pyproject.toml")
            yield from projects.declared(document)
            yield from projects.with_extras(document)


def _requirements(texts: Iterable[object]) -> Iterator[Requirement]:
    for text in texts:
        with suppress(ValueError):
            yield Requirement(str(text))


def _origin(info: Path) -> Path | None:
    """The path in the address that it was installed from, unless that was an index."""
    with suppress(FileNotFoundError):
        address = urlsplit(json.loads(read_bytes(info / "direct_url.json"))["url"])
        return Path(unquote(address.path) if address.scheme == "file" else "/")
    return None


def _licenses(metadata: Message) -> list[str]:
    if expression := str(metadata.get("License-Expression", "")).strip():
        return [expression]
    stated = str(metadata.get("License", "")).strip()
    if 0 < len(stated) <= _LONGEST_NAME and stated != "UNKNOWN" and "\n" not in stated:
        return [stated]
    classifiers = (str(it) for it in metadata.get_all("Classifier") or ())
    names = (it.rpartition(" :: ")[2] for it in classifiers if it.startswith(_CLASSIFIER))
    return [it for it in names if it != "OSI Approved"]
