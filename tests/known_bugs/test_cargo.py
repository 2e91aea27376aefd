"""Open bugs of Cargo under `keel run`."""

import pytest

from tests.installers.test_foreign_downloads import rust, site
from tests.support.known_bugs import expect_fixed

__all__ = ["rust", "site"]


@pytest.mark.known_bug("run-offline-cargo-misses-users-cache")
def test_an_offline_cargo_has_what_was_fetched_without_keel(rust):
    rust.plain("cargo", "fetch")
    result = rust.run("cargo", "check", "--frozen", env={"KEEL_NO_GATE": "1"}, code=None)
    expect_fixed(result.returncode == 0, result.output)
