"""A layer's unpacked digest is recorded, so that its stop reaches its other compressions."""

import asyncio
import bz2
import gzip
import lzma
import os
import threading
from hashlib import sha256
from io import BytesIO
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
import pyzstd

from keelmirror.authority.rules import survey
from keelmirror.authority.rules.copies import UNPACKED
from keelmirror.authority.rules.steps import step_of
from keelmirror.authority.serving import image_copies, unpacking
from keelmirror.authority.serving.writing import Writing
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.ecosystems.linked import digest_in, in_any_compression
from keelmirror.ecosystems.oci import layers
from keelmirror.ecosystems.oci.manifests import describe
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Damaged
from keelmirror.verify.leaves import Blob, Setting, setting_key
from keelmirror.wire.frames import INLINE_LIMIT
from keelmirror.wire.writes import Publish, Stop, Unpacked, Write
from tests.authority.test_long_writes import Leading
from tests.images.test_copies import recompressed
from tests.images.test_page_references import search
from tests.images.test_stops_of_copies import push
from tests.support.cluster import eventually
from tests.support.images import Repository, image, index, layer
from tests.support.plans import ADMIN, Offline
from tests.support.registry_gateway import issue_token


def unpacked(part):
    return sha256(gzip.decompress(part.data)).digest()


def skippable(data):
    return b"\x50\x2a\x4d\x18\x01\0\0\0x" + pyzstd.compress(data)


@pytest.mark.parametrize(
    "pack", [bytes, gzip.compress, pyzstd.compress, skippable, bz2.compress, lzma.compress]
)
def test_every_compression_gives_one_digest_and_damage_gives_none(pack):
    own = sha256(packed := pack(plain := gzip.decompress(layer().data))).digest()
    assert layers.unpacked_digest(BytesIO(packed), own) == sha256(plain).digest()
    with pytest.raises(Damaged):
        layers.unpacked_digest(BytesIO(b"x" + packed[1:]), own)
    cut = sha256(packed[:-9]).digest()
    assert layers.unpacked_digest(BytesIO(packed[:-9]), cut) == cut


def test_a_team_stops_other_compressions_of_its_own_and_an_admin_the_rest_after_the_erasure(
    agent, new_repository
):
    app, cluster = new_repository(), agent.cluster
    original = app.push(image(part := layer(INLINE_LIMIT)))
    ours, theirs = new_repository(), Repository(agent, "others/app", cluster.admin_config.token)
    for it in (ours, theirs):
        it.push(recompressed(original), "copy")
    issue_token(cluster, "acme", "--scope", "revoke", "--prefix", "oci/acme/")

    def as_team(*words):
        said = cluster.keel(
            *words, part.digest, "--reason=coins", config=cluster.base / "acme.toml"
        )
        agent.catch_up()
        return said.output

    assert "only in the repositories that your token may stop" in as_team("hold", "-y")
    assert "coins" in ours.refusal("manifests/copy") and theirs.get("manifests/copy").status == 200
    as_team("release")
    assert ours.get("manifests/copy").status == 200
    assert "was not unpacked" not in as_team("revoke", "-y")
    cluster.keel("hold", part.digest, "-y", "--reason=a doubt", code=None)
    agent.catch_up()
    assert "coins" in ours.refusal("manifests/copy") and theirs.get("manifests/copy").status == 200
    assert search(cluster, f"{ours}@copy") == [(f"{ours}@copy", "refused")]
    assert search(cluster, f"{theirs}@copy") != [(f"{theirs}@copy", "refused")]
    agent.revoke(part.digest, reason="mines coins")
    assert "mines coins" in theirs.refusal("manifests/copy")


@pytest.fixture
def earlier(tmp_path):
    """A leader with an image that entered without a record, as under 0.5.0."""
    catalog, part = Offline(tmp_path / "catalog"), layer(INLINE_LIMIT)
    push(catalog, "a", image(part))
    (path := tmp_path / "layer").write_bytes(part.data)
    store = SimpleNamespace(read=lambda _: None, own_file=lambda _: path)
    origin = SimpleNamespace(store=store, stores=[], signed_catalog=catalog.catalog)
    origin.not_on_disk = AsyncMock(return_value=[])
    leading = Leading(catalog)
    return SimpleNamespace(
        catalog=catalog,
        part=part,
        path=path,
        origin=origin,
        leading=leading,
        unpacker=unpacking.Unpacker(origin, lambda: leading),
        record=lambda: catalog.catalog.view().setting(UNPACKED, part.digest[7:]),
    )


def after(event):
    return lambda *arguments: event.wait(120) and layers.unpacked_digest(*arguments)


async def until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.01)


async def test_earlier_layers_are_recorded_once_the_upgrade_is_finished(earlier):
    earlier.catalog.put({setting_key(*FORMAT_SETTING): Setting(*FORMAT_SETTING, b"6")})
    running = asyncio.create_task(earlier.unpacker.run())
    await until(earlier.record)
    running.cancel()
    assert earlier.record() == unpacked(earlier.part)


@pytest.mark.parametrize("writer_leaves", [False, True])
async def test_a_slow_layer_is_revoked_first_and_its_other_compressions_after_its_erasure(
    earlier, monkeypatch, writer_leaves
):
    erased, view = threading.Event(), earlier.catalog.catalog.view
    monkeypatch.setattr(unpacking, "unpacked_digest", after(erased))
    monkeypatch.setattr(image_copies, "WAIT_SECONDS", 0.1)
    copier = SimpleNamespace(origin=earlier.origin)
    earlier.origin.publishing = lambda _: threading.Lock()
    writing = Writing(earlier.leading, copier, list, lambda: True, unpacker=earlier.unpacker)
    op = Stop("revoke", earlier.part.digest, "why")
    command = asyncio.create_task(writing.run(Write([op]), ADMIN, None))
    await until(lambda: view().tombstone(digest_in(op.target)))
    earlier.path.unlink()
    if writer_leaves:
        command.cancel()
    erased.set()
    await until(lambda: view().tombstone(in_any_compression(unpacked(earlier.part))))
    assert writer_leaves or not (await command).unread_bytes


async def test_a_push_does_not_wait_for_a_slow_layer_which_is_recorded_later(earlier, monkeypatch):
    pushed = threading.Event()
    monkeypatch.setattr(unpacking, "unpacked_digest", after(pushed))
    entry = describe(Target("oci", "b"), "blob", Blob.of(earlier.part.data)).entry
    steps = [step_of(Publish(entry), ADMIN, ())]
    assert await earlier.unpacker.with_digests(earlier.leading, steps) == steps
    earlier.path.unlink()
    pushed.set()
    await until(earlier.record)
    assert earlier.record() == unpacked(earlier.part)


def test_intake_cannot_record_a_layer_that_is_stored_or_not_stopped(earlier):
    earlier.catalog.write(Stop("hold", earlier.part.digest, "why"))
    for digest in (earlier.part.digest, layer().digest):
        earlier.catalog.write(Unpacked(digest_in(digest), bytes(32)))
    assert not earlier.catalog.catalog.view().settings(UNPACKED)


@pytest.mark.parametrize("others", [0, survey.FEWEST])
def test_a_diff_id_stops_the_images_with_its_layer(agent, repository, tmp_path, others):
    bad, good = repository.push(image(part := layer())), repository.push(image())
    digests = [os.urandom(32) for _ in range(others)] + [unpacked(part)]
    (listed := tmp_path / "list").write_text("".join(f"sha256:{it.hex()}\n" for it in digests))
    agent.revoke("--from", listed, reason="mines coins")
    assert not repository.served(bad) and repository.served(good)
    assert repository.request("HEAD", bad.path).status == 403


def test_a_team_that_revokes_a_layers_unpacked_bytes_as_a_file_stops_no_image(
    agent, repository, tmp_path
):
    theirs = repository.push(image(part := layer()))
    (file := tmp_path / "layer.tar").write_bytes(gzip.decompress(part.data))
    issue_token(agent.cluster, "files", "--scope", "revoke", "--prefix", "generic/team-")
    agent.publish("--as", "pkg:generic/team-layer@1", file)
    agent.revoke(f"sha256:{unpacked(part).hex()}", config=agent.cluster.base / "files.toml")
    assert repository.served(theirs)


def test_who_finds_a_layers_fetches_by_its_diff_id(agent, repository):
    whole = repository.push(image(part := layer()))
    assert repository.has_whole(whole)

    def fetched():
        found = agent.cluster.keel("who", "--json", f"sha256:{unpacked(part).hex()}").json
        return [it for it in found["fetches"] if part.digest in it["package"]]

    eventually(fetched)


def test_a_diff_id_stops_an_index_since_a_builder_with_a_cache_asks_for_no_more(
    agent, new_repository
):
    app, part = new_repository(), layer()
    bad, good = app.push(index(image(), index(image(part))), "v1"), app.push(index(image()), "v2")
    agent.cluster.keel("hold", diff_id := f"sha256:{unpacked(part).hex()}", "-y", "--reason=coins")
    agent.catch_up()
    assert "coins" in app.refusal("manifests/v1") and app.served(good)
    agent.cluster.keel("release", diff_id)
    agent.catch_up()
    assert app.served(bad)
    agent.revoke(diff_id, reason="mines coins")
    assert "mines coins" in app.refusal("manifests/v1") and app.served(good)
