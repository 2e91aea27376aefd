"""Random publishes, deletions, stops, freeing, backups, restores and merges, against a model.

Stops are judged by a twin: a catalog that gets all the same writes, except for the deletions.
"""

import itertools
import random
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from keelmirror.authority.replication.sequencer import WriteJob, _take_part
from keelmirror.authority.rules import deleting
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Objection, step_of
from keelmirror.authority.serving.counting import blobs_named
from keelmirror.ecosystems.listing import offered
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Blob, Deletion, Entry, State
from keelmirror.verify.records import DOUBT_BYTES
from keelmirror.verify.verdict import as_installed
from keelmirror.wire.writes import Delete, Publish, Stop, Tag, Take
from tests.authority.test_merge import History, advise
from tests.images.test_rules import contents_for, kind_of, push
from tests.support.authority import upload
from tests.support.images import image, layer
from tests.support.plans import ADMIN, NOW, ROOT

FREED, KEPT, STORED = range(3)
DAY, UPSTREAMS = 86400, "c"
NAMES = [(project, version, n) for project in "abc" for version in "123" for n in range(2)]
_serial = itertools.count()


def free_due(history, now):
    """As the leader does, of the projects that the catalog has noted."""
    for _ in range(2):  # a layer goes after its images
        plan = DeltaPlan(history.catalog.view(), ROOT, now)
        for project, noted in deleting.unfreed_projects(plan.view):
            for key, entry in plan.files_of(project) if noted.since + deleting.WEEK <= now else ():
                deleting.free(plan, key, entry, now)
        if plan.changes:
            history.put(plan.changes)


def leaves_of(history, target):
    view = history.catalog.view()
    return [leaf for key in (target.prefix, *target.wider_keys) for _, leaf in view.proved(key)]


def has_bytes(history, digest):
    found = history.catalog.view().blob(digest)
    return bool(found) and found[0] is not State.REVOKED


@dataclass
class File:
    status: int = STORED
    deleted: int = 0
    stores: set = field(default_factory=set)  # a number for each write that has stored it


@dataclass
class World:
    history: History
    twin: History
    files: dict = field(default_factory=dict)
    disk: set = field(default_factory=set)  # the digests that its replicas have

    def copy(self):
        copies = (it.copy(f"copy-{next(_serial)}") for it in (self.history, self.twin))
        return World(*copies, deepcopy(self.files), {*self.disk})

    def joined(self, other):
        pairs = (self.history, other.history), (self.twin, other.twin)
        merged = World(*(a.joined(b, f"merged-{next(_serial)}") for a, b in pairs))
        merged.disk = self.disk | other.disk
        for name in {*self.files, *other.files}:
            sides = [it.files[name] for it in (self, other) if name in it.files]
            sides.sort(key=lambda it: (it.status, it.deleted * (it.status != STORED)))
            less, more = sides[0], sides[-1]
            winner = more if more.stores - less.stores or less.status == more.status else less
            merged.files[name] = File(winner.status, winner.deleted, less.stores | more.stores)
        return merged


class Run:
    def __init__(self, seed, folder):
        self.chance, self.now = random.Random(seed), NOW
        self.world = World(History(folder / "catalog"), History(folder / "twin"))
        self.entries = {  # a third of them share their bytes with others
            (p, v, n): upload(p, v, filename=f"{p}-{v}-{n}.zip", seed=self._seed()).entry
            for p, v, n in NAMES
        }

    def _seed(self):
        return self.chance.choice(["x", "y"]) if self.chance.random() < 0.35 else None

    def is_revoked(self, world, name):
        return world.twin.verdict(Target.of(self.entries[name])).state is State.REVOKED

    def publish(self, world, name):
        entry, file = self.entries[name], world.files.get(name)
        op = (Take if name[0] == UPSTREAMS else Publish)(entry)
        version = [it for at, it in world.files.items() if at[:2] == name[:2]]
        others = [at for at in world.files if at[:2] == name[:2] and not self.is_revoked(world, at)]
        is_closed = others and all(world.files[at].status != STORED for at in others)
        if version and not file and is_closed and name[0] != UPSTREAMS:
            with pytest.raises(Objection):
                world.history.write(op, now=self.now)
            return
        with suppress(Objection):
            world.twin.write(op, now=self.now)
            try:
                world.history.write(op, now=self.now)
            except Objection as error:
                pytest.fail(f"only a deletion has kept it out: {error}")
            world.disk.add(entry.digest)
            if not file or (file.status != STORED and not self.is_revoked(world, name)):
                stores = {next(_serial), *(file.stores if file else ())}
                world.files[name] = File(stores=stores)

    def publish_other_bytes(self, world, name):
        if name in world.files:
            other = replace(self.entries[name], digest=Blob.of(b"other").digest)
            with suppress(Objection):
                world.history.write((Take if name[0] == UPSTREAMS else Publish)(other))

    def delete(self, world, name, undo=False):
        is_whole = self.chance.random() < 0.7
        target = Target.of(self.entries[name])
        op = Delete(str(target.release if is_whole else target), 2, 0, undo=undo)
        world.history.write(op, now=self.now)
        for at, file in world.files.items():
            if (at[:2] == name[:2] if is_whole else at == name) and not self.is_revoked(world, at):
                if undo and file.status == KEPT:
                    file.status, file.stores = STORED, {*file.stores, next(_serial)}
                elif not undo and file.status == STORED:
                    file.status, file.deleted = KEPT, self.now

    def undo(self, world, name):
        self.delete(world, name, undo=True)

    def wait(self, world, _):
        self.now += self.chance.choice([1, 3, 8]) * DAY
        free_due(world.history, self.now)
        for file in world.files.values():
            if file.status == KEPT and file.deleted + 7 * DAY <= self.now:
                file.status = FREED
        world.disk = {it for it in world.disk if has_bytes(world.history, it)}

    def stop(self, world, name):
        target, digest = Target.of(self.entries[name]), self.entries[name].digest
        subject = str(self.chance.choice([target.whole, target.release, Target(digest=digest)]))
        op = self.chance.choice(
            [
                *[Stop("hold", subject, "odd")] * 2,
                *[Stop("release", subject)] * 4,
                advise(name[0], *self.chance.choice([(), (name[1],)])),
                Stop("revoke", str(target.release), "bad"),
            ]
        )
        if name in world.files:
            for each in (world.history, world.twin):
                each.write(op, now=self.now)

    def act(self, world, steps):
        actions = [self.publish] * 6 + [self.delete] * 3 + [self.stop] * 2
        actions += [self.undo, self.wait, self.publish_other_bytes]
        for _ in range(steps):
            self.now += 1
            before = self.allowed(world), world.history.version
            self.chance.choice(actions)(world, self.chance.choice(NAMES))
            view = world.history.catalog.view()
            records = map(view.record_of, range(before[1] + 1, view.version + 1))
            doubted = set().union(*(it.doubted() for it in records))
            assert {it[:DOUBT_BYTES] for _, it in before[0] - self.allowed(world)} <= doubted
            self.compare(world)

    def allowed(self, world):
        files = (it for _, it in world.history.catalog.view().leaves() if type(it) is Entry)
        return {(Target.of(it), it.digest) for it in files if it.state is State.ALLOWED}

    def compare(self, world):
        history, needed = world.history, set()
        for name, file in world.files.items():
            entry = self.entries[name]
            leaves = leaves_of(history, target := Target.of(entry))
            stop = world.twin.verdict(target).state
            for asked in (target, target.release, target.with_digest(entry.digest)):
                installed = asked.verdict(as_installed(leaves_of(history, asked)))
                assert installed.state is world.twin.verdict(asked).state, (name, asked)
            is_listed = file.status == STORED or name[0] == UPSTREAMS
            gone = State.SEEN if name[0] == UPSTREAMS else State.DELETED
            expected = gone if stop is State.ALLOWED and file.status != STORED else stop
            assert target.verdict(leaves).state is expected, name
            assert bool(offered(leaves)) == (is_listed and stop is State.ALLOWED), name
            assert [it.digest for it in leaves if type(it) is Entry] == [entry.digest]
            needed.update([entry.digest] * (file.status != FREED and stop is not State.REVOKED))
        assert {
            it.digest for it in self.entries.values() if has_bytes(history, it.digest)
        } == needed
        named = blobs_named(it for _, it in history.catalog.view().leaves())
        assert {it.digest for it in named} == needed <= world.disk


@pytest.mark.parametrize("seed", range(16))
def test_no_needed_byte_goes_and_no_stop_differs(tmp_path, seed):
    run = Run(seed, tmp_path)
    world = run.world
    for _ in range(3):
        run.act(world, 20)
        restored = world.copy()  # a backup, which is restored later and then written to
        run.act(world, 15)
        run.act(restored, run.chance.choice([0, 10]))
        merged = [world.joined(restored), restored.joined(world)]
        for each in merged:
            run.compare(each)
        run.compare(world := run.chance.choice(merged).joined(restored))
    run.now += 8 * DAY
    run.wait(world, None)
    run.compare(world)


def file_of(history, content):
    target = f"pkg:oci/a@{content.digest}?file_name={kind_of(content)}"
    return next(iter(history.leaves(target, Entry)), None)


def check_images(history, contents):
    files = {it: entry for it in contents if (entry := file_of(history, it))}
    for content, entry in files.items():
        if entry.is_stored:
            assert all(files[it].is_stored for it in content.everything)
        if entry.state is State.ALLOWED:
            assert all(files[it].state is State.ALLOWED for it in content.everything)
        if not content.within and entry.is_stored:
            assert any(content in it.within and files[it].is_stored for it in files)
    return {it for it, entry in files.items() if entry.is_stored}


def act_on_images(chance, history, contents, now):
    content = chance.choice([it for it in contents if it.within])
    target, before = f"pkg:oci/a@{content.digest}", check_images(history, contents)
    action = chance.choice(["push"] * 4 + ["delete"] * 4 + ["undo", "hold", "release", "release"])
    if action == "push":
        with suppress(Objection):
            for it in filter(lambda it: it.within, content.everything):
                push(history, "a", it)
            assert {*content.everything} <= check_images(history, contents)
    elif action in ("hold", "release") and file_of(history, content):
        history.write(Stop(action, target, "why"), now=now)
        assert check_images(history, contents) == before
    elif action == "undo":
        was_kept = (entry := file_of(history, content)) and entry.is_kept
        is_whole = was_kept and all(file_of(history, it).has_bytes for it in content.everything)
        history.write(Delete(target, 1, history.version, undo=True), now=now)
        assert check_images(history, contents) == before | {*content.everything * bool(is_whole)}
    elif action == "delete" and content in before:
        history.write(Delete(target, 1, history.version), now=now)
        users = (it for it in before if content in it.within)
        others = (it for it in before if it.within and it not in content.everything)
        stay = before if any(users) else {each for it in others for each in it.everything}
        assert check_images(history, contents) == stay
        assert all(has_bytes(history, file_of(history, it).digest) for it in before)


@pytest.mark.parametrize("seed", range(12))
def test_a_stored_image_is_whole_and_nothing_else_stays(tmp_path, seed):
    chance, history = random.Random(seed), History(tmp_path / "catalog")
    contents, days = contents_for(chance), itertools.count(NOW, DAY)
    for turn in range(2):
        sides = history, history.copy(f"restored-{turn}")
        for _ in range(40):
            act_on_images(chance, side := chance.choice(sides), contents, now := next(days))
            free_due(side, now)
        ours, theirs = chance.sample(sides, 2)
        history = ours.joined(theirs, f"merged-{turn}")
        both = check_images(ours, contents) & check_images(theirs, contents)
        assert {it for it in both if it.within} <= check_images(history, contents)
    stored = check_images(history, contents)
    free_due(history, next(days) + 8 * DAY)
    assert {it for it in contents if has_bytes(history, Blob.of(it.data).digest)} == stored


def test_a_layer_outlasts_every_deleted_image_that_can_still_be_restored(tmp_path):
    history, base = History(tmp_path / "catalog"), layer()
    early, late = image(base, layer()), image(base, layer())
    push(history, "a", early)
    other = history.copy("other")
    push(other, "a", late)
    history.write(Delete(f"pkg:oci/a@{early.digest}", 1, 0))
    other.write(undo := Delete(f"pkg:oci/a@{late.digest}", 1, 0), now=NOW + 5 * DAY)
    free_due(merged := history.joined(other, "merged"), NOW + 8 * DAY)
    merged.write(replace(undo, undo=True))
    assert check_images(merged, early.everything + late.everything) == {*late.everything}


@pytest.mark.parametrize("op", [Publish, Take])
def test_no_writer_can_send_a_deletion_with_a_file(tmp_path, op):
    history = History(tmp_path / "catalog")
    history.write(op(replace(upload("a").entry, state=State.DELETED, gone=Deletion(1, 1))))
    (entry,) = history.leaves("pkg:pypi/a", Entry)
    assert (entry.state, entry.gone) == (State.ALLOWED, False)


@pytest.mark.parametrize("same_version", [False, True])
def test_an_image_that_is_tagged_after_it_was_chosen_is_not_pruned(tmp_path, same_version):
    history, images = History(tmp_path / "catalog"), [image(), image()]
    for it in images:
        push(history, "a", it)
    first, second = (
        Delete(f"pkg:oci/a@{it.digest}", 1, history.version, prunes=True) for it in images
    )
    ops = first, Tag("oci", "a", "stable", images[1].digest), second
    if same_version:
        plan = DeltaPlan(history.catalog.view(), ROOT, NOW)
        for op in ops:
            _take_part(plan, WriteJob([step_of(op, ADMIN, [op])]))
        history.put(plan.changes)
    else:
        history.write(*ops)
    assert [file_of(history, it).is_stored for it in images] == [False, True]


def test_what_one_history_has_pruned_comes_back_if_the_other_has_tagged_it(tmp_path):
    history, tagged, other = History(tmp_path / "catalog"), image(layer()), image(layer())
    package = upload("lib", "1.0.0", ecosystem="npm", filename="lib-1.0.0.tgz").entry
    history.write(Publish(package))
    push(history, "a", tagged), push(history, "a", other)
    mirror = history.copy("mirror")
    mirror.write(Tag("oci", "a", "prod", tagged.digest), Tag("npm", "lib", "lts", "1.0.0"))
    targets = f"pkg:oci/a@{tagged.digest}", f"pkg:oci/a@{other.digest}", "pkg:npm/lib@1.0.0"
    history.write(*(Delete(it, 1, history.version, prunes=True) for it in targets))
    for merged in (history.joined(mirror, "one"), mirror.joined(history, "two")):
        assert check_images(merged, tagged.everything + other.everything) == {*tagged.everything}
        assert merged.verdict("pkg:npm/lib@1.0.0").state is State.ALLOWED
