"""The catalog's rules, on a real catalog and without a log."""

import tempfile
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from keelmirror.authority.rules.steps import Objection
from keelmirror.trust.tokens import Grant
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify.leaves import Blob, Entry, Release, State
from keelmirror.verify.roots import Root
from keelmirror.wire.writes import Notice, Publish, Set, Stop, Tag
from tests.support.authority import revoke
from tests.support.plans import (
    NOW,
    OFFLINE,
    OTHER,
    REPLICA,
    ROOT,
    Offline,
    add,
    digest_of,
    hold,
    npm,
    release,
)


def test_the_authority_and_not_the_publisher_sets_state_and_date(offline):
    entry = msgspec.structs.replace(add("A_b").entry, state=State.SEEN, published=1, reason="x")
    offline.write(Publish(entry))
    [saved] = offline.leaves("pkg:pypi/a-b", Entry)
    assert (saved.project, saved.state, saved.published, saved.reason) == ("a-b", 0, NOW, "")
    assert list(offline.catalog.view().projects()) == ["pypi/a-b"]


def test_a_file_name_never_changes_its_bytes_and_the_same_file_makes_no_version(offline):
    offline.write(add("a", "1.0"))
    assert offline.write(add("a", "1.0")).changed == 0
    assert offline.version == 2
    other = add("A", "1.0.0", seed="other", filename="a-1.0.tar.gz")
    assert "taken by other bytes" in offline.objection(other)
    assert "taken by other bytes" in offline.objection(add("b"), add("b", seed="other"))


def test_a_revocation_hits_every_name_of_its_bytes_in_the_version_of_the_tombstone(offline):
    first, twin = add("a", seed="x"), add("b", ecosystem="npm", seed="x")
    offline.write(first, twin)
    assert len(offline.write(revoke("pkg:pypi/a@1.0")).hits) == 2
    view = offline.catalog.view()
    assert (view.version, view.tombstone(first.entry.digest).reason) == (3, "malware")
    assert offline.state(first) == offline.state(twin) == State.REVOKED
    assert "bytes were revoked (malware)" in offline.objection(add("c", seed="x"))
    assert "bytes were revoked" in offline.objection(first)
    offline.write(Stop("revoke", "pkg:pypi/a@1.0", "another reason"))
    assert offline.version == 3


def test_a_digest_can_be_revoked_before_it_is_published_as_a_file_or_an_attachment(offline):
    early = add("a")
    offline.write(revoke(digest_of(early)))
    assert "bytes were revoked" in offline.objection(early)
    attached = msgspec.structs.replace(add("b").entry, metadata=early.entry.blob)
    assert "bytes were revoked" in offline.objection(Publish(attached))


def test_a_revoked_version_takes_no_new_file_but_a_revoked_file_closes_nothing(offline):
    offline.write(add("a", "1.0"), add("a", "2.0"))
    offline.write(revoke("pkg:pypi/a@1"), revoke("pkg:pypi/a@2?file_name=a-2.0.tar.gz"))
    offline.write(release("pkg:pypi/a@1"), release("pkg:pypi/a"))
    assert "was revoked" in offline.objection(add("a", "1.0.0", filename="late.whl"))
    assert offline.write(add("a", "2.0", filename="late.whl")).changed == 1


@pytest.mark.parametrize(
    ("op", "expected"),
    [
        (revoke("pkg:pypi/a"), "usage"),
        (revoke("a==1.0"), "usage"),
        (Notice("pypi", "a", "9", "old"), "unlisted"),
        (Tag("pypi", "a", "next", "1.0"), "rejected"),
        (npm("1.0.0", tag="1.2.3"), "not a valid tag"),
        (add("a", filename="../x"), "not a plain file name"),
        (add("a", ""), "not a version"),
        (add("a b"), "not a valid PyPI"),
        (add("a", ecosystem="nuget"), "unknown ecosystem"),
        (Publish(Entry("pypi", "a", "1", "f", b"short", 1)), "needs a SHA-256"),
        (Publish(Entry("pypi", "a", "1", "f", bytes(32), -1)), "needs a SHA-256"),
        (Publish(Entry("pypi", "a", "1", "f", bytes(32), 1, 0, Blob(b"", 1))), "its manifest"),
        (Set("tokens", "0" * 64, b"{"), "malformed"),
        (Set("cluster", "mirrors", b"[1]"), "malformed"),
        (Set("authority", "repaired", b"1"), "no setting"),
        (Set("tuf", "1.root.json", b"{}"), "no setting"),
    ],
)
def test_bad_input_is_named(offline, op, expected):
    offline.write(add("a"))
    assert expected in offline.objection(op)


@pytest.mark.parametrize(
    "op",
    [
        revoke("pkg:pypi/a@9"),
        Stop("revoke", "pkg:pypi/a@1.*", even_unknown=True),
        Stop("hold", "pkg:npm/a@latest", even_unknown=True),
        revoke("pkg:pypi/a@1.0?file_name=no.whl"),
        hold("pkg:pypi/b"),
        hold("sha256:" + "0" * 64),
    ],
)
def test_a_stop_of_what_cannot_exist_anywhere_changes_nothing(offline, op):
    offline.write(add("a"))
    offline.write(op)
    assert offline.version == 2


def test_odd_but_safe_coordinates_are_accepted(offline):
    odd = add("a", "2004d-final r1", filename="any name"), add("JSONStream", "x", ecosystem="npm")
    assert offline.write(*odd).changed == 2


@pytest.mark.parametrize("target", ["pkg:pypi/a", "pkg:pypi/a@1.0"])
def test_a_hold_covers_later_files_until_it_is_released(offline, target):
    first, twin, late = add("a", seed="x"), add("b", seed="x"), add("a", filename="late.whl")
    offline.write(first, twin, hold(target))
    offline.write(late)
    assert [offline.state(op) for op in (first, twin, late)] == [State.HELD, 0, State.HELD]
    offline.write(revoke(digest_of(late)), release("pkg:pypi/a"), add("a", filename="last.whl"))
    expected = {"a-1.0.tar.gz": 0, "late.whl": State.REVOKED, "last.whl": 0}
    assert offline.states("pkg:pypi/a") == expected


def test_a_version_can_be_stopped_before_it_has_files(offline):
    offline.write(hold("pkg:pypi/a", even_unknown=True), Stop("revoke", "pkg:pypi/a@2", "", True))
    offline.write(add("a"))
    assert offline.states("pkg:pypi/a") == {"a-1.0.tar.gz": State.HELD}
    assert "was revoked" in offline.objection(add("a", "2"))


def test_a_publish_under_another_tag_leaves_latest_where_it_was(offline):
    offline.write(npm("1.0.0"))
    offline.write(npm("2.0.0", "next"))
    assert offline.tags("pad") == {"latest": "1.0.0", "next": "2.0.0"}
    offline.write(npm("1.0.0"), npm("2.0.0", "next"))
    assert offline.version == 3
    offline.write(npm("2.1.0"), npm("0.9.0"))
    assert offline.tags("pad")["latest"] == "2.1.0"
    offline.write(Tag("npm", "pad", "latest", "v0.9.0"), Tag("npm", "pad", "next", None))
    assert offline.tags("pad") == {"latest": "0.9.0"}


def test_a_notice_leaves_a_hold_in_place(offline):
    offline.write(add("a"), hold("pkg:pypi/a@1.0"), Notice("pypi", "A", "1.0.0", "broken"))
    [said] = offline.leaves("pkg:pypi/a", Release)
    assert said.notice == "broken"
    offline.write(add("a", filename="late.whl"))
    assert set(offline.states("pkg:pypi/a").values()) == {State.HELD}


def test_a_token_does_only_what_it_was_granted(offline):
    team = Grant("team", ("publish",), ("pypi/team-",))
    offline.write(add("Team_Tool"), grant=team)
    for op in (
        add("other"),
        add("team-x", ecosystem="npm"),
        Notice("pypi", "other", "1", "x"),
        Tag("npm", "other", "next", "1"),
        hold("pkg:pypi/team-tool"),
        Set("cluster", "mirrors", b"[]"),
    ):
        assert offline.objection(op, grant=team).startswith("forbidden")
    assert offline.objection(add("a"), grant=Grant("x", ("revoke",))).startswith("forbidden")


def rotation(previous=ROOT, signer=OFFLINE, replicas=(OTHER.public,), targets=None):
    root, made = make_root(previous, [signer], replicas)
    number = previous.version + 1
    return Set("tuf", f"{number}.root.json", root), Set(
        "tuf", f"{number}.targets.json", targets or made
    )


def test_a_new_root_must_follow_from_the_last_and_fit_the_replicas(offline):
    assert "set together" in offline.objection(rotation()[0])
    assert "not accepted" in offline.objection(*rotation(signer=OTHER))
    assert "not accepted" in offline.objection(*rotation(targets=rotation(signer=OTHER)[1].value))
    assert "one key for each" in offline.objection(
        *rotation(replicas=[OTHER.public, REPLICA.public])
    )
    second = rotation()
    assert "must be set first" in offline.objection(*rotation(Root(second[0].value)))
    offline.write(*second)
    offline.write(*second)
    assert offline.version == 2
    assert "another root 2" in offline.objection(*rotation(replicas=[REPLICA.public]))


_NAME, _VERSION = st.sampled_from("ab"), st.sampled_from("12")
_FILES = st.builds(
    lambda name, version, file, seed: add(name, version, filename=file, seed=seed),
    *(_NAME, _VERSION, st.sampled_from("xy"), st.sampled_from("pqrstu")),
)
_TARGETS = st.one_of(
    st.builds("pkg:pypi/{}".format, _NAME),
    st.builds("pkg:pypi/{}@{}".format, _NAME, _VERSION),
    _FILES.map(digest_of),
)
_STOPS = st.builds(Stop, st.sampled_from(["revoke", "hold", "release"]), _TARGETS, st.just("why"))


@settings(derandomize=True, max_examples=60, deadline=None, database=None)
@given(st.lists(st.one_of(_FILES, _STOPS), min_size=8, max_size=25))
def test_writes_that_share_an_entry_do_what_they_would_one_by_one(ops):
    with tempfile.TemporaryDirectory() as folder:
        apart, together, accepted = Offline(Path(folder, "a")), Offline(Path(folder, "t")), []
        revoked = set()
        for op in ops:
            try:
                apart.write(op)
                accepted.append(op)
            except Objection:
                with pytest.raises(Objection):
                    together.write(*accepted, op)
            view = apart.catalog.view()
            assert revoked <= (revoked := set(view.tombstones()))
            for _, leaf in view.leaves():
                if isinstance(leaf, Entry):
                    assert (leaf.state is State.REVOKED) == (leaf.digest in revoked)
        together.write(*accepted)
        assert undated(together) == undated(apart)


def undated(offline):
    """Its leaves, less the versions in which holds were placed."""
    replace, leaves = msgspec.structs.replace, dict(offline.catalog.view().leaves())
    return leaves | {
        key: replace(leaf, holds=[replace(hold, since=0) for hold in leaf.holds])
        for key, leaf in leaves.items()
        if hasattr(leaf, "holds")
    }
