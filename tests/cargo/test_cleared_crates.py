"""The gate clears the crates in keel's cache from one answer, and only as the agent would."""

import os
from hashlib import sha256
from types import SimpleNamespace

import pytest

from keelmirror.agent.caches.caches import Caches
from keelmirror.agent.check.judging import Judge
from keelmirror.agent.gate.answers import Asker
from keelmirror.agent.gate.crates import allowed_crates
from keelmirror.agent.gate.verdicts import Verdicts
from keelmirror.client.client import Client
from keelmirror.ecosystems.targets import Target
from keelmirror.gate.crates import AllowedCrates
from keelmirror.gate.folders import Folders
from keelmirror.gate.plain_loop import NEVER
from keelmirror.gate.table import built
from tests.support.cargo import crate, write
from tests.support.cluster import eventually
from tests.support.paths import REASON

ALLOWED = {"lib-1.0.0": sha256(b"archive").digest()}


@pytest.fixture
def unpacked(tmp_path):
    cache = tmp_path / "run/caches/vetted/cargo"
    write(cache / "cache/index/Lib-1.0.0.crate", "archive")
    write((folder := cache / "src/index/Lib-1.0.0") / "src/lib.rs", "")
    write(folder / ".cargo-ok", '{"v":1}')
    assert built.last_change(bytes(folder)) < NEVER, "the gate's loop is not built"
    return folder


def later(folder, change):
    """Dates are coarse."""
    mark, probe = (folder / ".cargo-ok").stat().st_ctime_ns, folder.parent / "probe"
    eventually(lambda: probe.touch() or probe.stat().st_ctime_ns > mark)
    change(folder)


CHANGES = {
    "an edit": lambda it: (it / "src/lib.rs").write_text("edited"),
    "an edit that is dated back": lambda it: os.utime(it / "src/lib.rs", (1, 1)),
    "a new file": lambda it: (it / "build.rs").touch(),
    "a missing folder": lambda it: (it / "src").rename(it.parent / "away"),
    "a restore": lambda it: os.utime(it / ".cargo-ok", (1, 1)),
    "a vendored crate": lambda it: [
        (it / at).touch() for at in (".cargo-checksum.json", ".cargo-ok")
    ],
    "another archive": lambda it: next(it.parents[2].glob("cache/*/*")).write_text("other"),
    "no archive": lambda it: next(it.parents[2].glob("cache/*/*")).unlink(),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_changed_crate_is_left_to_the_agent(unpacked, change):
    assert AllowedCrates().clears(str(unpacked), ALLOWED.copy)
    later(unpacked, CHANGES[change])
    assert not AllowedCrates().clears(str(unpacked), ALLOWED.copy)


def test_one_answer_serves_until_the_verdicts_are_forgotten(unpacked):
    folders, key = Folders(lambda: None), ("cargo", str(unpacked))
    answers = [{"crates": {}}, {"crates": ALLOWED}]
    assert all(folders.clears_crate(key, lambda _: answers.pop()) for _ in range(3))
    folders.forget_answers()
    assert not (folders.known(key) or folders.clears_crate(key, lambda _: answers.pop()) or answers)


async def test_the_agent_names_only_what_is_allowed(shared_cluster, tmp_path, name):
    files = [crate(tmp_path, f"{name}{it}", "1.0.0") for it in "abc"]
    releases = [Target("cargo", f"{name}{it}", "1.0.0") for it in "abc"]
    shared_cluster.publish(*files)
    async with Client(config := shared_cluster.client_config, tmp_path) as client:
        await client.refresh(current=True)
        caches = Caches(tmp_path / "caches")
        await caches["cargo"].note(await client.prefetch(releases))
        shared_cluster.revoke(str(releases[1]), reason=REASON)
        shared_cluster.keel("hold", str(releases[2]), "--reason", REASON)
        await client.refresh(current=True)
        parts = {"client": client, "caches": caches, "judge": Judge(client), "config": config}
        verdicts = Verdicts(SimpleNamespace(home=tmp_path, **parts))
        answer = await allowed_crates(verdicts, Asker(None), {"pid": 0, "since": 0})
    assert answer["crates"] == {files[0].stem: sha256(files[0].read_bytes()).digest()}


def test_an_archive_is_cleared_only_by_its_bytes_and_its_name(unpacked):
    crates, archive = AllowedCrates(), next(unpacked.parents[2].glob("cache/*/*"))

    def clears(path):
        with archive.open("rb") as file:
            return crates.clears_archive(str(path), file.fileno(), ALLOWED.copy)

    assert clears(archive)
    assert not (clears(archive.with_name("other-1.0.0.crate")) or clears(unpacked / archive.name))
    archive.write_text("other")
    assert not (clears(archive) or crates.clears(str(unpacked), ALLOWED.copy))
