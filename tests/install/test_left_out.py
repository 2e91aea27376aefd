"""A stopped package that an install leaves out does not stop it, even where the installer runs."""

import shutil

import pytest

from tests.support.cluster import running_cluster
from tests.support.js_projects import edited, lock, running_site
from tests.support.packages import wheel
from tests.support.python_projects import PythonProject, publish_wheels


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture(scope="module")
def stocked(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("keel")) as cluster:
        publish_wheels(cluster, tmp_path_factory.mktemp("wheels"))
        yield cluster


@pytest.fixture
def it(stocked, tmp_path):
    project = PythonProject(stocked, tmp_path)
    with project.stack:
        project.publish(wheel(project.dist, project.name, "1.0.0"))
        yield project


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10"])
@pytest.mark.parametrize("kind", ["dev", "optional", "windows"])
def test_javascript(site, tmp_path, installer, kind):
    with site.project(tmp_path, installer) as app:
        document = site.upstream.add_npm(app.name)
        document |= {"os": ["win32"]} if kind == "windows" else {}
        with edited(app.project / "package.json") as manifest:
            manifest["devDependencies" if kind == "dev" else "optionalDependencies"] = {
                app.name: "1"
            }
        lock(app)
        app.keel("install", "--ignore-scripts")
        site.cluster.revoke(f"pkg:npm/{app.name}@1.0.0")
        options = [f"--omit={kind}"] * (kind != "windows")
        whole = {"npm_config_bin_links": "false"}
        if installer != "npm":
            whole = dict.fromkeys(
                ("npm_config_extend_node_path", "pnpm_config_extend_node_path"), "false"
            )
        does_without = (installer, kind) == ("npm", "optional")
        if options and not does_without:
            assert app.name in app.keel("install", env=whole, code=3).stderr
        if options and installer != "npm":  # in a copy, so that the next step finds it too
            laid = (modules := app.project / "node_modules").rename(tmp_path / "laid")
            shutil.copytree(laid, modules, symlinks=True)
            app.keel("install", *options, env=whole | {"CI": "true"})
            assert not [*modules.glob(f"**/{app.name}*")]
            shutil.rmtree(modules)
            laid.rename(modules)
        assert "install scripts, so running" in app.keel("install", *options).stderr
        assert "the setting" in app.keel("install", *options, env=whole).stderr
        assert (app.project / "node_modules/allowed").exists()
        assert not [*app.project.glob(f"node_modules/**/{app.name}*")]
        if does_without:
            app.keel("install", env=whole)
            assert not [*app.project.glob(f"node_modules/**/{app.name}*")]


@pytest.mark.parametrize(
    ("needs", "more", "leaving", "taking"),
    [
        ("", "[dependency-groups]\ndev = ['{}']", ["--no-dev"], []),
        ("", "[dependency-groups]\nlint = ['{}']", [], ["--group=lint"]),
        ("", "[project.optional-dependencies]\nx = ['{}']", [], ["--all-extras"]),
        ("{}; sys_platform == 'win32'", "", [], None),
        ("{}; python_version < '3.10'", "", [], None),
    ],
)
def test_uv(it, needs, more, leaving, taking):
    it.lock(
        "leaf", "source-only", *[needs.format(it.name)] * bool(needs), more=more.format(it.name)
    )
    it.keel("install", *taking or ())
    it.revoke()
    whole = {"UV_NO_EDITABLE": "1"}
    if taking is not None:
        assert it.name in it.keel("install", *taking, env=whole, code=3).stderr
    assert "no-editable" in it.keel("install", *leaving, env=whole).stderr
    assert (
        "must be built" in it.keel("install", *leaving, env={"UV_NO_BUILD_ISOLATION": "1"}).stderr
    )
    assert it.installed() == ["leaf-1.0", "source_only-1.0"]
    it.keel("install", *leaving)
    assert it.installed() == ["leaf-1.0", "source_only-1.0"]


def test_uv_keeps_no_stopped_package_that_a_new_lock_would_need(it):
    it.lock("leaf", more=f"[dependency-groups]\ndev = ['{it.name}']")
    it.keel("install")
    it.revoke()
    manifest = it.project / "pyproject.toml"
    manifest.write_text(manifest.read_text().replace("['leaf']", f"['{it.name}']"))
    assert it.name in it.run("uv", "sync", "--no-dev", code=3).stderr


@pytest.mark.parametrize("file", ["requirements.txt", "pylock.toml"])
@pytest.mark.parametrize(
    ("marker", "code"),
    [("sys_platform == 'win32'", 0), ("python_version < '3.10'", 0), ("os_name == 'posix'", 3)],
)
def test_pip(it, file, marker, code):
    it.lock("leaf", f"{it.name}; {marker}")
    it.run("uv", "export", "--frozen", "-o", file)
    it.revoke()
    said = it.keel("install", "-r", file, env={"PIP_NO_BINARY": "other"}, code=code).stderr
    assert "--no-binary" in said and ("revoked" in said) == bool(code)
    assert it.installed() == ["leaf-1.0"] * (not code)
