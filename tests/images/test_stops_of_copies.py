"""Holds reach copies too, as do the stops of artifacts and of layers in any compression."""

import asyncio
import gzip
import random
from types import SimpleNamespace

import pytest
import pyzstd

from keelmirror.authority.rules import marking, stopping
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import step_of
from keelmirror.authority.serving.image_copies import Identities
from keelmirror.cli.outcomes import shortfalls
from keelmirror.client.writer.stopping import SavedStops
from keelmirror.ecosystems.oci.manifests import describe, describe_manifest, read_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Blob, State
from keelmirror.wire.writes import Outcome, Publish, PublishManifest, Stop
from tests.authority.test_merge import History, both_ways
from tests.images.test_copies import CHART, is_rejected, manifest, recompressed
from tests.images.test_page_references import search
from tests.images.test_rules import state_in
from tests.support.images import LAYER, Content, image, index, layer
from tests.support.plans import ADMIN, NOW, ROOT, Offline


def original_and_copy(kind):
    if kind == "image":
        return (original := image()), recompressed(original)
    config, files = Content(CHART, b"{}"), [layer() for _ in range(1 + 2 * (kind == "files"))]
    return manifest(config, *files), manifest(config, *files[::-1])


def keel(agent, *words):
    agent.cluster.keel(*words)
    agent.catch_up()


@pytest.mark.parametrize("kind", ["image", "chart", "files"])
def test_a_hold_reaches_the_copies_wherever_it_reaches_the_original(agent, new_repository, kind):
    app, other, (original, copy) = new_repository(), new_repository(), original_and_copy(kind)
    whole, fix = (
        app.push(index(original), "v1"),
        app.push(manifest(Content(CHART, b"[]"), copy.within[1])),
    )
    app.push(copy)
    other.push(copy)
    keel(agent, "hold", f"{app}@v1", "--reason=a doubt")
    assert "a doubt" in app.refusal(copy.path) and other.has_whole(copy) and app.has_whole(fix)
    assert "a doubt" in agent.cluster.keel("review", f"{app}@{copy.digest}").stdout
    keel(agent, "release", f"{app}@v1")
    assert app.has_whole(copy)

    keel(agent, "hold", whole.digest, "--reason=another doubt")
    late = new_repository()
    is_rejected(late, again := manifest(*copy.within))
    assert "another doubt" in other.refusal(copy.path) and not late.served(again)
    assert "another doubt" in agent.cluster.keel("review", f"{other}@{copy.digest}").stdout
    keel(agent, "release", whole.digest)
    assert other.has_whole(copy) and app.has_whole(whole) and app.has_whole(copy)


def test_an_artifact_of_several_files_is_revoked_with_its_copies_and_not_its_fix(
    agent, new_repository
):
    app, other, (original, copy) = new_repository(), new_repository(), original_and_copy("files")
    app.push(original)
    other.push(copy)
    assert (
        copy.digest
        in agent.cluster.keel("revoke", original.digest, "--dry-run", "--reason=x").output
    )
    agent.revoke(original.digest, reason="leaks secrets")
    assert "leaks secrets" in other.refusal(copy.path)
    assert is_rejected(other, again := manifest(*original.within)) and not other.served(again)
    assert app.has_whole(app.push(manifest(*original.within[:-1], layer())))


def test_an_artifact_whose_file_is_an_images_layer_spares_that_image(agent, new_repository):
    ours, theirs, parts = new_repository(), new_repository(), (Content(CHART, b"{}"), layer())
    sound = theirs.push(image(parts[1], layer()))
    artifact, copy = ours.push(manifest(*parts)), theirs.push(manifest(*parts))
    agent.revoke(artifact.digest)
    assert theirs.has_whole(sound) and not theirs.served(copy)


@pytest.mark.parametrize("pack", [bytes, gzip.compress, pyzstd.compress])
def test_a_stopped_layer_cannot_be_pulled_in_another_compression(agent, new_repository, pack):
    app, other, part = new_repository(), new_repository(), layer()
    packed = Content(LAYER, pack(gzip.decompress(part.data)))
    app.push(manifest(image(part).within[0], packed))
    child, sound = other.push(image(part, layer()), "child"), other.push(image())
    keel(agent, "hold", packed.digest, "--reason=a doubt")
    assert "a doubt" in other.refusal("manifests/child")
    keel(agent, "release", packed.digest)
    assert other.has_whole(child)
    agent.revoke(packed.digest, reason="mines coins")
    assert "mines coins" in other.refusal(child.path) and other.has_whole(sound)
    assert search(agent.cluster, f"{other}@child") == [(f"{other}@child", "refused")]


def push(history, name, content, *, with_kind=True):
    repository, ops = Target("oci", name), []
    for it in content.everything:
        blob = Blob.of(it.data)
        if it.within:
            entry = describe_manifest(repository, blob, found := read_manifest(it.data))
            entry = entry if with_kind else describe(repository, "manifest", blob).entry
            ops.append(PublishManifest(entry, contents=found.contents))
        else:
            ops.append(Publish(describe(repository, "blob", blob).entry))
    history.write(*ops)


@pytest.mark.parametrize("seed", range(8))
def test_random_holds_and_releases_stop_exactly_the_copies(tmp_path, monkeypatch, seed):
    for module in (marking, stopping):
        monkeypatch.setattr(module, "ENTRY_FILES", 2 + seed * 9)
    chance, catalog, held = random.Random(seed), Offline(tmp_path / "catalog"), []
    pairs = [original_and_copy(kind) for kind in ("image", "image", "chart", "files")]
    whole = index(pairs[0][0], pairs[3][1])
    for name in "ab":
        for it in (*(it for pair in pairs for it in pair), whole):
            push(catalog, name, it)
    for _ in range(40):
        if is_release := bool(held) and chance.random() < 0.5:
            by, content = held.pop(chance.randrange(len(held)))
        else:
            by = chance.choice(["a", "b", None])
            content = chance.choice([whole, pairs[0][1], *pairs[1], *pairs[2], pairs[3][0]])
            held += {(by, content)} - {*held}
        target = f"pkg:oci/{by}@{content.digest}" if by else content.digest
        catalog.write(Stop("release" if is_release else "hold", target, "why"))
        for name, pair in ((name, pair) for name in "ab" for pair in pairs):
            is_held = any(by in (name, None) and {*pair} & {*it.everything} for by, it in held)
            wanted = State.HELD if is_held else State.ALLOWED
            assert [state_in(catalog, name, it) for it in pair] == [wanted] * 2


@pytest.mark.parametrize("kind", ["image", "chart", "files"])
@pytest.mark.parametrize("action", ["revoke", "hold", "release"])
@pytest.mark.parametrize("by", ["", "pkg:oci/a@"])
def test_a_merge_brings_a_stop_to_the_other_historys_copy(tmp_path, kind, action, by):
    original, copy = original_and_copy(kind)
    push(first := History(tmp_path / "one"), "a", original)
    if action == "release":
        first.write(Stop("hold", by + original.digest, "why"))
    push(second := first.copy("two"), "a", other := image())
    if action != "release":
        push(second, "a", copy)
    first.write(Stop(action, by + original.digest, "why"))
    wanted = {"revoke": State.REVOKED, "hold": State.HELD, "release": State.ALLOWED}[action]
    for merged in both_ways(first, second):
        if action == "release":
            push(merged, "a", copy)
        assert [state_in(merged, "a", it) for it in (original, copy)] == [wanted] * 2
        assert state_in(merged, "a", other) is State.ALLOWED


@pytest.mark.parametrize("action", ["revoke", "hold"])
@pytest.mark.parametrize("is_readable", [True, False])
def test_a_manifest_of_an_earlier_release_is_read_or_the_command_says_so(
    tmp_path, action, is_readable
):
    catalog, (original, copy) = Offline(tmp_path), original_and_copy("image")
    for it in (original, copy):
        push(catalog, "a", it, with_kind=False)
    disk = {Blob.of(it.data).digest: it.data for it in original.everything if is_readable}
    store = SimpleNamespace(read=disk.get, own_file=lambda _: tmp_path / "gone")
    reader = Identities(SimpleNamespace(store=store, stores=[]), lambda: None)
    plan, op = DeltaPlan(catalog.catalog.view(), ROOT, NOW), Stop(action, original.digest, "why")
    (step,) = asyncio.run(reader.added_to(plan, [step_of(op, ADMIN, ())]))
    plan.take(step)
    catalog.put(plan.changes)
    saved = SavedStops(Outcome(unread_bytes=reader.unread), {})
    advice = [it.next_step for it in shortfalls([op], saved, preview=False)]
    assert (state_in(catalog, "a", copy) is not State.ALLOWED) == is_readable
    assert [original.within[0].digest in it for it in advice] == [True] * (not is_readable)
