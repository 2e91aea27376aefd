"""What `keel check` reads of an npm project: its lockfiles, package.json and workspace settings."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.documents import yaml_documents
from keelmirror.ecosystems.npm import holdings
from keelmirror.ecosystems.npm.document import text_map
from keelmirror.ecosystems.npm.layout.project import read_npmrc
from keelmirror.ecosystems.npm.lockfiles import Lock, PinCollector
from keelmirror.ecosystems.npm.pnpm_lock import NAME_AT
from keelmirror.ecosystems.npm.project import (
    NpmProject,
    config_dependencies,
    parse_manifest,
    settings,
)
from keelmirror.ecosystems.npm.specs import SOURCE_TREE, aliased, local_tarball
from keelmirror.ecosystems.npm.workspaces import is_linked, workspace_versions
from keelmirror.ecosystems.npm.yarn_lock import is_yaml
from keelmirror.ecosystems.pins import (
    READ_ERRORS,
    Holding,
    Pin,
    Reader,
    Reading,
    Reference,
    Unread,
    as_node_decodes,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target

_NEEDS = ("dependencies", "devDependencies", "optionalDependencies", "peerDependencies")
_OVERRIDDEN = re.compile(r"(?<!\w)((?:@[\w.-]+/)?\w[\w.-]*+)(@[^/]*+)?$")
_YARN_VARIABLE = re.compile(r"\$\{(\w++)(?::?-([^${}]*+))?\}")  # with its fallback
_MAX_KEY = 600


def _lockfile(kind: str, path: Path) -> Reading:
    holding, lock = holdings.locked(path, kind)
    yield holding._replace(pins=tuple(_with_origins(holding, kind, lock)))
    yield from (Unread(path, cause) for cause in lock.unknown)
    for local in lock.files:
        if os.path.lexists(file := path.parent / local.folder / local.path):
            yield Reference(file)
        elif not local.release:
            yield Unread(path, f"it names {local.path}, which is not there")
    if not lock.unknown and (lost := _lost(path, kind, lock)):
        yield Unread(
            path, f"it is cut short or out of date: it has no entry for {min(lost)[:200]!r}"
        )


LOCKFILES: dict[str, Reader] = {kind: partial(_lockfile, kind) for kind in holdings.LOCKFILES}


def _with_origins(holding: Holding, kind: str, lock: Lock) -> Iterator[Pin]:
    """Says where the entries without an address come from, and which have no hash of their file."""
    registries, downloads = _registries(holding.path, kind), set(lock.downloads)
    for at, pin in enumerate(holding.pins):
        if pin.release and at < len(lock.pins):  # the others are local files
            scope = pin.release.project.rpartition("/")[0]
            registry = registries.get(scope) or registries.get("")
            pin = pin._replace(
                urls=pin.urls or ((registry,) if registry else ()),
                unhashed=not pin.integrity and (kind == "yarn.lock" or pin.release in downloads),
            )
        yield pin


def _registries(lockfile: Path, kind: str) -> dict[str, str]:
    """By scope, and the project's own default under "". The user's default may be any proxy.

    Yarn reads no other installer's settings since version 2, and no other reads its own.
    """
    is_yarns = kind == "yarn.lock" and is_yaml(as_node_decodes(read_bytes(lockfile)))
    found: dict[str, object] = {}
    for name, path in os.environ.items():
        if name.lower() == "npm_config_userconfig" and not is_yarns:
            found |= _npmrc_registries(Path(os.path.expanduser(path)))
    home, project = Path(os.path.expanduser("~")), Path(os.path.abspath(lockfile.parent))
    for folder in (home, *reversed(project.parents), project):
        found.pop("", None)
        if is_yarns:
            found |= _yarns_registries(settings(folder / ".yarnrc.yml"))
        elif folder in (home, project) or os.path.isfile(folder / "pnpm-workspace.yaml"):
            found |= _npmrc_registries(folder / ".npmrc")  # npm and pnpm read no other
            pnpm = settings(folder / "pnpm-workspace.yaml") if kind == "pnpm-lock.yaml" else {}
            for scope, url in text_map(pnpm.get("registries")).items():
                found["" if scope == "default" else scope] = url
    return {scope: url for scope, url in found.items() if isinstance(url, str)}


def _yarns_registries(yarn: dict[str, Any]) -> dict[str, str]:
    scopes = yarn.get("npmScopes")
    tables = {f"@{k}": v for k, v in scopes.items()} if isinstance(scopes, dict) else {}
    return {
        scope: _YARN_VARIABLE.sub(lambda it: os.getenv(it[1]) or it[2] or "", url)
        for scope, table in (tables | {"": yarn}).items()
        if (url := text_map(table).get("npmRegistryServer"))
    }


def _npmrc_registries(path: Path) -> dict[str, object]:
    with suppress(*READ_ERRORS):
        return {
            named[1] or "": url
            for key, url in read_npmrc(path, os.environ).items()
            if (named := re.fullmatch(r"(?:(@[^:]+):)?registry", key))
        }
    return {}


def _lost(path: Path, kind: str, lock: Lock) -> set[str]:
    """The names that a cut may have taken from a lockfile that is still valid."""
    if not (kind == "yarn.lock" or (kind == "pnpm-lock.yaml" and not lock.names)):
        return set()
    folder = Path(os.path.abspath(path.parent))
    project = NpmProject(folder)
    own = {str(settings(each / "package.json").get("name")) for each in project.members}
    if kind != "yarn.lock" or project.root != folder:
        project.members = [folder]  # the others may have lockfiles of their own
    wanted = {name for name, _ in project.wants()} if path.name == kind else set()
    # Entries are sorted, so a cut loses the last names. Others may be missing for good reasons.
    last = f"{lock.names[-1]}@" if lock.names else ""
    return {it for it in (wanted | lock.needs).difference(own, lock.names) if f"{it}@" > last}


def package_json(path: Path) -> Reading:
    return _manifest(path, parse_manifest(read_bytes(path)))


def workspace_settings(path: Path) -> Reading:
    """pnpm-workspace.yaml or .yarnrc.yml, which have catalogs and overrides."""
    for document in yaml_documents(as_node_decodes(read_bytes(path))):
        yield from _manifest(path, document)


def _needs(document: dict[str, Any]) -> list[tuple[str, str]]:
    *installed, peers = (text_map(document.get(kind)) for kind in _NEEDS)
    specs = [item for each in installed for item in each.items()]
    # A peer is met by the folder that the package depends on under that name.
    folders = {name for name, spec in specs if SOURCE_TREE.match(spec)}
    specs += (item for item in peers.items() if item[0] not in folders)
    for table in (document, document.get("pnpm"), document.get("workspaces")):
        if isinstance(table, dict):
            for key in ("overrides", "resolutions", "catalog", "catalogs"):
                specs += _overrides(table.get(key))
            specs += config_dependencies(table)
            for extension in (table.get("packageExtensions") or {}).values():
                specs += (it for kind in _NEEDS for it in text_map(extension.get(kind)).items())
    if manager := NAME_AT.fullmatch(str(document.get("packageManager")).partition("+")[0]):
        specs.append((manager[1], manager[2]))
    return [_unpatched(*it) for it in specs if it[1] != "-"]  # by which pnpm drops one


def _unpatched(name: str, spec: str) -> tuple[str, str]:
    """Yarn's patch:NAME@SPEC#FILE needs what it patches, and its npm:RANGE is that range."""
    while spec.startswith("patch:") and (
        inner := NAME_AT.fullmatch(unquote(spec[6:_MAX_KEY].partition("#")[0]))
    ):
        name, spec = inner[1], inner[2].partition("::")[0]
    return name, spec[4:] if re.fullmatch(r"npm:(v?\d+\.|[\^~<>=*])[^@]*", spec) else spec


def _manifest(path: Path, document: dict[str, Any]) -> Reading:
    """Its exact versions and tarballs. A range counts as its project."""
    workspace = workspace_versions(path.parent)
    specs = [each for each in _needs(document) if not is_linked(*each, workspace)]
    found, projects = PinCollector(), []
    for name, spec in (aliased(*each) for each in specs):
        if tarball := local_tarball(spec):
            yield Reference(path.parent / os.path.expanduser(tarball))
        elif semver.clean(spec):
            found.add(name, spec)
        elif spec.startswith(("https://", "http://")):
            found.add(name, "", spec)
        elif ":" not in spec and "/" not in spec:
            projects.append(Pin(Target("npm", name)))
    lock = found.lock()
    pins = tuple(dict.fromkeys([*lock.pins, *projects]))
    yield Holding(path, pins, f"choose another version of {{name}} in {path.name}")
    # A lockfile says which release is at an address.
    if not any(
        (folder / it).exists() for folder in path.absolute().parents for it in holdings.LOCKFILES
    ):
        yield from (Unread(path, cause) for cause in lock.unknown)


def _overrides(table: object, parent: str = "") -> Iterator[tuple[str, str]]:
    """A key ends in the name that it is about, as `a>b@1`, `**/@scope/b` and `b` do."""
    for key, value in table.items() if isinstance(table, dict) else ():
        named = _OVERRIDDEN.search(re.split(r"(?<=\w)>", str(key))[-1][-_MAX_KEY:])
        name = named[1] if named else parent
        if not isinstance(value, str):
            yield from _overrides(value, name)
        elif name:
            yield name, value
