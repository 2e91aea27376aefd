"""`keel install` succeeds only if nothing that the tree holds afterwards is stopped."""

import json
import sys
import tarfile
import zipfile

import pytest

from tests.support.js_projects import edited, running_site
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.python_projects import SITE, PythonProject


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture
def it(site, tmp_path):
    project = PythonProject(site.cluster, tmp_path)
    with project.stack:
        yield project


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_revoked_release_in_lib64_does_not_pass(it, installer):
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"), wheel(it.dist, it.name, "2.0.0"))
    it.plain(sys.executable, "-m", "venv", "--without-pip", it.venv)
    (it.venv / "lib64").unlink()
    with zipfile.ZipFile(bad) as archive:
        archive.extractall(lib64 := it.venv / SITE.replace("lib", "lib64", 1))
    it.revoke()
    (it.lock if installer == "uv" else it.require)(f"{it.name}==2.0.0")
    said = it.keel("install", code=None)
    assert "second site folder" in said.stderr and "Verified" not in said.stdout
    assert said.returncode == (3 if (lib64 / it.name).exists() else 0)


@pytest.mark.parametrize("line", ["a wheel", "an sdist", "no pin"])
@pytest.mark.parametrize("options", [[], ["--no-agent"]])
def test_a_revoked_package_that_no_requirement_names_does_not_pass(it, line, options):
    other = f"{it.name}other"
    it.publish(wheel(it.dist, it.name, "1.0.0"))
    it.publish((sdist if line == "an sdist" else wheel)(it.dist, other))
    it.require(f"{it.name}==1.0.0")
    it.keel("install")
    it.revoke()
    it.require(other if line == "no pin" else f"{other}==1.0")
    assert it.victim in it.keel("install", *options, code=3).stderr
    assert len(it.installed()) == 1 or line != "a wheel"
    it.plain("uv", "pip", "uninstall", it.name)
    it.keel("install", *options)


@pytest.mark.parametrize(
    ("installer", "place"),
    [
        ("pnpm", "packages/lib/node_modules/{}"),
        ("pnpm10", "packages/lib/node_modules/{}"),
        ("pnpm", "packages/lib/node_modules/@old/alias"),
        ("pnpm", "packages/lib/node_modules/outer/node_modules/{}"),
        ("pnpm", "packages/node_modules/{}"),
        ("npm", "packages/node_modules/{}"),
    ],
)
def test_a_revoked_package_that_a_member_would_load_does_not_pass(site, tmp_path, installer, place):
    with site.project(tmp_path, installer) as app:
        with edited(app.project / "package.json") as manifest:
            del manifest["scripts"]
        app.publish(tarball := npm_tarball(app.dist, app.name))
        with tarfile.open(tarball) as archive:
            archive.extractall(app.dist, filter="data")
        (left := app.project / place.format(app.name)).parent.mkdir(parents=True)
        (app.dist / "package").rename(left)
        app.keel("install", "--ignore-scripts")
        site.cluster.revoke(victim := f"pkg:npm/{app.name}@1.0.0")
        said = app.keel("install", "--ignore-scripts", code=3).stderr
        assert victim in said and f"delete {left}" in said
        assert json.loads((left / "package.json").read_text())["name"] == app.name


@pytest.mark.parametrize("is_linked", [False, True])
def test_an_earlier_pythons_folder_counts_only_if_it_is_still_searched(it, is_linked):
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"), wheel(it.dist, f"{it.name}other"))
    it.plain(sys.executable, "-m", "venv", "--without-pip", it.venv)
    with zipfile.ZipFile(bad) as archive:
        archive.extractall(earlier := it.venv / "lib/python3.6/site-packages")
    if is_linked:
        it.site.rmdir()
        it.site.symlink_to(earlier)
    it.revoke()
    it.require(f"{it.name}other==1.0")
    it.keel("install", code=3 if is_linked else 0)
    it.keel("check", it.venv, code=3)
