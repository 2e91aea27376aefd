"""What became of each target of a revocation, a hold or a release."""

from collections.abc import Sequence

from keelmirror.client.writer.stopping import SavedStops
from keelmirror.wire.writes import Outcome, Stop, Unread

DONE = {"revoke": "revoked", "hold": "held", "release": "released"}
RESULTS = {
    "done": "{}",
    "by_name": "{} by name: it has no files here",
    "unlisted_by_name": "not in the catalog; {} by name",
    "unlisted": "not in the catalog; nothing changes",
    "only_held": "not in the catalog; held, and not revoked",
    "unheld": "no hold to end",
    "blocked": "still stopped, wholly or in part",
    "overtaken": "not held: someone has released it since, or a part of it",
    "awaiting": "held until a second person revokes it",
}


_GAPS = {
    "manifest": "its manifest could not be read, so copies with another manifest are not stopped."
    " If it is an image, stop its ID too, {}, and if not, its files",
    "layer": "this layer was not unpacked, so images that have it in another compression are not"
    " stopped. That takes its bytes",
    "prefixes": "images that have this layer in another compression are stopped only in the"
    " repositories that your token may stop. For all, repeat this with a token without prefixes",
    "unknown": "no file here has this digest. If it is a layer's diff ID, the images with that"
    " layer are stopped. If it is an image's index, it could not be read, and its platforms are not"
    " stopped: stop them too, or name it as pkg:oci/REPOSITORY@{}",
}
_STATED = (
    "this layer was not unpacked, so images that have it in another compression are held by the"
    " diff ID that its image states. `keel release {}` ends that"
)


def gaps(saved: SavedStops) -> list[tuple[Unread, str]]:
    """What a stop may have missed, and what to do about it."""
    unread, (found, trouble) = saved.outcome.unread_bytes, saved.sought
    seeking = f". Intake has yet to ask all upstreams for it ({trouble})" * bool(trouble)
    return [
        (it, _STATED.format(" ".join(it.stated)))
        if it.held
        else (it, _GAPS[it.kind].format(it.digest) + seeking * (it.kind == "unknown"))
        for it in unread
        if it.digest not in found
    ]


def results(ops: Sequence[Stop], outcome: Outcome) -> list[str]:
    """What became of each op, as a key of RESULTS."""
    found = ["done"] * len(ops)
    for result in (
        "by_name",
        "unheld",
        "blocked",
        "overtaken",
        "unlisted",
        "awaiting",
        "only_held",
    ):
        for at in getattr(outcome, result):
            found[at] = (
                "unlisted_by_name" if (found[at], result) == ("by_name", "unlisted") else result
            )
    return found
