"""Placing and ending a person's hold, as a write with the viewer's own token."""

from typing import Literal

import msgspec

from keelmirror.catalog.view import View
from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.linked import is_tag, tagged
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, UsageError
from keelmirror.incident.results import DONE, RESULTS, results
from keelmirror.node.series import project_leaves
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.node.spellings import other_spellings
from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import own_key
from keelmirror.verify.seals import INTAKE_SETTINGS, Announcement
from keelmirror.wire.messages import decode
from keelmirror.wire.writes import Reason, Stop

WRITE_SECONDS = 15
_DONE = "done", "by_name", "unlisted_by_name"
_SHOWN_FIRST = "overtaken", "blocked", "awaiting", *_DONE, "unheld", "unlisted"  # of several builds


class HoldRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    action: Literal["hold", "release"]  # what cannot be undone takes `keel revoke`
    target: str
    reason: Reason
    seen: Count  # the version that the page showed. What was decided since then is not undone


def read_request(body: bytes) -> HoldRequest:
    try:
        asked = msgspec.json.decode(body, type=HoldRequest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UsageError(f"cannot read the request: {error}") from None
    if not asked.reason.strip():
        raise UsageError("give a reason")
    return asked


async def save_hold(
    config: ClientConfig, signed_catalog: SignedCatalog, asked: HoldRequest
) -> dict[str, object]:
    targets = [target := parse_target(asked.target)]
    async with Writer(config, WRITE_SECONDS) as writer:
        if target.is_series:
            leaves = await project_leaves(await _current_view(writer, signed_catalog), target)
            targets = target.with_builds(leaves, stopping=asked.action == "hold")
        elif is_tag(target):
            leaves = (await _current_view(writer, signed_catalog)).at(
                own_key(target.release.prefix)
            )
            targets = [tagged(target, leaves) or target]
        ops = _stops(signed_catalog.view(), asked, targets)
        outcome = await writer.write(ops, partial=True)
    result = min(results(ops, outcome), key=_SHOWN_FIRST.index)
    if result == "blocked" and asked.action == "release" and len(outcome.unheld) < len(ops):
        return {"done": True, "result": f"its hold has ended, but it is {RESULTS[result]}"}
    said = RESULTS[result].format(DONE[asked.action])
    if asked.action == "hold" and (others := other_spellings(signed_catalog.view(), target)):
        names = " or ".join(map(str, others))
        return {"done": False, "result": f"{said}. This does not hold {names}"}
    return {"done": result in _DONE, "result": said}


async def _current_view(writer: Writer, signed_catalog: SignedCatalog) -> View:
    """One that lacks no build which has been published."""
    version = (await writer.write([], preview=True)).version
    await signed_catalog.briefly(WRITE_SECONDS, version=version)
    if (view := signed_catalog.view()).version < version:
        raise KeelError("nothing was changed: this replica is behind the others, so use another")
    return view


def _stops(view: View, asked: HoldRequest, targets: list[Target]) -> list[Stop]:
    intakes = (decode(it, Announcement) for it in view.settings(INTAKE_SETTINGS).values())
    upstreams = {it.ecosystem for said in intakes for it in said.upstreams}
    reason, seen = asked.reason.strip(), min(asked.seen, view.version)
    return [
        Stop(asked.action, str(it), reason, even_unknown=it.ecosystem in upstreams, seen=seen)
        for it in targets
    ]
