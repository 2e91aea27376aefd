"""An open bug of what Cargo keeps from a run under keel."""

import pytest

from tests.cargo.conftest import name, site, trial
from tests.cargo.test_kept_addresses import with_own_index
from tests.support.known_bugs import expect_fixed

__all__ = ["name", "site", "trial"]


@pytest.mark.known_bug("cargo-keeps-agents-download-address")
def test_cargo_without_keel_downloads_from_an_index_that_was_down(site, trial, name):
    with with_own_index(site, trial, name) as index:
        away = (config := index.folder / "index/config.json").rename(trial.folder / "away")
        trial.run("cargo", "fetch")
        away.rename(config)
        next(trial.user.glob(f".cargo/registry/cache/*/{name}-*")).unlink()
        result = trial.plain("cargo", "fetch", "--locked", code=None)
        trial.plain("sh", "-ec", "cargo update; cargo fetch")
    expect_fixed(result.returncode == 0, result.output)
