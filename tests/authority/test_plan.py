"""The catalog's rules, on a real catalog and without a log."""

import tempfile
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from keelmirror.authority.plan import Plan
from keelmirror.authority.steps import Objection, step_of
from keelmirror.catalog import store
from keelmirror.ecosystems.npm.packument import dist_tags
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.trust.signing import SigningKey
from keelmirror.trust.tokens import Grant
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify.leaves import Blob, Entry, Project, Release, State, file_key, own_key
from keelmirror.verify.records import encode_delta
from keelmirror.verify.roots import Root
from keelmirror.wire.writes import Notice, Publish, Set, Stop, Tag
from tests.support.authority import revoke, upload

ADMIN = Grant("admin", ("publish", "revoke", "admin"))
OFFLINE, REPLICA, OTHER = (SigningKey(bytes([n]) * 32) for n in range(3))
ROOT = Root(make_root(None, [OFFLINE], [REPLICA.public])[0])
NOW = 1_700_000_000


class Books:
    def __init__(self, folder):
        store.reset(folder)
        self.catalog = store.Catalog(folder)

    def write(self, *ops, grant=ADMIN):
        plan = Plan(self.catalog.view(), ROOT, NOW)
        for op in ops:
            plan.take(step_of(op, grant, ops))
        if plan.changes:
            self.put(plan.changes)
        return plan.tally

    def put(self, leaves):
        draft = self.catalog.begin()
        draft.apply(encode_delta(leaves))
        draft.commit()

    def objection(self, *ops, **options):
        with pytest.raises(Objection) as raised:
            self.write(*ops, **options)
        return f"{raised.value.kind}: {raised.value}"

    def leaves(self, target, kind):
        leaves = self.catalog.view().leaves(parse_target(target).prefix)
        return [leaf for _, leaf in leaves if isinstance(leaf, kind)]

    def states(self, target):
        return {entry.filename: entry.state for entry in self.leaves(target, Entry)}

    def state(self, op):
        return self.catalog.view().at(Target.of(op.entry).prefix)[0].state

    def tags(self, name):
        versions = [entry.version for entry in self.leaves(f"pkg:npm/{name}", Entry)]
        return dist_tags(self.leaves(f"pkg:npm/{name}", Project)[0].tags, versions)

    @property
    def version(self):
        return self.catalog.view().version


@pytest.fixture
def books(tmp_path):
    return Books(tmp_path)


def add(*names, tag="", **options):
    return Publish(upload(*names, **options).entry, tag)


def npm(version, tag=""):
    return add("pad", version, ecosystem="npm", tag=tag)


def hold(target, **options):
    return Stop("hold", target, "suspect", **options)


def release(target):
    return Stop("release", target)


def digest_of(op):
    return f"sha256:{op.entry.digest.hex()}"


def test_the_authority_and_not_the_publisher_sets_state_and_date(books):
    entry = msgspec.structs.replace(add("A_b").entry, state=State.SEEN, published=1, reason="x")
    books.write(Publish(entry))
    [saved] = books.leaves("pkg:pypi/a-b", Entry)
    assert (saved.project, saved.state, saved.published, saved.reason) == ("a-b", 0, NOW, "")
    assert list(books.catalog.view().projects()) == ["pypi/a-b"]


def test_a_file_name_never_changes_its_bytes_and_the_same_file_makes_no_version(books):
    books.write(add("a", "1.0"))
    assert books.write(add("a", "1.0")).changed == 0
    assert books.version == 2
    other = add("A", "1.0.0", seed="other", filename="a-1.0.tar.gz")
    assert "taken by other bytes" in books.objection(other)
    assert "taken by other bytes" in books.objection(add("b"), add("b", seed="other"))


def test_a_revocation_hits_every_name_of_its_bytes_in_the_version_of_the_tombstone(books):
    first, twin = add("a", seed="x"), add("b", ecosystem="npm", seed="x")
    books.write(first, twin)
    assert len(books.write(revoke("pkg:pypi/a@1.0")).hits) == 2
    view = books.catalog.view()
    assert (view.version, view.tombstone(first.entry.digest).reason) == (3, "malware")
    assert books.state(first) == books.state(twin) == State.REVOKED
    assert "bytes were revoked (malware)" in books.objection(add("c", seed="x"))
    assert "bytes were revoked" in books.objection(first)
    books.write(Stop("revoke", "pkg:pypi/a@1.0", "another reason"))
    assert books.version == 3


def test_a_digest_can_be_revoked_before_it_is_published_as_a_file_or_an_attachment(books):
    early = add("a")
    books.write(revoke(digest_of(early)))
    assert "bytes were revoked" in books.objection(early)
    attached = msgspec.structs.replace(add("b").entry, metadata=early.entry.blob)
    assert "bytes were revoked" in books.objection(Publish(attached))


def test_a_revoked_version_takes_no_new_file_but_a_revoked_file_closes_nothing(books):
    books.write(add("a", "1.0"), add("a", "2.0"))
    books.write(revoke("pkg:pypi/a@1"), revoke("pkg:pypi/a@2?file_name=a-2.0.tar.gz"))
    books.write(release("pkg:pypi/a@1"), release("pkg:pypi/a"))
    assert "was revoked" in books.objection(add("a", "1.0.0", filename="late.whl"))
    assert books.write(add("a", "2.0", filename="late.whl")).changed == 1


@pytest.mark.parametrize(
    ("op", "expected"),
    [
        (revoke("pkg:pypi/a@9"), "unlisted: pkg:pypi/a@9"),
        (revoke("pkg:pypi/a@1.0?file_name=no.whl"), "unlisted"),
        (hold("pkg:pypi/b"), "unlisted"),
        (hold("sha256:" + "0" * 64), "unlisted"),
        (revoke("pkg:pypi/a"), "usage"),
        (revoke("a==1.0"), "usage"),
        (Notice("pypi", "a", "9", "old"), "unlisted"),
        (Tag("pypi", "a", "next", "1.0"), "rejected"),
        (npm("1.0.0", tag="1.2.3"), "not a valid tag"),
        (add("a", filename="../x"), "not a plain file name"),
        (add("a", ""), "not a version"),
        (add("a b"), "not a valid PyPI"),
        (add("a", ecosystem="cargo"), "unknown ecosystem"),
        (Publish(Entry("pypi", "a", "1", "f", b"short", 1)), "needs a SHA-256"),
        (Publish(Entry("pypi", "a", "1", "f", bytes(32), -1)), "needs a SHA-256"),
        (Publish(Entry("pypi", "a", "1", "f", bytes(32), 1, 0, Blob(b"", 1))), "its manifest"),
        (Set("tokens", "0" * 64, b"{"), "malformed"),
        (Set("cluster", "mirrors", b"[1]"), "malformed"),
        (Set("authority", "repaired", b"1"), "no setting"),
        (Set("tuf", "1.root.json", b"{}"), "no setting"),
    ],
)
def test_bad_input_is_named(books, op, expected):
    books.write(add("a"))
    assert expected in books.objection(op)


def test_odd_but_safe_coordinates_are_accepted(books):
    odd = add("a", "2004d-final r1", filename="any name"), add("JSONStream", "x", ecosystem="npm")
    assert books.write(*odd).changed == 2


@pytest.mark.parametrize("target", ["pkg:pypi/a", "pkg:pypi/a@1.0"])
def test_a_hold_covers_later_files_until_it_is_released(books, target):
    first, twin, late = add("a", seed="x"), add("b", seed="x"), add("a", filename="late.whl")
    books.write(first, twin, hold(target))
    books.write(late)
    assert [books.state(op) for op in (first, twin, late)] == [State.HELD, 0, State.HELD]
    books.write(revoke(digest_of(late)), release("pkg:pypi/a"), add("a", filename="last.whl"))
    expected = {"a-1.0.tar.gz": 0, "late.whl": State.REVOKED, "last.whl": 0}
    assert books.states("pkg:pypi/a") == expected


def test_a_version_can_be_stopped_before_it_has_files(books):
    books.write(hold("pkg:pypi/a", even_unknown=True), Stop("revoke", "pkg:pypi/a@2", "", True))
    books.write(add("a"))
    assert books.states("pkg:pypi/a") == {"a-1.0.tar.gz": State.HELD}
    assert "was revoked" in books.objection(add("a", "2"))


def test_a_publish_under_another_tag_leaves_latest_where_it_was(books):
    books.write(npm("1.0.0"))
    books.write(npm("2.0.0", "next"))
    assert books.tags("pad") == {"latest": "1.0.0", "next": "2.0.0"}
    books.write(npm("1.0.0"), npm("2.0.0", "next"))
    assert books.version == 3
    books.write(npm("2.1.0"), npm("0.9.0"))
    assert books.tags("pad")["latest"] == "2.1.0"
    books.write(Tag("npm", "pad", "latest", "v0.9.0"), Tag("npm", "pad", "next", None))
    assert books.tags("pad") == {"latest": "0.9.0"}


def test_a_notice_leaves_a_hold_in_place(books):
    books.write(add("a"), hold("pkg:pypi/a@1.0"), Notice("pypi", "A", "1.0.0", "broken"))
    [said] = books.leaves("pkg:pypi/a", Release)
    assert (said.notice, said.state) == ("broken", State.HELD)


def test_a_token_does_only_what_it_was_granted(books):
    team = Grant("team", ("publish",), ("pypi/team-",))
    books.write(add("Team_Tool"), grant=team)
    for op in (
        add("other"),
        add("team-x", ecosystem="npm"),
        Notice("pypi", "other", "1", "x"),
        Tag("npm", "other", "next", "1"),
        hold("pkg:pypi/team-tool"),
        Set("cluster", "mirrors", b"[]"),
    ):
        assert books.objection(op, grant=team).startswith("forbidden")
    assert books.objection(add("a"), grant=Grant("x", ("revoke",))).startswith("forbidden")


@pytest.mark.parametrize("length", [12, 18, 24, 21])
def test_a_name_whose_key_is_taken_by_another_is_rejected(books, length):
    key = file_key("pypi", "a", "1", "a-1.0.tar.gz")
    squatter = {
        12: Project("pypi", "b"),
        18: Release("pypi", "a", "2"),
        24: add("a", filename="other").entry,
        21: add("a", "2").entry,  # another version's file, under the same release prefix
    }[length]
    books.put({own_key(key[:12]): Project("pypi", "a")} | {own_key(key[:length]): squatter})
    assert "same catalog key" in books.objection(add("a"))


def rotation(previous=ROOT, offline=OFFLINE, replicas=(OTHER.public,), targets=None):
    root, made = make_root(previous, [offline], replicas)
    number = previous.version + 1
    return Set("tuf", f"{number}.root.json", root), Set(
        "tuf", f"{number}.targets.json", targets or made
    )


def test_a_new_root_must_follow_from_the_last_and_fit_the_replicas(books):
    assert "set together" in books.objection(rotation()[0])
    assert "not accepted" in books.objection(*rotation(offline=OTHER))
    assert "not accepted" in books.objection(*rotation(targets=rotation(offline=OTHER)[1].value))
    assert "one key for each" in books.objection(*rotation(replicas=[OTHER.public, REPLICA.public]))
    second = rotation()
    assert "must be set first" in books.objection(*rotation(Root(second[0].value)))
    books.write(*second)
    books.write(*second)
    assert books.version == 2
    assert "another root 2" in books.objection(*rotation(replicas=[REPLICA.public]))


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
        apart, together, accepted = Books(Path(folder, "a")), Books(Path(folder, "t")), []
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
        assert together.catalog.view().record.root == apart.catalog.view().record.root
