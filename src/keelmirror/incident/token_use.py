"""What a token has lately been used for."""

import time
from typing import NamedTuple
from urllib.parse import urlencode

from keelmirror.client.writer.roster import current
from keelmirror.config import ClientConfig
from keelmirror.errors import KeelError
from keelmirror.incident.queries import read_log
from keelmirror.node.health import DAY, STRAGGLER_SECONDS, take_census
from keelmirror.wire.census import TOKEN_CENSUS
from keelmirror.wire.incidents import LogAsk

MOST_CHANGES = 1000


class TokenUse(NamedTuple):
    machines: int
    silent_mirrors: int
    changes: int | None  # if the log could be read


async def last_days_use(config: ClientConfig, name: str, timeout: float) -> TokenUse:
    """A stolen token must not wait for it, so only a mirror's first answer is given `timeout`."""
    config = (await current(config)).config
    mirrors, path = [it.url for it in config.mirrors], f"{TOKEN_CENSUS}?{urlencode({'name': name})}"
    census, answers = await take_census(config, mirrors, path, timeout)
    ask = LogAsk(
        who=name, since=int(time.time()) - DAY, limit=MOST_CHANGES, subjects=0, ages=(True, False)
    )
    try:
        changes = len((await read_log(config, ask, STRAGGLER_SECONDS))[1].events)
    except KeelError:
        changes = None
    return TokenUse(census.counts().get(name, 0), len(mirrors) - answers, changes)
