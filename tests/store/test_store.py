"""Storing, checking, placing and pruning unpacked packages."""

import fcntl
import hashlib
import os
import random
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from keelmirror import native
from keelmirror.agent.caches.pruning import prune_home, units_of
from keelmirror.errors import KeelError
from keelmirror.install.store import Store, files
from tests.support.cluster import eventually
from tests.support.faults import SmallDisk
from tests.support.packages import tar_bytes, zip_bytes
from tests.support.stores import place, tree, unpack

FILES = {"index.js": b"one", "bin/run": b"#!run", "lib/a/b.js": b"two", "lib/empty": b""}
MANY = {f"d{number % 7}/f{number}": b"%d" % number * 9 for number in range(1500)}


def packed(content):
    return tar_bytes({f"package/{path}": data for path, data in content.items()})


def modes(folder):
    return {path: (folder / path).stat().st_mode & 0o7777 for path in tree(folder)}


@pytest.fixture(autouse=True)
def _umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def test_a_stored_package_gives_its_files_modes_and_hashes(store, tmp_path):
    digest = unpack(store, data := packed(FILES), algorithms=["sha512"]).digest
    [package] = store.find([digest, bytes(32)]).values()
    assert package.hashes == {"sha512": hashlib.sha512(data).digest()}
    assert package.files == [(it, len(text), it == "bin/run") for it, text in FILES.items()]
    assert ["lib/a/b.js" in package, "b.js" in package, "lib" in package] == [True, False, False]
    assert package.read("lib/a/b.js") == b"two"
    assert [package.named("b.js"), package.named(".js")] == [["lib/a/b.js"], []]
    assert place(store, package, tmp_path / "new/tree") == FILES
    assert modes(tmp_path / "new/tree") == dict.fromkeys(FILES, 0o644) | {"bin/run": 0o755}


def test_only_the_install_that_unpacks_a_package_links_its_files(store, tmp_path):
    place(store, package := unpack(store, packed(FILES)), tmp_path / "first")
    assert os.path.samefile(tmp_path / "first/index.js", package.path("index.js"))
    shutil.rmtree(tmp_path / "first")
    place(store, store.find([package.digest])[package.digest], tmp_path / "second")
    assert not os.path.samefile(tmp_path / "second/index.js", package.path("index.js"))


def test_a_large_package_is_stored_in_parts(store, tmp_path):
    digest = unpack(store, zip_bytes(MANY), "demo.whl").digest
    package = store.find([digest])[digest]
    assert len(package.table.parts) > 2
    assert place(store, package, tmp_path / "tree") == MANY
    assert package.read("d1/f1499") == MANY["d1/f1499"]
    Path(package.path("d1/f1499")).write_bytes(b"9941" * 9)
    assert not store.find([digest])


def test_a_placement_chooses_files_and_makes_commands_without_touching_the_store(store, tmp_path):
    package = unpack(store, packed(FILES))
    assert place(store, package, tmp_path / "a", source="lib", skip=["lib/empty"]) == {
        "a/b.js": b"two"
    }
    place(store, package, tmp_path / "b", skip=["lib/"], executable=["index.js", "absent"])
    assert modes(tmp_path / "b") == {"index.js": 0o755, "bin/run": 0o755}
    assert store.find([package.digest])


def _same_size_and_time(path):
    before = path.stat()
    path.write_bytes(b"eno")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


EDITS = {
    "append": lambda path: path.write_bytes(b"one more"),
    "truncate": lambda path: path.write_bytes(b""),
    "same-size-and-time": _same_size_and_time,
    "mode": lambda path: path.chmod(0o755),
}


@pytest.mark.parametrize("edit", EDITS)
def test_an_edit_in_a_tree_reaches_no_other_tree(store, tmp_path, edit):
    package = unpack(store, packed(FILES))
    for name in ("edited", "other"):
        place(store, package, tmp_path / name)
    before = modes(tmp_path / "other")
    EDITS[edit](tmp_path / "edited/index.js")
    assert not store.find([package.digest])
    assert place(store, unpack(store, packed(FILES)), tmp_path / "later") == FILES
    assert tree(tmp_path / "other") == FILES
    assert modes(tmp_path / "other") == modes(tmp_path / "later") == before


def test_an_edit_between_the_check_and_the_copy_fails_the_install(store, tmp_path):
    place(store, package := unpack(store, packed(FILES)), tmp_path / "edited")
    [package] = store.find([package.digest]).values()
    _same_size_and_time(tmp_path / "edited/index.js")
    with pytest.raises(KeelError, match="changed during the install"):
        place(store, package, tmp_path / "later")


def test_a_copy_can_be_edited_freely_and_has_the_current_time(store, tmp_path):
    package = unpack(store, packed(FILES))
    os.utime(package.path("index.js"), (5000, 5000))
    for name in ("first", "tree"):
        place(store, package, tmp_path / name)
    assert (tmp_path / "tree/index.js").stat().st_mtime >= (tmp_path / "home").stat().st_mtime
    (tmp_path / "tree/index.js").write_text("edited")
    assert store.find([package.digest])


def test_whatever_a_power_cut_leaves_of_a_package_is_not_taken_for_it(store, tmp_path):
    folder = Path((package := unpack(store, packed(FILES))).folder)
    for name in [name for name, content in tree(folder).items() if content]:
        for remains in (b"", bytes((folder / name).stat().st_size), None):
            (folder / name).unlink() if remains is None else (folder / name).write_bytes(remains)
            assert not store.find([package.digest])
            assert unpack(store, packed(FILES)).read("index.js") == b"one"
            assert store.find([package.digest])


def test_a_store_that_was_saved_and_restored_is_still_used(store, tmp_path):
    digest = unpack(store, packed(FILES)).digest
    shutil.copytree(tmp_path / "home", tmp_path / "restored", copy_function=shutil.copy)
    with Store(tmp_path / "restored") as restored:
        assert place(restored, restored.find([digest])[digest], tmp_path / "tree") == FILES


def test_a_tree_gets_the_modes_of_its_own_umask(store, tmp_path):
    digest = unpack(store, packed(FILES)).digest
    os.umask(0o077)
    with Store(tmp_path / "home") as other:
        place(other, other.find([digest])[digest], tmp_path / "tree")
    assert set(modes(tmp_path / "tree").values()) == {0o600, 0o700}


def test_no_file_is_placed_through_a_link_in_the_tree(store, tmp_path):
    for name in ("tree", "outside"):
        (tmp_path / name).mkdir()
    (tmp_path / "tree/lib").symlink_to(tmp_path / "outside")
    with pytest.raises(KeelError, match="Not a directory"):
        place(store, unpack(store, packed(FILES)), tmp_path / "tree")
    assert not list((tmp_path / "outside").iterdir())


def test_another_algorithm_is_added_to_a_package_that_stays_in_place(store):
    before = os.stat(unpack(store, packed(FILES), algorithms=["sha1"]).path("index.js"))
    digest = unpack(store, packed(FILES), algorithms=["sha512"]).digest
    package = store.find([digest])[digest]
    assert package.hashes.keys() == {"sha1", "sha512"}
    after = os.stat(package.path("index.js"))  # but for the time of access, which reading moves
    assert (after[:7], after.st_mtime_ns, after.st_ctime_ns) == (
        before[:7],
        before.st_mtime_ns,
        before.st_ctime_ns,
    )


@pytest.mark.usefixtures("store")
def test_an_attachment_is_checked_and_erased_with_its_package(tmp_path):
    with Store(tmp_path / "own") as store:
        package, other = unpack(store, packed(FILES)), unpack(store, packed({"a": b"a"}))
        assert not package.attachment("bytecode")
        package.attach("bytecode", {"lib/c.pyc": b"one"})
        assert place(store, package.attachment("bytecode"), tmp_path / "tree") == {
            "lib/c.pyc": b"one"
        }
        _same_size_and_time(Path(package.attachment("bytecode").path("lib/c.pyc")))
        assert not package.attachment("bytecode")
        assert not store.erase([package.digest]) and store.find([package.digest])
    assert store.erase([package.digest, bytes(32)])
    assert {*os.listdir(tmp_path / "own/store")} == {"in-use.lock", other.digest.hex()}


def test_many_runs_share_a_store_and_no_two_trees_share_a_file(store, tmp_path):
    data = packed(MANY)

    def run(number):
        with Store(tmp_path / "home") as own:
            return place(own, unpack(own, data), tmp_path / f"tree-{number}")

    with ThreadPoolExecutor(6) as threads:
        assert list(threads.map(run, range(6))) == [MANY] * 6
    assert len({path.stat().st_ino for path in tmp_path.glob("tree-*/*/*")}) == 6 * len(MANY)
    assert len(list(store.units())) == 1


def test_a_package_that_another_run_is_linking_is_copied(store, tmp_path):
    package = unpack(store, packed(FILES))
    fcntl.flock(other_run := os.open(package.folder, os.O_RDONLY), fcntl.LOCK_EX)
    assert place(store, package, tmp_path / "tree") == FILES
    os.close(other_run)
    assert (tmp_path / "tree/index.js").stat().st_nlink == 1


def test_pruning_takes_the_least_recently_used_and_nothing_from_under_an_install(tmp_path):
    with Store(home := tmp_path / "home") as store:
        packages = [unpack(store, packed({"a": bytes([it]) * 100_000})) for it in range(3)]
        for package in packages:
            os.utime(package.folder, (5000, 5000))
        place(store, packages[1], tmp_path / "tree")
        assert len([it for it in prune_home(home, 1 << 30, 0) if it.kind == "packages"]) == 3
    prune_home(home, 1 << 30, sum(it.size for it in units_of(home)) - 150_000)
    assert store.digests() == [packages[1].digest]


ADDING = """
import sys, pathlib, time
from keelmirror.install.store import Store, package
from tests.support.stores import unpack
package.Package._move_to = lambda *_: time.sleep(600)
with Store(pathlib.Path(sys.argv[1])) as store:
    unpack(store, pathlib.Path(sys.argv[2]).read_bytes())
"""


def test_what_a_kill_leaves_is_no_package_and_is_pruned(tmp_path):
    (archive := tmp_path / "demo.tgz").write_bytes(packed(FILES))
    command = sys.executable, "-c", ADDING, (home := tmp_path / "home"), archive
    with subprocess.Popen(command, cwd=Path(__file__).parents[2]) as process:
        try:
            eventually(lambda: list(home.glob("store/.*/table")))
        finally:
            process.kill()
    assert not Store(home).digests()
    prune_home(home, 1 << 30, 0)
    assert os.listdir(home / "store") == ["in-use.lock"]


@pytest.mark.mounts
def test_a_store_on_a_small_disk_of_its_own(store, tmp_path):
    large = packed({"a": b"a", "noise": random.Random(1).randbytes(3 << 20)})
    with closing(SmallDisk(tmp_path / "disk", 2)) as disk, Store(disk.path) as small:
        with pytest.raises(KeelError, match=r"cannot store demo.* No space left"):
            unpack(small, large)
        assert os.listdir(disk.path / "store") == ["in-use.lock"]
        assert place(small, unpack(small, packed(FILES)), tmp_path / "tree") == FILES
        with pytest.raises(KeelError, match=r"cannot fill .* No space left"):
            place(store, unpack(store, large), disk.path / "tree")


def test_the_twins_read_what_each_other_wrote(tmp_path):
    key, contents = bytes(range(16)), [b"", b"x" * 17, random.Random(1).randbytes(3 << 20)]
    tags = set()
    for name, write in {"built": files.write_files, "plain": native.PLAIN["write_files"]}.items():
        (tmp_path / name).mkdir()
        tags.add(write(bytes(tmp_path / name), key, contents, b"\0\1\0"))
    assert len(tags) == 1
    assert tree(tmp_path / "built") == tree(tmp_path / "plain")
    assert modes(tmp_path / "built") == modes(tmp_path / "plain")
