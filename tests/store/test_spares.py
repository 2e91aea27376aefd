"""Spare folders, which an install renames instead of checking and linking each file."""

import os
import shutil
from contextlib import closing

import pytest

from keelmirror import native
from keelmirror.agent.caches.pruning import prune_home, units_of
from keelmirror.install.store import Store, files
from keelmirror.install.store.package import StoreChanged
from keelmirror.install.store.spares import PackageUse, Selection, Spares
from keelmirror.install.trees.layout import Placement
from tests.store.test_store import EDITS, FILES, MANY, modes, packed
from tests.support.faults import SmallDisk
from tests.support.stores import place, tree, unpack


def make_spare(store, package, *placements, read=()):
    store.spares = store.spares or Spares()
    selections = [Selection.of(it) for it in placements or [Placement("")]]
    store.make_spare(PackageUse(package.digest, 0, selections, set(read)))
    return store.spares.ready.get(package.digest)


def found(store, package):
    return store.find([package.digest]).get(package.digest)


def folder_of(package, tmp_path):
    return tmp_path / "home/store/spares" / package.digest.hex() / "0"


@pytest.mark.parametrize("content", [FILES, MANY, {}], ids=["few", "in parts", "none"])
def test_a_spare_is_renamed_once_and_no_byte_is_read(store, tmp_path, monkeypatch, content):
    package = unpack(store, packed(content | {"skipped": b"x"}))
    make_spare(store, package, Placement("", skip=["skipped"]), read=["skipped"])
    inode = folder_of(package, tmp_path).stat().st_ino
    with monkeypatch.context() as patch:
        patch.setattr(files, "check_files", None)
        spare = found(store, package)
        assert spare.read("skipped") == b"x"
        assert place(store, spare, tmp_path / "new/tree", skip=["skipped"]) == content
    assert (tmp_path / "new/tree").stat().st_ino == inode
    assert place(store, spare, tmp_path / "again", skip=["skipped"]) == content


def test_a_spares_files_get_the_time_of_the_install(store, tmp_path):
    spare = make_spare(store, package := unpack(store, packed(FILES)))
    made = max(it.stat().st_mtime_ns for it in folder_of(package, tmp_path).rglob("*"))
    while (tmp_path / "clock").touch() or (tmp_path / "clock").stat().st_mtime_ns <= made:
        pass
    assert found(store, package) is spare
    assert place(store, spare, tmp_path / "tree") == FILES
    assert all((tmp_path / "tree" / it).stat().st_mtime_ns > made for it in FILES)


def test_a_spare_is_merged_into_a_folder_whose_files_stay(store, tmp_path):
    make_spare(
        store, package := unpack(store, packed(FILES)), *[Placement("", "", (), ["index.js"])] * 2
    )
    (tmp_path / "tree/lib/a").mkdir(parents=True)
    (tmp_path / "tree/lib/empty").write_bytes(b"written")
    spare = found(store, package)
    placed = place(store, spare, tmp_path / "tree", executable=["index.js"])
    assert placed == FILES | {"lib/empty": b"written"}
    assert modes(tmp_path / "tree")["index.js"] & 0o100
    for name in ("linked", "outside"):
        (tmp_path / name).mkdir()
    (tmp_path / "linked/lib").symlink_to(tmp_path / "outside")
    with pytest.raises(StoreChanged):
        place(store, spare, tmp_path / "linked", executable=["index.js"])
    assert not tree(tmp_path / "outside")


@pytest.mark.parametrize("edit", EDITS)
def test_no_spare_is_made_of_what_was_edited_in_a_deleted_tree(store, tmp_path, edit):
    place(store, package := unpack(store, packed(FILES)), tmp_path / "edited")
    EDITS[edit](tmp_path / "edited/index.js")
    shutil.rmtree(tmp_path / "edited")
    assert not make_spare(store, package)
    assert not found(store, package) and not folder_of(package, tmp_path).exists()


def test_a_later_edit_in_a_tree_reaches_no_install_beside_the_spare(store, tmp_path):
    place(store, package := unpack(store, packed(FILES)), tmp_path / "edited")
    make_spare(store, package, read=["index.js"])
    EDITS["same-size-and-time"](tmp_path / "edited/index.js")
    spare = found(store, package)
    assert spare.read("index.js") == b"one"
    assert place(store, spare, tmp_path / "later") == FILES
    for more in (
        lambda: spare.read("lib/empty"),
        lambda: spare.starts_with("index.js", b"o"),
        lambda: spare.read_checked(["index.js"]),
        lambda: place(store, spare, tmp_path / "elsewhere"),
    ):
        with pytest.raises(StoreChanged):
            more()


DAMAGE = EDITS | {
    "removal": lambda path: path.unlink(),
    "stray": lambda path: (path.parent / "lib/a/stray").touch(),
    "link": lambda path: os.link(path, path.parents[5] / "elsewhere"),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_damaged_spare_is_not_used(store, tmp_path, damage):
    place(store, package := unpack(store, packed(FILES)), tmp_path / "first")
    spare = make_spare(store, package)
    while (tmp_path / "clock").touch() or (tmp_path / "clock").stat().st_ctime_ns <= max(
        it.stat().st_ctime_ns for it in folder_of(package, tmp_path).parent.rglob("*")
    ):
        pass
    DAMAGE[damage](folder_of(package, tmp_path) / "index.js")
    package = found(store, package)
    assert package is not spare
    assert place(store, package, tmp_path / "tree") == FILES


@pytest.mark.usefixtures("store")
def test_spares_are_erased_with_their_package_and_pruned_before_any(tmp_path):
    with Store(home := tmp_path / "own") as store:
        packages = [unpack(store, packed({"a": bytes([it]) * 100_000})) for it in range(3)]
        assert all(make_spare(store, it) for it in packages)
    assert store.erase([packages[0].digest])
    assert bytes(100_000) not in tree(home).values() and len(tree(home / "store/spares")) == 2
    prune_home(home, 1 << 30, sum(it.size for it in units_of(home)) - 1)
    assert len(store.digests()) == 2 and not (home / "store/spares").exists()


@pytest.mark.mounts
def test_spares_suit_only_a_folder_where_new_ones_would_be_like_them(store, tmp_path):
    for name in ("plain", "shared"):
        (tmp_path / name).mkdir()
    (tmp_path / "shared").chmod((tmp_path / "shared").stat().st_mode | 0o2000)
    with closing(SmallDisk(tmp_path / "disk", 2)) as disk:
        folders = tmp_path / "plain", tmp_path / "shared", disk.path
        assert [store.can_move_to(str(it)) for it in folders] == [True, False, False]
        assert not any(map(os.listdir, folders))


def test_the_twins_give_the_same_stamp(store):
    jobs = tuple(make_spare(store, unpack(store, packed(FILES | MANY))).filled)
    assert native.BUILT.stamp_files(jobs) == native.PLAIN["stamp_files"](jobs)


def test_spares_leave_the_home_in_one_rename_but_for_those_that_are_not_wanted(store, tmp_path):
    packages = [unpack(store, packed({"a": b"%d" % it})) for it in range(3)]
    spares = [make_spare(store, it) for it in packages]
    inode = (tmp_path / "home/store/spares").stat().st_ino
    (scratch := tmp_path / "scratch").mkdir()
    store.spares_go_to = str(scratch)
    store.expect({it.digest for it in packages[:2]})
    assert (scratch / "spares").stat().st_ino == inode
    assert [folder_of(it, tmp_path).exists() for it in packages] == [False, False, True]
    for number, (package, spare) in enumerate(zip(packages, spares, strict=True)):
        assert found(store, package) is spare
        assert place(store, spare, tmp_path / f"tree-{number}") == {"a": b"%d" % number}
