"""What the authority lets intake do, however confused or stale the intake node is."""

import tempfile
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Objection, step_of
from keelmirror.catalog import store
from keelmirror.cluster.deployment import SCOPES
from keelmirror.ecosystems.targets import Target
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import Blob, Entry, Project, Range, State
from keelmirror.verify.records import encode_delta
from keelmirror.wire.writes import (
    Advise,
    Describe,
    FeedRead,
    Inspected,
    Publish,
    Removal,
    Stop,
    Take,
)
from tests.support.plans import ROOT

ADMIN, INTAKE = Grant("admin", SCOPES["admin"]), Grant("intake", SCOPES["intake"])
PROJECT = Target("npm", "lib")


def file(version, content=b"a"):
    blob = Blob.of(version.encode() + content)
    return Entry("npm", "lib", version, f"lib-{version}.tgz", blob.digest, blob.size)


def seen(version):
    return replace(file(version), digest=b"", size=0, state=State.SEEN)


def advise(name, versions=(), everything=False):
    return Advise("npm", "lib", name, "", tuple(versions), (Range(""),) * everything)


def write(catalog, op):
    plan = DeltaPlan(catalog.view(), ROOT, 1_700_000_000)
    plan.take(step_of(op, ADMIN if type(op) in (Publish, Stop) else INTAKE, [op]))
    if plan.changes:
        draft = catalog.begin()
        draft.apply(encode_delta(plan.changes))
        draft.commit()


def leaves(catalog):
    return dict(catalog.view().leaves(PROJECT.prefix))


def revoked(leaves):
    return {key for key, leaf in leaves.items() if leaf.state is State.REVOKED}


def without_holds_of(op, leaves, before):
    """An advisory's hold on an internal name is claimed, unless it is older than the publish."""
    holds = (hold for it in before.values() if type(it) is Project for hold in it.holds)
    own = op.id, all(it.claimed for it in holds if it.id == op.id)
    return leaves | {
        key: replace(leaf, holds=tuple(it for it in leaf.holds if (it.id, it.claimed) != own))
        for key, leaf in leaves.items()
        if type(leaf) is Project
    }


def standings(catalog):
    return {it.version: it.standing for it in leaves(catalog).values() if type(it) is Entry}


@pytest.fixture
def catalog(tmp_path):
    store.reset(tmp_path)
    return store.Catalog(tmp_path)


versions = st.sampled_from(["1.0.0", "2.0.0"])
files = st.builds(file, versions, st.sampled_from([b"a", b"b"]))
releases = versions.map("pkg:npm/lib@{}".format)
targets = releases | st.just(str(PROJECT))
intakes = st.one_of(
    st.builds(Take, files | versions.map(seen)),
    st.builds(advise, st.sampled_from(["MAL-1", "MAL-2"]), st.lists(versions), st.booleans()),
    st.builds(Removal, releases, st.sampled_from(["", "removed upstream"])),
    st.just(Describe("npm", "lib", {"1.0.0": "old"}, {"latest": "1.0.0"})),
)
persons = st.one_of(
    st.builds(Publish, files),
    st.builds(Stop, st.sampled_from(["hold", "release"]), targets, st.just("by a person")),
    st.builds(
        Stop, st.just("revoke"), releases | files.map(lambda it: f"sha256:{it.digest.hex()}")
    ),
)


@settings(max_examples=200, derandomize=True, deadline=None, database=None)
@given(st.lists(intakes | persons, min_size=5, max_size=14))
def test_intake_undoes_no_stop_changes_no_bytes_and_touches_nothing_internal(ops):
    with tempfile.TemporaryDirectory() as folder:
        store.reset(Path(folder))
        catalog = store.Catalog(Path(folder))
        for op in ops:
            before = leaves(catalog)
            try:
                write(catalog, op)
            except Objection:
                continue
            after, by_intake = leaves(catalog), type(op) not in (Publish, Stop)
            if by_intake and any(type(it) is Project and not it.upstream for it in before.values()):
                assert after == before or type(op) is Advise  # which holds the public namesake
                if after != before:
                    rest = without_holds_of(op, after, before)
                    assert rest == without_holds_of(op, before, before)
            for key, new in after.items():
                old = before.get(key)
                if type(new) is Entry and new.digest and catalog.view().tombstone(new.digest):
                    assert new.state is State.REVOKED
                if type(old) is Entry and old.state is not State.SEEN:
                    assert new.blob == old.blob or (old.state is State.REVOKED and not old.digest)
                    assert new.state is not State.SEEN
                if old and old.state is State.REVOKED:
                    assert new.state is State.REVOKED
                if old and by_intake and "by a person" in old.reason:
                    assert "by a person" in new.reason or new.state is State.REVOKED
            if type(op) in (Advise, Removal):
                assert revoked(after) == revoked(before)
        catalog.close()


@pytest.mark.parametrize(("action", "state"), [("hold", State.HELD), ("revoke", State.REVOKED)])
@pytest.mark.parametrize("listed", [False, True])
def test_a_download_that_a_stop_overtakes_is_not_allowed(catalog, action, state, listed):
    write(catalog, Take(seen("1.0.0" if listed else "2.0.0")))
    write(catalog, Stop(action, "pkg:npm/lib@1.0.0", "malware"))
    write(catalog, Take(file("1.0.0")))
    assert standings(catalog)["1.0.0"] is state
    assert bool(catalog.view().tombstone(file("1.0.0").digest)) == (action == "revoke")


@pytest.mark.parametrize("admitted", [True, False])
def test_admission_gives_no_other_bytes_to_an_admitted_or_a_held_file(catalog, admitted):
    first = file("1.0.0") if admitted else replace(file("1.0.0"), state=State.SEEN)
    write(catalog, Take(first))
    if not admitted:
        write(catalog, Stop("hold", f"sha256:{first.digest.hex()}", "malware"))
    before = leaves(catalog)
    write(catalog, Take(file("1.0.0", b"other")))
    assert leaves(catalog) == before


def test_a_hold_ends_only_with_its_last_cause(catalog):
    write(catalog, Take(file("1.0.0")))
    for op in (advise("a", ["1.0.0"]), advise("b", (), True), Removal("pkg:npm/lib@1.0.0", "gone")):
        write(catalog, op)
    for op in (advise("a"), advise("b"), Removal("pkg:npm/lib@1.0.0")):
        assert standings(catalog) == {"1.0.0": State.HELD}
        write(catalog, op)
    assert standings(catalog) == {"1.0.0": State.ALLOWED}


@pytest.mark.parametrize(
    ("op", "grant"),
    [
        (Publish(file("1.0.0")), INTAKE),
        (Stop("release", "pkg:npm/lib"), INTAKE),
        (Stop("revoke", "pkg:npm/lib@1.0.0"), INTAKE),
        (advise("MAL-1"), ADMIN),
        (FeedRead("0" * 64), ADMIN),
        (Take(file("1.0.0")), ADMIN),
    ],
)
def test_intake_and_people_cannot_use_each_others_ops(op, grant):
    with pytest.raises(Objection):
        step_of(op, grant, [op])


@pytest.mark.parametrize(
    ("added", "digest", "changes"),
    [
        (Take(file("1.0.0")), file("1.0.0").digest, True),
        (Take(file("1.0.0")), file("1.0.0", b"other").digest, False),
        (Take(seen("1.0.0")), b"", False),
        (Take(file("2.0.0")), file("2.0.0").digest, False),
        (Publish(file("1.0.0")), file("1.0.0").digest, False),
    ],
    ids=["admitted", "other-bytes", "listed", "other-file", "internal"],
)
def test_inspecting_changes_one_flag_of_the_admitted_file_that_was_read(
    catalog, added, digest, changes
):
    write(catalog, added)
    write(catalog, Stop("hold", str(PROJECT), "odd"))
    expected = {
        key: replace(leaf, inspected=changes) if type(leaf) is Entry else leaf
        for key, leaf in leaves(catalog).items()
    }
    write(catalog, Inspected(str(Target.of(file("1.0.0"))), digest))
    assert leaves(catalog) == expected


def test_the_files_of_two_upstreams_never_meet_under_one_name(catalog):
    write(catalog, Take(seen("1.0.0")))
    for op in (Take(file("2.0.0"), "team"), Describe("npm", "lib", {}, {}, "team")):
        with pytest.raises(Objection, match="another upstream"):
            write(catalog, op)
    write(catalog, Take(replace(seen("1.0.0"), gone=True)))
    write(catalog, Take(file("2.0.0"), "team"))
    with pytest.raises(Objection, match="another upstream"):
        write(catalog, Take(file("3.0.0")))


def test_only_an_admin_may_give_a_published_file_an_earlier_date():
    op = Publish(file("1.0.0"), dated=5)
    with pytest.raises(Objection, match="scope admin"):
        step_of(op, Grant("publisher", ("publish",)), [op])
