"""The certificates that a caller would trust without keel, for connections in its name."""

import asyncio
import os
import ssl
from contextlib import suppress
from functools import lru_cache

from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.toolchains.installers.installer import own_value


async def trusted_by(caller: ProxyCaller | None) -> ssl.SSLContext:
    """The system's, and those in each variable where the baseline has put a bundle of its own."""
    env = caller.env if caller else {}
    places = {own_value(env, name) for name, it in env.items() if it.endswith(".pem")}
    places.update((own_value(env, "SSL_CERT_DIR") or "").split(os.pathsep))
    found = sorted((it, os.stat(it).st_mtime_ns) for it in places if it and os.path.exists(it))
    return await asyncio.to_thread(_context, tuple(found))


@lru_cache(maxsize=16)
def _context(places: tuple[tuple[str, int], ...]) -> ssl.SSLContext:
    """Each comes with the time of its last change."""
    context = ssl.create_default_context()
    for place, _ in places:
        with suppress(OSError):  # the caller cannot use it either
            context.load_verify_locations(*((None, place) if os.path.isdir(place) else (place,)))
    return context
