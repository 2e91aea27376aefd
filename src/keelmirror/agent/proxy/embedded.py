"""Meeting a Python installer that keel does not know, and that is no pip."""

import asyncio

from aiohttp import web

from keelmirror.agent.base.addresses import address_of, is_below
from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.agent.registry.exchange import url_of
from keelmirror.toolchains.pypi.installers.embedded import asks_an_index


async def note_index_request(request: web.Request, caller: ProxyCaller) -> None:
    """An option or a variable may name any kind of registry, but this request says which."""
    if caller.wants_only_packages:
        return
    caller.embeds_installer = False
    if asks_an_index(request.headers.get("Accept", "")):
        address = address_of(f"{url_of(request)}/")
        named = await asyncio.to_thread(lambda: caller.indexes)
        caller.embeds_installer = any(is_below(address, it) for it in named)
