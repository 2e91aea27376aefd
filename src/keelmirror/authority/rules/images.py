"""The rules for formats whose files refer to each other by digest, as container images do.

An index has manifests as its variants, and a manifest has blobs as its parts. Within one project:

- A manifest or an index is stopped while anything in it is.
- A variant is revoked with an index that a person revokes. `image_holds.py` has the holds.
- A blob has no stops of its own but those of its bytes. It is held while every manifest that has it
  is, and is dropped once all of them are revoked. That leaves no tombstone, so it can come again.
- A blob is deleted with the last manifest that has it.
"""

from collections.abc import Iterable, Iterator
from itertools import islice

from msgspec.structs import replace

from keelmirror.authority.rules import copies, image_holds
from keelmirror.authority.rules.overlay import Files, Overlay
from keelmirror.authority.rules.steps import Add, Objection
from keelmirror.ecosystems.linked import (
    BLOB,
    MANIFEST,
    Kind,
    awaits_second_person,
    digest_in,
    file_by_digest,
    formerly_tagged,
    is_linked,
    tagged,
    variants_below,
)
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Deletion, Entry, FileRole, Hold, HoldSource, Links, State
from keelmirror.verify.verdict import Verdict
from keelmirror.wire.writes import MAX_LISTED, MAX_REASON

MAX_REFERRERS = 10_000
_CLEAR = Verdict(State.UNLISTED)


def is_part(entry: Entry) -> bool:
    return entry.role is FileRole.SHARED and is_linked(entry)


def links_of(plan: Overlay, key: bytes, entry: Entry) -> Links:
    return (None if is_part(entry) else plan.release(entry, key)[1].links) or Links()


def contents_of(plan: Overlay, key: bytes, entry: Entry) -> tuple[bytes, ...]:
    """Of a file of any format."""
    return links_of(plan, key, entry).contents if is_linked(entry) else ()


def beside(plan: Overlay, entry: Entry, digests: Iterable[bytes], filename: str) -> Files:
    """Those that its project has."""
    files = (file_by_digest(Target.of(entry), it, filename) for it in digests)
    rows = ((file, key, leaf) for file in files for key in [file.prefix] for leaf in plan.at(key))
    return [(key, it) for file, key, it in rows if type(it) is Entry and file.names(it)]


def users(plan: Overlay, near: bytes, entry: Entry) -> Iterator[tuple[bytes, Entry]]:
    """The manifests of its project that have a file, and are not revoked."""
    for at, user in plan.containing(entry.digest, near):
        if user.state is not State.REVOKED and _has(plan, at, user, entry):
            yield at, user


def _has(plan: Overlay, key: bytes, user: Entry, entry: Entry) -> bool:
    links = links_of(plan, key, user)
    contents = links.parts if is_part(entry) else links.variants
    return user.project == entry.project and entry.digest in contents


def is_used(plan: Overlay, key: bytes, part: Entry) -> bool:
    return any(users(plan, key, part))


def of_bytes(plan: Overlay, digest: bytes) -> Verdict:
    return Target(digest=digest).ruling([stop]) if (stop := plan.stop_of(digest)) else _CLEAR


def gravest(verdicts: Iterable[Verdict]) -> Verdict:
    """The first of those."""
    stops = (it for it in verdicts if it.stopped)
    return max(stops, key=lambda it: it.state is State.REVOKED, default=_CLEAR)


def ruling(plan: Overlay, key: bytes, entry: Entry) -> Verdict:
    """Of a manifest, by all the rules."""
    if entry.state is State.REVOKED:
        return Verdict(State.REVOKED, entry.reason)
    leaves = [entry, *plan.owners(key), *filter(None, [plan.stop_of(entry.digest)])]
    own = Target.of(entry).with_digest(entry.digest).ruling(leaves)
    within = _from_within(plan, entry, links := links_of(plan, key, entry))
    above = islice(_from_above(plan, key, entry), not own.stopped)
    return gravest([own, *above, *within, *copies.stops_of(plan, entry, links)])


def holds_by_name(plan: Overlay, key: bytes, entry: Entry) -> list[Hold]:
    """People's holds on a manifest and on the indexes above it. Not its repository's."""
    own = Target.of(entry).holds([entry, plan.release(entry, key)[1]])
    above = (
        hold
        for index in indexes_above(plan, key, entry)
        for hold in image_holds.reaching(plan, index, (key, entry))
    )
    return [it for it in (*own, *above) if it.source is HoldSource.PERSON]


def part_ruling(plan: Overlay, key: bytes, part: Entry, stopped: bytes = b"") -> Verdict | None:
    """Of a blob. None if no manifest needs it, unless its own bytes are revoked.

    `stopped` is the key of a manifest that has just been stopped, which cannot have freed it.
    """
    if part.state is State.REVOKED:
        return Verdict(State.REVOKED, part.reason)
    if (own := of_bytes(plan, part.digest)).state is State.REVOKED:
        return own
    found = None
    for _, user in users(plan, stopped or key, part):
        if user.deletion:
            plan.files += 1
            continue
        if own.stopped or user.state is State.ALLOWED:
            return own
        if user.state is State.HELD:
            found = Verdict(State.HELD, user.reason)
            if stopped and part.state is State.HELD:
                break
    return found


def needed(part: Entry) -> Entry:
    """A blob that a stored manifest has. An upstream's that was freed is fetched when asked for."""
    return part if part.state is State.SEEN and part.is_freed else part.restored


def as_deleted_part(plan: Overlay, key: bytes, part: Entry) -> tuple[Entry, Verdict] | None:
    """A blob that only deleted manifests have, and its ruling. None if none of those has it."""
    deleted = [it for _, it in users(plan, key, part) if it.deletion]
    if not deleted:
        return None
    if not part.deletion:
        time = max(it.deletion.time for it in deleted if it.deletion)
        part = replace(part, state=deleted[0].state, gone=Deletion(time))
    own, is_held = of_bytes(plan, part.digest), all(it.reason for it in deleted)
    return part, Verdict(State.HELD, deleted[0].reason) if is_held and not own.stopped else own


def indexes_above(plan: Overlay, key: bytes, entry: Entry) -> Iterator[tuple[bytes, Entry]]:
    """In its project. Revoked ones too: the revocation of a platform ends no hold on the others."""
    waiting, seen = [(key, entry)], set()
    while waiting:
        near, below = waiting.pop()
        for at, index in plan.containing(below.digest, near):
            if index.digest not in seen and _has(plan, at, index, below):
                seen.add(index.digest)
                waiting.append((at, index))
                yield at, index


def variants_beside(plan: Overlay, key: bytes, index: Entry) -> Files:
    """At any depth, in its project."""
    found, seen = [(key, index)], {index.digest}
    for row in found:
        new = [it for it in links_of(plan, *row).variants if it not in seen]
        seen.update(new)
        found += beside(plan, index, new, MANIFEST)
    return found[1:]


def _from_above(plan: Overlay, key: bytes, entry: Entry) -> Iterator[Verdict]:
    for index in indexes_above(plan, key, entry):
        for hold in image_holds.reaching(plan, index, (key, entry)):
            yield Verdict(State.HELD, hold.reason or "held")


def _from_within(plan: Overlay, entry: Entry, links: Links) -> Iterator[Verdict]:
    """An upstream's manifest may have what has not been fetched, so the bytes' stops count."""
    found = [(it, of_bytes(plan, it)) for it in links.contents]
    variants = beside(plan, entry, links.variants, MANIFEST)
    found += [(it.digest, Verdict(it.standing, it.reason)) for _, it in variants]
    for digest, stop in found:
        if stop.stopped:
            yield stop._replace(reason=f"{stop.reason} (in sha256:{digest.hex()})"[:MAX_REASON])


def manifests_of(plan: Overlay, digest: bytes) -> Files:
    """In every repository."""
    return [it for it in plan.entries_of(digest) if is_linked(it[1]) and not is_part(it[1])]


def is_in_an_image(plan: Overlay, file: bytes, artifact: tuple[bytes, ...]) -> bool:
    """Whether an artifact's file may also be a layer of an image that is not revoked."""
    return any(
        entry.origin == Kind.IMAGE or not (entry.origin or parts == artifact)
        for key, entry in plan.naming_from(file, b"")
        if is_linked(entry) and entry.state is not State.REVOKED
        if file in (parts := links_of(plan, key, entry).parts)
    )


def may_be_index(plan: Overlay, digest: bytes) -> bool:
    """Whether the catalog has images, and nothing that tells what these bytes are."""
    return not plan.count_naming(digest) and any(plan.view.projects(f"{OCI.name}/"))


def is_only_part(plan: Overlay, digest: bytes) -> bool:
    """Whether any repository knows these bytes as a layer or a config, and none as a manifest."""
    rows = [it for it in plan.naming(digest, MAX_LISTED) if is_linked(it[1])]
    return bool(rows) and not is_manifest(plan, digest, rows)


def is_manifest(plan: Overlay, digest: bytes, naming: Files) -> bool:
    manifests = (it for it in naming if is_linked(it[1]) and not is_part(it[1]))
    return any(digest in (it[1].digest, *links_of(plan, *it).variants) for it in manifests)


def partly_unread(plan: Overlay, target: Target) -> Target | None:
    """The upstream's image that a target names, if the catalog lacks it or a manifest within it."""
    if not (digest := digest_in(target.version) if is_linked(target) else target.digest):
        return None
    rows = [it for it in plan.naming(digest, 1) if is_manifest(plan, digest, [it])]
    if not rows and target.project:
        named = plan.project(target, target.prefix)[1]
        return target.release if not named or named.upstream else None
    is_listed = any(it.digest == digest for _, it in rows)
    if rows and (variants_below(plan, target).unread or not is_listed):
        for key, entry in rows:
            if (project := plan.project(entry, key)[1]) and project.upstream:
                return file_by_digest(Target.of(project), digest, MANIFEST).release
    return None


def require_contents(plan: Overlay, entry: Entry, links: Links) -> None:
    """For a publish: a manifest is saved only with all that it has."""
    of_copies = (it for it in copies.stops_of(plan, entry, links) if it.state is State.REVOKED)
    if (stop := gravest([*_from_within(plan, entry, links), *of_copies])).stopped:
        why = f"some of it is {stop.state.name.lower()}: {stop.reason}"
        raise Objection("rejected", f"cannot publish {Target.of(entry).release}: {why}")
    for digests, filename in (links.parts, BLOB), (links.variants, MANIFEST):
        found = (it for _, it in beside(plan, entry, digests, filename))
        here = {it.digest for it in found if not it.deletion or (is_part(it) and it.is_kept)}
        if lacking := next((it for it in digests if it not in here), None):
            raise Objection("rejected", f"{entry.project} has no {filename} sha256:{lacking.hex()}")


def link(plan: Overlay, step: Add) -> None:
    """Record what a manifest has, before its entry is added. The first record stands."""
    key, release = plan.release(entry := step.entry, step.key)
    old = plan.find(step.key, entry)
    if step.links and not (old and old.digest):
        links = replace(step.links, referrers=(release.links or Links()).referrers)
        plan.put(key, replace(release, links=links))
    if step.subject:
        subject = file_by_digest(Target.of(entry), step.subject, MANIFEST)
        key, release = plan.release(subject, subject.prefix)
        if entry.digest not in (links := release.links or Links()).referrers:
            if len(links.referrers) >= MAX_REFERRERS:
                raise Objection("rejected", f"{subject.release} has {MAX_REFERRERS:,} referrers")
            links = replace(links, referrers=(*links.referrers, entry.digest))
            plan.put(key, replace(release, links=links))


def require_tag_to_remove(plan: Overlay, target: Target, tag: str) -> None:
    """Only for a preview: the removal itself may be sent twice."""
    name = Target(target.ecosystem, target.project, tag)
    if is_linked(target) and not (target.version or tagged(name, plan.owners(name.prefix))):
        raise Objection("unlisted", str(name))


def move_tag(plan: Overlay, target: Target, tag: str, *, stated: bool = False) -> None:
    """To the target's version, or with none to nothing. `stated`: by its publisher."""
    name = Target(target.ecosystem, target.project, tag)
    key, release = plan.release(name, name.prefix)
    old, former = (release.links or Links()).points_to, formerly_tagged(name, [release])
    # Whoever is to confirm a revocation by this tag must still be told what it meant.
    proposed = former and awaits_second_person(former, plan.owners(former.prefix))
    if old and old != target.version and not proposed:
        release = replace(release, reason=old)
    if target.version or release.links:
        save = plan.restate if stated else plan.amend
        save(key, replace(release, links=Links(points_to=target.version or "")))
