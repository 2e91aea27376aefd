"""An open bug of stops that arrive during a build by Cargo."""

import pytest

from tests.cargo.conftest import name, site, trial
from tests.cargo.test_cleared_crates import stopped_during
from tests.support import cargo
from tests.support.known_bugs import expect_fixed
from tests.support.tools import CARGO

__all__ = ["name", "site", "trial"]


@pytest.mark.known_bug("cargo-some-builds-miss-a-late-stop")
@pytest.mark.parametrize("is_vendored", [True, False], ids=["vendored", "by its path"])
def test_a_stop_of_a_compiled_crate_ends_any_build(site, trial, name, is_vendored):
    site.index.add(name)
    cargo.project(trial.project, {name: "1"}, [name])
    if is_vendored:
        cargo.write(trial.project / ".cargo/config.toml", trial.run("cargo", *cargo.VENDOR).stdout)
    command = ["cargo", "run"] if is_vendored else ["sh", "-c", f"{CARGO} run; exit $?"]
    code, errors = stopped_during(site, trial, name, *command)
    assert code in (0, 3), errors
    expect_fixed(code == 3, errors)
