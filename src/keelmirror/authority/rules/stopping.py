"""The rules for people's revocations, holds and releases."""

from collections.abc import Iterable, Iterator
from typing import Literal, TypeVar

from msgspec.structs import replace

from keelmirror.authority.rules import copies, image_holds, images, sparing
from keelmirror.authority.rules.marking import (
    active,
    free_former,
    hold_stated,
    holds_for_bytes,
    is_disputed,
    is_only_stated,
    mark,
    put_off,
    set_aside,
    sweep,
)
from keelmirror.authority.rules.overlay import Files, Overlay, same_name
from keelmirror.authority.rules.steps import Objection, StopStep, out_of_reach, require_name
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.generic import GENERIC
from keelmirror.ecosystems.linked import (
    Kind,
    copies_digest,
    digest_in,
    is_linked,
    is_tag,
    tagged,
    variants_below,
)
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.node.restrictions import access_of
from keelmirror.trust.restrictions import name_of
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import (
    EVERYTHING,
    Entry,
    FileRole,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Range,
    Release,
    State,
    Tombstone,
    own_key,
    tombstone_key,
)
from keelmirror.verify.seals import INTAKE_SETTINGS, Announcement
from keelmirror.verify.verdict import ABOUT_PUBLIC, Verdict, is_stopped
from keelmirror.wire import writes
from keelmirror.wire.messages import decode
from keelmirror.wire.writes import ENTRY_FILES, MAX_LISTED, MAX_REASON

Holder = TypeVar("Holder", bound=Entry | Release | Project | HeldBytes)
Holders = list[tuple[bytes, Entry | Release | Project | HeldBytes]]
_HOLDERS = Entry, Release, Project, HeldBytes
# named: it has no files, but the catalog knows of it. new: it does not, but an upstream may.
Presence = Literal["listed", "named", "new", "unlisted"]


def presence(plan: Overlay, step: StopStep, files: Files) -> Presence:
    op, target, prefix, *_ = step
    if files:
        return "listed"
    if not target.project:
        digest = target.digest or b""
        known = op.action == "revoke" or op.proposer or op.even_unknown or plan.stop_of(digest)
        rows = plan.naming_from(digest, b"")
        if known or any(digest in images.contents_of(plan, *it) for it in rows):
            return "listed"
        return "unlisted"
    if is_tag(target) or target.filename or (op.action == "revoke" and target.version is None):
        return "unlisted"
    owners, project = plan.judging(target, prefix), plan.project(target, prefix)[1]
    exact = target.version is None or ecosystem(target.ecosystem).is_exact(target.version)
    advised = any(
        hold.source is HoldSource.ADVISORY and (exact or target.version in hold.versions)
        for hold in target.holds(owners)
    )
    if advised or (op.action == "release" and any(map(target.includes, owners))):
        return "named"
    own = is_linked(target) and project and project.upstream and digest_in(target.version)
    if (
        own
        and op.action != "release"
        and images.is_manifest(plan, own, plan.naming(own, MAX_LISTED))
    ):
        return "named"  # an index has it, or another repository
    series = target.version and ecosystem(target.ecosystem).is_series(target.version)
    if series and project and project.upstream and op.action != "release":
        return "named"  # its files are those of its builds
    # An upstream may have had it, also as the namesake of a project that is published here.
    elsewhere = op.even_unknown or (project and project.upstream) or _has_upstream(plan, target)
    return "new" if elsewhere and exact and op.action != "release" else "unlisted"


def _has_upstream(plan: Overlay, target: Target) -> bool:
    intakes = (decode(it, Announcement) for it in plan.view.settings(INTAKE_SETTINGS).values())
    return any(it.ecosystem == target.ecosystem for said in intakes for it in said.upstreams)


def each_version(step: StopStep, files: Files) -> list[StopStep]:
    """A revocation of a project, as those of the versions that it has."""
    versions = dict.fromkeys(Target.of(it).release for _, it in files if not images.is_part(it))
    return [step._replace(target=target, prefix=target.prefix) for target in versions]


def refuse_unclear_image(plan: Overlay, target: Target) -> None:
    """A tag could move between two attempts at one write. And whoever takes a layer for an image
    must not stop all the images that share it.
    """
    if is_tag(target) and (image := tagged(target, plan.owners(target.prefix))):
        raise Objection("usage", f"{target} is a tag, which can move: name {image}")
    if not (is_linked(target) and (digest := digest_in(target.version))):
        return
    files = plan.files_of(target)
    if all(images.is_part(it) for _, it in files) and (files or images.is_only_part(plan, digest)):
        advice = f"to stop every image that has it, name it as {target.version}"
        raise Objection("usage", f"{target} is a layer or a config, and no image: {advice}")


def as_hold(step: StopStep) -> StopStep:
    """For the revocation of an image that nobody could read: its digest may be a layer's."""
    target = step.target if step.limited else Target(digest=digest_in(step.target.version))
    op = replace(step.op, action="hold", target=str(target), even_unknown=True)
    return StopStep(op, target, target.prefix, step.limited)


def stop(plan: Overlay, step: StopStep) -> None:
    """An index is revoked with its variants, and an image that is not here yet by its digest."""
    op, target, _, limited, read, rest, *_ = step
    if rest:
        if _release_each(plan, step, list(rest)):
            plan.tally.released.add(target)
        return
    for digest, kind in read.kinds:
        for key, entry in images.manifests_of(plan, digest):
            plan.put(key, replace(entry, origin=kind.value, inspected=True))
    within = plan.naming(target.digest, MAX_LISTED) if target.digest else plan.files_of(target)
    is_named = is_linked(target) and presence(plan, step, within) == "named"
    full = plan.files + ENTRY_FILES
    was_stopped = bool(read.unpacked) and images.of_bytes(plan, target.digest or b"").stopped
    _stop(plan, step, within)
    if read.unpacked:
        copies.stop_other_compressions(plan, step, read.unpacked, was_stopped=was_stopped)
    if not (own := target.digest or (is_linked(target) and digest_in(target.version))):
        return
    if op.action != "revoke":
        _hold_or_release_image(plan, step, [it for it in within if it[1].digest == own])
        for digest, _ in read.kinds:  # a platform that was held already is not marked again
            sweep(plan, Target(digest=digest))
    elif (is_named and not limited) or images.is_manifest(plan, own, within):
        variants = variants_below(plan, target).digests
        for digest in (*[own] * is_named, *variants):
            _revoke_variant(plan, step, digest, has_room=plan.files < full)
        for digest in (own, *variants):
            _revoke_copies(plan, step, digest, has_room=plan.files < full)


def _revoke_copies(plan: Overlay, step: StopStep, manifest: bytes, *, has_room: bool) -> None:
    """With an image's configuration, or an artifact's only file unless an image has that too."""
    rows = (it for it in images.manifests_of(plan, manifest) if it[1].origin)
    if not (row := next(rows, None)):
        return
    kind, parts = row[1].origin, images.links_of(plan, *row).parts
    if not (digest := copies_digest(kind, parts)):
        return
    if kind == Kind.IMAGE or (len(parts) == 2 and not images.is_in_an_image(plan, parts[1], parts)):
        _revoke_variant(plan, step, parts[kind != Kind.IMAGE], has_room=has_room)
    else:
        if type(plan.stop_of(digest)) is not Tombstone:
            plan.amend(tombstone_key(digest), Tombstone(digest, step.op.reason))
        (sweep if has_room else put_off)(plan, copies.to_mark(plan, kind, parts))


def _revoke_variant(plan: Overlay, step: StopStep, digest: bytes, *, has_room: bool) -> None:
    if type(plan.stop_of(digest)) is Tombstone and plan.count_naming(digest) > MAX_LISTED // 10:
        return  # or each of the many indexes that share it would have all of them marked again
    step = step._replace(target=(bytes_ := Target(digest=digest)), prefix=bytes_.prefix)
    _stop(plan, step, plan.naming(digest, MAX_LISTED if has_room else 1), has_room=has_room)


def _hold_or_release_image(plan: Overlay, step: StopStep, files: Files) -> None:
    """What marking cannot derive from the leaves of an image."""
    op, target, *_ = step
    manifests = [it for it in files if is_linked(it[1]) and not images.is_part(it[1])]
    if not manifests or op.overrule:
        return
    key, entry = manifests[0]
    if target.project and op.action == "hold":
        variants = images.variants_beside(plan, key, entry)
        image_holds.end_exemptions(plan, entry, (it.digest for _, it in variants), op.seen)
    if type(plan.stop_of(entry.digest)) is not Tombstone:
        return
    # A tombstone has no holds, so those on the bytes of its other platforms stand for them.
    proposals = [it for it in plan.release(entry, key)[1].holds if it.proposer]
    if target.digest or any(it.since == plan.version for it in proposals):
        holds = active(proposals)
        if target.digest and op.action == "hold":
            holds.append(Hold(HoldSource.PERSON, "", op.reason, since=plan.version))
        links = images.links_of(plan, key, entry)
        for digest in image_holds.pass_to_bytes(plan, entry, links, holds):
            sweep(plan, Target(digest=digest))
            plan.tally.released.update([target] * (op.action == "release"))


def count_images(
    plan: Overlay, op: writes.Stop, limited: Grant | None, amended: list[tuple[bytes, Leaf]]
) -> None:
    """Those that a stop has changed, by whatever way. A limited token must have all their names."""
    for key, leaf in amended:
        if type(leaf) is Entry and is_linked(leaf) and not images.is_part(leaf):
            if limited:
                _require_reach(
                    plan, limited, leaf, f", whose image {leaf.version} this would reach"
                )
            if op.action != "release" and is_stopped(leaf):
                plan.tally.hit([(key, leaf)])


def _stop(plan: Overlay, step: StopStep, within: Files, *, has_room: bool = True) -> None:
    op, target, prefix, limited, *_ = step
    files = [row for row in within if row[1].digest == target.digest] if target.digest else within
    users = [it for it in within if target.digest in images.contents_of(plan, *it)]
    if presence(plan, step, files) == "unlisted":
        return
    if target.ecosystem == GENERIC.name:
        within = files = [(key, _with_role(plan, key, entry)) for key, entry in files]
    if limited:
        _check_reach(plan, step, limited, within)
    if target.project and not files and not (found := plan.project(target, prefix))[1]:
        plan.put(found[0], Project(target.ecosystem, target.project, upstream=True))
    if op.action == "revoke" and target.project:
        within = files = [(key, _as_revocable(plan, op, key, entry)) for key, entry in files]
    builds = files_of_builds(plan, target.whole, {target} if op.advised or op.overrule else ())
    # A series whose builds are all revoked still needs its name for the next one.
    own_series = builds and not ((project := plan.project(target, prefix)[1]) and project.upstream)
    if op.advised and (own_series or any(is_published_here(plan, *row) for row in files)):
        raise Objection("rejected", f"{target} is published here: only `keel revoke` revokes it")
    if op.advised and op.seen and not _is_advised(plan, target, files):
        raise Objection("rejected", f"no advisory holds {target} any more: review it again")
    if op.action == "release":
        if _release(plan, step, files):
            plan.tally.released.add(target)
        if target.project:
            free_former(plan, target)
    else:
        plan.tally.hit(files + users)
        (_revoke if op.action == "revoke" else _hold)(plan, step, files)
    if op.proposer and target.project:
        _count_held_copies(plan, [(key, plan.find(key, entry) or entry) for key, entry in files])
    if has_room:
        sweep(plan, target, None if users else within)  # `within` may lack some of the users
    else:
        put_off(plan, target)
    if op.overrule and builds:
        sweep(plan, target.whole, builds)


def _require_reach(plan: Overlay, grant: Grant, other: Entry, why: str) -> None:
    """Of a file that the stop did not name, so the token may not be meant to know its name."""
    name = name_of(other)
    if not (grant.may_stop(name) or access_of(plan.view, grant).may_read(name)):
        raise out_of_reach(grant, f"a restricted package{why}")
    require_name(grant, other, why)


def _check_reach(plan: Overlay, step: StopStep, grant: Grant, within: Files) -> None:
    """A token that may stop only some names stops no bytes that another name has."""
    op, target, *_ = step
    if target.digest and not within:
        raise out_of_reach(grant, f"{target}, which no listed file has")
    checked = set[bytes]()
    for key, entry in within:
        if target.digest:
            _require_reach(plan, grant, entry, f", which has {target}")
        elif (op.action == "revoke" or op.proposer) and entry.digest:
            is_code = entry.role is FileRole.CODE or sparing.is_reached(plan, op, entry)
            if not is_code or entry.digest in checked:
                continue
            checked.add(entry.digest)
            for _, other in plan.others_naming(key, entry):
                if other.state is not State.REVOKED:
                    _require_reach(
                        plan, grant, other, f", which has the same bytes as {entry.filename}"
                    )


def _count_held_copies(plan: Overlay, files: Files) -> None:
    counted = set[tuple[bytes, bool]]()
    for key, entry in files:
        if entry.digest and not is_disputed(plan, key, entry):
            leaves = [entry, *plan.judging(Target.of(entry), key)]
            holds = holds_for_bytes(entry, leaves, plan.stop_of(entry.digest))
            spares = all(it.source is HoldSource.ADVISORY for it in holds)
            if not holds or (entry.digest, spares) in counted:
                continue
            counted.add((entry.digest, spares))
            copies = [it for it in plan.others_naming(key, entry) if it[1].digest == entry.digest]
            held = [it for it in copies if not (spares and is_published_here(plan, *it))]
            plan.tally.hit(held, by_bytes=True)


def files_of_builds(plan: Overlay, project: Target, versions: Iterable[Target]) -> Files:
    """Of those among a project's versions that are series."""
    series = {it for it in versions if it.is_series}
    rows = plan.files_of(project) if series else ()
    return [row for row in rows if Target.of(row[1]).series in series]


def _with_role(plan: Overlay, key: bytes, entry: Entry) -> Entry:
    """Earlier releases took every plain file for code."""
    if entry.role is FileRole.CODE and entry.state is not State.REVOKED:
        plan.put(key, entry := replace(entry, role=GENERIC.role(entry)))
    return entry


def _as_revocable(plan: Overlay, op: writes.Stop, key: bytes, entry: Entry) -> Entry:
    if sparing.is_reached(plan, op, entry):
        plan.put(key, entry := replace(entry, role=FileRole.CODE))
    if entry.role is FileRole.CODE and is_disputed(plan, key, entry):
        plan.put(key, entry := set_aside(entry))
    elif is_only_stated(plan, key, entry):
        plan.put(key, entry := hold_stated(plan, entry, op.reason))
    return entry


def _by_digest(files: Iterable[tuple[bytes, Entry]]) -> dict[bytes, Files]:
    """So that thousands of identical files are not each compared with all the others."""
    groups: dict[bytes, Files] = {}
    for key, entry in files:
        if entry.digest:
            groups.setdefault(entry.digest, []).append((key, entry))
    return groups


def _revoke(plan: Overlay, step: StopStep, files: Files) -> None:
    op, target, prefix, *_ = step
    code = (it for it in files if target.project and it[1].role is FileRole.CODE)
    for digest, same in _by_digest(code).items():
        # Those of the first two files are all the files that have these bytes.
        rows = (row for own in same[:2] for row in plan.others_naming(*own))
        twins = [row for row in rows if row[1].digest == digest]
        private = [it for at, it in twins if op.advised and _is_private(plan, at, it)]
        spared = [own for own in same if not all(same_name(it, own[1]) for it in private)]
        for key, entry in spared:
            plan.put(key, sparing.spared(plan, entry))
        if len(spared) < len(same):
            plan.tally.hit(twins, by_bytes=True)
    if target.digest:
        old = plan.stop_of(target.digest)
        plan.amend(prefix, old if type(old) is Tombstone else Tombstone(target.digest, op.reason))
    elif target.filename:
        key, entry = files[0][0], plan.find(*files[0]) or files[0][1]
        if entry.state is not State.REVOKED:
            mark(plan, key, replace(entry, state=State.REVOKED, reason=op.reason))
    else:
        plan.files += 1  # its own leaf costs about what a file does
        key, release = plan.release(target, prefix)
        if release.state is not State.REVOKED:
            release = replace(release, state=State.REVOKED, reason=op.reason)
        plan.amend(key, release)


def _is_advised(plan: Overlay, target: Target, files: Files) -> bool:
    """Whether an advisory holds it now. So it is, for a repeated op, if it is revoked."""
    stop = target.digest and plan.stop_of(target.digest)
    asked: list[tuple[Target, list[Leaf]]] = [
        (target, plan.judging(target, target.prefix) if target.project else [stop] if stop else [])
    ]
    for key, entry in files:
        stop = entry.digest and plan.stop_of(entry.digest)
        leaves: list[Leaf] = [
            entry,
            *plan.judging(Target.of(entry), key),
            *([stop] if stop else []),
        ]
        asked.append((Target.of(entry).with_digest(entry.digest), leaves))
    return any(
        each.ruling(leaves).state is State.REVOKED
        or any(hold.source is HoldSource.ADVISORY for hold in each.holds(leaves))
        for each, leaves in asked
    )


def is_published_here(plan: Overlay, key: bytes, entry: Entry) -> bool:
    project = plan.project(entry, key)[1]
    return entry.state is not State.REVOKED and (entry.is_own or not (project and project.upstream))


def _is_private(plan: Overlay, key: bytes, entry: Entry) -> bool:
    """Published here or on a named upstream, neither of which a public advisory is about."""
    project = plan.project(entry, key)[1]
    named = bool(project and project.source) and entry.state is not State.REVOKED
    return named or is_published_here(plan, key, entry)


def _hold(plan: Overlay, step: StopStep, files: Files) -> None:
    op, target, *_ = step

    def stays(hold: Hold) -> bool:
        return hold.status is not HoldStatus.EXEMPT or not _is_persons(hold) or _is_later(hold, op)

    if not (own := own_leaf(plan, target, files)):
        return
    key, leaf = own
    old = next(filter(_is_persons, leaf.holds), None)
    if old and old.status is not HoldStatus.ACTIVE and _is_later(old, op):
        plan.tally.overtaken.add(target)
        return
    for at, within in holders(plan, target):  # what people had released within it is held again
        plan.amend(at, replace(within, holds=(kept := tuple(filter(stays, within.holds)))))
        if any(_is_persons(it) and it.status is HoldStatus.EXEMPT for it in kept):
            plan.tally.overtaken.add(target)
    new, proposer = Hold(HoldSource.PERSON, "", op.reason, since=plan.version), op.proposer
    ranges: tuple[Range, ...] = (EVERYTHING,) if proposer and op.all_versions else ()  # as a mark
    claimed = bool(proposer) and not op.advised
    if old and old.status is HoldStatus.ACTIVE:  # someone else's reason still stands
        new = joined(old, op, plan.version)
        if old.proposer:
            proposer, ranges, claimed = old.proposer, old.ranges, claimed or old.claimed
    new = replace(new, proposer=proposer, ranges=ranges, claimed=claimed, publisher="")
    plan.amend(key, with_hold(leaf, new))


def joined(old: Hold, op: writes.Stop, version: int) -> Hold:
    """An active hold with this op's reason too. It is dated anew, so that a release which is under
    way does not end it, unless an earlier attempt at this op has done that.
    """
    if op.reason not in old.reason:
        return replace(old, reason=f"{op.reason}; {old.reason}"[:MAX_REASON], since=version)
    return old if _is_later(old, op) else replace(old, since=version)


def _release(plan: Overlay, step: StopStep, files: Files) -> bool:
    """End people's holds, or else overrule intake's. Returns whether any has ended since the op was
    decided, which an earlier attempt at it may have done.
    """
    op, target, prefix, *_ = step

    def is_meant(hold: Hold) -> bool:
        is_of_kind = hold.source in ABOUT_PUBLIC if op.overrule else _is_persons(hold)
        return is_of_kind and hold.owner in (op.owners or [hold.owner])

    def ends(hold: Hold) -> bool:
        return is_meant(hold) and hold.status is HoldStatus.ACTIVE and not _is_later(hold, op)

    inside = holders(plan, target)
    around = plan.owners(prefix) if target.project else []
    persons = (
        it for leaf in around for it in active(getattr(leaf, "holds", ())) if _is_persons(it)
    )
    held_around = max((it.since for it in persons), default=0)

    def is_superseded(hold: Hold) -> bool:
        """By a wider one that was placed after it had ended."""
        is_earlier = hold.status is HoldStatus.ENDED and hold.since < held_around
        return is_earlier and not _is_later(hold, op)

    held_itself = not op.overrule and any(
        _is_persons(hold) and (target.digest or key == own_key(prefix) or not _is_settled(hold, op))
        for key, leaf in inside
        for hold in leaf.holds
        if not is_superseded(hold)
    )
    if target.digest and files and not (held_itself or op.overrule):
        held_itself = image_holds.has_passed_on(plan, files[0])
    if target.digest and files and not held_itself:
        done = not op.overrule and image_holds.release_bytes(plan, target.digest, op.seen)
        return _release_each(plan, step, files) or done
    before = plan.tally.leaves
    named = own_key(parse_target(op.target).prefix)
    own_holds = (it for key, leaf in inside if key == named for it in leaf.holds)
    is_held = any(_is_persons(it) and not _is_settled(it, op) for it in own_holds)

    def is_reached(key: bytes, hold: Hold) -> bool:
        """A revocation that awaits a second person ends only when it is named.

        That of all versions has the project's name, which means the project's hold if there is one.
        """
        is_of_all = bool(hold.ranges) and not (target.version or target.digest)
        return key == named or not hold.proposer or (is_of_all and not is_held)

    for key, leaf in inside:
        holds = (
            _ended(it, plan.version) if ends(it) and is_reached(key, it) else it
            for it in leaf.holds
        )
        plan.amend(key, replace(leaf, holds=tuple(holds)))
    # Where it has a hold of its own, a wider one stands, however often this is sent.
    if target.version and not held_itself and (own := own_leaf(plan, target, files)):
        key, leaf = own
        digests = [entry.digest for _, entry in files if op.overrule and entry.digest]
        wider = [it for it in plan.judging(target, prefix) if not target.includes(it)]
        wider += filter(None, map(plan.stop_of, digests))
        for each in (target, *map(target.with_digest, digests)):
            covering = each.holds([leaf, *wider])
            # An exemption is from all the wider holds of one owner, so each of them must allow it.
            standing = {it.owner for it in covering if it.proposer or _is_later(it, op)}
            for hold in (it for it in covering if ends(it) and it.owner not in standing):
                leaf = with_hold(
                    leaf, Hold(*hold.owner, status=HoldStatus.EXEMPT, since=plan.version)
                )
                plan.amend(key, leaf)
    is_variant = target.version and is_linked(target) and not (held_itself or op.overrule)
    for file in (it for it in files if is_variant and not images.is_part(it[1])):
        if image_holds.release_name(plan, file, images.indexes_above(plan, *file), op.seen):
            return True
    return plan.tally.leaves > before or any(
        is_meant(hold) and hold.status is not HoldStatus.ACTIVE and _is_later(hold, op)
        for _, leaf in inside
        for hold in leaf.holds
    )


def _release_each(plan: Overlay, step: StopStep, files: Files) -> bool:
    """The files of a digest, by their names: as many as fit in this version."""
    done, full = False, plan.files + ENTRY_FILES
    for at, (key, earlier) in enumerate(files):
        if plan.files >= full:
            plan.unreleased = files[at:]
            break
        plan.files += 1
        if (entry := plan.find(key, earlier) or earlier).digest == step.target.digest:
            done |= _release(plan, StopStep(step.op, Target.of(entry), key), [(key, entry)])
            mark(plan, key, plan.find(key, entry) or entry)
    return done


def rest_of_release(plan: Overlay, step: StopStep) -> StopStep:
    """It is dated, so that it ends no hold that is placed between its parts."""
    op = replace(step.op, seen=step.op.seen or plan.view.version)
    return step._replace(op=op, rest=plan.unreleased)


def _ended(hold: Hold, version: int) -> Hold:
    """An advisory's scope is spelled out, to tell it from what the advisory names later."""
    ranges = (EVERYTHING,) if hold.id and hold.whole else hold.ranges
    return replace(hold, status=HoldStatus.ENDED, ranges=ranges, since=version, publisher="")


def _is_settled(hold: Hold, op: writes.Stop) -> bool:
    """Whether it had ended before the op was decided, and so not by an earlier attempt at it."""
    return hold.status is HoldStatus.EXEMPT or (
        hold.status is HoldStatus.ENDED and hold.since <= op.seen
    )


def was_rejected(leaf: Holder, op: writes.Stop) -> bool:
    """Whether a proposal to revoke it has been ended since the op was decided."""
    ended = (it for it in leaf.holds if it.proposer and it.status is HoldStatus.ENDED)
    return any(_is_later(it, op) for it in ended)


def _is_later(hold: Hold, op: writes.Stop) -> bool:
    return 0 < op.seen < hold.since


def still_stopped(plan: Overlay, target: Target, files: Files) -> Iterator[tuple[Target, Verdict]]:
    """What a release has left stopped: versions or files, and holds on what has no files."""
    for _, entry in files:
        if is_stopped(entry):
            yield Target.of(entry), Target.of(entry).verdict([entry])
    if (series := target.series) and (said := series.verdict(plan.owners(series.prefix))).stopped:
        yield series, said  # for which clients refuse each of its builds
    leaves = plan.owners(target.prefix) if target.project else plan.at(target.prefix)
    if not files and (ruling := target.ruling(leaves)).stopped:
        yield target, ruling
    elif target.project and target.version is None:
        for _, leaf in holders(plan, target):
            if isinstance(leaf, Project | Release):
                for hold in active(leaf.holds):
                    yield Target.of(leaf), Verdict(State.HELD, hold.reason)


def with_hold(leaf: Holder, hold: Hold) -> Holder:
    """With this hold in place of its owner's earlier one."""
    if hold in leaf.holds:
        return leaf
    others = (it for it in leaf.holds if (it.owner, it.via) != (hold.owner, hold.via))
    return replace(leaf, holds=(*others, hold))


def own_leaf(
    plan: Overlay, target: Target, files: Files
) -> tuple[bytes, Entry | Release | Project | HeldBytes] | None:
    if target.digest:
        old = plan.stop_of(target.digest) or HeldBytes(target.digest)
        return None if isinstance(old, Tombstone) else (tombstone_key(target.digest), old)
    if target.filename:
        return files[0][0], plan.find(*files[0]) or files[0][1]
    if target.version:
        return plan.release(target, target.prefix)
    key, project = plan.project(target, target.prefix)
    return key, project or Project(target.ecosystem, target.project)


def holders(plan: Overlay, target: Target) -> Holders:
    """The leaves with holds: its own, and those within it. A dropped file returns with its own."""
    if target.digest:
        stop = plan.stop_of(target.digest)
        return [(target.prefix, stop)] if isinstance(stop, HeldBytes) and stop.holds else []
    return [
        (key, it)
        for key, it in plan.under(target.prefix)
        if isinstance(it, _HOLDERS)
        and it.holds
        and target.includes(replace(it, gone=False) if isinstance(it, Entry) else it)
    ]


def _is_persons(hold: Hold) -> bool:
    """Not one that a proposal has passed on to some bytes, which ends with that proposal."""
    return hold.source is HoldSource.PERSON and not hold.via
