"""Asking for a name's move to the upstream that a lockfile means, before its file is fetched.

An install from a lockfile asks for no listing. It would have the default upstream's file of that
name admitted, after which the name cannot move.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from keelmirror.agent.base.addresses import address_of, is_below
from keelmirror.agent.indexes.comparison import known_of
from keelmirror.client.client import Client
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.pins import UNKNOWN_REGISTRY, Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.run.sources import configured_sources
from keelmirror.toolchains.installers.installer import Invocation
from keelmirror.toolchains.search import search
from keelmirror.verify.leaves import Entry, Leaf, Project, State
from keelmirror.verify.seals import UpstreamAddress


async def move_locked_names(client: Client, holdings: Sequence[Holding], call: Invocation) -> None:
    pins = [pin for it in holdings for pin in it.pins if _is_locked(pin)]
    upstreams = await client.upstream.addresses() if pins else []
    if not any(it.source for it in upstreams):
        return
    configured = await asyncio.to_thread(lambda: [f"{it}/" for it in configured_sources(call)])
    meant: dict[Target, tuple[Pin, str]] = {}
    public: list[Target] = []
    for pin in pins:
        assert pin.release
        ours = [it for it in upstreams if it.ecosystem == pin.release.ecosystem]
        urls = [it for it in pin.urls if it != UNKNOWN_REGISTRY]
        if source := _source_at(urls or configured, ours):
            meant[pin.release] = pin, source
        elif is_at_default(pin.release, urls or configured, ours):
            public.append(pin.release)
    client.upstream.note_asked_at_default(public)
    found = await client.lookup(list(meant), from_upstream=False) if meant else []
    moving: dict[str, list[Target]] = {}
    for (release, (pin, source)), leaves in zip(meant.items(), found, strict=True):
        if await _is_another(client, pin, leaves):
            moving.setdefault(source, []).append(release.whole)
    for source, projects in moving.items():
        await client.upstream.revalidate(projects, source)


def is_at_default(release: Target, urls: Sequence[str], upstreams: list[UpstreamAddress]) -> bool:
    hosts = {address_of(it)[0] for it in urls}
    is_public = any(name in ecosystem(release.ecosystem).public_hosts for name, _ in hosts)
    ours = [it for it in upstreams if it.ecosystem == release.ecosystem]
    is_beside = any(address_of(it.url)[0] in hosts for it in ours if not it.source)
    return is_public or (is_beside and not _source_at(urls, ours))


async def move_names_of(client: Client, request: InstallRequest, lockfiles: Sequence[Path]) -> None:
    """For `keel install`, which runs no installer."""
    call = Invocation("keel", Path(), (), request.folder, request.env)
    with suppress(KeelError):  # the install will say why
        await move_locked_names(client, (await asyncio.to_thread(search, lockfiles)).holdings, call)


def _is_locked(pin: Pin) -> bool:
    is_remote = pin.release and not (pin.local or pin.installed)
    return bool(is_remote and (pin.urls or pin.digests or pin.integrity))


def _source_at(urls: Sequence[str], upstreams: list[UpstreamAddress]) -> str:
    """A named upstream that one of these is below, or else beside, as a Python index's files."""
    for address in map(address_of, urls):
        beside = [it for it in upstreams if address_of(it.url)[0] == address[0]]
        below = [it for it in beside if is_below(address, it.url)]
        if beside and (source := max(below or beside, key=lambda it: len(it.url)).source):
            return source
    return ""


async def _is_another(client: Client, pin: Pin, leaves: list[Leaf]) -> bool:
    """Whether the default upstream has the name, and neither this file nor an admitted one."""
    project = next((it for it in leaves if type(it) is Project), None)
    if not (project and project.upstream) or project.source:
        return False
    if any(type(it) is Entry and it.state is State.ALLOWED for it in leaves):
        return False
    return not (await known_of(client, replace(project, document=None), leaves)).locked_by([pin])
