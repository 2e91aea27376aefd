"""An open bug of what Cargo keeps from a run under keel."""

import pytest

from tests.cargo.conftest import name, site, trial
from tests.support import cargo
from tests.support.cargo import Index, write
from tests.support.known_bugs import expect_fixed

__all__ = ["name", "site", "trial"]


@pytest.mark.known_bug("cargo-keeps-agents-download-address")
def test_cargo_without_keel_downloads_from_an_index_with_unusual_addresses(site, trial, name):
    index = Index(trial.folder / "own", "files/{version}/{crate}")
    trial.publish(index.add(name))
    with index.served():
        settings = trial.user / ".cargo/config.toml"
        own = settings.read_text().replace(site.index.url, index.url)
        write(settings, f'build.rustflags = ["--cfg", "own"]\n{own}')  # so it keeps its own cache
        cargo.project(trial.project, {name: "1"}, [name])
        trial.run("cargo", "fetch")
        next(trial.user.glob(f".cargo/registry/cache/*/{name}-*")).unlink()
        result = trial.plain("cargo", "fetch", "--locked", code=None)
        trial.plain("sh", "-ec", "cargo update; cargo fetch")
    expect_fixed(result.returncode == 0, result.output)
