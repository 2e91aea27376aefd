"""Writes on running replicas."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import astuple, replace

from keelmirror.client.writer import Upload, Writer
from keelmirror.cluster.keyfiles import new_key, read_keys
from keelmirror.errors import KeelError, Refused, Rejected
from keelmirror.trust.tokens import token_id
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify import beats, stamps
from keelmirror.verify.roots import Root
from keelmirror.wire import messages, uploads
from keelmirror.wire.calls import HttpError
from keelmirror.wire.frames import read_whole
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Known
from keelmirror.wire.writes import ENTRY_FILES, WRITE, Publish, Set, Stop
from tests.support.authority import (
    as_mirror,
    blob,
    has_bytes,
    healthy,
    leader,
    newest_beat,
    node_token,
    publish,
    revoke,
    stamp,
    status,
    stored,
    upload,
    write,
)
from tests.support.cluster import eventually


@pytest.mark.parametrize("count", [1, 3, 5])
def test_every_replica_signs_and_serves_what_was_published(replicas, count):
    cluster = replicas(count)
    items = [upload("small"), upload("empty", size=0), upload("large", size=3 << 20)]
    saved = publish(cluster, items)
    assert (saved.version, saved.changed) == (2, 3)
    for name in cluster.names("authority"):
        healthy(cluster, name, saved.version)
        assert [blob(cluster, name, item) for item in items] == [(200, i.content) for i in items]
    revoked = write(cluster, revoke("pkg:pypi/large@1"))
    assert (revoked.version, revoked.hit_count) == (3, 1)
    for name in cluster.names("authority"):
        healthy(cluster, name, revoked.version)
        assert newest_beat(cluster, name).says.version >= saved.version
        assert blob(cluster, name, items[2])[0] == 410
    with pytest.raises(Rejected, match="were revoked"):
        publish(cluster, items)
    with pytest.raises(Refused):
        write(cluster, revoke("pkg:pypi/nothing@1"))
    assert publish(cluster, items[:2]).version == saved.version


def test_a_rejected_publish_changes_nothing_however_many_batches_it_has(replicas):
    cluster = replicas(1)
    version = publish(cluster, [upload("taken")]).version
    many = [upload(f"p{n}") for n in range(2 * ENTRY_FILES + 1)]
    for clash in (
        upload("taken", seed="other"),
        upload("P0", seed="other", filename="p0-1.0.tar.gz"),
    ):
        with pytest.raises(Rejected, match="other bytes"):
            publish(cluster, [*many, clash])
    assert status(cluster, "authority-0")["version"] == version
    assert not has_bytes(cluster, "authority-0", many[0])


@pytest.mark.parametrize("deferred", [True, False])
def test_a_long_write_is_checked_whole_and_then_passed_by_an_urgent_one(replicas, deferred):
    """A deferral's parts go by their bytes, and a revocation on an advisory is never deferred."""
    cluster, reason = replicas(1), "x" * 600 if deferred else "malware"
    targets = (f"sha256:{n:064x}" for n in range(20 * ENTRY_FILES))
    long = [Stop("revoke", target, reason, advised=not deferred) for target in targets]
    with pytest.raises(Refused) as refused:
        write(cluster, *long, revoke("pkg:pypi/unknown@1"))
    assert refused.value.refusals[0].position == len(long)
    assert status(cluster, "authority-0")["version"] == 1

    async def both():
        async with Writer(cluster.admin_config, 120) as writer:
            behind = asyncio.create_task(writer.write(long))
            while (await writer.write([])).version == 1:
                pass
            return await writer.write([revoke("sha256:" + "f" * 64)]), await behind

    urgent, behind = asyncio.run(both())
    assert urgent.version < behind.version == status(cluster, "authority-0")["version"]
    assert behind.version >= 21


def test_small_writes_share_entries_and_one_that_is_rejected_spoils_no_other(replicas):
    cluster = replicas(3)
    rivals = [[upload(f"own{n}"), upload("same", seed=str(n))] for n in range(20)]

    async def all_at_once():
        async with Writer(cluster.admin_config, 120) as writer:
            writes = [writer.publish(items) for items in rivals]
            writes += [writer.write([revoke(f"sha256:{n:064x}")]) for n in range(100)]
            return await asyncio.gather(*writes, return_exceptions=True)

    outcomes = asyncio.run(all_at_once())
    assert len({outcome.version for outcome in outcomes[20:]}) < 100
    assert sum(isinstance(outcome, Rejected) for outcome in outcomes[:20]) == 19
    name = leader(cluster)
    for items, outcome in zip(rivals, outcomes, strict=False):
        assert blob(cluster, name, items[0])[0] == (404 if isinstance(outcome, Rejected) else 200)


def test_a_write_sent_again_gets_the_version_of_its_first_attempt(replicas):
    cluster = replicas(1)
    published = publish(cluster, [upload("a")])
    revoked = write(cluster, revoke("sha256:" + "1" * 64))
    publish(cluster, [upload("b")])
    assert publish(cluster, [upload("a")]).version == published.version
    assert write(cluster, revoke("sha256:" + "1" * 64)).version == revoked.version
    preview = write(cluster, revoke("pkg:pypi/a@1.0"), preview=True)
    assert [entry.filename for entry in preview.hits] == ["a-1.0.tar.gz"]
    assert status(cluster, "authority-0")["version"] == 4


def test_only_the_stated_bytes_are_published(replicas, tmp_path):
    cluster = replicas(1)
    for size in (100, 2 << 20):
        item, path = upload("a", size=size), tmp_path / "a"
        path.write_bytes(item.content[:-1] + b"!")
        with pytest.raises(Rejected, match="not sha256"):
            publish(cluster, [item._replace(content=path)])
    with pytest.raises(KeelError, match="cannot read"):
        publish(cluster, [item._replace(content=tmp_path / "gone")])
    with pytest.raises(Rejected, match="not been uploaded"):
        write(cluster, Publish(item.entry))
    assert status(cluster, "authority-0")["version"] == 1

    seen = []
    publish(
        cluster, [item._replace(content=lambda: item.content)], progress=lambda *n: seen.append(n)
    )
    assert [sum(column) for column in zip(*seen, strict=True)] == [1, item.entry.size]


def test_revoked_bytes_are_erased_and_never_stored_again(replicas):
    cluster = replicas(3)
    items, names = (
        [upload("a"), upload("a", size=2 << 20, filename="a.whl")],
        cluster.names("authority"),
    )
    publish(cluster, items)
    version = write(cluster, revoke("pkg:pypi/a@1.0")).version

    async def upload_again(url):
        caller = Caller(cluster.admin_config.token)
        await uploads.send_small(caller, url, [items[0].content], lambda size: None)
        await uploads.send_large(caller, url, items[1].entry.blob, items[1].content, lambda n: None)
        await caller.close()

    for name in names:
        healthy(cluster, name, version)
        eventually(lambda name=name: not any(has_bytes(cluster, name, item) for item in items))
        asyncio.run(upload_again(cluster.url(name)))
        assert not any(has_bytes(cluster, name, item) for item in items)


def test_tokens_guard_every_endpoint(replicas):
    cluster = replicas(3)
    name, reader = leader(cluster), replace(cluster.admin_config, token=cluster.token)
    with pytest.raises(Rejected, match="may not write"):
        publish(cluster, [upload("a")], config=reader)
    with pytest.raises(Rejected, match="valid token"):
        publish(cluster, [upload("a")], config=replace(reader, token="keel_wrong"))

    async def codes(caller):
        for path, body in (("link/1", None), ("receipt", b""), ("vouch", b""), ("upload", b"")):
            with pytest.raises(HttpError) as refused:
                await caller.read(cluster.url(name), f"/v1/{path}", body, patience=60)
            assert refused.value.status == 403

    as_mirror(cluster, codes)


def test_a_feed_ends_when_its_token_is_withdrawn(replicas):
    cluster = replicas(1)
    withdrawal = Set("tokens", token_id(node_token(cluster)), b'{"name": "gone", "scopes": []}')

    async def listen(caller):
        url = cluster.url("authority-0")
        async with caller.open(url, messages.FEED, Known.of(1, 1), patience=60) as feed:
            await asyncio.to_thread(write, cluster, withdrawal)
            with pytest.raises(ConnectionError):
                await asyncio.wait_for(read_whole(feed, 1 << 20, 60), 60)

    as_mirror(cluster, listen)


def test_idle_beats_raise_the_index_and_leave_the_catalog_alone(replicas):
    cluster = replicas(3, max_age=10)
    publish(cluster, [upload("a")])
    name = "authority-1"
    healthy(cluster, name, 2)

    def after_some_beats():
        index = status(cluster, name)["index"]
        eventually(lambda: status(cluster, name)["index"] >= index + 4)
        return (cluster.data(name) / "catalog/current/data.mdb").read_bytes()

    assert after_some_beats() == after_some_beats()
    says = newest_beat(cluster, name).says
    assert (says.version, says.lifetime) == (2, beats.lifetime_ms(10))
    answers = [stamp(cluster, each).stamps[0] for each in cluster.names("authority")]
    root = Root(cluster.admin_config.root.encode())
    assert stamps.read(bytes(32), [], answers, root).index >= says.index


def test_replicas_sign_the_same_beats_whatever_their_own_max_age(replicas):
    cluster = replicas(3)
    for number, name in enumerate(cluster.names("authority")):
        cluster.configure(name, max_age=20 + number)
        cluster.restart(name)
    version = publish(cluster, [upload("a")]).version
    eventually(lambda: newest_beat(cluster, "authority-0").says.version == version)


def test_a_new_root_takes_effect_in_the_beat_that_holds_it(replicas):
    cluster = replicas(3)
    names = cluster.names("authority")
    publics = [new_key(Path(cluster.node_config(name).keys)).public for name in names]
    offline = [
        key for folder in cluster.folder.glob("**/offline*") for key in read_keys(folder).values()
    ]
    files = make_root(Root(cluster.admin_config.root.encode()), offline, publics)
    ops = [
        Set("tuf", f"2.{role}.json", raw)
        for role, raw in zip(("root", "targets"), files, strict=True)
    ]
    index = write(cluster, *ops).index
    for name, public in zip(names, publics, strict=True):
        eventually(lambda name=name: status(cluster, name)["index"] >= index)
        beat = newest_beat(cluster, name)
        assert beat.says.keys == 2
        assert {signature.key for signature in beat.signatures} <= set(publics)
        answer = stamp(cluster, name)
        assert (answer.stamps[0].key, answer.roots) == (public, [(2, files[0])])


def test_revoked_bytes_are_erased_though_they_are_another_files_attachment(replicas):
    cluster = replicas(1)
    twin, other = upload("twin"), upload("other")
    entry = replace(other.entry, manifest=twin.entry.blob)
    publish(cluster, [twin, Upload(entry, other.content, [twin.content])])
    assert write(cluster, revoke("pkg:pypi/twin@1.0")).hit_count == 1
    eventually(lambda: not has_bytes(cluster, "authority-0", twin))
    assert blob(cluster, "authority-0", twin)[0] == 410
    assert blob(cluster, "authority-0", other) == (200, other.content)
    with pytest.raises(Rejected, match="bytes were revoked"):
        publish(cluster, [upload("again", seed="twin-1.0.tar.gz")])
    healthy(cluster, "authority-0")


def test_an_import_without_a_first_pass_keeps_the_rules_and_a_flood_is_erased(replicas):
    cluster = replicas(3)
    items = [upload(f"p{number}") for number in range(2 * ENTRY_FILES + 1)]

    async def load(some):
        async with Writer(cluster.admin_config, 120) as writer:
            await writer.write([revoke("sha256:" + "0" * 64)])  # so that it knows the leader
            return await writer.load(some)

    assert asyncio.run(load(items)).changed == len(items)
    assert write(cluster, *(revoke(f"pkg:pypi/{i.entry.project}@1.0") for i in items)).changed
    with pytest.raises(Rejected, match="bytes were revoked"):
        asyncio.run(load([upload("again", seed="p0-1.0.tar.gz")]))
    for name in cluster.names("authority"):
        with stored(cluster, name) as store:
            eventually(lambda: not store.digests())


def test_a_leader_refuses_what_it_does_not_know_and_saves_no_part_of_it(replicas):
    cluster, item = replicas(1), upload("lib")
    publish(cluster, [item])
    stop, entry = ["Stop", "hold", "pkg:pypi/lib", "why"], [0, *astuple(item.entry)]

    async def send(body):
        caller, url = Caller(cluster.admin_config.token), cluster.url("authority-0")
        try:
            await caller.read(url, WRITE, messages.encode(body), patience=30)
        finally:
            await caller.close()

    for unknown in (
        {"ops": [stop], "later": True},
        {"ops": [stop, ["Later"]]},
        {"ops": [["Stop", *astuple(Stop(*stop[1:])), "later"]]},
        {"ops": [stop, ["Publish", [*entry, "later"]]]},
    ):
        with pytest.raises(HttpError, match="400"):
            asyncio.run(send(unknown))
    assert write(cluster, Stop(*stop[1:]), preview=True).changed == 1
    asyncio.run(send({"ops": [stop, ["Publish", entry]]}))
    assert write(cluster, Stop(*stop[1:]), preview=True).changed == 0
