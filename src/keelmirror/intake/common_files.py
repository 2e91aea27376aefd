"""Whether two upstreams' projects of one name have a file in common. Only equal bytes show that."""

from collections.abc import Sequence

from keelmirror.ecosystems.upstream import Remote
from keelmirror.intake.registry import Registry
from keelmirror.intake.web import Trouble

MOST_DOWNLOADED = 50  # pairs of one name, for want of a hash to compare


async def have_common_file(
    named: Registry, own: Sequence[Remote], default: Registry, public: Sequence[Remote]
) -> bool:
    """Raises KeelError if that cannot be told."""
    if have_common_hash(own, public):
        return True
    theirs = {it.filename: it for it in public}
    pairs = [(it, theirs[it.filename]) for it in own if it.filename in theirs]
    unsure = [(one, other) for one, other in pairs if one.hashes.keys().isdisjoint(other.hashes)]
    for one, other in unsure[-MOST_DOWNLOADED:]:
        if await _digest(named, one) == await _digest(default, other):
            return True
    if len(unsure) > MOST_DOWNLOADED:
        raise Trouble(f"{len(unsure):,} files have the same names, and no hashes to compare")
    return False


def have_common_hash(own: Sequence[Remote], public: Sequence[Remote]) -> bool:
    stated = {pair for it in public for pair in it.hashes.items()}
    return any(pair in stated for it in own for pair in it.hashes.items())


async def _digest(registry: Registry, file: Remote) -> bytes:
    if file.seen.digest:
        return file.seen.digest
    async with registry.file(file) as (found, _):
        return found.entry.digest
