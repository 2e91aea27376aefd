"""The part of the user's NO_PROXY that a command below the gate keeps."""

from collections.abc import Iterable, Mapping

from keelmirror.run.installers import PUBLIC_REGISTRIES
from keelmirror.toolchains.installers.installer import NO_HOST, authority, own_value
from keelmirror.wire import no_proxy

NO_PROXY = ("no_proxy", "NO_PROXY")


def harmless(env: Mapping[str, str], sources: Iterable[str]) -> dict[str, str]:
    """Changes to a baseline. An entry stays unless it covers the address of a source."""
    changes, sources = {}, [*sources]
    for name in NO_PROXY:
        own = no_proxy.entries(own_value(env, name) or "")
        if kept := [it for it in own if not covering([it], sources)]:
            changes[name] = ",".join([*kept, NO_HOST])
    return changes


def covering(lists: Iterable[str], sources: Iterable[str]) -> str | None:
    """The first entry that exempts one of these sources, or a public registry."""
    hosts = {*map(authority, sources), *(f"{it}:443" for it in PUBLIC_REGISTRIES)}
    entries = (it for it in no_proxy.entries(",".join(lists)) if it != NO_HOST)
    return next((it for it in entries if any(_may_cover(it, host) for host in hosts)), None)


def whole(env: Mapping[str, str]) -> dict[str, str]:
    """The changes that undo `harmless`, and keep what a script has added since."""
    lists = {
        it: no_proxy.entries(f"{own_value(env, it) or ''},{env.get(it, '')}") for it in NO_PROXY
    }
    return {
        name: ",".join(it for it in dict.fromkeys(entries) if it != NO_HOST)
        for name, entries in lists.items()
        if NO_HOST in entries
    }


def _may_cover(entry: str, authority: str) -> bool:
    """Some libraries take an entry for any end of a name, and not only for whole labels."""
    host = authority.rpartition(":")[0]
    return no_proxy.is_exempt(authority, entry) or host.endswith(entry.lower().lstrip("*."))
