"""An install that goes to its installer whole leaves no stopped package in a virtual store."""

import pytest

from tests.install.test_other_lockfiles import locked
from tests.installers.conftest import trial

__all__ = ["trial"]


@pytest.mark.parametrize("installer", ["pnpm", "bun"])
def test_a_stopped_package_does_not_stay_in_a_virtual_store(trial, installer):
    (trial.project / "bunfig.toml").write_text('[install]\nlinker = "isolated"\n')
    js = locked(trial, installer)
    trial.keel("install")
    trial.victim = f"pkg:npm/{js.name}-tool@1.0.0"
    trial.revoke()
    whole = {"pnpm_config_extend_node_path": "false"}
    result = trial.keel("install", "--omit=dev", env=whole, code=None)
    assert "so running" in result.stderr
    left = [*js.project.glob(f"node_modules/.*/*/node_modules/{js.name}-tool/package.json")]
    assert (result.returncode, bool(left)) == (0, False)
    js.delete("node_modules")
    trial.keel("install", "--omit=dev", env=whole)
