"""The indexes that KEEL_PLACEHOLDERS calls empty, for which the catalog stands in.

Some machines name an empty registry, so that nothing installs without keel. A team's index that has
lost its storage gives the same answers, so only this setting tells the two apart.
"""

from keelmirror.agent.base.addresses import address_of
from keelmirror.agent.base.callers import CALLER
from keelmirror.config import placeholder_origins


def is_at_placeholder(url: str) -> bool:
    origins = placeholder_origins(caller.env) if (caller := CALLER.get()) else []
    return any(address_of(it)[0] == address_of(url)[0] for it in origins)
