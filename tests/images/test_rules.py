"""Random pushes and stops against a plain model of the rules, also across a merge of histories."""

import itertools
import random
from contextlib import suppress

import pytest

from keelmirror.authority.rules import marking, stopping
from keelmirror.authority.rules.overlay import Tally
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Objection, step_of
from keelmirror.ecosystems.linked import tagged
from keelmirror.ecosystems.oci.manifests import describe, read_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Blob, Entry, State, own_key
from keelmirror.wire.writes import Publish, PublishManifest, Stop
from tests.authority.test_merge import History, both_ways
from tests.support.images import image, index, layer
from tests.support.plans import ADMIN, NOW, ROOT, Offline


def kind_of(content):
    return "manifest" if content.within else "blob"


def push(history, name, content, tag=""):
    """A manifest with its blobs. Raises an Objection, and then saves nothing."""
    ops = []
    for it in (*(blob for blob in content.within if not blob.within), content):
        entry = describe(Target("oci", name), kind_of(it), Blob.of(it.data)).entry
        has = it.within and read_manifest(it.data).contents
        ops.append(PublishManifest(entry, tag, contents=has) if has else Publish(entry))
    (trial := DeltaPlan(history.catalog.view(), ROOT, NOW)).begin(Tally())
    for op in ops:
        trial.take(step_of(op, ADMIN, ops))
    history.write(*ops)


def state_in(history, name, content):
    return history.verdict(f"pkg:oci/{name}@{content.digest}?file_name={kind_of(content)}").state


class Model:
    def __init__(self):
        self.pushed, self.revoked = {"a": set(), "b": set()}, set()
        self.held = set()  # with a repository, or None for the bytes

    def is_revoked(self, content):
        return not self.revoked.isdisjoint(content.everything)

    def is_allowed(self, name, content):
        live = [it for it in self.pushed[name] if not self.is_revoked(it)]
        if not content.within:
            return any(content in it.within and self.is_allowed(name, it) for it in live)
        above = [it for it in self.pushed[name] if content in it.everything]
        return (
            content in live
            and not any((name, it) in self.held for it in above)
            and not any(by is None and content in it.everything for by, it in self.held)
            and not any((None, it) in self.held for it in content.within)
            and all(self.is_allowed(name, it) for it in content.within if it.within)
        )


def contents_for(chance):
    layers = [layer() for _ in range(6)]
    images = [image(*chance.sample(layers, 2), annotations={"n": str(n)}) for n in range(6)]
    indexes = [index(*chance.sample(images, 2)) for _ in range(3)]
    return index(*images, index(*indexes[:2]), indexes[2]).everything[:-1]


def act(chance, history, model, contents, actions):
    name, action = chance.choice("ab"), chance.choice(actions)
    known = [it for it in contents if any(it in each.everything for each in model.pushed[name])]
    if action == "push" or not known:
        with suppress(Objection):
            for it in filter(lambda it: it.within, chance.choice(contents[-12:]).everything):
                push(history, name, it)
                model.pushed[name].add(it)
        return
    content = chance.choice(known)
    by = name if content.within and chance.random() < 0.5 else None
    if action == "revoke":
        model.revoked |= {content, *(it for it in content.everything if it.within)}
    elif action == "release" and model.held:
        by, content = min(model.held, key=lambda it: (contents.index(it[1]), it[0] or ""))
        model.held.remove((by, content))
    else:
        action = "hold"
        model.held.add((by, content))
    history.write(Stop(action, f"pkg:oci/{by}@{content.digest}" if by else content.digest, "why"))


def compare(history, model, contents):
    for name in "ab":
        allowed = [it for it in contents if state_in(history, name, it) is State.ALLOWED]
        assert allowed == [it for it in contents if model.is_allowed(name, it)]
    live = [it for each in model.pushed.values() for it in each if not model.is_revoked(it)]
    for content in contents:
        found = history.catalog.view().blob(Blob.of(content.data).digest)
        is_kept = bool(found) and found[0] is not State.REVOKED
        assert is_kept == any(content in it.everything for it in live)


@pytest.mark.parametrize("seed", range(12))
def test_exactly_what_the_rules_allow_is_allowed_and_kept(tmp_path, seed):
    chance, history, model = random.Random(seed), History(tmp_path / "catalog"), Model()
    contents = contents_for(chance)
    for _ in range(50):
        act(chance, history, model, contents, ["push", "push", "hold", "release"] * 3 + ["revoke"])
        compare(history, model, contents)


@pytest.mark.parametrize("seed", range(12))
def test_the_same_holds_where_every_stop_takes_many_versions(tmp_path, monkeypatch, seed):
    for module in (marking, stopping):
        monkeypatch.setattr(module, "ENTRY_FILES", 2 + seed)
    chance, catalog, model = random.Random(seed), Offline(tmp_path / "catalog"), Model()
    contents = contents_for(chance)
    for _ in range(50):
        act(chance, catalog, model, contents, ["push", "push", "hold", "release"] * 3 + ["revoke"])
        compare(catalog, model, contents)


@pytest.mark.parametrize("target", ["layer", "repository", "versions"])
def test_a_stop_of_many_builds_is_sliced_and_takes_linear_work(tmp_path, monkeypatch, target):
    def reads_for(count):
        catalog, base, ops = Offline(tmp_path / str(count)), [layer() for _ in range(8)], []
        push(catalog, "a", first := image(*base))
        for it in (image(*base, annotations={"n": str(n)}) for n in range(count)):
            entry = describe(Target("oci", "a"), "manifest", Blob.of(it.data)).entry
            ops.append(PublishManifest(entry, contents=read_manifest(it.data).contents))
        catalog.write(*ops)
        named, version = base[0].digest if target == "layer" else "pkg:oci/a", catalog.version
        versions = [f"pkg:oci/a@{it}" for it in (first.digest, *(op.entry.version for op in ops))]
        with monkeypatch.context() as patch:
            reads, at = itertools.count(), DeltaPlan.at
            patch.setattr(DeltaPlan, "at", lambda *args: (next(reads), at(*args))[1])
            assert catalog.write(Stop("hold", named, "why")).changed == count + 10
            assert catalog.version > version + (count > 500)
            if target == "repository":
                assert catalog.write(Stop("release", named)).changed == count + 10
            else:
                revoked = [named] if target == "layer" else versions
                catalog.write(*(Stop("revoke", it, "why") for it in revoked))
                assert state_in(catalog, "a", first) is State.REVOKED
                assert not catalog.catalog.view().blob(Blob.of(base[1].data).digest)
            return next(reads)

    assert reads_for(800) < 6 * reads_for(200)


def test_no_version_is_large_while_10_000_images_stop_with_their_layer(tmp_path, monkeypatch):
    catalog, base, sizes = Offline(tmp_path / "catalog"), layer(), []
    push(catalog, "a", image(base))
    builds = [image(base, annotations={"n": str(n)}) for n in range(10_000)]
    entries = (describe(Target("oci", "a"), "manifest", Blob.of(it.data)).entry for it in builds)
    contents, put = read_manifest(builds[0].data).contents, catalog.put
    catalog.write(*(PublishManifest(it, contents=contents) for it in entries))
    monkeypatch.setattr(catalog, "put", lambda leaves: (sizes.append(len(leaves)), put(leaves)))
    for action, state in ("hold", State.HELD), ("revoke", State.REVOKED):
        catalog.write(Stop(action, base.digest, "why"))
        manifests = [it for it in catalog.leaves("pkg:oci/a", Entry) if it.filename == "manifest"]
        assert [it.state for it in manifests] == [state] * 10_001
    assert max(sizes) <= marking.ENTRY_FILES


@pytest.mark.parametrize("seed", range(6))
def test_a_merge_has_the_images_and_the_revocations_of_both(tmp_path, seed):
    chance, first, ours, theirs = random.Random(seed), History(tmp_path / "one"), Model(), Model()
    contents, actions = contents_for(chance), ["push"] * 3 + ["revoke"]
    for _ in range(6):
        act(chance, first, ours, contents, ["push"])
    second, theirs.pushed = first.copy("two"), {name: {*it} for name, it in ours.pushed.items()}
    for history, model in [(first, ours), (second, theirs)] * 6:
        act(chance, history, model, contents, actions)
    ours.revoked |= theirs.revoked
    ours.pushed = {name: it | theirs.pushed[name] for name, it in ours.pushed.items()}
    for merged in both_ways(first, second):
        compare(merged, ours, contents)


@pytest.mark.parametrize("by", ["", "pkg:oci/a@"])
@pytest.mark.parametrize("revoker", [0, 1])
def test_a_merge_keeps_the_hold_of_an_index_whose_platform_was_revoked(tmp_path, by, revoker):
    first, whole = History(tmp_path / "one"), index(bad := image(), other := image())
    for it in (bad, other, whole):
        push(first, "a", it)
    histories = first, first.copy("two")
    first.write(Stop("hold", by + whole.digest, "why"))
    histories[revoker].write(Stop("revoke", bad.digest, "why"))
    for merged in both_ways(*histories):
        assert state_in(merged, "a", other) is State.HELD


def test_a_merge_keeps_a_tag_where_the_history_that_moved_it_has_it(tmp_path):
    push(first := History(tmp_path / "one"), "a", image(), "v1")
    push(second := first.copy("two"), "a", newer := image(), "v1")
    push(first, "a", image(), "other")
    tag = Target("oci", "a", "v1")
    for merged in both_ways(first, second):
        assert tagged(tag, merged.catalog.view().at(own_key(tag.prefix))).version == newer.digest
