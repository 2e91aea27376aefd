"""Keeping a package that was meant for the agent from being published somewhere else.

Only a launcher can send `npm publish` to the agent. An npm without one turns to its default
registry, which may be the public one. Its title hides whether an option has asked for that.
"""

import asyncio

from keelmirror.agent.base.callers import ProxyCaller
from keelmirror.errors import Refused
from keelmirror.run.installers import PUBLIC_REGISTRIES
from keelmirror.toolchains.installers.installer import authority, unsafe


async def is_stray_upload(caller: ProxyCaller, host: str, port: int) -> bool:
    if not (caller.process and caller.env):
        return False
    call = caller.process.call
    if [call.name, *call.arguments[:1]] != ["npm", "publish"] or caller.launched_verb == "publish":
        return False
    defaults = await asyncio.to_thread(lambda: caller.defaults)
    return host in PUBLIC_REGISTRIES or f"{host}:{port}" in map(authority, defaults)


def stray_upload(origin: str) -> Refused:
    return unsafe(
        f"publishing to {origin}",
        "this npm was started past its shim, so the package may have been meant for the agent",
        "put `keel run --` right in front of npm, and add `--registry` to publish there",
    )
