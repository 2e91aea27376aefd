"""The configuration of a command that asks the nodes, whichever those are by now."""

import uvloop

from keelmirror.client.writer.roster import BRIEF_SECONDS, Current, current
from keelmirror.config import Purpose, load_client_config


def current_config(to: Purpose, timeout: float) -> Current:
    return uvloop.run(current(load_client_config(to=to), min(timeout / 4, BRIEF_SECONDS)))
