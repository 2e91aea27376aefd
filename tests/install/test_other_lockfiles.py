"""`keel install` of the lockfiles that only their own installers read."""

import os
import shutil

import pytest

from tests.installers.conftest import trial
from tests.installers.test_pdm import PYPROJECT, pdm
from tests.support.installing import installed, lock
from tests.support.nodes import Js
from tests.support.packages import wheel
from tests.support.pythons import Python
from tests.support.tools import JS_INSTALLERS, js_path

__all__ = ["pdm", "trial"]


def locked(trial, installer, **fields):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    (js := Js(trial, installer)).publish()
    js.publish(tool := f"{js.name}-tool")
    js.manifest({js.name: "1.0.0"}, devDependencies={tool: "1.0.0"}, **fields)
    trial.run(*js.install)
    js.delete("node_modules", "ran", ".yarn")
    return js


@pytest.mark.parametrize("installer", ["yarn1", "yarn4", "bun"])
def test_yarn_and_bun_install_their_own_until_it_is_revoked(trial, installer):
    js = locked(trial, installer, scripts={"postinstall": "touch ran"})
    text = js.lockfile.read_bytes()
    said = trial.keel("install", "--ignore-scripts", "--json").json
    assert [it["argv"][:3] for it in said["commands"]] == [js.frozen]
    assert js.versions() and not (js.project / "ran").exists()
    js.delete("node_modules")
    assert "Verified" not in trial.keel("install").output
    assert js.versions(f"{js.name}-tool") and (js.project / "ran").exists()
    js.delete("node_modules")
    if installer == "yarn4":
        assert "--omit=dev" in trial.keel("install", "--no-dev", code=2).stderr
    else:
        trial.keel("install", "--no-dev")
        assert js.versions() and not js.versions(f"{js.name}-tool")
    assert js.lockfile.read_bytes() == text
    js.delete("node_modules")
    trial.revoke()
    assert trial.victim in trial.keel("install", code=3).stderr
    assert not js.versions()


def test_a_script_of_that_install_does_not_start_it_again(trial):
    js = locked(trial, "yarn1")
    trial.publish(wheel(trial.dist, js.name))
    js.write("requirements.txt", f"{js.name}==1.0\n")
    script = {"postinstall": f"echo once >> ran && {' '.join(trial.cluster.program)} install"}
    js.manifest({js.name: "1.0.0"}, devDependencies={f"{js.name}-tool": "1.0.0"}, scripts=script)
    trial.keel("install")
    assert js.versions() and (js.project / "ran").read_text() == "once\n"
    assert [*js.project.glob(f".venv/lib/*/site-packages/{js.name}")]


@pytest.mark.parametrize(("installer", "manager"), [("yarn1", "yarn@1.2.3"), ("bun", "bun@1.2.3")])
def test_a_leftover_lockfile_is_not_installed(trial, installer, manager):
    js = locked(trial, installer, packageManager=manager)
    old = lock(trial.folder / "old", js.publish(f"{js.name}-old"))
    shutil.copy(old / "package-lock.json", js.project)
    trial.keel("install")
    assert js.versions() and not js.versions(f"{js.name}-old")
    shutil.copy(js.lockfile, old)
    assert js.program not in trial.keel("install", cwd=old).stderr and installed(old)


def test_poetry_installs_its_own_and_is_not_started_where_nothing_may_be_built(trial):
    (py := Python(trial, "poetry")).bad_wheel()
    py.project(py.name)
    trial.run("poetry", "lock")
    assert "--ignore-scripts" in trial.keel("install", "--ignore-scripts", code=2).stderr
    assert not py.has()
    trial.keel("install", "--no-dev", "--all-extras", "--compile")
    assert [*py.site.glob(f"{py.name}/__pycache__/*.pyc")]
    py.reset()
    trial.revoke()
    trial.keel("install", code=3)
    assert not py.has()


@pytest.mark.option("install --only")
def test_a_lockfile_without_its_installer_is_named_and_the_others_are_installed(trial):
    lock(project := trial.folder / "mixed", Js(trial, "npm").publish())
    (project / "pdm.lock").touch()
    line = "pdm.lock is not installed, since pdm is not on the PATH"
    options = {"cwd": project, "env": {"PATH": str(trial.folder / "bin")}}
    assert line in trial.keel("install", "--only", "pypi", code=2, **options).stderr
    assert not installed(project)
    assert line in trial.keel("install", **options).stderr and installed(project)
    assert not trial.keel("install", "--only", "npm", **options).stderr


@pytest.mark.parametrize(("writer", "other"), [("yarn4", "yarn1"), ("yarn1", "yarn4")])
def test_a_yarn_that_cannot_read_the_lockfile_is_not_started(trial, writer, other):
    js = locked(trial, writer)
    text, path = js.lockfile.read_bytes(), js_path(trial.folder / "other", other)
    said = trial.keel("install", "--ignore-scripts", env={"PATH": path}, code=1).stderr
    assert "yarn.lock is for yarn" in said and "so running" not in said
    assert js.lockfile.read_bytes() == text and not js.versions()


def test_yarn_1_may_start_the_projects_own_yarn(trial):
    js = locked(trial, "yarn4")
    env = {"PATH": js_path(trial.folder / "other", "yarn1")}
    with (js.project / ".yarnrc.yml").open("a") as settings:
        settings.write(f"\nyarnPath: {JS_INSTALLERS['yarn4']['yarn']}\n")
    trial.keel("install", env=env)
    assert js.versions()


def test_a_yarn_lock_beside_buns_counts_for_nothing_only_if_bun_wrote_it(trial):
    js = locked(trial, "bun")
    trial.run("bun", "install", "--yarn")
    js.delete("node_modules")
    env = {"PATH": js_path(trial.folder / "other", "yarn1") + f":{trial.env['PATH']}"}
    assert trial.keel("install", "--json", env=env).json["commands"][0]["argv"][0] == "bun"
    js.write("yarn.lock", "# yarn lockfile v1\n")
    assert "both yarn.lock and bun.lock" in trial.keel("install", env=env, code=1).stderr


def test_the_agent_finds_an_installer_in_a_relative_folder_of_the_path(trial):
    js = locked(trial, "bun")
    js_path(js.project / "tools", "bun")
    trial.start_agent()
    trial.keel("install", env={"PATH": f"tools:{os.defpath}"})
    assert js.versions()


def test_an_outdated_lockfile_of_pdms_is_refused(pdm):
    pdm.publish(*(wheel(pdm.dist, pdm.name, version) for version in ("1.0", "2.0")))
    (pdm.project / "pyproject.toml").write_text(PYPROJECT.format(f"{pdm.name}==1.0"))
    pdm.run("pdm", "lock")
    pdm.keel("install")
    assert any(pdm.project.glob(f".venv/lib/*/*/{pdm.name}-1.0.dist-info"))
    (pdm.project / "pyproject.toml").write_text(PYPROJECT.format(f"{pdm.name}==2.0"))
    assert "pdm lock" in pdm.keel("install", code=1).stderr
