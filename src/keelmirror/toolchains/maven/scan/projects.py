"""A Maven project on disk: its modules, and the versions that they name."""

import os
import re
from collections.abc import Container, Iterator, Mapping
from pathlib import Path

from keelmirror.ecosystems.maven.pom import (
    MAX_PARENTS,
    Model,
    Pom,
    dependencies_in,
    properties_in,
    read_pom,
    texts,
)
from keelmirror.ecosystems.pins import Holding, Pin, Unreadable, by_identity, read_bytes
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.maven.scan.lockfiles import required

REPOSITORIES = "repositories/repository/url", "pluginRepositories/pluginRepository/url"
_MAX_READINGS = 2_000_000  # of a name or a property under one profile


@by_identity
def _read(path: Path) -> Pom:
    try:
        return read_pom(read_bytes(path))
    except ValueError as error:
        raise Unreadable(path, str(error)) from None


def _pom_at(path: Path) -> Path:
    return Path(os.path.normpath(path / "pom.xml" if path.is_dir() else path))


def read_project(path: Path, given: Mapping[str, str] = {}) -> Model:
    """With the parents that are at hand. Raises OSError or Unreadable."""
    chain, at, folder = [_read(path)], path, path.absolute().parent
    while len(chain) < MAX_PARENTS and (parent := chain[-1].parent) and parent.path:
        if not (at := _pom_at(at.parent / parent.path)).is_file():
            break
        if (pom := _read(at)).own.artifact != parent.artifact:
            break
        chain.append(pom)
    places = dict.fromkeys(("basedir", "project.basedir", "pom.basedir"), str(folder))
    return Model(chain, {**given, **places, "project.baseUri": f"{folder.as_uri()}/"})


def read_reactor(start: Path, given: Mapping[str, str]) -> dict[Path, Model]:
    """A project, and its modules of any profile."""
    projects, pending = dict[Path, Model](), [start]
    while pending:
        path = _pom_at(pending.pop())
        if path.is_file() and (real := path.resolve()) not in projects:
            projects[real] = model = read_project(path, given)
            modules = texts(model.chain[0].document, ".//modules/module", ".//subproject")
            pending += (path.parent / model.expand(it) for it in modules if it)
    return projects


def declared(path: Path, model: Model, but: Container[Target | None] = ()) -> Holding:
    """The exact versions that a project names itself."""
    managed = {it.key: it for it in reversed(model.managed)}
    boms = [it for it in managed.values() if it.scope == "import"]
    parents = [it._replace(type="pom") for it in [model.chain[-1].parent] if it]
    pins = (
        required(release)._replace(filenames=(it.file(release).filename or "",))
        for it in (*parents, *boms, *model.dependencies(dict(managed.items())))
        if (release := it.release) and release not in but
    )
    return Holding(path, tuple(dict[Pin, None].fromkeys(pins)), "name another version of {name}")


def exact_versions(path: Path, model: Model) -> Holding:
    """Also those of plug-ins, of extensions and of every profile, which a build may not use."""
    profiles = [it for pom in model.chain for it in pom.document.iterfind("profiles/profile")]
    parts = [model.chain[0].document, *profiles]
    plugins = dependencies_in(parts, ".//plugin")
    named = {it._replace(group=it.group or "org.apache.maven.plugins") for it in plugins}
    for place in (
        ".//dependency",
        ".//extension",
        ".//annotationProcessorPaths/*",
        ".//artifactItem",
    ):
        named.update(dependencies_in(parts, place))
    named.update(it for pom in model.chain for it in (*pom.plugins, *pom.dependencies))
    settings = list(filter(None, map(properties_in, profiles)))
    if len(settings) * (len(named) + sum(len(it.properties) for it in model.chain)) > _MAX_READINGS:
        raise Unreadable(path, "it has too many profiles")
    holding = declared(path, model)
    pins = dict.fromkeys(holding.pins)
    for reading in (Model(model.chain, it) for it in ({}, *settings)):
        for it in map(reading.filled, named):
            if release := it._replace(version=re.sub(r"^\[([^,]+)\]$", r"\1", it.version)).release:
                pins[Pin(release, filenames=(it.file(release).filename or "",))] = None
    return holding._replace(pins=tuple(pins))


def system_files(model: Model) -> Iterator[Path]:
    named = model.texts(".//dependency/systemPath")
    return filter(os.path.isfile, map(Path, dict.fromkeys(named)))
