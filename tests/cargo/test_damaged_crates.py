"""Cargo takes any archive in its cache that is not empty, so keel replaces a damaged one."""

import shutil

import pytest

from tests.support import cargo
from tests.support.tools import CARGO

pytestmark = pytest.mark.xdist_group("cargo-damage")

WAYS = {
    "by its name": (["cargo", "run"], {}),
    "by its path": (["sh", "-c", f"{CARGO} run; exit $?"], {}),
    "without the gate": (["cargo", "run"], {"KEEL_NO_GATE": "1"}),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("is_unpacked", [True, False])
def test_a_damaged_archive_is_fetched_again(site, trial, name, way, is_unpacked):
    site.index.add(name)
    cargo.project(trial.project, {name: "1"}, [name])
    command, env = WAYS[way]
    trial.run("cargo", "fetch", env=env)
    archive = next(trial.home.glob(f"run/caches/vetted/cargo/cache/*/{name}-*"))
    whole = archive.read_bytes()
    archive.write_bytes(whole[: len(whole) // 2])
    if not is_unpacked:
        shutil.rmtree(archive.parents[2] / "src")
    print(trial.run(*command, env=env, code=None).output)
    trial.run(*command, env=env)
    assert archive.read_bytes() == whole
