"""The one answer to "is this stopped?" (P1: only bytes that are listed and not revoked).

Clients, mirrors, intake, the authority and the web page all ask here. The leaves may be any that
were proved or stored: those of other names are passed over.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import Any, NamedTuple, Protocol

from msgspec.structs import replace

from keelmirror.errors import RESTRICTED
from keelmirror.verify.leaves import (
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Leaf,
    Packed,
    Project,
    Range,
    Release,
    State,
    Tombstone,
)

BY_POLICY = "the policy's "  # a reason starts so only if nothing but the policy holds a file
ABOUT_PUBLIC = HoldSource.ADVISORY, HoldSource.REMOVAL
# In no catalog. It stands for all that a caller may not read, so whatever acts on stops refuses it.
RESTRICTION = (Hold(HoldSource.PERSON, "", RESTRICTED),)
_WHOLES = Release, Project
_NAMED = Entry, Release, Project
_ALLOWED = State.ALLOWED  # looking a member up takes longer than the comparison
_GRAVEST_FIRST = State.REVOKED, State.HELD, State.SEEN


class Versions(Protocol):
    """An ecosystem's rules for versions."""

    @property
    def graph_suffixes(self) -> tuple[str, ...]: ...

    def __hash__(self) -> int: ...

    def is_series(self, version: str) -> bool: ...

    def release_id(self, version: str) -> str: ...

    def version_order(self, version: str) -> Any | None: ...


class Question(Packed, frozen=True):
    """A project, a version or a file; some bytes; or bytes that claim to be of a version."""

    ecosystem: str = ""
    project: str = ""  # in the ecosystem's normal form
    version: str | None = None
    filename: str | None = None  # only with a version
    digest: bytes | None = None


class Verdict(NamedTuple):
    state: State
    reason: str = ""
    files: Sequence[Entry] = ()  # that may be installed
    is_restricted: bool = False

    @property
    def stopped(self) -> bool:
        return self.state in (State.REVOKED, State.HELD)


def verdict(question: Question, leaves: Sequence[Leaf], versions: Versions | None) -> Verdict:
    """The leaves must be all under the question's name, and its digest's. An answer other than
    ALLOWED is final only once its release's and its project's own leaves are among them too.
    """
    only = leaves[0] if len(leaves) == 1 else None
    if type(only) is Entry and _is_allowed_as(question, only, versions):
        return Verdict(_ALLOWED, "", [only])
    return _weigh(question, leaves, versions)


def _is_allowed_as(question: Question, file: Entry, versions: Versions | None) -> bool:
    """Nearly every question of an install. `_weigh` gives the same answer, more slowly."""
    return (
        file.state is _ALLOWED
        and file.version == question.version
        and file.project == question.project
        and file.ecosystem == question.ecosystem
        and question.digest in (None, file.digest)
        and bool(file.project)
        and not file.dropped
        and (
            file.filename == question.filename
            or (question.filename is None and not _is_graph(file.filename, versions))
        )
    )


def _weigh(question: Question, leaves: Sequence[Leaf], versions: Versions | None) -> Verdict:
    about = [leaf for leaf in leaves if concerns(question, leaf, versions)]
    files = [leaf for leaf in about if type(leaf) is Entry]
    for leaf in about:
        if type(leaf) is Tombstone:
            return Verdict(State.REVOKED, leaf.reason)
    graph: list[Entry] = []
    if versions and versions.graph_suffixes and question.project and question.filename is None:
        # They outlive a stop of their version, so being allowed they say nothing of it.
        graph = [it for it in files if _is_graph(it.filename, versions)]
        files = [it for it in files if is_stopped(it) or not _is_graph(it.filename, versions)]
    if question.project and question.digest and files:
        # Other bytes may be a repacked copy, so they are stopped if the version is, or a file whose
        # digest nobody knows.
        stopped = list(filter(is_stopped, files))
        like = stopped if len(stopped) == len(files) else [it for it in stopped if not it.digest]
        files = [it for it in files if it.digest == question.digest] or like
    if not files:
        if versions and question.version and versions.is_series(question.version):
            about = about if question.digest else [for_series(question.version, it) for it in about]
        return ruling(question, about, versions)
    if not (files := [it for it in files if it.standing is not State.DELETED]):
        return Verdict(State.DELETED)
    # A version needs all its files. Any of a project's will do, and so will any name of some bytes.
    if question.version is None and (allowed := allowed_files(files)):
        return Verdict(State.ALLOWED, "", allowed)
    if (
        question.version is None
        and any(map(_is_partly_listed, about))
        and all(map(is_stopped, files))
    ):
        return ruling(question, about, versions)
    for state in _GRAVEST_FIRST if question.version else reversed(_GRAVEST_FIRST):
        if same := [it for it in files if it.standing is state]:
            return Verdict(state, min(same, key=is_held_by_policy_alone).reason)
    return Verdict(State.ALLOWED, "", files + allowed_files(graph) if graph else files)


def as_installed(leaves: Sequence[Leaf]) -> list[Leaf]:
    """For a question about a copy that a machine already has, which no deletion concerns."""
    return [leaf.restored if type(leaf) is Entry else leaf for leaf in leaves]


def allowed_files(leaves: Sequence[Leaf]) -> list[Entry]:
    """The entries whose own verdict is ALLOWED."""
    files = []  # as a rule one, for which a comprehension would take twice as long
    for leaf in leaves:
        if type(leaf) is Entry and leaf.state is _ALLOWED:
            files.append(leaf)
    return files


def unfinished_releases(leaves: Sequence[Leaf]) -> list[Release]:
    return [leaf for leaf in leaves if type(leaf) is Release and leaf.unfinished]


def ruling(question: Question, leaves: Sequence[Leaf], versions: Versions | None) -> Verdict:
    """What the stops themselves say, listed or not. The authority stores it in each file's entry
    before it calls a stop saved, and `verdict` reads it from there.
    """
    for leaf in leaves:
        if (
            type(leaf) is Project
            and leaf.holds is RESTRICTION
            and concerns(question, leaf, versions)
        ):
            return Verdict(State.HELD, RESTRICTED, is_restricted=True)
    reasons, leaves = [], _reaching(question, leaves, versions)
    for leaf in leaves:
        if type(leaf) is Tombstone and leaf.digest == question.digest:
            return Verdict(State.REVOKED, leaf.reason)
        if isinstance(leaf, _WHOLES) and leaf.state and concerns(question, leaf, versions):
            if leaf.state is State.REVOKED:
                return Verdict(State.REVOKED, leaf.reason)
            reasons.append(leaf.reason)  # format 1's hold
    if any(getattr(leaf, "holds", None) for leaf in leaves):
        holds = holds_on(question, leaves, versions)
        reasons += (it.reason for it in holds if it.source is not HoldSource.POLICY)
        reasons = [f"held: {it}" if it.startswith(BY_POLICY) else it for it in reasons]
        reasons += (it.reason for it in holds if it.source is HoldSource.POLICY)
    if reasons:
        return Verdict(State.HELD, "; ".join(dict.fromkeys(it or "held" for it in reasons))[:1000])
    return Verdict(State.UNLISTED)


def is_restricted(leaves: Iterable[Leaf]) -> bool:
    """If so, they do not show that a project has no files."""
    return any(type(it) is Project and it.holds is RESTRICTION for it in leaves)


def holds_on(question: Question, leaves: Sequence[Leaf], versions: Versions | None) -> list[Hold]:
    """The active holds that cover all that is asked about, the narrowest first.

    Advisories and removals are about public packages, so they spare a file that is published here.
    """
    found: list[Hold] = []
    exempt: set[tuple[HoldSource, str]] = set()
    for kind in (Entry, Release, Project, HeldBytes)[question.filename is None :]:
        for leaf in _reaching(question, leaves, versions):
            if isinstance(leaf, kind) and leaf.holds and concerns(question, leaf, versions):
                if kind is HeldBytes:  # no name exempts bytes that a person has held as such
                    exempt.discard((HoldSource.PERSON, ""))
                holds = leaf.holds
                if type(leaf) is Project and _is_own_file(question, leaf, leaves, versions):
                    holds = _on_own_files(leaf)
                found += [
                    hold
                    for hold in holds
                    if hold.status is HoldStatus.ACTIVE
                    and hold.owner not in exempt
                    and covers(hold, question.version, versions)
                ]
                exempt.update(hold.owner for hold in leaf.holds if hold.status is HoldStatus.EXEMPT)
    peoples = [hold for hold in found if hold.source not in ABOUT_PUBLIC]
    spared = len(peoples) < len(found) and _is_published_here(question, leaves, versions)
    return peoples if spared else found


def is_open(hold: Hold) -> bool:
    """Whether it has no last version."""
    return hold.whole or not all(span.end for span in hold.ranges)


def _on_own_files(project: Project) -> tuple[Hold, ...]:
    """Its holds, less the open ranges of the advisories that are about its public namesake."""
    holds = []
    for hold in project.holds:
        closed = tuple(it for it in hold.ranges if it.end)
        if not (hold.source is HoldSource.ADVISORY and hold.claimed and is_open(hold)):
            holds.append(hold)
        elif hold.versions or closed:
            holds.append(replace(hold, ranges=closed))
    return tuple(holds)


def _is_own_file(
    question: Question, project: Project, leaves: Sequence[Leaf], versions: Versions | None
) -> bool:
    """Whether it is a named upstream's, and not known to have a public namesake's bytes."""
    if not (project.source and question.filename):
        return False
    files = (it for it in leaves if type(it) is Entry and concerns(question, it, versions))
    digests = set(filter(None, (question.digest, *(it.digest for it in files))))
    return len(digests) <= 1 and digests.isdisjoint(project.former)


def _is_graph(filename: str | None, versions: Versions | None) -> bool:
    return bool(filename and versions and filename.endswith(versions.graph_suffixes))


def _reaching(
    question: Question, leaves: Sequence[Leaf], versions: Versions | None
) -> Sequence[Leaf]:
    """A file of the dependency graph is stopped only as that file, or by its bytes."""
    if _is_graph(question.filename, versions):
        return [leaf for leaf in leaves if not isinstance(leaf, _WHOLES)]
    return leaves


def concerns(question: Question, leaf: Leaf, versions: Versions | None) -> bool:
    """Whether a leaf is of the question's digest, project, version or files."""
    if not isinstance(leaf, _NAMED):
        return isinstance(leaf, Tombstone | HeldBytes) and leaf.digest == question.digest
    if not question.project:
        return type(leaf) is Entry and leaf.digest == question.digest
    if leaf.project != question.project or leaf.ecosystem != question.ecosystem:
        return False
    if isinstance(leaf, Project):
        return True
    if isinstance(leaf, Entry) and (leaf.dropped or question.filename not in (None, leaf.filename)):
        return False
    if question.version is None:
        return isinstance(leaf, Entry)
    if leaf.version == question.version:
        return True
    assert versions
    return versions.release_id(leaf.version) == versions.release_id(question.version)


def is_stopped(file: Entry) -> bool:
    return file.standing in (State.REVOKED, State.HELD)


def is_held_by_policy_alone(file: Entry) -> bool:
    return file.reason.startswith(BY_POLICY) and file.standing is State.HELD and bool(file.holds)


def without_policy(leaf: Leaf) -> Leaf:
    """As it would be with no policy, for judging what is installed."""
    if not (type(leaf) is Entry and is_held_by_policy_alone(leaf)):
        return leaf
    state = _ALLOWED if leaf.state is State.HELD else leaf.state
    holds = tuple(it for it in leaf.holds if it.source is not HoldSource.POLICY)
    return replace(leaf, state=state, reason="", holds=holds)


def warnings_of(file: Entry) -> list[str]:
    return [it.reason for it in file.holds if it.status is HoldStatus.WARNING]


def is_revoked(file: Entry, release: Release | None) -> bool:
    """Or else only the graph still needs it, since its version is."""
    return State.REVOKED in (file.state, release and release.state)


def for_series(series: str, leaf: Leaf) -> Leaf:
    """In a project that is published here, a snapshot's name stands for its own builds. So an
    advisory on the public namesake holds it only by naming it.
    """
    if type(leaf) is Project and leaf.source:
        return replace(leaf, holds=_on_own_files(leaf))
    if type(leaf) is not Project or leaf.upstream or leaf.holds is RESTRICTION:
        return leaf
    holds = (it for it in leaf.holds if it.source is HoldSource.PERSON or series in it.versions)
    return replace(leaf, holds=tuple(holds))


def _is_partly_listed(leaf: Leaf) -> bool:
    return type(leaf) is Project and leaf.upstream and not leaf.listed


def _is_published_here(
    question: Question, leaves: Sequence[Leaf], versions: Versions | None
) -> bool:
    about = [it for it in leaves if question.filename and concerns(question, it, versions)]
    return any(type(it) is Project and not it.upstream for it in about) and any(
        type(it) is Entry and question.digest in (None, it.digest) for it in about
    )


def covers(hold: Hold, version: str | None, versions: Versions | None) -> bool:
    if hold.whole or version is None:
        return hold.whole
    assert versions
    if hold.versions and versions.release_id(version) in _release_ids(hold.versions, versions):
        return True
    if any(_within(version, each, versions) for each in hold.ranges):
        return True
    # No feed knows of local builds, such as 1.0+cpu, which have their release's code.
    release, is_local, _ = version.partition("+")
    is_feeds = hold.source in (HoldSource.ADVISORY, HoldSource.POLICY)
    return bool(is_local) and is_feeds and covers(hold, release, versions)


@lru_cache(4096)
def _order(version: str, versions: Versions) -> Any | None:
    return versions.version_order(version)


@lru_cache(1024)
def _release_ids(named: tuple[str, ...], versions: Versions) -> frozenset[str]:
    return frozenset(map(versions.release_id, named))


def _within(version: str, span: Range, versions: Versions) -> bool:
    """What cannot be compared with a bound is not known to lie outside it."""
    it, start, end = (_order(each, versions) for each in (version, span.start, span.end))
    if it is None:
        return True
    if start is not None and it < start:
        return False
    return end is None or bool(it <= end if span.inclusive else it < end)


def may_be_namesake(project: Project) -> bool:
    """Whether an advisory holds it with no last version, and yet may spare a named upstream's
    files. That is how feeds name a stranger's package that has a private project's name.
    """
    holds = (it for it in project.holds if it.source is HoldSource.ADVISORY and is_open(it))
    return project.upstream and any(it.claimed or not project.source for it in holds)
