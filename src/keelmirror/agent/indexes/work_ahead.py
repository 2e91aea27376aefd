"""What work ahead of an installer may have admitted.

An admission ties a name to its upstream. So where the installer may mean another index's package,
only its own request admits a file, after the comparison.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence

from keelmirror.agent.base.addresses import address_of
from keelmirror.client.client import Client
from keelmirror.client.upstream import CONDITIONS, MAY_ADMIT
from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.pins import UNKNOWN_REGISTRY, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.install.conditions import of_pins

_PUBLIC = {host for it in ECOSYSTEMS.values() for host in (*it.public_hosts, *it.portal_hosts)}


def limit_admissions(
    client: Client,
    sources: Callable[[], Awaitable[Iterable[str]]],
    placeholders: Sequence[str],
    pins: Iterable[Pin] = (),
) -> None:
    """For the rest of this task. `sources` is called only once a file has to be admitted."""
    locked: dict[Target, list[str]] = {}
    by_project: dict[Target, list[Pin]] = {}
    named: list[Iterable[str]] = []
    reading = asyncio.Lock()

    async def among(targets: Sequence[Target]) -> set[Target]:
        async with reading:
            if not named:
                named.append([*await sources()])
                for pin in pins:
                    if pin.release:
                        by_project.setdefault(pin.release.whole, []).append(pin)
                    if pin.release and (urls := [it for it in pin.urls if it != UNKNOWN_REGISTRY]):
                        locked.setdefault(pin.release.whole, []).extend(urls)
        known = [*placeholders, *(it.url for it in await client.upstream.addresses())]
        hosts = {address_of(it)[0] for it in known}

        def is_known(url: str) -> bool:
            name, port = address_of(url)[0]
            name = name.rstrip(".")  # which keel adds for Go, since that has no proxy for loopback
            return (name, port) in hosts or name in _PUBLIC

        are_known = all(map(is_known, named[0]))
        return {
            it
            for it in targets
            if (all(map(is_known, locked[it.whole])) if it.whole in locked else are_known)
        }

    MAY_ADMIT.set(among)
    CONDITIONS.set(lambda it: of_pins(by_project.get(it.whole, ()), it))
