"""The states of a tree's files, in C and in Python, on random trees."""

import os
from random import Random

import pytest

from keelmirror.install.trees import _stamps, stamps

SEED = int(os.environ.get("SEED") or 0)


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
    assert _stamps.states_of(top, some) == stamps.plain_states_of(top, some)
    assert _stamps.states_below(top, some) == stamps.plain_states_below(top, some)
    folders = b"".join(top + it[1:] + b"\0" for it in (b".", *paths[:20]))
    assert _stamps.states_below_each(folders) == stamps.plain_states_below_each(folders)
    seen = {before := _stamps.states_below(top, b"")}
    (tmp_path / "passing").touch()
    assert _stamps.states_below(top, b"./passing\0") == before != _stamps.states_below(top, b"")
    (tmp_path / "passing").unlink()
    assert _stamps.states_below(top, b"") == before
    for path in (top + it[1:] for it in paths[:-10:-1]):
        os.unlink(path) if os.path.islink(path) else os.chmod(path, 0o701)
        now = _stamps.states_below(top, b"")
        assert now not in seen
        seen.add(now)


@pytest.mark.parametrize("below", [_stamps.states_below, stamps.plain_states_below])
def test_what_is_no_plain_folder_has_no_states(tmp_path, monkeypatch, below):
    (tmp_path / "link").symlink_to(".")
    (tmp_path / "file").touch()
    monkeypatch.chdir(tmp_path)
    for name in ("deep", *["x" * 250] * 20):
        os.mkdir(name)
        os.chdir(name)
    for name in ("link", "file", "absent", "deep"):
        with pytest.raises(OSError, match=r"."):
            below(bytes(tmp_path / name), b"")
