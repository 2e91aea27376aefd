"""From proved leaves to the files that may be installed, or a refusal that says why not."""

from collections.abc import Sequence

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal
from keelmirror.verify.leaves import Entry, Leaf, Project, Release, State, Tombstone

_STEPS = {
    "revoked": "use another release; a revocation is permanent",
    "held": "use another release, or ask whoever holds it to run `keel release`",
    "unlisted": "check the name and the version, or publish it",
    "unavailable": "try again, and check `keel status`",
}


def _refusal(target: Target, cause: Cause, state: str, reason: str, position: int) -> Refusal:
    return Refusal(str(target.release), cause, state, reason, _STEPS[state], position)


def judge(target: Target, leaves: Sequence[Leaf], position: int) -> list[Entry] | Refusal:
    """A target's files if every one is allowed. For a digest, none unless it is revoked."""
    entries = [leaf for leaf in leaves if type(leaf) is Entry and target.names(leaf)]
    if entries and not any(entry.state for entry in entries):
        return entries
    if target.digest is not None:
        reasons = [leaf.reason for leaf in leaves if type(leaf) is Tombstone]
        return _refusal(target, Cause.REVOKED, "revoked", reasons[0], position) if reasons else []
    if target.version is None and any(e.standing in (State.ALLOWED, State.SEEN) for e in entries):
        return [entry for entry in entries if entry.state is State.ALLOWED]
    # A version or a project can be stopped before it has any file.
    kind = Release if target.version else Project
    wholes = [leaf for leaf in leaves if isinstance(leaf, Release | Project) and type(leaf) is kind]
    said: Sequence[Entry | Release | Project] = entries if entries else wholes
    for state in (State.REVOKED, State.HELD):
        for leaf in said:
            if (leaf.standing if type(leaf) is Entry else leaf.state) is state:
                return _refusal(target, Cause.REVOKED, state.name.lower(), leaf.reason, position)
    missing = target.filename or "such release"
    reason = "not yet admitted from upstream" if entries else f"the catalog has no {missing}"
    return _refusal(target, Cause.UNLISTED, "unlisted", reason, position)


def unavailable(target: Target, what: str, trouble: str, position: int = -1) -> Refusal:
    reason = f"no source delivered {what} in time" + (f": {trouble}" if trouble else "")
    return _refusal(target, Cause.UNAVAILABLE, "unavailable", reason, position)
