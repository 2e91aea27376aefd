"""A very large revocation is saved as pending, and does exactly what the rules would."""

import asyncio
import json
import signal
import sys
from contextlib import closing, nullcontext, suppress
from itertools import product
from pathlib import Path
from random import Random
from subprocess import PIPE, Popen
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from keelmirror.authority.recovery.merge import Editor
from keelmirror.authority.replication.sequencer import Sequencer, WriteJob, _take_part
from keelmirror.authority.rules import deferral, marking, sparing, stopping, survey
from keelmirror.authority.rules.payload import Payload
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Objection, step_of
from keelmirror.authority.serving.writing import Writing
from keelmirror.catalog.buckets import split_pending
from keelmirror.catalog.store import Catalog
from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.consensus.messages import START
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refused
from keelmirror.verify.leaves import (
    AuditEvent,
    Entry,
    FileRole,
    Hold,
    Release,
    Setting,
    State,
    decode_leaves,
    own_key,
)
from keelmirror.verify.proofs import verify
from keelmirror.verify.records import decode_delta
from keelmirror.wire.messages import decode
from keelmirror.wire.writes import Notice, Publish, Take, Write
from tests.support.authority import publish, revoke, upload
from tests.support.catalogs import prove
from tests.support.cluster import KEEL, eventually
from tests.support.plans import ADMIN, NOW, ROOT, Offline, hold

RELEASES = list(product("abcd", "1234"))
CONTENTS = [str(number) for number in range(70)]
DIGESTS = [upload("a", seed=content).entry.digest for content in CONTENTS]


def some_target(random):
    if random.random() < 0.5:
        return str(Target(digest=random.choice(DIGESTS)))
    return str(Target("pypi", *random.choice(RELEASES)))


def some_op(random):
    name, version = random.choice(RELEASES)
    filename = f"{name}-{version}.{random.choice(['tar.gz', 'zip', 'tgz'])}"
    entry = upload(name, version, seed=random.choice(CONTENTS), filename=filename).entry
    if random.random() < 0.1:
        entry = replace(entry, metadata=upload("a", seed=random.choice(CONTENTS)).entry.blob)
    if name == "d":
        entry = replace(entry, state=State.SEEN, digest=entry.digest * (random.random() < 0.8))
    others = [hold(some_target(random)), revoke(some_target(random))]
    others += [Notice("pypi", name, version, "old")]
    add = Take(entry) if name == "d" else Publish(entry)
    return random.choice(others) if random.random() < 0.2 else add


def some_catalog(folder, random):
    offline = Offline(folder)
    for _ in range(40):
        with suppress(Objection):
            offline.write(some_op(random))
    key, entry = random.choice(files_in(offline.catalog.view()))
    offline.put({key: replace(entry, role=FileRole.SHARED)})
    return offline


def files_in(view):
    return [(key, leaf) for key, leaf in view.leaves() if type(leaf) is Entry]


def job_of(offline, ops, *, deferred=True):
    view = offline.catalog.view()
    plain = deferral.Deferral(ops, view.version)
    plain.add(survey.plain_targets(view, 0, [op.target for op in ops] * deferred))
    steps = [step_of(op, ADMIN, ops) for at, op in enumerate(ops) if at not in plain]
    return WriteJob(steps, deferral=plain if deferred else None, who="ada", tally=plain.tally)


def take_part(offline, *jobs):
    plan = DeltaPlan(offline.catalog.view(), ROOT, NOW)
    for job in jobs:
        _take_part(plan, job)
    if plan.changes:
        offline.put(plan.changes)


def finish(offline, job):
    while not job.finished:
        take_part(offline, job)
    return job.tally.changed, len(job.tally.hit_names) + job.tally.deferred


def said(rows):
    """The leaves that a verdict may rest on, and the keys that the audit log names."""
    leaves = [(key, leaf) for key, value in rows for leaf in decode_leaves(value)]
    logged = b"".join(leaf.keys for _, leaf in leaves if isinstance(leaf, AuditEvent))
    keys = {logged[at : at + 24] for at in range(0, len(logged), 24)}
    return [row for row in leaves if not isinstance(row[1], AuditEvent | Setting)], keys


def assert_no_file_outlives_its_tombstone(view):
    for _, entry in files_in(view):
        assert not view.tombstone(entry.digest) or entry.state is State.REVOKED
        assert not (entry.metadata and view.tombstone(entry.metadata.digest))


@pytest.fixture
def small_parts(monkeypatch):
    monkeypatch.setattr(deferral, "PART_BYTES", 200)
    monkeypatch.setattr(deferral, "BUCKET_BYTES", 550)
    monkeypatch.setattr(deferral, "ENTRY_FILES", 3)


@pytest.fixture
def undated_holds(monkeypatch):
    """A revocation holds a stated digest, and the two ways reach that in different versions."""

    def hold_stated(*given, real=marking.hold_stated):
        with monkeypatch.context() as meanwhile:
            for module in (marking, sparing):
                meanwhile.setattr(module, "Hold", lambda *it, since=0, **more: Hold(*it, **more))
            return real(*given)

    for module in (marking, stopping):
        monkeypatch.setattr(module, "hold_stated", hold_stated)


@pytest.mark.parametrize("seed", range(12))
def test_every_reader_sees_what_the_rules_would_have_saved(
    tmp_path, small_parts, undated_holds, seed
):
    random = Random(seed)
    ours, theirs = some_catalog(tmp_path / "ours", random), Offline(tmp_path / "theirs")
    theirs.put(dict(ours.catalog.view().leaves()))
    for _ in range(2):  # the second meets what is pending of the first
        ops = [revoke(some_target(random)) for _ in range(14)]
        expected = finish(theirs, job_of(theirs, ops, deferred=False))
        assert finish(ours, job_of(ours, ops)) == expected
    view, model = ours.catalog.view(), theirs.catalog.view()
    assert view.has_pending
    leaves, logged = said(model.rows())
    assert said(view.rows())[0] == leaves
    assert {key for key in logged if key[0] < 255} <= said(view.rows())[1]
    prefixes = sorted({key[:size] for key, _ in leaves for size in (12, 18, 24)})
    prefixes += [prefix[:-1] + bytes([prefix[-1] ^ 1]) for prefix in prefixes]
    answers = verify(view.record.root, prefixes, prove(view, prefixes), {})
    for prefix, answer in zip(prefixes, answers, strict=True):
        assert list(view.leaves(prefix)) == view.proved(prefix) == model.proved(prefix)
        assert answer.leaves == [leaf for _, leaf in model.proved(prefix)]
        assert view.at(key := prefix.ljust(24, b"\0")) == model.at(key)

    while view.has_pending:
        deferral.store_pending(plan := DeltaPlan(view, ROOT, NOW))
        ours.put(plan.changes)
        view = ours.catalog.view()
        assert not view.record.doubts
        assert said(view.rows())[0] == leaves
    assert said(view.stored_rows())[0] == leaves


@pytest.mark.parametrize("seed", range(20))
def test_a_preview_and_a_repeated_list_tell_what_the_rules_would(tmp_path, monkeypatch, seed):
    async def in_processes(folder, texts, found):
        found(list(survey.plain_targets(offline.catalog.view(), 0, texts)))

    async def submit(job):
        job.index = finish(offline, job) and 1

    async def nothing(*_, **__):
        return ()

    def told(fewest, preview=True):
        monkeypatch.setattr(survey, "FEWEST", fewest)
        copier = SimpleNamespace(origin=SimpleNamespace(lacking=nothing, publishing=nullcontext))
        write = Write(ops, preview=preview, partial=True)
        outcome = asyncio.run(
            Writing(sequencer, copier, lambda: None, lambda: True).run(write, ADMIN, None)
        )
        assert not outcome.problems
        return replace(outcome, version=0, hits={*map(Target.of, outcome.hits)}, twins=[])

    random, taken, take = Random(seed), [], DeltaPlan.take
    offline = some_catalog(tmp_path, random)
    sequencer = SimpleNamespace(
        signed_catalog=SimpleNamespace(catalog=offline.catalog, view=offline.catalog.view),
        plan=lambda: DeltaPlan(offline.catalog.view(), ROOT, NOW),
        await_migration=nothing,
        submit=submit,
        put_off_storing=lambda seconds: None,
    )
    monkeypatch.setattr(survey, "in_processes", in_processes)
    monkeypatch.setattr(
        DeltaPlan, "take", lambda *given, **how: taken.append(1) or take(*given, **how)
    )
    ops = [revoke(some_target(random)) for _ in range(14)]
    for _ in range(2):
        taken.clear()
        expected, by_the_rules = told(100), len(taken)
        assert told(1) == expected
        assert len(taken) < 2 * by_the_rules
        assert told(1, preview=False) == expected
    assert not expected.changed


@pytest.mark.parametrize("seed", range(25))
def test_nothing_that_is_written_meanwhile_escapes_it(tmp_path, small_parts, seed):
    random = Random(seed)
    offline = some_catalog(tmp_path, random)
    ops = [revoke(target) for target in dict.fromkeys(some_target(random) for _ in range(20))]
    ops = [op for op in ops if op.target[0] == "s" or offline.leaves(op.target, Entry)]
    job = job_of(offline, ops)
    while not job.finished:
        others = [WriteJob([step_of(some_op(random), ADMIN, ())]) for _ in range(4)]
        take_part(offline, *others[:2])
        take_part(offline, *others[2:], job)
    assert offline.write(*ops).leaves == 0
    assert_no_file_outlives_its_tombstone(offline.catalog.view())
    assert not list(deferral.interrupted(offline.catalog.view()))


def test_a_file_is_doubted_in_the_version_that_first_refuses_it(tmp_path, small_parts):
    offline, entries = Offline(tmp_path), [upload(name).entry for name in "abcdefg"]
    offline.write(*map(Publish, entries))
    job = job_of(offline, [revoke(f"pkg:pypi/{name}@1") for name in "abcdefg"])
    allowed = {entry.digest for entry in entries}
    while not job.finished:
        take_part(offline, job)
        view = offline.catalog.view()
        refused = allowed & {entry.digest for _, entry in files_in(view) if entry.state}
        assert {digest[:8] for digest in refused} <= view.record.doubted()
        assert all(map(view.tombstone, refused))
        allowed -= refused
    assert not allowed


def test_no_later_write_in_the_same_version_reopens_a_release(tmp_path):
    async def propose(payload, after):
        draft = offline.catalog.begin()
        draft.apply(decode(payload, Payload).delta)
        draft.commit()

    offline = Offline(tmp_path)
    offline.write(Publish(upload("a").entry))
    take_part(offline, job := job_of(offline, [revoke("pkg:pypi/a@1")]))
    later = WriteJob([step_of(Publish(upload("a", filename="a-1.zip").entry), ADMIN, ())])
    config = SimpleNamespace(max_age=90)
    node = SimpleNamespace(view=offline.catalog.view, root=lambda version: ROOT, config=config)
    sequencer = Sequencer(node, SimpleNamespace(propose=propose), 1)
    sequencer._others = {job: asyncio.Event(), later: asyncio.Event()}
    asyncio.run(sequencer._append(START))
    assert job.finished
    take_part(offline, later)
    assert later.problem
    assert offline.states("pkg:pypi/a") == {"a-1.0.tar.gz": State.REVOKED}


async def test_a_slow_leader_finishes_an_inherited_one_in_small_parts(tmp_path, monkeypatch):
    """A part that stalled it until it was deposed would stall each successor too."""

    async def propose(payload, after):
        draft = offline.catalog.begin()
        draft.apply(decode(payload, Payload).delta)
        draft.commit()
        parts.append(len(taken))
        taken.clear()

    def ready():
        return START if any(deferral.interrupted(offline.catalog.view())) else None

    def take(plan, step, real=DeltaPlan.take):
        taken.append(step)
        return real(plan, step)

    offline, parts, taken = Offline(tmp_path), [], []
    offline.write(*(Publish(upload(name).entry) for name in "abcdefg"))
    take_part(offline, job_of(offline, [revoke(f"pkg:pypi/{name}@1") for name in "abcdefg"]))
    monkeypatch.setattr(DeltaPlan, "take", take)
    clock = SimpleNamespace(monotonic=lambda: len(taken) / 10)  # a step takes 0.1 s
    monkeypatch.setattr("keelmirror.authority.replication.sequencer.time", clock)
    config = SimpleNamespace(max_age=90)
    node = SimpleNamespace(view=offline.catalog.view, root=lambda version: ROOT, config=config)
    await Sequencer(node, SimpleNamespace(propose=propose, ready=ready), START.term).run()
    assert max(parts) == 3
    assert set(offline.states("pkg:pypi/g").values()) == {State.REVOKED}
    assert_no_file_outlives_its_tombstone(offline.catalog.view())


@pytest.mark.parametrize("parts", range(1, 5))
def test_a_repair_finishes_one_that_was_interrupted(tmp_path, small_parts, parts):
    offline = Offline(tmp_path)
    offline.write(*(Publish(upload(name).entry) for name in "abcdefg"))
    job = job_of(offline, [revoke(f"pkg:pypi/{name}@1") for name in "abcdefg"])
    for _ in range(parts):
        take_part(offline, job)
    Editor(offline.catalog, ROOT).catch_up()
    view = offline.catalog.view()
    assert_no_file_outlives_its_tombstone(view)
    assert list(view.tombstones())
    assert not (view.has_pending or list(deferral.interrupted(view)))


@pytest.mark.parametrize("listed_elsewhere", [False, True])
@pytest.mark.parametrize("parts", range(1, 8))
def test_an_interruption_leaves_no_version_half_revoked(
    tmp_path, small_parts, parts, listed_elsewhere
):
    offline, ends = Offline(tmp_path), ("tar.gz", "zip", "tgz")
    files = [
        upload(name, "1", seed=name + end, filename=f"{name}-1.{end}").entry
        for name, end in product("abcde", ends)
    ]
    offline.write(*map(Publish, files))
    job = job_of(offline, [revoke(f"pkg:pypi/{name}@1") for name in "abcde"])
    for _ in range(parts):
        take_part(offline, job)
    begun = [it for it in files if offline.catalog.view().tombstone(it.digest)]
    for it in begun * listed_elsewhere:
        name = f"other-{it.filename}"
        offline.write(Take(replace(it, project="other", filename=name, state=State.SEEN)))
    Editor(offline.catalog, ROOT).catch_up()
    view, projects = offline.catalog.view(), {it.project for it in begun}
    assert_no_file_outlives_its_tombstone(view)
    for name in "abcde":
        state = State.REVOKED if name in projects else State.ALLOWED
        assert [*offline.states(f"pkg:pypi/{name}").values()] == [state] * len(ends)
    closed = {it.project for _, it in view.leaves() if type(it) is Release and it.state}
    assert closed == projects


def many_files(cluster):
    items = [upload(f"lib{n % 100}", str(n), size=20) for n in range(survey.FEWEST + 1)]
    publish(cluster, items)
    return [item.entry for item in items]


def catalog_of(cluster, name):
    return closing(Catalog(cluster.data(name) / "catalog"))


def test_the_command_returns_once_every_path_refuses(make_cluster, tmp_path):
    async def refused(targets):
        async with Client(cluster.client_config, tmp_path / "home", timeout=120) as client:
            await client.refresh(current=True)
            with pytest.raises(Refused) as raised:
                await client.fetch(targets)
            await client.fetch([Target.of(spared).release])
            return [refusal.cause for refusal in raised.value.refusals]

    cluster = make_cluster(authorities=3, mirrors=1)
    spared, *entries = many_files(cluster)
    names = [Target(digest=it.digest) for it in entries[::2]]
    names += [Target.of(it).release for it in entries[1::2]]
    (listed := tmp_path / "list").write_text("\n".join(map(str, names)))
    answer = cluster.revoke("--from", listed, "--wait", "--timeout", "120", timeout=300)
    assert answer["changed"] == answer["file_count"] == len(entries)
    cluster.kill(leader := cluster.leader())
    cluster.start(leader)
    sample = [Target.of(it).release for it in entries[::101]]
    assert asyncio.run(refused(sample)) == [Cause.REVOKED] * len(sample)
    with catalog_of(cluster, "mirror-0") as catalog:
        deltas = map(catalog.view().delta, range(2, catalog.view().version + 1))
        assert any(split_pending(decode_delta(delta))[1] for delta in deltas)
        eventually(lambda: not catalog.view().has_pending, 300, "the entries are rewritten")
        assert [it for _, it in files_in(catalog.view()) if not it.state] == [
            catalog.view().at(Target.of(spared).prefix)[0]
        ]


def test_a_repeated_revocation_names_no_version_that_lacks_its_pending_entry(make_cluster):
    async def twice():
        async with Writer(cluster.admin_config, 300) as writer:
            ops = [revoke(str(Target.of(it).release)) for it in entries]
            return await writer.write(ops), await asyncio.gather(
                *(writer.write([it]) for it in ops[::500])
            )

    cluster = make_cluster(mirrors=1)
    entries = many_files(cluster)
    first, repeated = asyncio.run(twice())
    assert min(it.version for it in repeated) >= first.version


@pytest.mark.parametrize("writer_too", [False, True])
@pytest.mark.parametrize("stage", ["_save_tombstones", "_save_pending"])
def test_a_leader_that_is_killed_midway_leaves_nothing_half_revoked(
    make_cluster, tmp_path, stage, writer_too
):
    cluster, order = make_cluster(authorities=3, mirrors=1), tmp_path / "order"
    cluster.stop(*(replicas := cluster.names("authority")))
    program = sys.executable, str(Path(__file__).with_name("dying_leader.py")), stage, str(order)
    cluster.prefixes = dict.fromkeys(replicas, program)
    cluster.start(*replicas)
    spared, *entries = many_files(cluster)
    releases = [Target.of(it).release for it in entries[1::2]]
    listed = "\n".join(map(str, [*releases, *(Target(digest=it.digest) for it in entries[::2])]))
    words = "revoke", "--yes", "--json", "--wait", "--reason=bad", "--timeout=300", "--from=-"
    options = {"stdin": PIPE, "stdout": PIPE, "text": True, "env": cluster.environment()}
    with Popen([*KEEL, *words], **options) as writer:
        order.write_text(str(writer.pid) * writer_too)
        printed = writer.communicate(listed)[0]
    killed_at = int(order.with_suffix(".version").read_text())
    assert writer.returncode == -signal.SIGKILL * writer_too
    with catalog_of(cluster, "mirror-0") as catalog:
        if writer_too:
            eventually(lambda: catalog.view().version >= killed_at, 300, "the mirror follows")
            eventually(lambda: not list(deferral.interrupted(catalog.view())), 300, "it has ended")
            assert_no_file_outlives_its_tombstone(catalog.view())
            saved = len(list(catalog.view().tombstones()))
            assert saved == len(entries) if stage == "_save_pending" else 0 < saved < len(entries)
            printed = cluster.keel(*words, input=listed, timeout=600).stdout
        answer, view = json.loads(printed), catalog.view()
        assert answer["file_count"] == len(entries)
        assert killed_at < answer["version"] <= view.version
        assert [it.digest for _, it in files_in(view) if not it.state] == [spared.digest]
        assert all(view.tombstone(it.digest) for it in entries)
        closed = [leaf for it in releases for leaf in view.at(own_key(it.prefix))]
        assert [leaf.state for leaf in closed] == [State.REVOKED] * len(releases)


def test_a_new_leader_finishes_one_whose_writer_has_gone(make_cluster):
    cluster, name = make_cluster(mirrors=1), "authority-0"
    publish(cluster, [upload(name) for name in "abc"])
    cluster.stop(name)
    with catalog_of(cluster, name) as catalog:
        offline = Offline.__new__(Offline)
        offline.catalog = catalog
        take_part(offline, job_of(offline, [revoke(f"pkg:pypi/{name}@1") for name in "ab"]))
        assert not any(entry.state for _, entry in files_in(catalog.view()))
        cluster.start(name)
        eventually(lambda: not list(deferral.interrupted(catalog.view())), 120, "it has ended")
        assert sorted(it.project for _, it in files_in(catalog.view()) if it.state) == ["a", "b"]
    (event,) = cluster.keel("log", "--json", "--action", "revoke").json["events"]
    assert event["who"] == "ada"
