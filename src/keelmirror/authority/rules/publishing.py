"""The rules for publishing files, and for their tags and notices."""

from itertools import islice

from msgspec.structs import replace

from keelmirror.authority.rules import images, own_builds
from keelmirror.authority.rules.latest import ImpliedLatest
from keelmirror.authority.rules.marking import add, sweep
from keelmirror.authority.rules.overlay import Files, Overlay
from keelmirror.authority.rules.steps import Add, NoticeStep, Objection, TagStep
from keelmirror.authority.rules.unfinished import unmark
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.builds import WITH_BUILDS
from keelmirror.ecosystems.linked import MANIFEST, is_linked
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    NOTICE_ENDED,
    OWN,
    RELEASE_BYTES,
    Entry,
    Project,
    Release,
    State,
    Tombstone,
)
from keelmirror.verify.verdict import is_revoked

MAX_TAGS = 1000


def publish(plan: Overlay, step: Add, now: int) -> None:
    key, entry = step.key, step.entry
    stop = plan.stop_of(entry.digest)
    # Not its manifest, which any number of files share.
    for found in (stop, entry.metadata and plan.stop_of(entry.metadata.digest)):
        if isinstance(found, Tombstone) and not step.passed:
            raise _rejected(entry, f"these bytes were revoked ({found.reason})")
    project_key, known = plan.project(entry, key)
    project = known or Project(entry.ecosystem, entry.project)
    if step.claim:
        claimed = (replace(hold, claimed=bool(hold.id)) for hold in project.holds)
        project = replace(project, holds=tuple(claimed))
    former = plan.find(key, entry)
    is_deleted = former and former.deletion and former.blob == entry.blob
    if is_deleted and step.sent_at is not None and key in plan.logged("publish", step.sent_at):
        return  # an earlier attempt has saved it, and the deletion came after that
    is_own = former and (former.is_own or not project.upstream) and former.was_admitted
    old = former if is_own else None
    is_beside = step.beside or bool(old and project.upstream)
    is_new = is_beside and (not old or step.tag) and not step.passed
    if is_new and (why := own_builds.objection(plan, entry, known, step.tag)):
        raise _rejected(entry, why)
    if is_beside or entry.is_own:
        entry = replace(entry, origin=OWN * is_beside)
    judged = not (old or step.passed)
    if judged and project.holds:
        _check_advisories(plan, key, entry, project)
    if judged and stop and (held := Target(digest=entry.digest).ruling([stop])).stopped:
        raise _rejected(entry, f"these bytes are held ({held.reason})")
    namesakes: Files = []
    if project.upstream and not is_beside:
        project, namesakes = _take_over(plan, entry, project)
        old = former if former and former.state is State.REVOKED else None
    if old and old.blob != entry.blob:
        # Poetry's --skip-existing looks for the first words.
        was = "it already exists" + ", although deleted" * bool(old.deletion)
        raise _rejected(entry, f"{was}, taken by other bytes: use a new version")
    if judged and not is_linked(entry) and _is_deleted(plan, key, entry):
        raise _rejected(entry, f"version {entry.version} was deleted: use a new version")
    release_key, release = plan.release(entry, key)
    if not step.passed:  # so no long publish of this project is under way
        unmark(plan, release_key, release)
    if not (old or step.passed) and release.state is State.REVOKED:
        raise _rejected(entry, f"version {release.version} was revoked ({release.reason})")
    if step.links:
        images.require_contents(plan, entry, step.links)
        images.link(plan, step)
        if step.tag:
            images.move_tag(plan, Target.of(entry), step.tag, stated=True)
            step = step._replace(tag="")
    if step.tag or (project.tags and old is None and not is_beside):
        project = _tagged(plan, project, step)
    if step.tag:
        plan.restate(project_key, project)
    elif project != known:
        plan.amend(project_key, project)
    if old and old.deletion:
        kept = {"published": old.published, "holds": old.holds, "gone": old.gone}
        add(plan, key, replace(entry, state=State.ALLOWED, role=old.role, **kept))
    elif old:
        plan.amend(key, replace(old, published=min(entry.published or now, old.published)))
    else:
        published, holds = min(entry.published or now, now), former.holds if former else ()
        add(plan, key, replace(entry, published=published, state=State.ALLOWED, holds=holds))
    if namesakes:
        sweep(plan, Target.of(project), namesakes)


def _is_deleted(plan: Overlay, key: bytes, entry: Entry) -> bool:
    """Whether its version has deleted files, and no other."""
    found = False
    rows = plan.view.stored_rows(key[:RELEASE_BYTES])
    for saved in (leaf for at, _ in rows for leaf in plan.at(at)):
        if type(saved) is Entry and Target.of(entry).release.names(saved):
            if saved.is_stored:
                return False
            found |= saved.state is State.DELETED
    return found


def _check_advisories(plan: Overlay, key: bytes, entry: Entry, project: Project) -> None:
    """They spare what is published here, so this is where they apply."""
    barring = {hold.id for hold in project.holds if hold.id and not hold.claimed}
    for hold in Target.of(entry).release.holds(plan.owners(key)):
        if hold.id in barring:
            advice = "if the name is yours, someone who may revoke can run `keel publish --claim`"
            raise _rejected(entry, f"an advisory holds it ({hold.reason}): {advice}")


def _take_over(plan: Overlay, entry: Entry, project: Project) -> tuple[Project, Files]:
    """Make an upstream's name internal for good, unless its files may be in use.

    Also returns the files that were only listed, which a sweep then drops.
    """
    files: Files = []
    for key, leaf in plan.within(Target.of(project)):
        if type(leaf) is Entry and not leaf.was_admitted:
            files.append((key, leaf))
        elif type(leaf) is Entry and not is_revoked(leaf, plan.release(leaf, key)[1]):
            how = "was published beside" if leaf.is_own else "came from"
            beside = "add --beside-upstream if it is your build of that project, or "
            raise _rejected(
                entry,
                f"{leaf.filename} {how} an upstream registry under that name:"
                f" {beside * (entry.ecosystem in WITH_BUILDS)}choose another name, or revoke every"
                " version admitted from there",
            )
        elif type(leaf) is Release and leaf.notice is not None:
            plan.files += 1
            plan.amend(key, replace(leaf, notice=None))
    held = (it.digest for _, it in files if it.digest and it.reason)
    former = tuple(dict.fromkeys((*project.former, *held)))
    return Project(project.ecosystem, project.project, holds=project.holds, former=former), files


def _tagged(plan: Overlay, project: Project, step: Add) -> Project:
    """A project's tags once a version is published. With no tag, `latest` is implied again."""
    tags, version, tag = project.tags, step.entry.version, step.tag
    if not tag:
        return replace(project, tags={t: v for t, v in tags.items() if t != "latest"})
    if tag != "latest" and "latest" not in tags:
        # The implied `latest` would follow the new version, so it is written down.
        versions = (step.latest or ImpliedLatest(Target.of(project))).of(plan)
        implied = ecosystem(project.ecosystem).implied_tags
        before = implied(tags, versions).get("latest")
        if before and before != implied(tags, {*versions, version})["latest"]:
            tags = tags | {"latest": before}
    return _with_tags(project, tags | {tag: version})


def tag(plan: Overlay, step: TagStep) -> None:
    if is_linked(step.target):
        _tag_image(plan, step)
        return
    key, project, entry = _own(plan, step.target)
    tags = {name: version for name, version in project.tags.items() if name != step.tag}
    if step.target.version is not None:
        _refuse_deleted(plan, step.target)
        tags[step.tag] = entry.version
    plan.restate(key, _with_tags(project, tags))


def _tag_image(plan: Overlay, step: TagStep) -> None:
    key, project = plan.project(target := step.target, target.prefix)
    if step.upstream:  # its image is not admitted if that is stopped
        plan.put(key, project := project or Project(target.ecosystem, target.project, True))
    elif not project or (target.version and not plan.files_of(replace(target, filename=MANIFEST))):
        raise Objection("unlisted", str(target))
    if project.upstream != step.upstream:
        whose = "an upstream's" if project.upstream else "its publisher's"
        raise Objection("rejected", f"{target.whole}: its tags are {whose}")
    if target.version and not step.upstream:
        _refuse_deleted(plan, target)
    images.move_tag(plan, target, step.tag, stated=not step.upstream)


def _refuse_deleted(plan: Overlay, version: Target) -> None:
    """A tag on it would seem to save it."""
    if (files := plan.files_of(version)) and all(it.deletion for _, it in files):
        raise Objection("rejected", f"{version} was deleted: publish it again first")


def notice(plan: Overlay, step: NoticeStep) -> None:
    if not any(it.is_own for _, it in islice(plan.some_files(step.target), 1)):
        _own(plan, step.target)
    key, release = plan.release(step.target, step.target.prefix)
    is_new = step.text != release.notice or not plan.find(key, release)
    if release.state is State.ALLOWED and is_new:
        release = replace(release, reason=NOTICE_ENDED if step.text is None else "")
    plan.restate(key, replace(release, notice=step.text))


def _own(plan: Overlay, target: Target) -> tuple[bytes, Project, Entry]:
    """The project and a file of a target that is published here."""
    if not (files := list(islice(plan.some_files(target), 1)) or plan.files_of(target)):
        raise Objection("unlisted", str(target))
    key, project = plan.project(target, target.prefix)
    if project and project.upstream:
        raise Objection("rejected", f"{target}: its tags and notices are an upstream's")
    return key, project or Project(target.ecosystem, target.project), files[0][1]


def _with_tags(project: Project, tags: dict[str, str]) -> Project:
    if len(tags) > MAX_TAGS:
        raise Objection("rejected", f"{project.project} would have more than {MAX_TAGS} tags")
    return replace(project, tags=tags)


def _rejected(entry: Entry, why: str) -> Objection:
    return Objection("rejected", f"cannot publish {entry.filename}: {why}")
