"""How far recent writes have got, kept in the catalog so that no leader applies one twice."""

from collections.abc import Sequence

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.verify.leaves import Packed
from keelmirror.wire import writes
from keelmirror.wire.messages import decode, encode

PROGRESS_SETTINGS = "writes"
# Leaves are never deleted, so writes share 4,096. Each write outlasts some 10,000 later ones.
SLOT_DIGITS, SLOT_WRITES = 3, 16
FORGOTTEN = "too many other writes have been saved since its first attempt"


class WriteProgress(Packed, frozen=True):
    write: bytes  # its ticket's id
    taken: int = 0  # ops
    changed: int = 0  # files
    version: int = 0


def could_undo_others(ops: Sequence[writes.AnyOp]) -> bool:
    """If they were applied again. A file is added only once, and a stop says what it has seen."""
    return not any(isinstance(op, writes.Stop) for op in ops) and not all(
        type(op) is writes.Take or (_is_plain_publish(op)) for op in ops
    )


def _is_plain_publish(op: writes.AnyOp) -> bool:
    return type(op) is writes.PublishBeside or (type(op) is writes.Publish and not op.tag)


def read_progress(plan: Overlay, write: bytes) -> WriteProgress:
    return next((it for it in _slot(plan, write) if it.write == write), WriteProgress(write))


def is_forgotten(plan: Overlay, write: bytes, sent_at: int) -> bool:
    """Whether later writes may have pushed an earlier attempt's progress out of its slot."""
    later = [it for it in _slot(plan, write) if it.write != write and it.version > sent_at]
    return len(later) == SLOT_WRITES


def save_progress(plan: Overlay, progress: WriteProgress) -> None:
    others = [it for it in _slot(plan, progress.write) if it.write != progress.write]
    kept = encode([*others, progress][-SLOT_WRITES:])
    plan.put_setting(PROGRESS_SETTINGS, progress.write.hex()[:SLOT_DIGITS], kept)


def _slot(plan: Overlay, write: bytes) -> list[WriteProgress]:
    saved = write and plan.setting(PROGRESS_SETTINGS, write.hex()[:SLOT_DIGITS])
    return decode(saved, list[WriteProgress]) if saved else []
