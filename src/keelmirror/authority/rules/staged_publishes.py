"""Keeping a long publish's ops in the catalog, so that any leader can finish it.

They are saved before its first file, and cleared after its last.
"""

import logging
from collections.abc import AsyncIterator, Sequence
from itertools import count

import msgspec

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Add, Edit, Objection, Step, step_of
from keelmirror.catalog.view import View
from keelmirror.node.private_names import opened, sealed, secrets_of
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import Packed
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.writes import AnyOp, Publish, PublishBeside, PublishManifest

log = logging.getLogger(__name__)

STAGED = "staged publishes"  # settings, by a reservation's name and a number: a _Part, or nothing
PART_BYTES = 512 << 10

_decode_op = msgspec.msgpack.Decoder(Publish | PublishManifest | PublishBeside).decode


class _Part(Packed, frozen=True):
    who: str  # sealed, if names are private
    write: bytes
    ops: list[bytes]


async def staging(
    plan: Overlay, name: str, who: str, write: bytes, ops: Sequence[AnyOp], pace: TimeSlicer
) -> AsyncIterator[Step]:
    """Each step is for a version of its own."""
    who, numbers, part, size = sealed(plan.secrets, Grant(who, ())).name, count(), [], 0
    del plan  # it would keep a version of the catalog open
    for position, op in enumerate(ops, 1):
        part.append(encode(op))
        if (size := size + len(part[-1])) >= PART_BYTES or position == len(ops):
            yield _saving(f"{name} {next(numbers)}", encode(_Part(who, write, part)))
            part, size = [], 0
        if pace.due():
            await pace.rest()


def _saving(name: str, value: bytes) -> Step:
    return Edit(lambda plan: plan.put_setting(STAGED, name, value))


def is_staged(plan: Overlay, name: str) -> bool:
    return bool(plan.setting(STAGED, f"{name} 0"))


def names(view: View) -> set[str]:
    return {name.split()[0] for name, value in view.settings(STAGED).items() if value}


async def read(view: View, name: str) -> tuple[str, bytes, list[Step]]:
    """Whose it is, its ticket's id, and its steps. They have passed every check."""
    pace, steps, part = TimeSlicer(), list[Step](), _Part("", b"", [])
    anything, numbers = Grant("", ("publish", "revoke", "admin")), count()
    while value := view.setting(STAGED, f"{name} {next(numbers)}"):
        part = decode(value, _Part)
        for op in part.ops:
            try:
                step = step_of(_decode_op(op), anything, ())
            except (Objection, msgspec.DecodeError) as error:  # another release has staged it
                log.error("cannot finish a part of an interrupted publish: %s", error)
            else:
                assert isinstance(step, Add)
                steps.append(step._replace(passed=True))
            if pace.due():
                await pace.rest()
    return opened(secrets_of(view), Grant(part.who, ())).name, part.write, steps


def clear(plan: Overlay, name: str) -> None:
    numbers = count()
    while plan.setting(STAGED, each := f"{name} {next(numbers)}"):
        plan.put_setting(STAGED, each, b"")
