"""After an install that went to pnpm whole, a plain pnpm can change the tree."""

import pytest

from tests.install.test_what_stays import site as site
from tests.support.js_projects import lock


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
@pytest.mark.parametrize(
    ("settings", "start"),
    [
        ("nodeLinker: hoisted\n", "."),
        ("nodeLinker: hoisted\nstoreDir: ../own-store\n", "."),
        ("", "packages/lib"),
        ("sharedWorkspaceLockfile: false\n", "."),
        ("modulesDir: mods\n", "."),
        ("nodeLinker: hoisted\nstoreDir: ${HOME}/store\n", "."),
    ],
)
def test_pnpm_finds_its_own_store_named(site, tmp_path, installer, settings, start):
    with site.project(tmp_path, installer) as app:
        with (app.project / "pnpm-workspace.yaml").open("a") as file:
            file.write(settings)
        lock(app)
        assert "Verified" not in app.keel("install", cwd=app.project / start).stdout
        app.plain("pnpm", "add", "plain", cwd=app.project / "packages/lib")
