"""Inputs on which `keel install` has to do just what the project's installer would."""

import json
import shutil
import zipfile

import pytest

from tests.install.test_what_stays import it, site
from tests.support.js_projects import edited, lock
from tests.support.packages import wheel, zip_bytes
from tests.support.pythons import sha256
from tests.support.tools import MODULES, NODE

__all__ = ["it", "site"]
NO_SCRIPTS = "--ignore-scripts"


@pytest.fixture
def installer():
    return "npm"


@pytest.fixture
def app(site, tmp_path, installer):
    with site.project(tmp_path, installer) as trial:
        yield trial


@pytest.mark.parametrize("options", [[], [NO_SCRIPTS]])
@pytest.mark.parametrize("place", ["{name} @ {url}/a;b/{name}-1.0-py3-none-any.whl", "./missing"])
def test_a_place_for_another_platform_changes_nothing(site, it, place, options):
    it.publish(wheel(it.dist, it.name))
    it.require(f"{it.name}==1.0")
    it.keel("install")
    it.require(place.format(name=it.name, url=site.upstream.url) + ' ; sys_platform == "win32"')
    assert not it.keel("install", *options).stderr and it.installed() == [f"{it.name}-1.0"]


@pytest.mark.parametrize("method", [zipfile.ZIP_BZIP2, zipfile.ZIP_LZMA])
def test_a_wheel_that_only_pip_can_unpack_goes_to_pip(site, it, method):
    with zipfile.ZipFile(path := wheel(it.dist, it.name)) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    site.upstream.add_file(it.name, path.name, zip_bytes(members, method))
    it.publish(wheel(it.dist, f"{it.name}plain"))
    it.require(f"{it.name}==1.0", f"{it.name}plain==1.0")
    assert "is compressed by" in it.keel("install").stderr and len(it.installed()) == 2


def test_no_dev_leaves_out_that_default_group_of_a_pylock(site, it):
    text = 'lock-version = "1.0"\ncreated-by = "a test"\ndefault-groups = ["main", "dev"]\n'
    for group in ("main", "dev"):
        it.publish(path := wheel(it.dist, it.name + group))
        text += (
            f'[[packages]]\nname = "{it.name}{group}"\nversion = "1.0"\n'
            f"marker = \"'{group}' in dependency_groups\"\n[[packages.wheels]]\n"
            f'url = "{site.upstream.url}/files/{path.name}"\nhashes.sha256 = "{sha256(path)}"\n'
        )
    it.write("pylock.toml", f"unknown = 1\n{text}")
    assert "--no-dev" in it.keel("install", "--no-dev", code=2).stderr
    it.write("pylock.toml", text)
    it.keel("install", "--no-dev")
    assert it.installed() == [f"{it.name}main-1.0"]
    it.keel("install")
    assert len(it.installed()) == 2


def test_the_settings_that_are_built_into_npm_count(app):
    npm = shutil.copytree(MODULES / "npm", app.folder / "npm", symlinks=True)
    (npm / "npmrc").write_text("omit=dev\n")
    (app.folder / "bin/npm").unlink()
    (app.folder / "bin/npm").symlink_to(npm / "bin/npm-cli.js")
    assert "Verified" in app.keel("install", NO_SCRIPTS).stdout
    assert not (app.project / "node_modules/only-dev").exists()


def test_the_projects_version_is_not_taken_for_that_of_a_node_in_it(app):
    with edited(app.project / "package.json") as manifest:
        manifest["version"] = "1000.0.0"
        manifest["devEngines"] = {"runtime": {"name": "node", "onFail": "warn"}}
    (app.project / "package.json").write_text(json.dumps(manifest, indent=2))
    (wrapper := app.project / "bin/node").parent.mkdir()
    wrapper.write_text(f'#!/bin/sh\nexec {NODE} "$@"\n')
    wrapper.chmod(0o755)
    said = app.keel("install", NO_SCRIPTS, env={"PATH": f"{wrapper.parent}:{app.env['PATH']}"})
    assert "Verified" in said.stdout and not (app.project / "node_modules/future").exists()


def test_a_command_that_is_a_nested_packages_file_is_linked(site, app):
    fields = {"bin": {"inner": "node_modules/shared/cli.js"}}
    site.upstream.add_npm(app.name, dependencies={"shared": "1.0.0"}, fields=fields).update(fields)
    with edited(app.project / "package.json") as manifest:
        manifest["dependencies"][app.name] = "1"
    lock(app)
    app.keel("install", NO_SCRIPTS)
    assert app.plain(app.project / "node_modules/.bin/inner").stdout == "shared 1.0.0\n"


@pytest.mark.parametrize("installer", ["pnpm10"])
def test_a_setting_in_a_place_that_pnpm_ignores_is_not_followed(app):
    with edited(app.project / "package.json") as manifest:
        manifest["pnpm"] = {"shamefullyHoist": True, "ignoreScripts": True}
    app.keel("install")
    assert not (app.project / "node_modules/plain").exists() and (app.project / "ran").exists()


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
@pytest.mark.parametrize("first", ["keel", "pnpm"])
def test_only_the_commands_and_links_of_the_last_install_are_deleted(app, first):
    if first == "keel":
        app.keel("install", NO_SCRIPTS)
    else:
        app.plain("pnpm", "install", "--frozen-lockfile", NO_SCRIPTS)
    modules = app.project / "node_modules"
    (modules / ".bin/deploy").write_text('#!/bin/sh\nbasedir=$(dirname "$0")\n')
    (modules / "alias").symlink_to(".pnpm/plain@1.0.0/node_modules/plain")
    app.keel("install", NO_SCRIPTS)
    assert (modules / ".bin/deploy").exists() and (modules / "alias").exists()
    for path in (".bin/deploy", "alias"):
        (modules / path).unlink()
    shutil.rmtree(app.home / "trees")  # as a restart voids the receipts
    with edited(app.project / "package.json") as manifest:
        del manifest["dependencies"]["untidy"]
    lock(app)
    assert not app.keel("install", NO_SCRIPTS).stderr
    assert not [*modules.glob("untidy"), *modules.glob(".bin/crlf")]


@pytest.mark.parametrize("installer", ["pnpm10"])
def test_pnpm_hoists_no_other_version_as_it_runs_the_scripts(site, app):
    def add(name, version="1.0.0", dependencies=None, **fields):
        name = app.name + name
        site.upstream.add_npm(name, version, dependencies=dependencies, fields=fields).update(
            fields
        )
        return name

    add("watcher", optionalDependencies={"not-linux": "1"})
    watcher = add("watcher", "2.0.0")
    needs = add("frame", "1.0.0", {watcher: "2"})
    tool = add("tool", "1.0.0", {watcher: "1"}, scripts={"install": "true"})
    (app.project / "package.json").write_text(json.dumps({"dependencies": {needs: "1", tool: "1"}}))
    (app.project / "pnpm-workspace.yaml").write_text(f"allowBuilds: {{{tool}: true}}\n")
    lock(app)
    app.keel("install")
    hoisted = app.project / "node_modules/.pnpm/node_modules" / watcher
    assert json.loads((hoisted / "package.json").read_text())["version"] == "2.0.0"
