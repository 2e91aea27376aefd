"""Large installs by uv, which link from a cache of their own and get large files from memory."""

import os
import random
import shutil
from contextlib import ExitStack, aclosing
from hashlib import sha256
from types import SimpleNamespace

import pytest

from keelmirror import native
from keelmirror.agent.indexes.handover import Handover
from keelmirror.agent.registry.files import _chunks
from keelmirror.client.client import Client
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Refused
from keelmirror.toolchains.installers import tagging
from keelmirror.toolchains.pypi.installers.uv_links import MANY, LinkedCache
from tests.support.cluster import eventually
from tests.support.packages import wheel
from tests.support.paths import REASON
from tests.support.pythons import Python

SHARED = "# uv keeps one copy of equal files, if they are as long as this\n" * 50


@pytest.fixture
def many(trial):
    """A Python with `sync`, a command that installs many wheels, whose files `shared` are equal."""
    py = Python(trial, "uv")
    py.names = [py.name, *(f"{py.name}x{number}" for number in range(MANY))]
    trial.publish(
        *(wheel(trial.dist, it, "1.0.0", files={f"{it}/shared.py": SHARED}) for it in py.names)
    )
    py.write("r.txt", "".join(f"{it}==1.0.0\n" for it in py.names))
    py.sync = [*py.install, "-r", "r.txt"]
    return py


def edit_unnoticeably(path):
    before = path.stat()
    with path.open("r+") as file:
        file.write("EDIT")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def inodes(py):
    return {it.stat().st_ino for it in py.site.glob(f"{py.name}*/*.py")}


def test_an_environment_gets_the_links_of_one_that_was_deleted(trial, many):
    trial.run(*many.sync)
    first = inodes(many)
    trial.run(*many.sync)  # which has nothing to do
    trial.run("uv", "run", "--no-project", "python", "-c", "")
    many.reset()
    assert "Prepared" not in trial.run(*many.sync).stderr
    assert inodes(many) == first
    assert (many.site / many.name / "__init__.py").stat().st_nlink > 1


def test_a_file_that_a_build_patches_and_dates_back_is_not_sealed(trial, many):
    folder = many.source_tree("app")
    text = (folder / "pyproject.toml").read_text()
    many.write("app/pyproject.toml", text.replace("= []\nb", f'= ["{many.name}==1.0.0"]\nb'))
    patch = many.write("patch.txt", "'EDIT'\n")
    with (folder / "backend.py").open("a") as backend:
        backend.write(f"import {many.name} as it\nshutil.copy2({str(patch)!r}, it.__file__)\n")
    trial.run(*many.sync, folder)
    many.reset()
    trial.run(*many.sync)
    assert "EDIT" not in (many.site / many.name / "__init__.py").read_text()


@pytest.mark.parametrize("kept", [False, True], ids=["deleted", "kept"])
def test_no_edit_through_a_link_reaches_the_next_environment(trial, many, kept):
    trial.run(*many.sync)
    own, moded = (many.site / it / "__init__.py" for it in many.names[:2])
    assert own.stat().st_nlink > 1
    mode = moded.stat().st_mode
    moded.chmod(0o700)
    edit_unnoticeably(own)
    if kept:
        many.venv.rename(trial.project / "first")
    many.reset()
    trial.run(*many.sync)
    assert "EDIT" not in own.read_text() and moded.stat().st_mode == mode


def test_an_edit_reaches_no_wheel_by_way_of_an_equal_file(trial, many):
    trial.run(*many.sync)
    edit_unnoticeably(many.site / many.name / "shared.py")
    many.reset()
    trial.run(*many.sync)
    assert {it.read_text() for it in many.site.glob("*/shared.py")} == {SHARED}


@pytest.mark.parametrize("options", [[], ["--offline"]], ids=["online", "offline"])
def test_two_environments_share_no_file(trial, many, options):
    trial.run(*many.sync)
    first = inodes(many)
    edited = many.venv.rename(trial.project / "first") / many.site.relative_to(many.venv)
    for _ in range(2):
        many.reset()
        assert "Prepared" not in trial.run(*many.sync, *options).stderr
        assert len(list(many.site.glob("*/shared.py"))) == len(many.names)
        assert first.isdisjoint(inodes(many))
        edit_unnoticeably(edited / many.name / "shared.py")
        assert (many.site / many.name / "shared.py").read_text() == SHARED


def test_a_revoked_wheel_does_not_install_from_the_linked_cache(trial, many):
    trial.run(*many.sync)
    many.reset()
    linked = trial.home / "run/caches/vetted/pypi/uv-linked"
    assert list(linked.glob(f"archive-v*/*/{many.name}"))
    trial.revoke()
    many.write("r.txt", "".join(f"{it}==1.0.0\n" for it in many.names[1:]))
    trial.run(*many.sync)
    assert REASON in trial.run(*many.install, f"{many.name}==1.0.0", code=3).stderr
    assert not many.has()


def unpack(cache, name):
    (folder := cache.folder / ".tmp").mkdir()
    (folder / "file").write_text(name)
    (cache.folder / "archive-v0").mkdir(exist_ok=True)
    return folder.rename(cache.folder / "archive-v0" / name) / "file"


def test_a_wheel_that_a_build_has_not_touched_stays_in_the_cache(trial, many):
    trial.run(*many.sync, many.source_tree("app"))
    many.reset()
    assert "Prepared" not in trial.run(*many.sync).stderr


def test_only_what_was_sealed_unedited_is_used_again(tmp_path):
    with ExitStack() as ending:
        cache = LinkedCache(tmp_path)
        assert cache.lend(tmp_path / "venv", MANY, ending)
        sound, edited = unpack(cache, "sound"), unpack(cache, "edited")
        later = edited.parent.stat().st_ctime_ns + 1  # as by a build
        os.utime(edited, ns=(later, later))
    unsealed = unpack(cache, "unsealed")  # as when the agent has died
    with ExitStack() as ending:
        assert LinkedCache(tmp_path).lend(tmp_path / "venv", MANY, ending)
    assert [it.exists() for it in (sound, edited, unsealed)] == [True, False, False]


def test_an_edit_after_an_early_seal_is_found(tmp_path):
    with ExitStack() as ending:
        cache = LinkedCache(tmp_path)
        assert cache.lend(tmp_path / "venv", MANY, ending)
        sound, edited = unpack(cache, "sound"), unpack(cache, "edited")
        eventually(lambda: len(cache._sealed()) == 2)
        edit_unnoticeably(edited)
    with ExitStack() as ending:
        assert LinkedCache(tmp_path).lend(tmp_path / "venv", MANY, ending)
    assert [it.exists() for it in (sound, edited)] == [True, False]


def test_one_command_at_a_time_has_the_linked_cache(tmp_path):
    with ExitStack() as ending:
        cache = LinkedCache(tmp_path)
        assert cache.lend(tmp_path / "venv", MANY, ending)
        file = unpack(cache, "coming")
        assert not LinkedCache(tmp_path).lend(tmp_path / "other", MANY, ending)
        LinkedCache(tmp_path).hand_over()
        assert file.exists()


def test_the_native_tags_are_the_plain_ones(tmp_path):
    rng, key = random.Random(1), bytes(range(tagging.KEY_BYTES))
    for size in (0, 1, 1 << 17, 3 << 19):
        (tmp_path / str(size)).write_bytes(rng.randbytes(size))
    (tmp_path / "link").symlink_to("1")
    (tmp_path / "folder").mkdir()
    os.mkfifo(tmp_path / "pipe")
    os.link(tmp_path / "1", tmp_path / "folder/same")
    sound = b"0\x001\x00131072\x001572864\x00folder/same\x00"
    for more in (b"", b"link\0", b"folder\0", b"pipe\0", b"missing\0"):
        arguments = bytes(tmp_path), key, sound + more
        found = tagging.Tagged(*tagging.tag_files(*arguments))
        assert found == native.PLAIN["tag_files"](*arguments)
        assert bool(found.tag) == (not more)
        hashes = tagging.hash_files(bytes(tmp_path), sound + more)
        assert hashes == native.PLAIN["hash_files"](bytes(tmp_path), sound + more)
        assert len(hashes) == (0 if more else 5 * 32)


@pytest.fixture
def large(trial):
    content = random.Random(trial.name).randbytes(3 << 20).hex()
    trial.publish(path := wheel(trial.dist, trial.name, "1.0.0", files={"data.txt": content}))
    return SimpleNamespace(content=content, archive=path.read_bytes())


@pytest.mark.parametrize("options", [[], ["--no-cache"]], ids=["cache", "no-cache"])
def test_uv_gets_a_large_file_which_the_agent_keeps_if_uv_does_not(trial, large, options):
    py = Python(trial, "uv")
    py.project(f"{py.name}==1.0.0")
    trial.run("uv", "lock")
    trial.keel("agent", "--stop")
    shutil.rmtree(trial.home)
    trial.run("uv", "sync", "--frozen", *options)
    assert (py.site / "data.txt").read_text() == large.content
    digest = sha256(large.archive).hexdigest()
    if options:
        assert list((trial.home / "blobs").rglob(f"*{digest[8:]}*"))


async def test_a_file_in_memory_goes_out_only_while_it_is_allowed(trial, large):
    async with Client(trial.cluster.client_config, trial.home) as client:
        ((entry,),) = await client.allowed(targets := [parse_target(trial.victim)])
        await (handover := Handover()).bring(client, targets)
        service = SimpleNamespace(client=client, handovers=[handover])
        async with aclosing(_chunks(service, entry, 0, entry.size)) as chunks:
            assert large.archive.startswith(await anext(chunks))
            assert not list((trial.home / "blobs").rglob(f"*{entry.digest.hex()[8:]}*"))
            trial.revoke()
            await client.refresh(current=True)
            with pytest.raises(Refused, match=REASON):
                await anext(chunks)
