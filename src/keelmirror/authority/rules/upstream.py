"""The rules for intake's writes. None of them can revoke, change a file that is published here, or
end a hold that is not its own.
"""

from itertools import islice
from operator import itemgetter

from msgspec.structs import replace

from keelmirror.authority.rules import copies, image_holds, images, overruling, policy, sparing
from keelmirror.authority.rules.joining import latest_dates, sparing_later, undated
from keelmirror.authority.rules.marking import (
    active,
    add,
    dropped,
    free_bytes,
    free_former,
    hold_bytes,
    hold_stated,
    holds_for_bytes,
    is_disputed,
    mark,
    pass_on,
    set_aside,
    sweep,
)
from keelmirror.authority.rules.overlay import Files, Overlay, cost_of
from keelmirror.authority.rules.publishing import MAX_TAGS
from keelmirror.authority.rules.steps import (
    Add,
    AdviseStep,
    DescribeStep,
    InspectedStep,
    IntakeStep,
    Objection,
    RemovalStep,
)
from keelmirror.authority.rules.stopping import files_of_builds, holders, is_published_here
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import variants_below
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    EVERYTHING,
    Entry,
    FileRole,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Project,
    Release,
    State,
    Tombstone,
)
from keelmirror.verify.seals import COMPARISON_SETTINGS, FEED_SETTINGS, INTAKE_SETTINGS
from keelmirror.verify.verdict import is_held_by_policy_alone, is_revoked, is_stopped
from keelmirror.wire import writes
from keelmirror.wire.messages import encode

COMPARED_FILES = 10_000


def take(plan: Overlay, step: IntakeStep, now: int) -> None:
    if isinstance(step, writes.FeedRead):
        plan.put_setting(FEED_SETTINGS, step.feed, b"read")
        return
    if isinstance(step, writes.Compared):
        plan.put_setting(COMPARISON_SETTINGS, step.project, step.outcome.encode())
        return
    if isinstance(step, writes.Unpacked):  # where the leader has the bytes, its own word counts
        is_stored = any(it.has_bytes for _, it in plan.entries_of(step.layer))
        is_known = is_stored or plan.setting(copies.UNPACKED, step.layer.hex())
        if images.of_bytes(plan, step.layer).stopped and not is_known:
            copies.record(plan, step.layer, step.unpacked)
        return
    if isinstance(step, writes.Announce):
        plan.put_setting(INTAKE_SETTINGS, step.node, encode(step.announcement))
        return
    named = Target.of(step.entry) if isinstance(step, Add) else step.target
    key, known = plan.project(named, named.prefix)
    if isinstance(step, Add) and step.unlisted:
        if known and not _is_listed(plan, step, known):
            _stop_unlisted(plan, step)
        return
    if isinstance(step, InspectedStep) and not step.is_exact:
        _note_misdescribed(plan, step)
        return
    if known and not known.upstream and not isinstance(step, AdviseStep):
        return
    if isinstance(step, InspectedStep):
        _note_inspected(plan, step)
        return
    project = known or Project(named.ecosystem, named.project, upstream=True)
    if isinstance(step, AdviseStep):
        _advise(plan, step, key, project)
        return
    if isinstance(step, DescribeStep) and isinstance(step.op, writes.Adopt):
        project = _moved(project, step.op.source)
    elif isinstance(step, Add | DescribeStep):
        project = _from(plan, project, step.source if isinstance(step, Add) else step.op.source)
    plan.put(key, project)
    if known and known.holds != project.holds:
        sweep(plan, Target.of(project))
    if isinstance(step, Add):
        _bring(plan, step, now)
    elif isinstance(step, DescribeStep):
        _describe(plan, step, key, project)
    else:
        _hold_removed(plan, step)


def _from(plan: Overlay, project: Project, source: str) -> Project:
    """The files of two upstreams never meet under one name."""
    if source == project.source:
        return project
    for key, file in plan.files_of(Target.of(project)):
        if not (file.dropped or file.is_own) and not is_revoked(file, plan.release(file, key)[1]):
            raise Objection("rejected", f"{file.filename} came from another upstream")
    return _moved(project, source)


def _moved(project: Project, source: str) -> Project:
    """What advisories have spared of one upstream, they do not spare of the next."""
    holds = tuple(replace(it, claimed=False) if it.id else it for it in project.holds)
    return replace(project, source=source, listed=False, tags={}, document=None, holds=holds)


def _bring(plan: Overlay, step: Add, now: int) -> None:
    key, entry = step.key, step.entry
    if images.is_part(entry) and not images.is_used(plan, key, entry):
        return None
    if step.links:
        hold_late_variants(plan, entry, step.links.variants)
        images.link(plan, step)
    if any(it.is_own for _, it in islice(plan.some_files(Target.of(entry).release), 1)):
        return None  # an installer could prefer upstream's file to the company's of that version
    if old := plan.find(key, entry):
        entry = replace(entry, holds=old.holds)
    if old and old.deletion and entry.state is not State.SEEN and old.blob == entry.blob:
        return add(
            plan, key, replace(entry, published=old.published, gone=old.gone, state=State.ALLOWED)
        )
    if old and old.deletion:  # its digest stays known, whatever upstream says of it now
        return None
    if old and old.digest and old.disputed and entry.state is State.SEEN and not entry.dropped:
        if not entry.inspected:  # its digest is still to be checked
            entry = replace(entry, origin=old.origin) if entry.digest == old.digest else entry
        elif entry.digest == old.digest:
            is_alone = all(it.state is State.REVOKED for _, it in plan.others_naming(key, old))
            old = replace(old, role=entry.role if is_alone else old.role)
            return mark(plan, key, replace(old, size=entry.size, origin="", inspected=True))
        else:
            plan.put(key, without := replace(old, digest=b""))
            free_bytes(plan, old)
            old = without
    unknown = old and old.state is State.REVOKED and not old.digest
    if entry.disputed and not entry.dropped:  # intake cannot get the file
        if not old or old.digest or old.disputed != entry.digest:
            return None
        entry = replace(old, digest=entry.digest, state=State.SEEN)
    if old and old.state is entry.state is State.SEEN and old.digest == entry.digest:
        entry = replace(entry, inspected=entry.inspected or old.inspected)
    if entry.digest and not entry.dropped and (unknown or not old or old.state is State.SEEN):
        entry = _with_late_digest(plan, key, entry, old)
    if old and unknown and not entry.dropped:
        learnt = replace(old, digest=entry.digest, size=entry.size, role=entry.role)
        return mark(plan, key, replace(learnt, origin=entry.origin, holds=entry.holds))
    if old and old.state is not State.SEEN:
        if step.again and old.blob == entry.blob and old.state is not State.REVOKED:
            new = replace(old, manifest=entry.manifest, metadata=entry.metadata)
            plan.doubt(old.digest)  # or a client would go on with the manifest that it has
            return add(plan, key, replace(new, bundles=entry.bundles, inspected=entry.inspected))
        if entry.published and entry.published != old.published:
            plan.amend(key, old := replace(old, published=entry.published))
            if policy.judged(plan, key, old) is not old:
                mark(plan, key, old)
        return None  # a file name never changes its bytes
    is_held = old and is_stopped(old) and not is_held_by_policy_alone(old)
    if old and is_held and old.digest not in (b"", entry.digest):
        return None  # its holds on those bytes could never end
    if entry.dropped:
        if old and (old.digest or not (old.disputed and is_stopped(old))):  # its copies come first
            plan.amend(key, dropped(old))
            _keep_digest(plan, key, old)
        return None
    published = entry.published or (old and old.published) or now
    state = State.SEEN if entry.state is State.SEEN else State.ALLOWED
    return add(plan, key, replace(entry, published=published, state=state))


def hold_late_variants(plan: Overlay, index: Entry, variants: tuple[bytes, ...]) -> None:
    """Of an index that was revoked before it was read. Nobody was shown what is in it, so they are
    held, and not revoked. That is done once, so that a person's release stands.
    """
    revoked = plan.stop_of(index.digest)
    if type(revoked) is Tombstone and not variants_below(plan, Target.of(index)).digests:
        hold_variants(plan, index, variants, revoked)


def hold_variants(
    plan: Overlay, index: Entry, variants: tuple[bytes, ...], revoked: Tombstone
) -> list[bytes]:
    """Returns those that did not have this hold yet."""
    reason, held = f"part of the revoked {index.version}: {revoked.reason}"[: writes.MAX_REASON], []
    for digest in image_holds.unrevoked(plan, index, variants):
        stop = plan.stop_of(digest) or HeldBytes(digest)
        if isinstance(stop, HeldBytes) and all(it.reason != reason for it in stop.holds):
            _hold_bytes(plan, stop, [Hold(HoldSource.PERSON, "", reason, since=plan.version)])
            held.append(digest)
    return held


def _hold_bytes(plan: Overlay, stop: HeldBytes, holds: list[Hold]) -> None:
    hold_bytes(plan, stop, holds)
    sweep(plan, Target(digest=stop.digest))


def _with_late_digest(plan: Overlay, key: bytes, entry: Entry, old: Entry | None) -> Entry:
    """Whoever revoked a file before its digest was known was not shown who else has its bytes.

    So those are held, which erases nothing and which a person can end.
    """
    owners = plan.judging(file := Target.of(entry), key)
    revoked = old if old and old.state is State.REVOKED else file.ruling(owners)
    if revoked.state is not State.REVOKED or entry.role is not FileRole.CODE:
        return entry
    if not entry.disputed and is_disputed(plan, key, entry):
        return set_aside(entry)
    bytes_, stop = Target(digest=entry.digest), plan.stop_of(entry.digest)
    others = [row for row in plan.files_of(bytes_) if row[1].state is not State.REVOKED]
    if not others and entry.unchecked and type(stop) is not Tombstone:
        return hold_stated(plan, entry, revoked.reason)
    if not others or not isinstance(stop := stop or HeldBytes(entry.digest), HeldBytes):
        return entry
    holds = [it for it in holds_for_bytes(entry, owners, stop) if it.source is HoldSource.ADVISORY]
    # An advisory's word does not stop what is published here, and its holds spare that.
    if not (holds and any(is_published_here(plan, *row) for row in others)):
        reason = f"the same bytes as the revoked {file.release}: {revoked.reason}"
        holds = [Hold(HoldSource.PERSON, "", reason[: writes.MAX_REASON], since=plan.version)]
    _hold_bytes(plan, stop, holds)
    return sparing.spared(plan, entry)


def _is_listed(plan: Overlay, step: Add, project: Project) -> bool:
    """A public namesake's file may have the name of one that is listed."""
    if project.source or not (old := plan.find(step.key, step.entry)) or old.dropped:
        return False
    return project.upstream or old.digest == step.entry.digest


def _stop_unlisted(plan: Overlay, step: Add) -> None:
    if (entry := step.entry).inspected and entry.disputed:  # upstream has stated other bytes
        free_bytes(plan, replace(entry, digest=entry.disputed))
        entry = replace(entry, origin="")
    entry = _with_late_digest(plan, step.key, entry, None)
    pass_on(plan, step.key, entry)
    _keep_digest(plan, step.key, entry)


def _keep_digest(plan: Overlay, key: bytes, file: Entry) -> None:
    """For a file with no entry, so that holds on its bytes end with those on its name."""
    if file.digest and type(plan.stop_of(file.digest)) is HeldBytes:
        at, project = plan.project(file, key)
        if project and file.digest not in project.former:
            plan.put(at, replace(project, former=(*project.former, file.digest)))


def _note_inspected(plan: Overlay, step: InspectedStep) -> None:
    for key, entry in plan.files_of(step.target):
        if entry.digest == step.digest and entry.state is not State.SEEN:
            plan.put(key, replace(entry, inspected=True))


def _note_misdescribed(plan: Overlay, step: InspectedStep) -> None:
    """It becomes like a file that format 1 admitted unread. Each of those has an origin."""
    for key, entry in plan.files_of(step.target):
        if entry.digest == step.digest and entry.has_bytes:
            origin = entry.origin or f"sha256:{entry.digest[:16].hex()}"
            if plan.put(key, replace(entry, origin=origin, inspected=False, bundles=False)):
                plan.doubt(entry.digest)


def _describe(plan: Overlay, step: DescribeStep, key: bytes, project: Project) -> None:
    op = step.op
    plan.files += len(op.notices)
    for version, text in op.notices.items():
        target = Target(project.ecosystem, project.project, version)
        release_key, release = plan.release(target, target.prefix)
        if text != release.notice:
            plan.amend(release_key, replace(release, notice=text))
    if op.tags is not None:
        if len(op.tags) > MAX_TAGS:
            raise Objection("rejected", f"{step.target} has more than {MAX_TAGS} tags")
        plan.amend(key, replace(project, tags=op.tags, listed=True, document=op.document))


def _advise(plan: Overlay, step: AdviseStep, key: bytes, project: Project) -> None:
    op = sparing_later(step.op, holds_of(project, step.op.id))
    if (changed := advised(project, op, plan.version)) == project:
        return
    if undated(changed) == undated(project):  # which is no event for the audit log
        plan.put(key, changed)
        plan.files += 1
        return
    plan.amend(key, changed)
    plan.files += cost_of(changed.holds)
    if earlier := holds_of(project, step.op.id):
        _end_exemptions(plan, step._replace(op=op), earlier)
    free_former(plan, step.target)
    holds = active(holds_of(project, step.op.id) + holds_of(changed, step.op.id))
    sweep(plan, step.target, covered(plan, step.target, holds))


def _end_exemptions(plan: Overlay, step: AdviseStep, earlier: list[Hold]) -> None:
    """An overruled version stays so only while its advisory names it."""
    op, owner = step.op, (HoldSource.ADVISORY, step.op.id)
    named = Hold(*owner, versions=op.versions, ranges=op.ranges)
    for key, leaf in holders(plan, step.target):
        if isinstance(leaf, Entry | Release) and any(it.owner == owner for it in leaf.holds):
            reaches = Target.of(leaf).is_reached_by
            stays = (op.versions or op.ranges) and reaches(named)
            if not stays and any(map(reaches, earlier)):
                holds = tuple(it for it in leaf.holds if it.owner != owner)
                plan.put(key, replace(leaf, holds=holds))
    unnamed = [
        entry
        for _, entry in covered(plan, step.target, earlier)
        if not ((op.versions or op.ranges) and Target.of(entry).is_reached_by(named))
    ]
    _end_exemptions_of_copies(plan, unnamed, owner)


def _end_exemptions_of_copies(
    plan: Overlay, unnamed: list[Entry], owner: tuple[HoldSource, str]
) -> None:
    """Those that an advisory reached only by the bytes of files which it names no more."""
    gone = {str(Target.of(it)) for it in unnamed}

    def is_reached(target: Target) -> bool:
        project = plan.project(target, target.prefix)[1]
        stops = (plan.stop_of(it.digest) for _, it in plan.files_of(target) if it.digest)
        passed = (hold for it in stops if type(it) is HeldBytes for hold in it.holds)
        return any(it.owner == owner and it.via not in gone for it in passed) or any(
            map(target.is_reached_by, holds_of(project, owner[1]) if project else ())
        )

    for digest in {it.digest for it in unnamed if it.digest and plan.stop_of(it.digest)}:
        for at, copy in plan.files_of(Target(digest=digest)):
            rows: list[tuple[bytes, Entry | Release]] = [(at, copy), plan.release(copy, at)]
            for key, leaf in rows:
                holds = tuple(it for it in leaf.holds if it.owner != owner)
                if holds != leaf.holds and not is_reached(Target.of(leaf)):
                    plan.put(key, replace(leaf, holds=holds))


def covered(plan: Overlay, target: Target, holds: list[Hold]) -> Files:
    """The files that some holds cover, and any that would take long to tell from those.

    A project may have many advisories, each for a few of its files.
    """
    if cost_of(holds):
        return plan.files_of(target)
    if all(hold.versions and not hold.ranges for hold in holds):
        named = {replace(target, version=it) for hold in holds for it in hold.versions}
        rows = {row for it in named for row in plan.files_of(it)}
        release_id = ecosystem(target.ecosystem).release_id
        if release_id("1.0.0+a") != release_id("1.0.0"):  # a local build has keys of its own
            rows.update(row for row in plan.files_of(target) if "+" in row[1].version)
        return sorted(rows.union(files_of_builds(plan, target, named)), key=itemgetter(0))
    files = plan.files_of(target)
    compared, rest = files[:COMPARED_FILES], files[COMPARED_FILES:]
    return [row for row in compared if any(map(Target.of(row[1]).is_reached_by, holds))] + rest


def advised(project: Project, op: writes.Advise, version: int = 0) -> Project:
    """A project's leaf after an op. Intake asks too, and sends no op that would change nothing.

    What a person has overruled stays so while the advisory names it. The rest is held.
    """
    old, new = holds_of(project, op.id), []
    claimed = op.reserved or not (project.upstream or any(not hold.claimed for hold in old))
    versions, ranges = op.versions, op.ranges
    if EVERYTHING in ranges:  # the closed ones count where that is spared
        ranges = (EVERYTHING, *(it for it in ranges if it.end and project.source))
    order = ecosystem(project.ecosystem).version_order
    for hold in old:
        if hold.status is HoldStatus.ENDED:
            still, (versions, ranges) = overruling.split(hold, versions, ranges, order)
            if any(still):
                new.append(replace(hold, versions=still[0], ranges=still[1], claimed=claimed))
    if versions or ranges:
        scope = versions, () if not versions and ranges == (EVERYTHING,) else ranges
        hold = Hold(
            HoldSource.ADVISORY, op.id, op.reason or op.id, HoldStatus.ACTIVE, *scope, "", claimed
        )
        same = (it for it in old if replace(it, since=0, dates=()) == hold)
        new.append(next(same, replace(hold, since=version)))
    new = [replace(it, dates=latest_dates(op, old)) for it in new]
    if set(new) == set(old):
        return project
    return replace(project, holds=(*(it for it in project.holds if it.id != op.id), *new))


def holds_of(project: Project, advisory: str) -> list[Hold]:
    return [hold for hold in project.holds if hold.id == advisory]


def _hold_removed(plan: Overlay, step: RemovalStep) -> None:
    op, target = step
    files = plan.files_of(target)
    if all(it.is_own for _, it in files):
        return
    leaf: Entry | Release
    key, leaf = files[0] if target.filename else plan.release(target, target.prefix)
    others = tuple(hold for hold in leaf.holds if hold.source is not HoldSource.REMOVAL)
    if bool(op.reason) != (others != leaf.holds):  # once a person has ended it, it stays ended
        new = (Hold(HoldSource.REMOVAL, "", op.reason, since=plan.version),) if op.reason else ()
        plan.amend(key, replace(leaf, holds=others + new))
        sweep(plan, target, files)
