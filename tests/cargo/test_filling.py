"""The agent unpacks prefetched crates for Cargo, just as Cargo would."""

import asyncio
import io
import json
import shutil
import tarfile
import threading
import time
from hashlib import sha256
from types import SimpleNamespace

import pytest

from keelmirror.agent.state.crate_filling import fill, leave_to_cargo
from keelmirror.gate.crates import AllowedCrates
from tests.support import cargo
from tests.support.packages import tar_bytes


class Crate(SimpleNamespace):
    """In place of its entry."""

    __hash__ = object.__hash__

    def __init__(self, name, files=None, top=None):
        files = {"Cargo.toml": name, "src/lib.rs": "code"} | (files or {})
        top = top or f"{name}-1.0.0+Meta"
        content = tar_bytes({f"{top}/{path}": it for path, it in files.items()})
        names = {"ecosystem": "cargo", "project": name.lower(), "version": "1.0.0+Meta"}
        super().__init__(name=name, content=content, size=len(content), **names)
        self.digest = sha256(content).digest()

    def list_in(self, cache, registry, digest=None):
        line = {"name": self.name, "vers": self.version, "cksum": (digest or self.digest).hex()}
        path = cache / f"index/{registry}/.cache/{cargo.prefix(self.project)}/{self.project}"
        cargo.write(path, f"\3\2\0\0\0etag\0{self.version}\0{json.dumps(line)}\0")
        return self


async def filled(cache, *crates, before=lambda: None, began=None):
    async def use_contents(entries, use):
        await asyncio.to_thread(before)
        use([it.content for it in entries])

    agent = SimpleNamespace(use_contents=use_contents)
    await fill(agent, cache, crates, began or time.monotonic())
    return sorted(str(it.relative_to(cache)) for it in cache.glob("[cs]*/*/*"))


async def test_a_crate_goes_only_to_the_registry_that_lists_its_checksum(tmp_path, name):
    crate = Crate(name.title()).list_in(tmp_path, "other", bytes(32)).list_in(tmp_path, "own")
    own = f"{name.title()}-1.0.0+Meta"
    assert await filled(tmp_path, crate) == [f"cache/own/{own}.crate", f"src/own/{own}"]
    assert (tmp_path / f"cache/own/{own}.crate").read_bytes() == crate.content


async def test_what_is_unusual_or_asked_for_is_left_to_cargo(tmp_path, name):
    crates = [Crate(f"{name}a", {".cargo-ok": ""}), Crate(f"{name}b", top="other")]
    crates += [Crate(f"{name}c", {"../out": ""}), asked := Crate(f"{name}d"), Crate(f"{name}e")]
    (there := tmp_path / f"src/own/{name}e-1.0.0+Meta").mkdir(parents=True)
    began = time.monotonic()
    await leave_to_cargo(asked)
    found = await filled(tmp_path, *(it.list_in(tmp_path, "own") for it in crates), began=began)
    assert found == [f"src/own/{there.name}"] and not any(there.iterdir())


async def test_each_file_gets_its_date_in_the_archive(tmp_path, name):
    crate, packed = Crate(name), io.BytesIO()
    dates = {"Makefile": 1_153_704_088, f"{'long' * 25}/words": 7, "empty": 9, "src/lib.rs": 0}
    with tarfile.open(None, "w:gz", packed, format=tarfile.USTAR_FORMAT) as tar:
        for path, date in dates.items():
            member = tarfile.TarInfo(f"{name}-1.0.0+Meta/{path}")
            member.mtime, member.size = date, len(content := b"" if path == "empty" else b"text")
            tar.addfile(member, io.BytesIO(content))
    crate.content, crate.digest = packed.getvalue(), sha256(packed.getvalue()).digest()
    folder = tmp_path / (await filled(tmp_path, crate.list_in(tmp_path, "own")))[-1]
    assert {it: (folder / it).stat().st_mtime for it in dates} == dates | {"src/lib.rs": 1}


async def test_a_request_waits_for_the_crate_that_is_being_unpacked(tmp_path, name):
    crate, begun, go = Crate(name).list_in(tmp_path, "own"), threading.Event(), threading.Event()
    filling = asyncio.create_task(filled(tmp_path, crate, before=lambda: begun.set() or go.wait()))
    await asyncio.to_thread(begun.wait)
    request = asyncio.create_task(leave_to_cargo(crate))
    await asyncio.sleep(0)
    was_answered = request.done()
    go.set()
    await request
    assert not was_answered and any(tmp_path.glob("cache/own/*.crate"))
    await filling


def tree_of(folder):
    def facts(file):
        date = file.name != ".cargo-ok" and file.stat().st_mtime
        return file.read_bytes(), file.stat().st_mode, date

    return {it.relative_to(folder): facts(it) for it in folder.rglob("*") if it.is_file()}


@pytest.mark.xdist_group("cargo-damage")
def test_cargo_builds_from_what_the_agent_has_unpacked(site, trial, name):
    """Cargo may be quicker with one crate, so the cache is filled between two commands."""
    archive = site.index.add(name, files={"src/deep/er.rs": "// more"})
    cargo.project(trial.project, {name: "1"}, [name])
    trial.run("cargo", "fetch")
    cache = (trial.home / "run/caches/vetted/cargo").resolve()
    (folder,) = cache.glob("src/*/*")
    trial.plain("cargo", "fetch")
    for it in ("src", "cache"):
        shutil.rmtree(cache / it)
    crate = Crate(name)
    crate.content, crate.version = archive.read_bytes(), "1.0.0"
    crate.digest = sha256(crate.content).digest()
    asyncio.run(filled(cache, crate))
    assert tree_of(folder) == tree_of(next(trial.user.glob(".cargo/registry/src/*/*")))
    assert AllowedCrates().clears(str(folder), {folder.name: crate.digest}.copy)
    mark = (folder / ".cargo-ok").stat()
    trial.run("cargo", "check", "--offline")
    assert (folder / ".cargo-ok").stat().st_ctime_ns == mark.st_ctime_ns
