"""Placing and ending a person's hold, as a write with the viewer's own token."""

from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Literal

import msgspec

from keelmirror.catalog.view import View
from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.client.writer.stopping import SavedStops, save_stops
from keelmirror.client.writer.tags import images_meant
from keelmirror.config import ClientConfig
from keelmirror.ecosystems.linked import is_linked, is_tag, tagged
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, UsageError
from keelmirror.incident.results import DONE, RESULTS, gaps, results
from keelmirror.node.series import project_leaves
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.node.spellings import other_spellings
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import own_key
from keelmirror.verify.records import decode_delta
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
        if is_linked(target) or target.digest:
            ops, saved = await _save_for_image(config, writer, signed_catalog, asked)
        else:
            ops = _stops(signed_catalog.view(), asked, targets)
            saved = SavedStops(await writer.write(ops, partial=True), {})
    if why := saved.unasked.get(0):
        said = f"held, but its platforms may not be: {why}. Hold it again once upstream answers"
        return {"done": False, "result": said}
    outcome = saved.outcome
    result = min(results(ops, outcome), key=_SHOWN_FIRST.index)
    if result == "blocked" and asked.action == "release" and len(outcome.unheld) < len(ops):
        return {"done": True, "result": f"its hold has ended, but it is {RESULTS[result]}"}
    said = RESULTS[result].format(DONE[asked.action])
    for unread, why in gaps(saved):
        return {
            "done": result in _DONE and unread.kind != "manifest",
            "result": f"{said}, but {why}",
        }
    if asked.action == "hold" and (others := other_spellings(signed_catalog.view(), target)):
        names = " or ".join(map(str, others))
        return {"done": False, "result": f"{said}. This does not hold {names}"}
    return {"done": result in _DONE, "result": said}


async def _save_for_image(
    config: ClientConfig, writer: Writer, signed_catalog: SignedCatalog, asked: HoldRequest
) -> tuple[list[Stop], SavedStops]:
    """As `keel hold` does, which has intake read what an upstream's image is made of."""
    target = parse_target(asked.target)
    with TemporaryDirectory(dir=signed_catalog.config.dir) as home:
        if is_tag(target):
            view = await _current_view(writer, signed_catalog)
            if image := tagged(target, view.at(own_key(target.release.prefix))):
                await _refuse_if_moved(view, target, asked.seen)
                target = image
            else:
                async with Client(config, Path(home), timeout=WRITE_SECONDS) as client:
                    (target,) = await images_meant(client, [target], asked.action == "hold")
        ops = _stops(signed_catalog.view(), asked, [target])
        return ops, await save_stops(writer, config, Path(home), ops, preview=False)


async def _refuse_if_moved(view: View, tag: Target, seen: int) -> None:
    """The page names a tag only if it had no image to show."""
    key, pace, version = own_key(tag.release.prefix), TimeSlicer(), view.version
    while 0 < seen < version and (delta := view.delta(version)):
        if any(changed == key for changed, _ in decode_delta(delta)):
            raise UsageError(f"nothing was changed: {tag} has moved since it was shown. Look again")
        version -= 1
        if pace.due():
            await pace.rest()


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
