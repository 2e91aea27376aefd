"""A publisher's hold on a version of its own, which it may end while nobody else has joined it."""

from hashlib import sha256

from msgspec.structs import replace

from keelmirror.authority.rules.marking import sweep
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Objection, StopStep
from keelmirror.authority.rules.stopping import is_published_here, joined, with_hold
from keelmirror.node.private_names import pseudonyms
from keelmirror.verify.leaves import Hold, HoldSource, HoldStatus


def take(plan: Overlay, step: StopStep) -> None:
    """It changes only the version's own hold, so it exempts nothing from any other."""
    op, target, prefix, grant, *_ = step
    assert grant
    files = plan.files_of(target)
    lacks = f"the token of {grant.name} lacks the scope revoke"
    if not any(is_published_here(plan, *row) for row in files):
        raise Objection("forbidden", f"{lacks}, and {target} is no release that is published here")
    if any(it.has_bytes and not is_published_here(plan, key, it) for key, it in files):
        raise Objection("forbidden", f"{lacks}, and {target} has an upstream's files too")
    own = pseudonyms(plan.secrets, sha256((grant.account or grant.name).encode()).hexdigest())
    key, release = plan.release(target, prefix)
    old = next((it for it in release.holds if it.source is HoldSource.PERSON and not it.via), None)
    is_active = old is not None and old.status is HoldStatus.ACTIVE
    is_later = old is not None and 0 < op.seen < old.since
    if op.action == "hold":
        if is_later and not is_active:
            plan.tally.overtaken.add(target)
            return
        plan.tally.hit(files)
        new = Hold(HoldSource.PERSON, "", op.reason, since=plan.version, publisher=own[0])
        if old and is_active and (is_later or old.publisher not in own):
            new = joined(old, op, plan.version)
            new = new if old.publisher in own else replace(new, publisher="")
    elif old and is_active:
        if old.publisher not in own:
            raise Objection("forbidden", f"{lacks}, and the hold on {target} is not only its own")
        if is_later:
            return
        new = replace(old, status=HoldStatus.ENDED, since=plan.version)
        plan.tally.released.add(target)
    else:
        plan.tally.released.update([target] * is_later)  # by an earlier attempt
        return
    plan.amend(key, with_hold(release, new))
    sweep(plan, target, files)
