"""Finding where a registry's own address ends, and a name that has slashes begins."""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from urllib.parse import SplitResult, unquote, urlsplit

from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.registry.interface import Exchange, Problem

_MAX_DEPTH = 30

Locate = Callable[[Sequence[str]], Target | None]


async def subject_of(exchange: Exchange, locate: Locate, start: str = "") -> Target:
    """What the route's part `path` names. It has `start` before it where the ecosystem is sure.

    What comes before the name is left as the part `index`.
    """
    path, base = exchange.parts["path"], urlsplit(exchange.base)
    if exchange.sure:
        starts = [start]
    else:
        named = (urlsplit(it) for it in await exchange.sources())
        here = (it for it in named if (it.hostname, _port(it)) == (base.hostname, _port(base)))
        starts = [re.sub("/+", "/", f"/{unquote(it.path)}/")[1:] for it in here]
    if starts := [it for it in starts if path.startswith(it)]:
        exchange.parts["index"] = max(starts, key=len)
        if found := locate(path.removeprefix(exchange.parts["index"]).split("/")):
            return found
    elif not exchange.sure:
        # No upstream may hear of these guesses, one of which may hold a private name.
        parts = path.split("/")
        cuts = range(len(parts))[-_MAX_DEPTH:]
        guesses = [(at, it) for at in cuts if (it := locate(parts[at:]))]
        files = [it for _, it in guesses]  # a deleted one is still known
        refusals = await exchange.client.verdicts(files, installed=True) if files else []
        unknown = {it.position for it in refusals if it.state == "unlisted"}
        for position, (at, found) in enumerate(guesses):
            if position not in unknown:
                exchange.parts["index"], exchange.guessed = "/".join(parts[:at]), True
                return found
    raise Problem(404, f"the catalog has nothing at {path}")


def _port(url: SplitResult) -> int | None:
    with suppress(ValueError):
        return url.port or (443 if url.scheme == "https" else 80)
    return None
