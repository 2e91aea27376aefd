"""Asking intake, just before pruned copies are freed, whether their upstream still has them."""

import logging

import msgspec

from keelmirror.ecosystems.targets import Target
from keelmirror.node.monitor import listed
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.verify.leaves import Entry
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.queries import (
    MAX_ENCODED,
    MAX_PRESENT,
    QUERY,
    QUERY_SECONDS,
    STALLED,
    STILL_COMPARING,
    STILL_PRESENT,
    UpstreamQuery,
    UpstreamReply,
)

log = logging.getLogger(__name__)


async def are_upstream(
    signed_catalog: SignedCatalog, caller: Caller, files: list[Entry]
) -> dict[Entry, bool]:
    """For files of one project. Those of which it is not known are left out."""
    found = dict[Entry, bool]()
    if not (intakes := listed(signed_catalog, "intake")):
        return dict.fromkeys(files, False)
    for at in range(0, len(files), MAX_PRESENT):
        names = {it: str(Target.of(it)) for it in files[at : at + MAX_PRESENT]}
        query = UpstreamQuery(files[0].ecosystem, STILL_PRESENT, [*names.values()])
        for intake in intakes:
            if (reply := await _ask(caller, intake.url, query)).body:
                present = msgspec.json.decode(reply.body, type=set[str])
                found |= {file: name in present for file, name in names.items()}
                break
            log.warning("%s is not freed yet: %s", query.subjects[0], reply.trouble)
    return found


async def _ask(caller: Caller, url: str, query: UpstreamQuery) -> UpstreamReply:
    reply = UpstreamReply(STILL_COMPARING)
    try:
        while reply.body == STILL_COMPARING or reply.trouble == STALLED:
            reply = await caller.call(
                url, QUERY, query, UpstreamReply, patience=QUERY_SECONDS + 1, limit=MAX_ENCODED
            )
    except NODE_FAILURES as error:
        return UpstreamReply(None, f"intake does not answer: {describe(error)}")
    return reply
