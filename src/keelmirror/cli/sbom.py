"""`keel install --sbom`: what was installed, as CycloneDX's JSON."""

import json
import os
import pickle
import shutil
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from packaging.licenses import canonicalize_license_expression

from keelmirror import __version__
from keelmirror.cli.connecting import run_with_client
from keelmirror.client.client import Client
from keelmirror.client.reports import job_of
from keelmirror.client.selection.endpoints import machine_name
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.install.trees.formats import LOCKFILES
from keelmirror.install.trees.pypi.environments import held_in
from keelmirror.toolchains import SUPPORT
from keelmirror.toolchains.npm.scan.dependency_graph import add_modules
from keelmirror.toolchains.npm.scan.project import NpmProject
from keelmirror.toolchains.pypi.scan.dependency_graph import add_site
from keelmirror.toolchains.pypi.scan.searched_sites import searched_sites
from keelmirror.toolchains.scan.dependency_graph import DependencyGraph, Described
from keelmirror.toolchains.scan.sbom import SOURCE
from keelmirror.verify.leaves import Entry, FileRole
from keelmirror.wire.incidents import utc

Fields = dict[str, Any]
_PROJECT = "project"  # its `bom-ref`


def write_sbom(options: Fields, reports: Sequence[Fields]) -> None:
    """From each of an install's reports, and from the trees as they are now."""
    path, folder = options["sbom"], Path(options.get("folder", ".")).resolve()
    digests, graph, pins = dict[Target, bytes](), DependencyGraph(), list[Pin]()
    ecosystems, sites = set[str](), set[Path]()
    for report in reports:
        trees, files = pickle.loads(report["contents"])
        digests.update((Target.of(it).release, it.digest) for it in files)
        ecosystems.update(name for name, _ in trees)
        sites.update(it for name, root in trees if name == "pypi" for it in searched_sites(root))
        filled = [Path(it) for it in report["environments"] if os.path.isdir(it)]
        for holding in (it for root in filled for it in held_in(root, ())):
            pins += holding.pins
        ecosystems.update(["pypi"] * bool(filled))
        sites.update(it for root in filled for it in searched_sites(root))
        known = [*LOCKFILES] if options["requirements"] else ["pypi"] * bool(filled)
        for name, holding in _left_by_commands(report, folder, known):
            ecosystems.add(name)
            sites.update([holding.path] * (name == "pypi" and holding.path.is_dir()))
            pins += (it for it in holding.pins if it.release and it.release.version)
    if "npm" in ecosystems:
        add_modules(graph, {folder, *NpmProject(folder).members})
    for site in sorted(sites):
        add_site(graph, site, folder, [*map(Path, options["requirements"])])
    read = {it.ecosystem for it in graph.packages}
    pins = [it for it in pins if it.release not in digests]
    pins = [it for it in pins if it.release and _is_download(it.release, it, graph, read)]
    if pins:
        digests |= run_with_client(lambda it, _: _digests(it, pins), options.get("timeout") or 30)
    is_complete = not any(it["handed_over"] for it in reports) or ecosystems <= read
    try:
        Path(path).write_text(json.dumps(_document(folder, digests, graph, is_complete), indent=2))
    except OSError as error:
        raise KeelError(f"installed, but cannot write {path}: {error.strerror}") from None


def _is_download(release: Target, pin: Pin, graph: DependencyGraph, read: set[str]) -> bool:
    """Where a tree has been read, it says what is there."""
    if release.ecosystem not in read:
        return True
    return bool((it := graph.packages.get(release)) and (it.is_from_registry or pin.digests))


def _left_by_commands(
    report: Fields, folder: Path, known: Sequence[str]
) -> Iterator[tuple[str, Holding]]:
    """Where an installer makes no tree that can be found, as with Cargo and Go, what it locks."""
    if not report["commands"]:
        return
    from keelmirror.run.installers import TOOLCHAINS, installer_named
    from keelmirror.toolchains.installers.installer import Invocation
    from keelmirror.toolchains.search import search

    for name in (it for it in report["handed_over"] if it not in known):
        named = (
            folder / it for it in (*LOCKFILES[name].lockfiles, *LOCKFILES[name].other_lockfiles)
        )
        if not (lockfiles := [it for it in named if it.exists()]):
            continue
        holdings = []
        for argv, _, env, cwd in report["commands"]:
            program = Path(shutil.which(argv[0]) or argv[0])
            word = "pip" if argv[1:3] == ["-m", "pip"] else program.name
            call = Invocation(word, program, argv[1:], Path(cwd), os.environ | env)
            installer = installer_named(word) if name == "pypi" else None
            made = [it for it in installer.destinations(call) if it.is_whole] if installer else []
            toolchain = TOOLCHAINS[name]  # which also guesses at environments, if none is named
            holdings += (
                toolchain.installed_in(made, 0) if made else toolchain.arrivals(call, lambda _: 0)
            )
        yield from ((name, it) for it in holdings or search(lockfiles[:1]).holdings)


async def _digests(client: Client, pins: Sequence[Pin]) -> dict[Target, bytes]:
    """Empty where it may have come from several files, or from none that the catalog has."""
    await client.locate()
    by_release = {it.release: it for it in sorted(pins, key=lambda it: it.digests) if it.release}
    digests = {release: it.digests[0] for release, it in by_release.items() if len(it.digests) == 1}
    asked = [it for it in by_release if it not in digests]
    found = await client.lookup(asked, from_upstream=False) if asked else []
    for release, leaves in zip(asked, found, strict=True):
        entries = [it for it in leaves if type(it) is Entry and release.names(it)]
        origins = SUPPORT[release.ecosystem].finder().origins(by_release[release], entries)
        possible = {it.digest for it in origins if it.role is FileRole.CODE and it.size}
        digests[release] = possible.pop() if len(possible) == 1 else b""
    return digests


def _licenses(stated: Sequence[str]) -> list[Fields]:
    """CycloneDX takes one expression, or else any number of SPDX's ids and other names."""
    found = list[Fields]()
    for text in dict.fromkeys(stated):
        license = {"name": text}
        with suppress(ValueError):
            spdx = canonicalize_license_expression(text)
            if not any(it in spdx for it in (" ", "+", "(", "LicenseRef-")):
                license = {"id": spdx}
            elif len(stated) == 1:
                return [{"expression": spdx}]
        found.append({"license": license})
    return found


def _component(release: Target, ref: str, digest: bytes, described: Described) -> Fields:
    """A folder or a commit has no package URL, which would name a registry's package."""
    fields: Fields = {"type": "library", "bom-ref": ref, "name": release.project}
    fields |= {"version": release.version}
    source = [{"name": SOURCE, "value": release.ecosystem}]
    fields |= {"purl": ref} if ref == str(release) else {"properties": source}
    fields["hashes"] = digest and [{"alg": "SHA-256", "content": digest.hex()}]
    fields["licenses"] = _licenses(described.licenses)
    return {name: value for name, value in fields.items() if value}


def _document(
    folder: Path, digests: Mapping[Target, bytes], graph: DependencyGraph, is_complete: bool
) -> Fields:
    """A tree and the catalog may spell a version differently. The catalog's spelling counts."""
    releases = {it.prefix: it for it in (*graph.packages, *digests)}
    described = {releases[it.prefix]: each for it, each in graph.packages.items()}
    ordered = sorted(releases.values(), key=str)

    def ref_of(release: Target) -> str:
        is_source = release in described and not (
            described[release].is_release or digests.get(release)
        )
        return str(release).replace("pkg:", "source:", 1) if is_source else str(release)

    def depending(ref: str, needs: set[Target]) -> Fields:
        refs = {ref_of(releases[it.prefix]) for it in needs} - {ref}
        return {"ref": ref, "dependsOn": sorted(refs)}

    place = {"machine": machine_name(), "folder": _text(folder), "job": _text(job_of(os.environ))}
    tool = {"type": "application", "name": "keel", "version": __version__}
    # A package without an entry is one whose dependencies are not known.
    dependencies = [depending(_PROJECT, graph.direct)] * (is_complete or bool(graph.direct))
    dependencies += (
        depending(ref_of(it), described[it].needs) for it in ordered if it in described
    )
    return {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "serialNumber": uuid.uuid4().urn,
        "version": 1,
        "metadata": {
            "timestamp": utc(time.time()),
            "tools": {"components": [tool]},
            "component": {"type": "application", "bom-ref": _PROJECT, "name": _text(folder.name)},
            "properties": [{"name": f"keel:{at}", "value": it} for at, it in place.items() if it],
        },
        "components": [
            _component(it, ref_of(it), digests.get(it, b""), described.get(it, Described()))
            for it in ordered
        ],
        "dependencies": dependencies,
        "compositions": [
            {"aggregate": "complete" if is_complete else "unknown", "assemblies": [_PROJECT]}
        ],
    }


def _text(value: object) -> str:
    return str(value).encode(errors="replace").decode()
