"""What `keel check` reads of an npm project: its lockfiles, package.json and workspace settings."""

import os
import re
from base64 import b64encode
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.cargo.names import release_of as crate_release
from keelmirror.ecosystems.documents import yaml_documents
from keelmirror.ecosystems.npm.document import text_map
from keelmirror.ecosystems.pins import (
    UNKNOWN_REGISTRY,
    Holding,
    Pin,
    Reader,
    Reading,
    Reference,
    Skipped,
    Unread,
    as_node_decodes,
    read_bytes,
)
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.npm.scan import holdings, known_settings
from keelmirror.toolchains.npm.scan.lockfiles import TOOLS, Lock, PinCollector
from keelmirror.toolchains.npm.scan.origins import Registries, registries
from keelmirror.toolchains.npm.scan.pnpm_lock import NAME_AT
from keelmirror.toolchains.npm.scan.project import (
    NpmProject,
    config_dependencies,
    parse_manifest,
    settings,
)
from keelmirror.toolchains.npm.scan.specs import SOURCE_TREE, aliased, local_tarball
from keelmirror.toolchains.npm.scan.workspaces import is_linked, workspace_versions
from keelmirror.toolchains.scan.known import unknown, unknown_settings

_NEEDS = ("dependencies", "devDependencies", "optionalDependencies", "peerDependencies")
_OVERRIDDEN = re.compile(r"(?<!\w)((?:@[\w.-]+/)?\w[\w.-]*+)(@[^/]*+)?$")
_TABLES = ("catalog", "catalogs", "overrides", "packageExtensions", "configDependencies")
_ANCHOR = re.compile(r"[:-] ++&\w")
_JSR = re.compile(r"jsr:(?:(@[^/@]++/[^/@]++)@?)?(.*)")
_MAX_KEY = 600


def _lockfile(kind: str, path: Path) -> Reading:
    holding, lock = holdings.locked(path, kind)
    known = registries(path, kind)
    yield holding._replace(pins=tuple(_with_origins(holding, lock, kind, known)))
    for prefix in sorted(lock.unsure.difference(known)):
        yield Unread(path, unknown("the protocol or the registry", prefix))
    yield from (Skipped(path, cause) for cause in lock.skipped)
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


def _with_origins(holding: Holding, lock: Lock, kind: str, known: Registries) -> Iterator[Pin]:
    """Says where the entries without an address come from, and which have no hash of their file."""
    downloads = set(lock.downloads)
    for at, pin in enumerate(holding.pins):
        if pin.release in lock.bundled and pin == Pin(pin.release):
            # No installer asks a registry for it, so its name may be private.
            yield pin._replace(urls=(UNKNOWN_REGISTRY,), installed=True, unhashed=True)
        elif pin.release and at < len(lock.pins):  # the others are no registry's tarballs
            scope = pin.release.project.rpartition("/")[0]
            registry = known.get(scope) or known.get("")
            if prefix := lock.prefixes.get(pin.release):
                registry = known.get(prefix, UNKNOWN_REGISTRY)
            pin = pin._replace(
                urls=pin.urls or ((registry,) if registry else ()),
                unhashed=not pin.integrity and (kind == "yarn.lock" or pin.release in downloads),
            )
            yield from (pin._replace(integrity=it) for it in accepted_hashes(pin.integrity))
        else:
            yield pin


def accepted_hashes(integrity: str) -> list[str]:
    """An installer takes a file with any hash of the strongest kind. Yarn 1 has SHA-1 in hex."""
    if re.fullmatch("[0-9a-f]{40}", integrity):
        return [f"sha1-{b64encode(bytes.fromhex(integrity)).decode()}"]
    for kind in ("sha512-", "sha384-", "sha256-", "sha1-"):
        if found := [it for it in integrity.split() if it.startswith(kind)]:
            return found
    return [integrity]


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


def pnpm_settings(path: Path) -> Reading:
    """pnpm-workspace.yaml or a file that it includes, which have catalogs and overrides."""
    for document in yaml_documents(text := as_node_decodes(read_bytes(path))):
        yield from _settings(path, text, document, known_settings.PNPM)
        for source in map(str, document.get("include") or ()):
            if source.startswith("."):
                yield Reference(path.parent / source, pnpm_settings)
            else:
                yield Skipped(
                    path, f"the settings that it takes from {source[:200]!r} are not read"
                )


def yarn_settings(path: Path) -> Reading:
    for document in yaml_documents(text := as_node_decodes(read_bytes(path))):
        yield from _settings(path, text, document, known_settings.YARN)


def _settings(path: Path, text: str, document: dict[str, Any], known: frozenset[str]) -> Reading:
    """People make up a key to hold YAML's anchors, which count where they are used."""
    yield from _manifest(path, document)
    for key in _TABLES:
        if not isinstance(document.get(key) or {}, dict):
            yield Unread(path, f"its {key} is no table")
    sections = (it for it in re.split(r"\n(?=[^\s#-])", text) if _ANCHOR.search(it))
    holders = {it.partition(":")[0].strip("\"'") for it in sections}
    yield from (Unread(path, it) for it in unknown_settings(document, known | holders))


def plug_and_play(path: Path) -> Reading:
    """A map to packages that lie in a cache, which only its lockfile tells."""
    if not any(path.with_name(it).exists() for it in holdings.LOCKFILES):
        yield Unread(path, "keel does not read it, and its lockfile is not beside it")


def _needs(document: dict[str, Any]) -> list[tuple[str, str]]:
    *installed, peers = (text_map(document.get(kind)) for kind in _NEEDS)
    specs = [item for each in installed for item in each.items()]
    # A peer is met by the folder that the package depends on under that name.
    folders = {name for name, spec in specs if SOURCE_TREE.match(spec)}
    specs += (item for item in peers.items() if item[0] not in folders)
    configs = document.get("packageConfigs") or ()  # pnpm's settings for single projects
    configs = configs.values() if isinstance(configs, dict) else configs
    for table in (document, document.get("pnpm"), document.get("workspaces"), *configs):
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
    if jsr := _JSR.fullmatch(spec):  # which is served as an npm package of the scope @jsr
        return f"@jsr/{(jsr[1] or name).lstrip('@').replace('/', '__')}", jsr[2]
    return name, spec[4:] if re.fullmatch(r"npm:(v?\d+\.|[\^~<>=*])[^@]*", spec) else spec


def _manifest(path: Path, document: dict[str, Any]) -> Reading:
    """Its exact versions and tarballs. A range counts as its project."""
    workspace = workspace_versions(path.parent)
    specs = [each for each in _needs(document) if not is_linked(*each, workspace)]
    found, projects = PinCollector(), []
    for name, spec in (aliased(*each) for each in specs):
        protocol, _, rest = spec.partition(":")
        if tarball := local_tarball(spec):
            yield Reference(path.parent / os.path.expanduser(tarball))
        elif semver.clean(spec):
            found.add(name, spec)
        elif spec.startswith(("https://", "http://")):
            found.add(name, "", spec)
        elif ":" not in spec and "/" not in spec:
            projects.append(Pin(Target("npm", name)))
        elif protocol == "crate":
            crate, _, version = rest.partition("@") if rest[:1].isalpha() else (name, "", rest)
            release = crate_release(crate, version.lstrip("="))
            projects.append(Pin(release or Target("cargo", crate.lower())))
        elif rest and protocol not in ("catalog", *TOOLS) and not SOURCE_TREE.match(spec):
            found.unknown.append(unknown("the protocol or the registry", f"{protocol}:"))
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
