"""The one verdict, for each kind of question."""

from itertools import product

import pytest
from msgspec.structs import replace

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    Deletion,
    Entry,
    HeldBytes,
    Hold,
    HoldSource,
    HoldStatus,
    Project,
    Range,
    Release,
    State,
    Tombstone,
)
from keelmirror.verify.verdict import _weigh

LISTED, OTHER = b"l" * 32, b"o" * 32
FILE = Entry("pypi", "a", "1.0", "a.whl", LISTED, 1)
VERSION = Target("pypi", "a", "1")
PATCHED = Target.of(FILE).with_digest(OTHER)
REVOKED_FILE = replace(FILE, state=State.REVOKED, reason="why")
REVOKED_VERSION = Release("pypi", "a", "1.0.0", State.REVOKED, "why")


def advised(ecosystem="pypi", **scope):
    return Project(ecosystem, "a", holds=(Hold(HoldSource.ADVISORY, "MAL-1", "why", **scope),))


@pytest.mark.parametrize(
    ("question", "leaves", "expected"),
    [
        (VERSION, [FILE], State.ALLOWED),
        (VERSION, [], State.UNLISTED),
        (VERSION, [FILE, replace(REVOKED_FILE, filename="b.whl")], State.REVOKED),
        (VERSION, [FILE, replace(FILE, filename="b.whl", state=State.SEEN)], State.SEEN),
        (VERSION, [replace(FILE, state=State.SEEN, reason="why")], State.HELD),
        # What was never listed
        (VERSION, [REVOKED_VERSION], State.REVOKED),
        (VERSION, [advised()], State.HELD),
        (VERSION, [advised(versions=("1.0.0",))], State.HELD),
        (VERSION, [advised(versions=("1.1",))], State.UNLISTED),
        (Target.of(FILE), [REVOKED_VERSION], State.REVOKED),
        # A project
        (VERSION.whole, [advised()], State.HELD),
        (VERSION.whole, [advised(ranges=(Range("2"),))], State.UNLISTED),
        (VERSION.whole, [FILE, replace(REVOKED_FILE, version="2")], State.ALLOWED),
        (VERSION.whole, [Project("pypi", "a"), REVOKED_FILE], State.REVOKED),
        (VERSION.whole, [Project("pypi", "a", upstream=True), REVOKED_FILE], State.UNLISTED),
        # Bytes
        (Target(digest=LISTED), [Tombstone(LISTED, "why"), FILE], State.REVOKED),
        (Target(digest=LISTED), [HeldBytes(LISTED, (Hold(HoldSource.PERSON),))], State.HELD),
        (Target(digest=LISTED), [HeldBytes(LISTED), Tombstone(OTHER, "")], State.UNLISTED),
        # Bytes that claim to be of a version
        (VERSION.with_digest(LISTED), [FILE], State.ALLOWED),
        (VERSION.with_digest(OTHER), [FILE], State.UNLISTED),
        (VERSION.with_digest(OTHER), [FILE, Tombstone(OTHER, "why")], State.REVOKED),
        (VERSION.with_digest(OTHER), [REVOKED_VERSION], State.REVOKED),
        (VERSION.with_digest(OTHER), [replace(REVOKED_FILE, digest=b"")], State.REVOKED),
        (VERSION.with_digest(OTHER), [REVOKED_VERSION, REVOKED_FILE], State.REVOKED),
        (VERSION.with_digest(OTHER), [REVOKED_FILE], State.REVOKED),
        (VERSION.with_digest(OTHER), [REVOKED_FILE, replace(FILE, filename="b")], State.UNLISTED),
        (PATCHED, [REVOKED_VERSION, REVOKED_FILE], State.REVOKED),
        (replace(PATCHED, filename="b.whl"), [REVOKED_VERSION, REVOKED_FILE], State.REVOKED),
        (PATCHED, [advised(versions=("1",)), FILE], State.HELD),
        (PATCHED, [advised(), FILE], State.HELD),
        # Other names
        (Target("pypi", "b", "1"), [FILE, REVOKED_VERSION, advised()], State.UNLISTED),
        (Target("npm", "a", "1.0"), [FILE, REVOKED_VERSION, advised()], State.UNLISTED),
        (Target("pypi", "a", "2"), [FILE, REVOKED_VERSION], State.UNLISTED),
    ],
)
def test_each_question_has_one_answer(question, leaves, expected):
    verdict = question.verdict(leaves)
    assert verdict.state is expected
    assert bool(verdict.files) == (expected is State.ALLOWED)


def test_no_exemption_of_a_name_frees_bytes_that_a_person_holds():
    exempt = Release("pypi", "a", "1", holds=(Hold(HoldSource.PERSON, status=HoldStatus.EXEMPT),))
    leaves = [exempt, Project("pypi", "a", holds=(Hold(HoldSource.PERSON),))]
    assert not PATCHED.ruling(leaves).stopped
    assert PATCHED.ruling([*leaves, HeldBytes(OTHER, (Hold(HoldSource.PERSON),))]).stopped


@pytest.mark.parametrize(
    ("ecosystem", "span", "inside", "outside"),
    [
        ("pypi", Range("2.0"), "2 10.0 2.0.post1 1!0.1", "1.9 2.0rc1"),
        ("pypi", Range("", "1.10"), "0.0.dev0 1.9", "1.10.0 2"),
        ("pypi", Range("1", "2", inclusive=True), "1.0 2.0.0 no-version", "0.9 2.0.1"),
        ("npm", Range("3.0.0beta1", "3.0.0"), "3.0.0-beta1 3.0.0rc1", "3.0.0alpha 3.0.0"),
        ("npm", Range("1.2", "1.10.0"), "1.2.0 1.9.9 1.10.0-rc.1", "1.2.0-rc.1 1.10.0"),
    ],
)
def test_a_range_goes_by_its_ecosystems_order(ecosystem, span, inside, outside):
    leaves = [advised(ecosystem, ranges=(span,))]
    versions = f"{inside} {outside}".split()
    stopped = [it for it in versions if Target(ecosystem, "a", it).verdict(leaves).stopped]
    assert stopped == inside.split()


def test_the_short_way_for_one_allowed_file_agrees_with_the_long_one():
    kinds, projects, versions = ("pypi", "maven"), ("a", "b", ""), ("1.0", "1", "2")
    names, digests = ("a.whl", "a.pom"), (LISTED, OTHER, b"")
    files = [
        Entry(*it, 1, state=state, gone=gone)
        for it in product(kinds, projects, versions[:1], names, digests[::2])
        for state, gone in product({*State} - {State.UNLISTED}, (False, True, Deletion(1)))
    ]
    for it in product(kinds, projects, (*versions, None), (*names, None), (*digests, None)):
        question, rules = Target(*it), ECOSYSTEMS[it[0]]
        for file in files:
            assert question.verdict([file]) == _weigh(question, [file], rules), (question, file)
