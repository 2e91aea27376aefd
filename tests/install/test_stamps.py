"""The states of a tree's files, in C and in Python, on random trees."""

import os
from random import Random

import pytest

from keelmirror.install.staging import Staging
from keelmirror.install.store import Store
from keelmirror.install.trees import stamps
from keelmirror.install.trees.layout import Placement, TreeChanges
from keelmirror.native import BUILT, PLAIN
from tests.store.test_spares import found, make_spare
from tests.store.test_store import packed
from tests.support.stores import add

SEED = int(os.environ.get("SEED") or 0)
KEY = bytes(range(stamps.KEY_BYTES))


def stamp(folder, without=b"", key=KEY, known=b""):
    return stamps.stamp_folders(key, bytes(folder) + b"\0", without, known, 1)[0][0]


def grow(top, chance):
    """Gives the paths, from the top."""
    folders, paths = [b"."], []
    for number in range(chance.randrange(1, 200)):
        name = (
            chance.randbytes(chance.choice([0, 3, 240])).translate(None, b"/\0") + b"-%d" % number
        )
        paths.append(path := chance.choice(folders) + b"/" + name)
        if (kind := chance.randrange(6)) == 0:
            os.mkdir(top + path[1:])
            folders.append(path)
        elif kind == 1:
            os.symlink(chance.choice([b".", b"..", b"nowhere"]), top + path[1:])
        else:
            (os.mkfifo if kind == 2 else os.mknod)(top + path[1:])
            os.utime(top + path[1:], ns=(0, chance.randrange(-(10**18), 10**18)))
    return paths


@pytest.mark.parametrize("seed", range(SEED, SEED + 20))
def test_both_forms_agree_and_show_every_change(tmp_path, seed):
    paths = grow(top := bytes(tmp_path), chance := Random(seed))
    odd = [b"", b"/", b"absent", b"x" * 5000, paths[0] + b"/.."]
    some = b"".join(it + b"\0" for it in (*chance.sample(paths, len(paths) // 9), *odd))
    rows = chance.randbytes(9).join(it + chance.choice([b"\n", b",,\n"]) for it in odd)
    rows = b"\n".join([*paths * 3, rows, some])
    assert BUILT.states_of(top, rows, 3) == PLAIN["states_of"](top, rows, 1)
    folders = b"".join(top + it[1:] + b"\0" for it in (b".", *paths[:20]))
    known = stamps.known_list((os.lstat(top + it[1:]).st_ino, seed) for it in paths[::3])
    for arguments in ((b"", b"", 1), (some, b"", 3), (b"", known, 99)):
        expected = PLAIN["stamp_folders"](KEY, folders, *arguments)
        assert BUILT.stamp_folders(KEY, folders, *arguments) == expected
    seen = {before := stamp(top), stamp(top, key=KEY[::-1])}
    (tmp_path / "passing").touch()
    assert stamp(top, b"./passing\0") == before != stamp(top)
    (tmp_path / "passing").unlink()
    assert stamp(top) == before and len(seen) == 2
    for path in (top + it[1:] for it in paths[:-10:-1]):
        os.unlink(path) if os.path.islink(path) else os.chmod(path, 0o701)
        now = stamp(top)
        assert now not in seen
        seen.add(now)


def test_a_folder_that_is_renamed_or_moved_changes_the_stamp(tmp_path):
    for name in ("a/b", "c"):
        (tmp_path / name).mkdir(parents=True)
    seen = {stamp(tmp_path)}
    for old, new in (("a/b", "a/d"), ("a/d", "c/d")):
        (tmp_path / old).rename(tmp_path / new)
        seen.add(stamp(tmp_path))
    assert len(seen) == 3


@pytest.mark.parametrize(
    "form", [stamps.stamp_folders, PLAIN["stamp_folders"]], ids=["C", "Python"]
)
def test_what_is_no_plain_folder_has_no_stamp(tmp_path, monkeypatch, form):
    (tmp_path / "link").symlink_to(".")
    (tmp_path / "file").touch()
    monkeypatch.chdir(tmp_path)
    for name in ("deep", *["x" * 250] * 20):
        os.mkdir(name)
        os.chdir(name)
    folders = stamps.path_list(f"{tmp_path}/{it}" for it in ("link", "file", "absent", "deep"))
    assert [it for it, _ in form(KEY, folders, b"", b"", 2)] == [b""] * 4


@pytest.mark.parametrize("seed", range(SEED, SEED + 12))
def test_what_staging_knows_of_a_folder_is_what_a_walk_finds(tmp_path, seed):
    chance, places = Random(seed), ["m/alone", "m/a", "m/a/sub/b", "m/a/sub/b/sub/c", "m/d", "m/d"]
    names = ["x", "d/y", "sub/b/stray", "d/e/z", *(f"d{it % 3}/{it}" for it in range(600))]
    with Store(tmp_path / "home") as store, Staging(tmp_path, tmp_path / "m") as staging:
        store.stamp_key, others = KEY, ["m/a/new", "m/a/sub/b/d/y", "m/d/sub/.bin/z"]
        some = chance.sample(places[1:], chance.randrange(6))
        for place in (places[0], *some, *chance.sample(["m/e", "m/e/sub/b"], 2)):
            chosen = chance.sample(names[:4], 2) + names[4:] * (chance.random() < 0.3)
            chosen += ["sub/b/stray"] * (place == "m/e")
            package = add(store, packed(dict.fromkeys(chosen, place.encode())))
            if chance.random() < 0.5:
                make_spare(store, package)
                package = found(store, package)
            staging.link(package, Placement(place))
            [staging.stamps[place]] = store.link(staging.take_links())
        for path in chance.sample(others, chance.randrange(3)):
            staging.write(path, b"other")
        store.add_entries(staging.take_entries())
        staging.commit(TreeChanges())
        known = staging.known_stamps()
    assert stamp(tmp_path / "m", known=known) == stamp(tmp_path / "m")
    (tmp_path / "m/alone/since").touch()
    assert stamp(tmp_path / "m", known=known) != stamp(tmp_path / "m")
