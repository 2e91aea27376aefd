"""What a new root must satisfy before the authority signs under it."""

from keelmirror.authority.rules.steps import Objection, Rotate
from keelmirror.errors import BadAnswer
from keelmirror.verify.roots import Root


def check_rotation(previous: Root, step: Rotate, now: int) -> None:
    """A root is for good, so one that would stop clients or stock TUF tools is turned down."""
    from tuf.api import exceptions, metadata  # slow to import, and rarely needed

    try:
        root = previous.next(step.root)
        signed = metadata.Metadata[metadata.Root].from_bytes(step.root).signed
        targets = metadata.Metadata[metadata.Targets].from_bytes(step.targets)
        signed.verify_delegate("targets", targets.signed_bytes, targets.signatures)
    except (BadAnswer, exceptions.RepositoryError) as error:
        raise Objection("rejected", f"root {step.version} is not accepted: {error}") from None
    replicas = len(previous.key_ids)
    snapshot, timestamp = signed.roles["snapshot"], signed.roles["timestamp"]
    for sound, fault in (
        (root.cluster == previous.cluster, "it belongs to another cluster"),
        (len(root.key_ids) == replicas, f"it must list one key for each of {replicas} replicas"),
        (
            (set(snapshot.keyids), snapshot.threshold) == (set(timestamp.keyids), root.threshold),
            "its snapshot and timestamp keys differ",
        ),
        (
            isinstance(targets.signed, metadata.Targets) and targets.signed.version == root.version,
            "its targets have another version",
        ),
        (min(signed.expires, targets.signed.expires).timestamp() > now, "it has expired"),
    ):
        if not sound:
            raise Objection("rejected", f"root {step.version} is not accepted: {fault}")
