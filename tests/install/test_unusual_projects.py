"""Projects, settings and machines on which `keel install` could differ from the installer."""

import gzip
import json
import platform
import shutil
import sys
import time

import pytest

from keelmirror.install.store import Store
from keelmirror.install.trees.pypi.wheels import Style
from tests.support.cluster import KEEL, eventually, run, running_cluster
from tests.support.folders import contents_under
from tests.support.installing import installed, keel_install
from tests.support.installing import lock as lock_tarballs
from tests.support.js_projects import edited, lock, running_site
from tests.support.odd_tarballs import END, member
from tests.support.packages import npm_tarball, wheel
from tests.support.python_projects import LINUX, PythonProject, publish_wheels
from tests.support.stores import tree
from tests.support.tools import VENV, js_path

NO_SCRIPTS = "--ignore-scripts"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture
def installer():
    return "npm"


@pytest.fixture
def app(site, tmp_path, installer):
    with site.project(tmp_path, installer) as trial:
        yield trial


@pytest.fixture(scope="module")
def stocked(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("keel")) as cluster:
        publish_wheels(cluster, tmp_path_factory.mktemp("wheels"))
        yield cluster


@pytest.fixture
def it(stocked, tmp_path):
    project = PythonProject(stocked, tmp_path)
    with project.stack:
        yield project


def depend_on(app, **needs):
    with edited(app.project / "package.json") as manifest:
        manifest["dependencies"] |= needs
    lock(app)


def test_an_optional_peer_goes_to_an_npm_that_may_install_it(app):
    with edited(app.project / "package-lock.json") as document:
        packages = document["packages"]
        packages["node_modules/peer"] = packages["node_modules/plain"] | {"name": "plain"}
        packages["node_modules/plain"]["peerDependencies"] = {"peer": "*"}
        packages["node_modules/plain"]["peerDependenciesMeta"] = {"peer": {"optional": True}}
    assert not app.keel("install", NO_SCRIPTS).stderr
    (npm := app.folder / "bin/npm").unlink()
    npm.write_text("#!/bin/sh\necho 10.9.0\n")
    npm.chmod(0o755)
    said = app.keel("install", NO_SCRIPTS, code=None).stderr
    assert "optional peer node_modules/peer, so running `npm ci" in said


@pytest.mark.parametrize("installer", ["pnpm"])
def test_pnpm_is_asked_about_a_release_under_its_default_age(site, app):
    now = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime())
    site.upstream.add_npm(app.name, uploaded=now)
    depend_on(app, **{app.name: "1"})
    settings = app.project / "pnpm-workspace.yaml"
    settings.write_text(settings.read_text().partition("minimumReleaseAgeExclude")[0])
    del app.env["pnpm_config_trust_lockfile"]
    said = app.keel("install", NO_SCRIPTS, code=None)
    assert said.returncode and "under a day old" in said.stderr
    assert "MINIMUM_RELEASE_AGE" in said.stderr, said.stderr
    assert not (app.project / "node_modules" / app.name).exists()
    settings.write_text(f"{settings.read_text()}\nminimumReleaseAge: 0\n")
    assert not app.keel("install", NO_SCRIPTS).stderr


@pytest.mark.parametrize("installer", ["pnpm"])
def test_an_old_release_is_not_young_for_having_just_been_admitted(site, app):
    site.upstream.add_npm(app.name)
    depend_on(app, **{app.name: "1"})
    del app.env["pnpm_config_trust_lockfile"]
    said = app.keel("install", NO_SCRIPTS, "--json").json
    assert said["lockfiles"] and not said["commands"], said["commands"]


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
@pytest.mark.parametrize("stray", ["notes.txt", "express/work.js"])
def test_a_stray_in_pnpms_tree_lets_no_edit_survive(app, stray):
    app.keel("install", NO_SCRIPTS)
    modules = app.project / "node_modules"
    published = (code := modules / "shared/index.js").read_text()
    code.write_text("edited")
    if "/" in stray:
        (modules / "express").unlink()
        (modules / "express").mkdir()
    (modules / stray).write_text("the only copy")
    app.keel("install", NO_SCRIPTS)
    assert code.read_text() == published and (modules / "express/package.json").exists()
    assert [path.read_text() for path in modules.rglob(stray.rpartition("/")[2])] == [
        "the only copy"
    ]


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_a_revoked_local_tarball_changes_nothing(app):
    app.keel("install", NO_SCRIPTS)
    app.publish(tarball := npm_tarball(app.project, app.name))
    aside = (modules := app.project / "node_modules").rename(app.folder / "aside")
    depend_on(app, shared="1.0.0", **{app.name: f"file:{tarball.name}"})
    shutil.rmtree(modules, ignore_errors=True)
    before = tree(aside.rename(modules))
    app.cluster.revoke(f"pkg:npm/{app.name}@1.0.0")
    assert "revoked" in app.keel("install", NO_SCRIPTS, code=3).stderr
    assert tree(modules) == before


@pytest.mark.parametrize("how", ["uv", "pip"])
def test_a_revoked_local_wheel_changes_nothing(it, how):
    it.publish(local := wheel(it.project, it.name, "1.0.0"))
    if how == "uv":
        it.lock("leaf", f"{it.name} @ {local.as_uri()}")
    else:
        it.require("leaf==1.0", f"./{local.name}")
    it.revoke()
    assert "revoked" in it.keel("install", code=3).stderr and not it.venv.exists()


@pytest.mark.parametrize("words", [[], ["--no-agent"]])
def test_a_tree_waits_for_the_installer_that_does_the_other(it, words):
    it.publish(tarball := npm_tarball(it.dist, it.name), wheel(it.dist, it.name, "1.0.0"))
    lock_tarballs(it.project, tarball)
    it.require("leaf", f"{it.name}==1.0.0")
    it.revoke()
    it.keel("install", *words, code=3)
    assert not (it.project / "node_modules").exists()
    it.require("leaf")
    said = it.keel("install", "--json", *words).json
    assert said["added"] == [f"pkg:npm/{it.name}@1.0.0"] and "-r" in said["commands"][-1]["argv"]
    assert installed(it.project) and it.installed() == ["leaf-1.0"]


def test_a_script_finds_the_new_environment_unless_its_lockfile_names_a_stop(it):
    it.env["PATH"] = js_path(it.folder / "bin").split(":")[0] + ":" + it.env["PATH"]
    it.env["npm_config_registry"] = it.cluster.spare_url()
    it.publish(tarball := npm_tarball(it.dist, it.name))
    with edited(lock_tarballs(it.project, tarball) / "package.json") as manifest:
        manifest["scripts"] = {"preinstall": "ls .venv/bin > seen"}
    for number in (1, 2):
        it.require(f"moving=={number}.0")
        assert "so running `npm ci" in it.keel("install").stderr
        assert f"moving{number}" in (it.project / "seen").read_text()
    it.require("moving==1.0")
    it.cluster.revoke(f"pkg:npm/{it.name}@1.0.0")
    it.keel("install", code=3)
    assert it.installed() == ["moving-2.0"]


@pytest.mark.parametrize("how", ["uv", "pip"])
def test_a_build_finds_node_modules_unless_its_lockfile_names_a_stop(it, how):
    it.publish(tarball := npm_tarball(it.dist, it.name), wheel(it.dist, it.name, "1.0.0"))
    lock_tarballs(it.project, tarball)
    it.lock_editable(it.name)
    looks = f"open('node_modules/{it.name}/package.json').close()\n"
    it.write("backend.py", looks + (it.project / "backend.py").read_text())
    if how == "pip":
        (it.project / "uv.lock").unlink()
        it.require("leaf", f"{it.name}==1.0.0", "-e .")
    env = {"UV_REINSTALL_PACKAGE": "leaf"}
    assert it.keel("install", "--json", env=env).json["added"] == [f"pkg:npm/{it.name}@1.0.0"]
    shutil.rmtree(it.project / "node_modules")
    it.revoke()
    assert "revoked" in it.keel("install", env=env, code=3).stderr
    assert not (it.project / "node_modules").exists()


def test_files_have_the_time_of_their_install(it):
    it.publish(*(tarballs := [npm_tarball(it.dist, it.name, f"{n}.0.0") for n in (1, 2)]))
    for number in (1, 2, 1):
        it.write("built", "")
        it.require(f"moving=={number}.0")
        lock_tarballs(it.project, tarballs[number - 1])
        it.keel("install")
    laid = it.site / "moving/__init__.py", it.project / "node_modules" / it.name / "index.js"
    assert min(path.stat().st_mtime_ns for path in laid) > (it.project / "built").stat().st_mtime_ns
    [compiled] = it.site.glob("moving/__pycache__/__init__.*")
    assert f"{compiled} matches" in it.plain(it.venv / "bin/python", "-vc", "import moving").stderr


@pytest.mark.parametrize("words", [[], ["--no-agent"]])
@pytest.mark.parametrize("how", ["held", "revoked", "bundled"])
def test_the_store_keeps_no_stopped_package(it, words, how):
    inner = npm_tarball(it.dist, it.name)
    carrier = npm_tarball(it.dist, f"{it.name}-carrier", bundled={it.name: "1.0.0"})
    it.publish(inner, carrier)
    project = lock_tarballs(it.project, tarball := carrier if how == "bundled" else inner)
    keel_install(it.cluster, project, *words, home="keel")
    assert Store(it.home).digests()
    if how == "revoked":
        it.cluster.revoke(f"pkg:npm/{it.name}@1.0.0")
    else:
        it.cluster.keel("hold", f"pkg:npm/{it.name}@1.0.0", "--reason", "suspect")
    if words:
        keel_install(it.cluster, project, *words, home="keel", code=3)
    eventually(lambda: not Store(it.home).digests())
    stopped = tarball.read_bytes()
    eventually(lambda: stopped not in b"".join(contents_under(it.home / "store").values()))


@pytest.mark.parametrize("kind", ["extra", "group"])
def test_an_empty_extra_or_group_conflicts_too(it, kind):
    table = "project.optional-dependencies" if kind == "extra" else "dependency-groups"
    conflicts = f'conflicts = [[{{ {kind} = "cpu" }}, {{ {kind} = "gpu" }}]]'
    it.lock(more=f'[{table}]\ncpu = []\ngpu = ["leaf"]\n[tool.uv]\n{conflicts}\n')
    assert it.keel("install", f"--{kind}=cpu", f"--{kind}=gpu", code=None).returncode
    assert not it.keel("install", f"--{kind}=gpu").stderr and it.installed() == ["leaf-1.0"]


def test_pip_chooses_between_a_native_wheel_and_a_portable_one(it):
    native = f"linux_{platform.machine()}"
    for tag in (LINUX, native):
        it.publish(wheel(it.dist, it.name, files={"tag": tag}, tag=f"cp38-abi3-{tag}"))
    it.require(f"{it.name}==1.0")
    it.keel("install")
    assert (it.site / "tag").read_text() == native


def test_commands_for_python_38_use_nothing_newer():
    assert b"removesuffix" not in Style("pip", "python", "", 8).launcher("tool", "main")


PLANNING_AHEAD = """
import os
from keelmirror.install.planning_ahead import PlanningAhead
assert PlanningAhead({}, os.environ).prefixes()
os.wait()
"""


def test_planning_ahead_keeps_its_empty_environment_and_no_temporary_folder(it):
    it.lock("leaf")
    (scratch := it.folder / "scratch").mkdir()
    env = it.env | {"TMPDIR": str(scratch), "KEEL_HOME": str(home := it.folder / "fresh")}
    run([sys.executable, "-c", PLANNING_AHEAD], cwd=it.project, env=env)
    assert any(b"pyvenv.cfg" in path.read_bytes() for path in home.glob("python/*"))
    assert not [*scratch.iterdir()]


def test_the_agent_does_not_install_with_its_own_variables(it):
    (job := it.folder / "job").mkdir()
    it.keel("run", "--", "true", env={"TMPDIR": str(job), "MARK": "the agent's"})
    it.lock("leaf")
    it.keel("install")
    shutil.rmtree(job)
    it.require("docs==1.0")
    shutil.rmtree(it.venv)
    it.keel("install", "-r", "requirements.txt", "--no-compile")
    (python := it.venv / "bin/python").unlink()
    script = f'[ "$MARK" = own ] && exec bash -c \'exec -a "$0" {sys.executable} "$@"\' "$0" "$@"'
    python.write_text(f"#!/bin/sh\n{script}\n")
    python.chmod(0o755)
    assert not it.keel("install", "-r", "requirements.txt", env={"MARK": "own"}).stderr
    assert [*it.site.glob("docs/__pycache__/*.pyc")]


def test_the_lockfile_of_a_project_above_does_not_count(it):
    lock_tarballs(it.folder)
    it.write("package.json", json.dumps({"private": True}))
    it.require("leaf==1.0")
    assert not it.keel("install").stderr and it.installed() == ["leaf-1.0"]


@pytest.mark.parametrize("how", ["uv", "pip"])
def test_below_keel_run_it_lays_an_environment_itself(it, how):
    it.lock("leaf") if how == "uv" else it.require("leaf==1.0")
    said = it.keel("run", "--", *KEEL, "install", "--json").json
    assert (said["added"], said["commands"]) == (["pkg:pypi/leaf@1.0"], [])


@pytest.mark.parametrize("how", ["uv", "pip"])
@pytest.mark.parametrize("left", [b"", bytes(100)], ids=["nothing", "zeros"])
def test_a_package_whose_record_a_power_cut_took_leaves_no_file(it, how, left):
    for version in ("1.0", "2.0"):
        (it.lock if how == "uv" else it.require)(f"moving=={version}")
        it.keel("install")
        [record] = it.site.glob("*/RECORD")
        record.write_bytes(left)
        shutil.rmtree(it.home / "trees")  # as a restart voids the receipts
    assert not (it.site / "moving/v1").exists() and not (it.venv / "bin/moving1").exists()


@pytest.mark.parametrize("how", ["uv", "pip"])
def test_without_scripts_no_built_package_is_uninstalled(it, how):
    (it.lock if how == "uv" else it.require)("source-only==1.0")
    it.keel("install")
    shutil.rmtree(it.home / "trees")  # as a restart voids the receipts
    assert "checked 1 package in place" in it.keel("install", NO_SCRIPTS).stdout
    shutil.rmtree(it.home / "records")
    assert "may not be from the locked file" in it.keel("install", NO_SCRIPTS, code=1).stderr
    assert it.installed() == ["source_only-1.0"]


def test_without_scripts_uv_does_not_uninstall_the_project(it):
    it.lock_editable("leaf")
    it.keel("install")
    it.keel("install", NO_SCRIPTS, env={"UV_REINSTALL_PACKAGE": "leaf"}, code=1)
    assert it.installed() == ["app-0", "leaf-1.0"]


def add_members(site, name, *members, **fields):
    manifest = json.dumps({"name": name, "version": "1.0.0"} | fields)
    data = member("package/package.json", manifest) + b"".join(members) + END
    site.upstream.add_npm(name, data=gzip.compress(data)).update(fields)


@pytest.mark.parametrize("installer", ["npm", "npm11"])
def test_modes_are_those_that_npm_gives(site, app):
    names = [f"{app.name}-{number}" for number in range(3)]
    for name in names:
        files = member("package/cli.js", "#!/bin/sh\n"), member("package/run", "", mode=0o754)
        add_members(site, name, *files, bin={"tool": "cli.js"})

    def modes():
        found = app.project.glob(f"node_modules/{app.name}*/*")
        return {path: oct(path.stat().st_mode) for path in found}

    for needed in (names[1:], names):  # the winner then becomes a loser
        depend_on(app, **dict.fromkeys(needed, "1"))
        app.keel("install", NO_SCRIPTS)
    laid = modes()
    app.plain("npm", "ci", NO_SCRIPTS)
    assert laid == modes() and len({*laid.values()}) == 3


def test_a_tar_among_the_fixtures_is_no_part_of_the_package(site, app):
    site.upstream.add_npm(victim := f"{app.name}-victim")
    layer = member(
        f"app/node_modules/{victim}/package.json", json.dumps({"name": victim, "version": "1.0.0"})
    )
    cut = member("long/" * 60)[:1024]
    fixtures = member(f"package/{'long/' * 60}layer.tar", layer), member("package/cut.tar", cut)
    add_members(site, app.name, *fixtures, member("package/last.js"))
    app.cluster.revoke(f"pkg:npm/{victim}@1.0.0")
    depend_on(app, **{app.name: "1"})
    app.keel("install", NO_SCRIPTS)
    assert (app.project / "node_modules" / app.name / "last.js").exists()


@pytest.mark.parametrize("has_pip", [False, True])
def test_no_module_of_the_project_stands_in_for_pythons(it, has_pip):
    if has_pip:
        it.plain(sys.executable, "-m", "venv", it.venv)
    for name in ("venv", "pip", "json"):
        it.write(f"{name}.py", "open('ran', 'w')")
    it.require("leaf")
    it.plain(VENV / "bin/keel", "install", NO_SCRIPTS)
    assert "leaf-1.0" in it.installed() and not (it.project / "ran").exists()


def test_without_scripts_no_dependency_goes_unjudged(it):
    it.lock_editable()
    it.require("-e .", "a-over==1.0")
    said = it.keel("install", NO_SCRIPTS, "-r", "requirements.txt", code=1).stderr
    assert "z-under, which is not pinned" in said


@pytest.mark.parametrize("line", ["-e .", "./app-0-py3-none-any.whl"])
def test_without_scripts_what_a_local_package_needs_is_judged(it, line):
    it.allow_unknown_files()
    it.publish(wheel(it.dist, it.name, "1.0.0"), wheel(it.dist, it.name, "2.0.0"))
    it.lock_editable(f"{it.name}<2")
    wheel(it.project, "app", "0", dependencies=[f"{it.name}<2"])
    it.require(line)
    it.keel("install", "-r", "requirements.txt")
    it.keel("install", "-r", "requirements.txt", NO_SCRIPTS)
    it.revoke()
    assert "revoked" in it.keel("install", "-r", "requirements.txt", NO_SCRIPTS, code=3).stderr
    it.require(line, f"{it.name}==2.0.0")
    if line == "-e .":  # pip has built it with the revoked package at hand
        said = it.keel("install", "-r", "requirements.txt", NO_SCRIPTS, code=3).stderr
        assert "may have been built with it" in said
        it.lock_editable(f"{it.name}<3")
        it.keel("install", "-r", "requirements.txt")
    it.keel("install", "-r", "requirements.txt", NO_SCRIPTS)


def test_an_environment_that_uv_does_not_manage_is_left_alone(it):
    it.lock("leaf")
    it.write(
        "pyproject.toml",
        (it.project / "pyproject.toml").read_text() + "[tool.uv]\nmanaged = false\n",
    )
    assert it.keel("install", code=None).returncode and not it.installed()


def test_a_members_leftover_lockfile_does_not_count(app):
    (app.project / "packages/lib/package-lock.json").write_text("{}")
    said = app.keel("install", NO_SCRIPTS, "packages/lib", code=None).stderr
    assert f"the lockfile is that of {app.project}" in said


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
def test_a_members_link_to_the_workspace_goes_without_a_receipt(app):
    (app.project / "packages/own").mkdir()
    (app.project / "packages/own/package.json").write_text('{"name": "own", "version": "1.0.0"}')
    with edited(app.project / "packages/lib/package.json") as manifest:
        manifest["dependencies"]["alias"] = "workspace:own@*"
    lock(app)
    app.plain("pnpm", "install", "--frozen-lockfile", NO_SCRIPTS)
    link = app.project / "packages/lib/node_modules/alias"
    assert link.is_symlink()
    with edited(app.project / "packages/lib/package.json") as manifest:
        del manifest["dependencies"]["alias"]
    lock(app)
    (by_hand := link.with_name("top")).symlink_to("../../..")
    assert not app.keel("install", NO_SCRIPTS).stderr
    assert by_hand.is_symlink() and not link.is_symlink()


def test_without_scripts_no_wheel_from_an_address_stays_unjudged(it):
    it.publish(path := wheel(it.dist, it.name, "1.0.0"))
    it.require(f"{it.serve(it.dist)}/{path.name}")
    it.keel("install")
    it.revoke()
    assert "may not be from the locked file" in it.keel("install", NO_SCRIPTS, code=1).stderr


@pytest.mark.parametrize("installer", ["pnpm10"])
def test_an_edited_patch_changes_nothing(app):
    patch = "diff --git a/new.js b/new.js\nnew file mode 100644\n--- /dev/null\n+++ b/new.js\n"
    (app.project / "plain.patch").write_text(f"{patch}@@ -0,0 +1 @@\n+one\n")
    with open(app.project / "pnpm-workspace.yaml", "a") as file:
        file.write("patchedDependencies: {plain@1.0.0: plain.patch}\n")
    lock(app)
    assert "no plain registry package" in app.keel("install", NO_SCRIPTS).stderr
    (app.project / "plain.patch").write_text(f"{patch}@@ -0,0 +1 @@\n+two\n")
    assert app.keel("install", NO_SCRIPTS, code=None).returncode
    assert [*app.project.glob("node_modules/.pnpm/plain@*/node_modules/plain/new.js")]


def test_a_former_members_package_is_not_called_removed(app):
    app.keel("install", NO_SCRIPTS)
    with edited(app.project / "package.json") as manifest:
        del manifest["workspaces"]
    assert app.keel("install", NO_SCRIPTS, "--json").json["removed"] == []
    assert (app.project / "packages/lib/node_modules/shared").exists()
