"""After an install that went to pnpm whole, a plain pnpm can change the tree."""

import pytest

from tests.install.test_what_stays import site as site
from tests.support.js_projects import edited, lock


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


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
@pytest.mark.parametrize("wrapper", [(), ("run", "--")])
@pytest.mark.parametrize("in_ci", ["true", "false"])
def test_pnpm_goes_on_in_a_project_of_its_global_virtual_store(
    site, tmp_path, installer, wrapper, in_ci
):
    is_off = bool(wrapper) or (installer, in_ci) == ("pnpm10", "true")
    with site.project(tmp_path, installer) as app:
        app.env["CI"] = in_ci
        with (app.project / "pnpm-workspace.yaml").open("a") as file:
            file.write("enableGlobalVirtualStore: true\n")
        app.keel("install")
        add = *wrapper, "pnpm", "add", "plain"
        (app.keel if wrapper else app.plain)(*add, cwd=app.project / "packages/lib")
        app.plain(
            "node", "-e", "require('plain'), require('express')", cwd=app.project / "packages/lib"
        )
        assert (app.project / "node_modules/express").resolve().is_relative_to(
            app.project
        ) == is_off


def test_pnpm_prunes_unless_the_same_install_was_the_last(site, tmp_path):
    with site.project(tmp_path, "pnpm") as app:
        with edited(app.project / "package.json") as manifest:
            manifest["scripts"] = {"preinstall": "echo .$pnpm_config_modules_cache_max_age >> ages"}
        app.env["pnpm_config_extend_node_path"] = "false"  # which keel leaves to pnpm
        for options in ([], [], ["--no-dev"], ["--no-dev"]):
            app.keel("install", *options)
        assert not [*app.project.glob("node_modules/.pnpm/only-dev*")]
        assert (app.project / "ages").read_text().split() == [".0", ".", ".0", "."]
