"""Cargo takes any archive in its cache that is not empty, so keel replaces a damaged one."""

import os
import shutil

import pytest

from tests.support import cargo
from tests.support.cluster import eventually
from tests.support.packages import tar_bytes
from tests.support.tools import CARGO

pytestmark = pytest.mark.xdist_group("cargo-damage")

WAYS = {
    "by its name": (["cargo", "check"], {}),
    "by its path": (["sh", "-c", f"{CARGO} check; exit $?"], {}),
    "without the gate": (["cargo", "check"], {"KEEL_NO_GATE": "1"}),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_damaged_archive_is_fetched_again(site, trial, name, way):
    site.index.add(name)
    cargo.project(trial.project, {name: "1"}, [name])
    command, env = WAYS[way]
    trial.run("cargo", "fetch", env=env)
    archive = next(trial.home.glob(f"run/caches/*/cargo/cache/*/{name}-*"))
    whole = archive.read_bytes()
    for is_unpacked in (True, False):
        mark = next(archive.parents[2].glob("src/*/*/.cargo-ok")).stat().st_mtime_ns
        eventually(lambda mark=mark: archive.touch() or archive.stat().st_ctime_ns > mark)
        archive.write_bytes(whole[: len(whole) // 2])
        if not is_unpacked:
            shutil.rmtree(archive.parents[2] / "src")
        trial.run(*command, env=env)
        assert archive.read_bytes() == whole


@pytest.mark.parametrize("is_unpacked", [True, False])
@pytest.mark.parametrize("damage", ["zeros", "another archive", "cut, with its old date"])
def test_so_is_one_that_is_overwritten(site, trial, name, damage, is_unpacked):
    site.index.add(name)
    cargo.project(trial.project, {name: "1"}, [name])
    trial.run("cargo", "fetch")
    archive = next(trial.home.glob(f"run/caches/*/cargo/cache/*/{name}-*"))
    whole, date = archive.read_bytes(), archive.stat().st_mtime_ns
    mark = next(archive.parents[2].glob("src/*/*/.cargo-ok")).stat().st_mtime_ns
    eventually(lambda: archive.touch() or archive.stat().st_ctime_ns > mark)
    others = {"zeros": bytes(len(whole)), "another archive": tar_bytes({"other/file": "text"})}
    archive.write_bytes(others.get(damage, whole[:-20]))
    if damage not in others:
        os.utime(archive, ns=(date, date))
    if not is_unpacked:
        shutil.rmtree(archive.parents[2] / "src")
    trial.run("cargo", "check")
    assert next(trial.home.glob(f"run/caches/vetted/cargo/cache/*/{name}-*")).read_bytes() == whole
