"""Plain tarballs and wheels, which the store keeps as they came."""

import hashlib
import os
import random
from contextlib import closing
from pathlib import Path
from threading import Event, Thread

import pytest

from keelmirror.agent.caches.pruning import prune_home, units_of
from keelmirror.errors import KeelError
from keelmirror.install.store import Store
from keelmirror.install.store.package import StoreChanged, StoreFull
from keelmirror.install.store.packed import PackedPackage
from tests.store.test_spares import found, make_spare
from tests.store.test_store import FILES, MANY, modes, packed
from tests.support.faults import SmallDisk
from tests.support.packages import zip_bytes
from tests.support.stores import add, archive, place, unpack


@pytest.fixture
def store(tmp_path):
    with Store(tmp_path / "home") as store:
        yield store


@pytest.mark.parametrize("name", ["demo.tgz", "demo.whl"])
@pytest.mark.parametrize("seed", range(4))
def test_it_gives_the_same_trees_as_when_it_is_unpacked(store, tmp_path, seed, name):
    chance = random.Random(seed)
    paths = chance.sample([*(content := FILES | MANY)], chance.choice([5, 700]))
    data = (packed if name == "demo.tgz" else zip_bytes)(FILES | {it: content[it] for it in paths})
    options = {
        "skip": ["d1/", *chance.sample(paths, 2)][: seed * 2],
        "executable": chance.sample(paths, 3),
        "source": "lib" * (seed == 3),
    }
    new, old = add(store, data, name), unpack(store, data, name)
    expected = place(store, old, tmp_path / "old", **options), modes(tmp_path / "old")
    for way, package in {"cold": new, "warm": found(store, new)}.items():
        assert type(package) is PackedPackage and package.files == old.files
        to = tmp_path / way
        assert (place(store, package, to, **options), modes(to)) == expected
        package.release()
        assert package.read_checked(paths[:2]) == {it: content[it] for it in paths[:2]}
        assert package.read(paths[-1]) == content[paths[-1]]
        assert package.starts_with("bin/run", b"#!") and not package.starts_with("index.js", b"#!")


def test_a_wheel_with_a_large_program_goes_straight_into_the_tree(store, tmp_path):
    package = add(store, zip_bytes(files := {"program": bytes(40 << 20), "b": b"2"}), "demo.whl")
    assert type(package) is PackedPackage and place(store, package, tmp_path / "tree") == files


def test_a_batch_keeps_its_order_and_gets_the_hashes_asked_for(store):
    contents = [packed({"a": b"1"}), packed({"é": b"2"}), packed({"c": b"3"})]
    names = ["sha512", "sha1"]
    packages = store.add_all([archive(it, algorithms=names) for it in contents])
    assert [type(it) is PackedPackage for it in packages] == [True, False, True]
    again = store.find(asked := {it.digest: names for it in packages}, asked)
    assert store.targets(store.digests()).keys() == asked.keys()
    for package, content in zip(packages, contents, strict=True):
        hashes = {it: hashlib.new(it, content).digest() for it in names}
        assert package.hashes == again[package.digest].hashes == hashes


def test_no_damaged_byte_and_no_cut_goes_unnoticed(store):
    whole = (path := Path((package := add(store, packed(FILES))).folder)).read_bytes()
    for at in range(len(whole)):
        for damaged in (whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]):
            path.write_bytes(damaged)
            assert not found(store, package)
    assert found(store, add(store, packed(FILES))).read("index.js") == b"one"


@pytest.mark.parametrize("use", ["placed", "skipped", "read", "spare"])
def test_a_damaged_file_refuses_its_wheel_whatever_is_done_with_it(store, tmp_path, use):
    data = zip_bytes({"a": b"right", "b": b"2"}, 0).replace(b"right", b"wrong")
    package = add(store, data, "demo.whl")
    with pytest.raises(KeelError, match=r"^demo.whl cannot be installed: .*'a' does not match"):
        if use == "read":
            package.read("a")
        elif use == "spare":
            make_spare(store, package)
        else:
            place(store, package, tmp_path / "tree", skip=["a"] * (use == "skipped"))
    assert not store.digests() and not (tmp_path / "tree/a").exists()


def test_a_wheel_and_its_attachments_are_one_unit_of_the_budget(tmp_path):
    with Store(tmp_path) as store:
        add(store, zip_bytes(FILES), "demo.whl").attach("bytecode", {"a.pyc": bytes(100_000)})
        [package] = store.find(store.digests()).values()
        assert make_spare(store, package).attachment("bytecode").read("a.pyc") == bytes(100_000)
    assert store.discard_spares()
    [unit] = store.units()
    assert unit.size > 100_000 and store.erase(store.digests())
    assert os.listdir(tmp_path / "store") == ["in-use.lock"]


def test_storing_an_archive_again_leaves_no_moment_without_it(store):
    package, stop = add(store, data := zip_bytes(MANY), "demo.whl"), Event()

    def store_again():
        while not stop.is_set():
            add(store, data, "demo.whl")

    (thread := Thread(target=store_again)).start()
    try:
        assert all(found(store, package) for _ in range(300))
    finally:
        stop.set()
        thread.join()


def test_an_edit_in_a_tree_does_not_reach_the_store(store, tmp_path):
    place(store, package := add(store, packed(FILES)), tmp_path / "first")
    (tmp_path / "first/index.js").write_text("edited")
    assert place(store, found(store, package), tmp_path / "second") == FILES


def test_no_file_is_written_through_a_link_in_the_tree(store, tmp_path):
    for name in ("tree", "outside"):
        (tmp_path / name).mkdir()
    (tmp_path / "tree/lib").symlink_to(tmp_path / "outside")
    with pytest.raises(KeelError, match="Not a directory"):
        place(store, add(store, packed(FILES)), tmp_path / "tree")
    assert not list((tmp_path / "outside").iterdir())


def test_what_its_spare_lacks_comes_from_the_tarball_while_that_is_sound(store, tmp_path):
    spare = make_spare(store, package := add(store, packed(FILES)))
    assert found(store, package) is spare and not any(it.archive for it in spare.filled)
    for name in ("moved", "written"):
        assert place(store, spare, tmp_path / name) == FILES
    spare.release()
    Path(package.folder).write_bytes(b"")
    with pytest.raises(StoreChanged):
        place(store, spare, tmp_path / "third")


def test_the_least_recently_used_are_pruned_and_the_others_can_be_erased(tmp_path):
    with Store(home := tmp_path / "home") as store:
        noises = (random.Random(it).randbytes(100_000) for it in range(3))
        packages = [add(store, packed({"a": it})) for it in noises]
        for package in packages:
            os.utime(package.folder, (5000, 5000))
        assert found(store, packages[1])
    prune_home(home, 1 << 30, sum(it.size for it in units_of(home)) - 150_000)
    assert store.digests() == [packages[1].digest] and store.erase(store.digests())
    assert {*os.listdir(home / "store")} == {"in-use.lock", "estimate"}


@pytest.mark.mounts
def test_a_full_disk_is_named_and_leaves_nothing_in_the_store(store, tmp_path):
    large = packed({"noise": random.Random(1).randbytes(3 << 20)})
    with closing(SmallDisk(tmp_path / "disk", 2)) as disk, Store(disk.path) as small:
        with pytest.raises(StoreFull, match="No space left"):
            add(small, large)
        assert os.listdir(disk.path / "store") == ["in-use.lock"]
        with pytest.raises(KeelError, match=r"cannot fill .* No space left"):
            place(store, add(store, large), disk.path / "tree")
