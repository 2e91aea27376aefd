"""`keel install --sbom`: what was installed, as CycloneDX JSON."""

import json
import os
import pickle
import shutil
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from keelmirror import __version__
from keelmirror.cli.connecting import run_with_client
from keelmirror.client.bundles import bundled_in
from keelmirror.client.client import Client
from keelmirror.client.endpoints import machine_name
from keelmirror.client.reports import place_of
from keelmirror.ecosystems import may_bundle
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.machine import SUPPORT
from keelmirror.verify.leaves import Entry, FileRole
from keelmirror.wire.incidents import utc

Fields = dict[str, Any]


def write_sbom(options: Fields, reports: Sequence[Fields]) -> None:
    """From each of an install's reports. What installers have added is read from their trees."""
    path, folder = options["sbom"], Path(options["folder"]).resolve()
    has_requirements = bool(options["requirements"])
    files: list[Entry] = [it for report in reports for it in pickle.loads(report["files"])]
    laid = {Target.of(it).release: it.digest for it in files}
    pins = [pin for it in reports for pin in _left_by_commands(it, folder, has_requirements)]
    pins = [it for it in pins if it.release and it.release.version and it.release not in laid]

    async def look_up(client: Client, _: Path) -> tuple[dict[Target, bytes], Mapping[Entry, Any]]:
        await client.locate()
        return await _digests(client, pins), await bundled_in(client, files)

    asks = pins or any(map(may_bundle, files))
    others, inside = run_with_client(look_up, 30) if asks else ({}, {})
    bundled = {Target.of(carrier).release: targets for carrier, targets in inside.items()}
    components = [_component(*it, bundled.get(it[0], ())) for it in (laid | others).items()]
    document = _document(folder, components, not any(it["commands"] for it in reports))
    try:
        Path(path).write_text(json.dumps(document, indent=2) + "\n")
    except OSError as error:
        raise KeelError(f"installed, but cannot write {path}: {error.strerror}") from None


def _left_by_commands(report: Fields, folder: Path, has_requirements: bool) -> Iterator[Pin]:
    """Where an installer makes no tree that can be found, as with Cargo and Go, what it locks."""
    if not report["commands"]:
        return
    from keelmirror.machine.installer import Invocation
    from keelmirror.machine.search import search
    from keelmirror.run.installers import TOOLCHAINS

    for name in ["pypi"] if has_requirements else (*report["handed_over"], *report["laid"]):
        named = (folder / it for it in (*SUPPORT[name].lockfiles, *SUPPORT[name].other_lockfiles))
        if not ((lockfiles := [it for it in named if it.exists()]) or has_requirements):
            continue
        holdings = []
        for argv, _, env, cwd in report["commands"]:
            program = Path(shutil.which(argv[0]) or argv[0])
            word = "pip" if argv[1:3] == ["-m", "pip"] else program.name
            call = Invocation(word, program, argv[1:], Path(cwd), os.environ | env)
            holdings += TOOLCHAINS[name].arrivals(call, lambda _: 0)
        if not holdings and name not in report["laid"]:
            holdings = search(lockfiles[:1]).holdings
        yield from (pin for it in holdings for pin in it.pins)


async def _digests(client: Client, pins: Sequence[Pin]) -> dict[Target, bytes]:
    """Empty where it may have come from several files, or from none that the catalog has."""
    by_release = {it.release: it for it in sorted(pins, key=lambda it: it.digests) if it.release}
    digests = {release: it.digests[0] for release, it in by_release.items() if len(it.digests) == 1}
    asked = [it for it in by_release if it not in digests]
    found = await client.lookup(asked, from_upstream=False) if asked else []
    for release, leaves in zip(asked, found, strict=True):
        entries = [it for it in leaves if type(it) is Entry and release.names(it)]
        origins = SUPPORT[release.ecosystem].finder().origins(by_release[release], entries)
        possible = {it.digest for it in origins if it.role is FileRole.CODE}
        digests[release] = possible.pop() if len(possible) == 1 else b""
    return digests


def _component(release: Target, digest: bytes = b"", bundled: Sequence[Target] = ()) -> Fields:
    fields: Fields = {"type": "library", "name": release.project, "version": release.version}
    fields["purl"] = str(release)
    fields["hashes"] = digest and [{"alg": "SHA-256", "content": digest.hex()}]
    fields["components"] = [_component(it) for it in dict.fromkeys(bundled) if it.project]
    return {name: value for name, value in fields.items() if value}


def _document(folder: Path, components: list[Fields], is_complete: bool) -> Fields:
    place = place_of(machine_name(), folder, os.environ)
    properties = zip(("keel:machine", "keel:folder", "keel:job"), place, strict=True)
    tool = {"type": "application", "name": "keel", "version": __version__}
    components.sort(key=lambda it: it["purl"])
    return {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "serialNumber": uuid.uuid4().urn,
        "version": 1,
        "metadata": {
            "timestamp": utc(time.time()),
            "tools": {"components": [tool]},
            "component": {"type": "application", "bom-ref": "project", "name": Path(place[1]).name},
            "properties": [{"name": name, "value": value} for name, value in properties if value],
        },
        "components": [{"bom-ref": it["purl"]} | it for it in components],
        "compositions": [
            {"aggregate": "complete" if is_complete else "unknown", "assemblies": ["project"]}
        ],
    }
