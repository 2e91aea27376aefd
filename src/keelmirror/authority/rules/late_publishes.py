"""What was published after a command started. A revocation of all of a project's versions leaves
that out, or else an attempt that is sent again would destroy the release that fixes the project.
"""

from keelmirror.authority.rules.overlay import Files
from keelmirror.authority.rules.steps import Objection
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import KEY_BYTES, AuditEvent, decode_leaves
from keelmirror.verify.records import decode_delta
from keelmirror.wire.writes import NOTHING_SEEN

Published = set[bytes | str]  # as the audit log names files: by key, or by name if they share one


async def published_after(view: View, seen: int, pace: TimeSlicer) -> Published:
    found: Published = set()
    for version in range(seen + 1, view.version + 1):
        if seen == NOTHING_SEEN or (delta := view.delta(version)) is None:
            raise Objection(
                "rejected", "the leader cannot tell what was published meanwhile: run this again"
            )
        for _, value in decode_delta(delta):
            for leaf in decode_leaves(value):
                if type(leaf) is AuditEvent and leaf.action == "publish":
                    starts = range(0, len(leaf.keys), KEY_BYTES)
                    found.update(leaf.subjects, (leaf.keys[at : at + KEY_BYTES] for at in starts))
            if pace.due():
                await pace.rest()
    return found


def split(files: Files, late: Published) -> tuple[Files, list[str]]:
    """The files that are not late, and the versions that have no such file."""
    if not late:
        return files, []
    early = [(key, it) for key, it in files if late.isdisjoint((key, str(Target.of(it))))]
    kept = {Target.of(it).release.prefix for _, it in early}
    versions = dict.fromkeys(Target.of(it).release for _, it in files)
    return early, [str(it) for it in versions if it.prefix not in kept]
