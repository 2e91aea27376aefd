"""A following node never takes a catalog that lacks a revocation which it has seen (P4)."""

from itertools import islice

from keelmirror.catalog.comparing import lacking_revocations
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import BadAnswer
from keelmirror.mirror.sync.unmerged import lacking_writes
from keelmirror.verify import beats
from keelmirror.verify.leaves import Tombstone
from keelmirror.verify.roots import TUF_SETTINGS, Root

NAMED = 10


class RevokesLess(BadAnswer):
    """The authority has been restored or repaired without this node's catalog."""


def require_revocations(old: View, new: View, is_awaited: bool = False) -> None:
    """`is_awaited` if a restore has left this node out, and no leader has seen its catalog."""
    if is_signed_by_retired_keys(old, new) and not is_awaited:
        return
    lacking = islice(lacking_revocations(old, new), NAMED + 1)
    targets = [
        Target(digest=it.digest) if isinstance(it, Tombstone) else Target.of(it) for it in lacking
    ]
    if targets:
        raise RevokesLess(
            "it keeps its old catalog, because the authority has lost revocations that it has."
            f" Revoke these again: {' '.join(map(str, targets[:NAMED]))}"
            + " and more"
            * (len(targets) > NAMED)
        )


def require_restated(old: View, new: View, was_left_out: bool = False) -> None:
    """For a catalog that the leader will not merge, which may be the only record of some writes."""
    if is_signed_by_retired_keys(old, new) and not was_left_out:
        return
    if writes := [*islice(lacking_writes(old, new), NAMED + 1)]:
        raise RevokesLess(
            "it keeps its old catalog, which the leader cannot merge. Repeat these writes, or empty"
            f" this node's data folder to give them up: {'; '.join(writes[:NAMED])}"
            + " and more"
            * (len(writes) > NAMED)
        )


def is_signed_by_retired_keys(old: View, new: View) -> bool:
    """They may have been stolen, and a thief's revocations must not stay for good.

    A thief's beat has only stolen keys, so one signer that is still trusted shows it to be genuine.
    """
    if not (kept := old.beat(old.version)):
        return False
    beat, root = beats.decode_beat(kept), None
    version = beat.says.keys
    while raw := new.setting(TUF_SETTINGS, f"{(version := version + 1)}.root.json"):
        root = raw
    return root is not None and not beats.signers(beat, Root(root), whole=False)
