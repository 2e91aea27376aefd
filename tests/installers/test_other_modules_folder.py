"""A project whose packages are not in node_modules."""

import shutil

import pytest

from tests.installers.test_past_the_hooks import javascript
from tests.support.paths import REASON


@pytest.mark.parametrize("way", ["setting", "option"])
def test_what_pnpm_leaves_in_another_folder_is_judged(trial, way):
    js = javascript(trial, "pnpm")
    shutil.copy(js.publish(), js.project / "local.tgz")
    adding = f"{{...it, dependencies: {{'{js.name}': 'file:local.tgz'}}}}"
    hook = f"readPackage: (it) => it.name === 'app' ? {adding} : it"
    js.write(".pnpmfile.cjs", f"module.exports = {{hooks: {{{hook}}}}}\n")
    js.write("pnpm-workspace.yaml", "modulesDir: deps\n" if way == "setting" else "{}\n")
    install = [*js.install, *["--modules-dir", "deps"] * (way == "option")]
    trial.run(*install)
    assert (code := js.project / "deps" / js.name / "index.js").exists()
    js.delete("deps", "node_modules", "pnpm-lock.yaml")
    trial.revoke()
    assert REASON in trial.run(*install, code=3).stderr and not code.exists()
