"""What became of each target of a revocation, a hold or a release."""

from collections.abc import Sequence

from keelmirror.wire.writes import Outcome, Stop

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
