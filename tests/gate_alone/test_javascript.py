"""The gate alone, with the real npm, pnpm, Yarn and Bun."""

import pytest

from tests.installers.test_js_paths import through_corepack
from tests.support.nodes import Js
from tests.support.packages import npm_tarball
from tests.support.pythons import sha256
from tests.support.tools import PROGRAMS


@pytest.fixture(params=PROGRAMS)
def js(request, trial):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    return Js(trial, request.param)


def allow_scripts(js, dependencies):
    names = [js.name]
    js.manifest(
        dependencies,
        allowScripts={js.name: True},
        trustedDependencies=names,
        dependenciesMeta={js.name: {"built": True}},
    )
    js.write("pnpm-workspace.yaml", f"allowBuilds: {{{js.name}: true}}\n")


def test_a_stopped_package_neither_runs_nor_installs_again(js):
    trial, load = js.trial, ("node", "-p", f"require('{js.name}').version")
    js.publish(other := f"{js.name}-other")
    js.publish(bin=js.name)
    js.manifest({js.name: "1.0.0", other: "1.0.0"})
    trial.run(*js.install)
    assert trial.run(*load).stdout == "1.0.0\n"
    trial.revoke()
    assert "1.0.0\n" not in trial.refuses(*load).stdout
    assert not trial.refuses(f"{js.project}/node_modules/.bin/{js.name}").stdout
    trial.run("node", "-p", f"require('{other}')")
    trial.refuses(*js.frozen)  # which may find nothing to do
    js.clean()
    for _ in range(2):  # from its own cache
        trial.refuses(*js.frozen)
        assert not js.versions()


def test_its_install_script_does_not_run(js):
    mark = js.trial.folder / "ran"
    js.publish(fields={"scripts": {"postinstall": f"echo > {mark}"}})
    allow_scripts(js, {js.name: "1.0.0"})
    js.trial.run(*js.install)
    mark.unlink()
    js.trial.revoke()
    js.clean()
    js.trial.refuses(*js.install)
    assert not mark.exists() and not js.versions()


@pytest.mark.parametrize("way", ["remove", "add", "update", "edit", "downgrade"])
def test_every_way_of_leaving_it_works(js, way):
    mark = js.trial.folder / "ran"
    script = {"scripts": {"postinstall": f"node cli.js > {mark}"}}
    js.publish(version="0.9.0", bin=js.name, fields=script)
    js.publish(bin=js.name, fields=script)
    allow_scripts(js, {js.name: "^1.0.0"})
    js.trial.run(*js.install)
    js.publish(version="1.0.1", bin=js.name, fields=script)
    js.trial.revoke()
    js.trial.env["npm_config_prefer_online"] = "true"  # or a cached listing lacks the new version
    for listing in [*js.trial.user.glob(f"cache/pnpm/**/{js.name}.json*")]:
        listing.unlink()
    wanted = {"remove": None, "downgrade": "0.9.0"}.get(way, "1.0.1")
    if way == "edit":
        allow_scripts(js, {js.name: wanted})
    words = {"remove": [*js.remove, js.name], "update": [*js.update, js.name], "edit": js.install}
    js.trial.run(*words.get(way, [*js.add, f"{js.name}@{wanted}"]))
    load = f"try {{ require('{js.name}').version }} catch {{ 'None' }}"
    assert js.trial.run("node", "-p", load).stdout == f"{wanted}\n"
    assert not wanted or mark.read_text() == f"{js.name} {wanted}\n"
    js.trial.run(*js.frozen)


def test_a_local_tarball_is_stopped_by_its_digest(js):
    tarball = npm_tarball(js.trial.folder / "local", js.name)
    js.manifest({js.name: f"file:{tarball}"})
    js.trial.victim = f"sha256:{sha256(tarball)}"
    js.trial.revoke()
    js.trial.refuses(*js.install)
    assert not js.versions()


def test_a_bundled_copy_is_stopped(js):
    js.trial.allow_unknown_files()
    js.publish()
    js.trial.revoke()
    carrier = npm_tarball(js.trial.dist, f"{js.name}-app", bundled={js.name: "1.0.0"})
    js.manifest({f"{js.name}-app": f"file:{carrier}"})
    js.trial.refuses(*js.install)
    assert not js.versions()


@pytest.mark.parametrize("kept_in", ["a folder", "git"])
def test_a_fork_may_have_a_stopped_name_and_version(js, kept_in):
    js.publish()
    js.trial.revoke()
    js.write(
        "fork/package.json", package := {"name": js.name, "version": "1.0.0", "bin": "index.js"}
    )
    code = js.write("fork/index.js", "#!/usr/bin/env node\nmodule.exports = 'the fork'")
    source = js.repository(package, {"index.js": code}) if kept_in == "git" else "file:fork"
    js.manifest({js.name: source})
    for _ in range(2):
        js.clean()
        assert "refused" not in js.trial.run(*js.install).stderr
        assert js.trial.run("node", "-p", f"require('{js.name}')").stdout == "the fork\n"


@pytest.mark.parametrize("js", ["npm", "pnpm", "pnpm10", "yarn4", "bun"], indirect=True)
def test_a_tool_that_has_run_before_runs_no_more(js):
    js.publish(bin=js.name)
    assert f"{js.name} 1.0.0\n" in js.trial.run(*js.execute, js.name).stdout
    js.trial.revoke()
    assert f"{js.name} 1.0.0\n" not in js.trial.refuses(*js.execute, js.name).stdout


@pytest.mark.parametrize("js", ["yarn4"], indirect=True)
@pytest.mark.parametrize("version", ["1.0.0", "1.0.0-npm-1.2.3"])
def test_plug_n_play_loads_no_stopped_zip(js, version):
    js.publish(version=version)
    js.trial.victim = f"pkg:npm/{js.name}@{version}"
    js.write(".yarnrc.yml", "nodeLinker: pnp\n")
    js.trial.run(*js.add, f"{js.name}@{version}")
    load = "yarn", "node", "-p", f"require('{js.name}').version"
    js.trial.run(*load)
    js.trial.revoke()
    js.trial.refuses(*load)
    js.trial.run(*js.remove, js.name)


@pytest.mark.parametrize("js", ["yarn1", "yarn4"], indirect=True)
def test_corepack_runs_no_stopped_installer_from_its_cache(js):
    through_corepack(js)
    assert "it ran" in js.trial.run("yarn", "install").stdout
    js.trial.revoke()
    assert "it ran" not in js.trial.refuses("yarn", "install").stdout
