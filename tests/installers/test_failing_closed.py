"""What the gate cannot read is not clean, and an exemption needs evidence."""

import base64
import json
import os
import shutil
import sys
from hashlib import sha256

import pytest

from tests.installers.test_foreign_downloads import go, java, site
from tests.installers.test_js_leftovers import js, using
from tests.support import golang, maven
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python

__all__ = ["go", "java", "js", "site"]

ORDINARY = [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
OWN_MOUNTS = ["unshare", "-m", *["-r"] * bool(os.geteuid())]


@pytest.fixture
def py(trial):
    return Python(trial, "uv")


def is_denied(trial, *command, **options):
    result = trial.run(*command, code=None, **options)
    assert result.returncode in (0, 3), result.output
    return result.returncode == 3 and REASON in result.stderr


def loading(js):
    return "node", "-e", f"require('{js.name}')"


@pytest.mark.parametrize(
    ("js", "how"), [("bun", "link"), ("pnpm", "link"), ("yarn1", "option")], indirect=["js"]
)
def test_a_folder_of_modules_is_judged_under_any_name(js, how):
    js.publish(), js.manifest({js.name: "1.0.0"})
    (js.project / "deps").mkdir()
    if how == "link":
        (js.project / "node_modules").symlink_to("deps")
    js.trial.env["NODE_PATH"] = "deps"
    js.trial.run(*(install := [*js.install, *["--modules-folder", "deps"] * (how == "option")]))
    assert not is_denied(js.trial, *loading(js))
    js.trial.revoke()
    assert is_denied(js.trial, *loading(js)) and is_denied(js.trial, *install)


@using("bun")
def test_a_tool_that_is_started_through_a_linked_folder_of_modules_is_judged(js):
    js.publish(files={"cli.js": "#!/usr/bin/env node\n"}, fields={"bin": {"tool": "cli.js"}})
    js.write("web/package.json", {"name": "web", "dependencies": {js.name: "1.0.0"}})
    (volume := js.trial.folder / "volume").mkdir()
    (js.project / "web/node_modules").symlink_to(volume)
    js.trial.run(*js.install, cwd=js.project / "web")
    starts = ["web/node_modules/.bin/tool"], ["node", f"web/node_modules/{js.name}/cli.js"]
    assert not any(is_denied(js.trial, *it) for it in starts)
    js.trial.revoke()
    assert all(is_denied(js.trial, *it) for it in starts)


@using("bun")
def test_a_linked_folder_of_modules_in_node_path_is_judged(js):
    js.publish()
    js.write(f"deps/{js.name}/package.json", {"name": js.name, "version": "1.0.0"})
    js.write(f"deps/{js.name}/index.js", ""), js.write("web/package.json", {})
    (js.project / "web/node_modules").symlink_to("../deps")
    paths = "web/node_modules", f"/nowhere:{js.project}/web/node_modules/"
    assert not any(is_denied(js.trial, *loading(js), env={"NODE_PATH": it}) for it in paths)
    js.trial.revoke()
    assert all(is_denied(js.trial, *loading(js), env={"NODE_PATH": it}) for it in paths)


@using("bun")
def test_a_lockfile_that_names_a_fork_frees_only_that_fork(js):
    js.publish()
    js.trial.run(*js.add, js.name)
    js.trial.revoke()
    shutil.copytree(js.project / "node_modules" / js.name, js.project / "fork")
    js.write("fork/index.js", "'mended'")
    js.manifest({js.name: "file:./fork"})
    js.trial.run(*js.install, "--lockfile-only")
    assert is_denied(js.trial, *loading(js))
    js.clean()
    js.trial.run(*js.install)
    js.manifest({js.name: "file:./fork"}, description="edited since")
    assert not is_denied(js.trial, *loading(js))


@using("bun")
def test_the_path_of_a_tarball_is_not_taken_for_a_repository(js):
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.trial.run(*js.add, "./local.tgz")
    js.clean()
    js.trial.run(*js.frozen)
    js.trial.revoke()
    js.delete("local.tgz")
    assert is_denied(js.trial, *loading(js))


@using("npm")
@pytest.mark.parametrize("is_private", [False, True])
def test_a_committed_package_is_a_source_only_if_it_is_private(js, is_private):
    js.publish()
    js.trial.revoke()
    manifest = {"name": js.name, "version": "1.0.0", "private": is_private}
    js.write(f"web/node_modules/{js.name}/package.json", manifest)
    js.write(f"web/node_modules/{js.name}/index.js", "")
    js.trial.plain("sh", "-ec", "git init -q; git add .")
    assert is_denied(js.trial, *loading(js), cwd=js.project / "web") != is_private


@using("yarn4")
@pytest.mark.parametrize("source", ["local.tgz", "fork"])
def test_plug_n_play_loads_a_fork_and_no_stopped_tarball(js, source):
    shutil.copy(js.publish(), js.project / "local.tgz")
    js.write("fork/package.json", {"name": js.name, "version": "1.0.0"})
    js.write("fork/index.js", "")
    js.write(".yarnrc.yml", "nodeLinker: pnp\n")
    js.manifest({js.name: f"file:./{source}"})
    js.trial.run(*js.install)
    js.trial.revoke()
    assert is_denied(js.trial, "yarn", *loading(js)) == (source != "fork")


@using("yarn4")
def test_plug_n_play_loads_no_tarball_that_is_stopped_by_its_digest(js):
    js.trial.allow_unknown_files()
    tarball = shutil.copy(npm_tarball(js.trial.user, js.name), js.project / "local.tgz")
    js.write(".yarnrc.yml", "nodeLinker: pnp\n")
    js.manifest({js.name: "file:./local.tgz"})
    js.trial.run(*js.install)
    assert not is_denied(js.trial, "yarn", *loading(js))
    js.trial.cluster.revoke(f"sha256:{sha256(tarball.read_bytes()).hexdigest()}", reason=REASON)
    assert is_denied(js.trial, "yarn", *loading(js))


@using("npm11")
def test_an_archive_that_a_script_has_just_copied_counts_as_its_release(js):
    js.publish()
    js.trial.revoke()
    scripts = {"postinstall": f"touch {js.trial.user}/ran"}
    repacked = npm_tarball(js.trial.user, js.name, fields={"scripts": scripts})
    # Encoded, as in a git repository, so that the gate first meets it as the script's own file.
    (js.project / "encoded").write_bytes(base64.b64encode(repacked.read_bytes()))
    for use in ("tar xf", f"{js.trial.folder}/bin/npm install"):
        line = f"base64 -d encoded > local.tgz; exec {use} ./local.tgz"
        assert is_denied(js.trial, "sh", "-c", line) and not (js.trial.user / "ran").exists()


def test_a_large_sdist_counts_as_its_release(py):
    py.publish(sdist(py.trial.dist, py.name, "1.0.0"))
    py.trial.revoke()
    large = sdist(py.trial.user, py.name, "1.0.0", files={"data": os.urandom(65 << 20)})
    assert is_denied(py.trial, "tar", "tf", large)
    large.unlink()


def test_a_zipapp_with_a_launch_line_runs_no_stopped_package(py):
    py.bad_wheel()
    py.trial.run(*py.install, "--target", "app", py.name)
    py.trial.run("python", "-m", "zipapp", "app", "-p", sys.executable, "-m", f"{py.name}:main")
    assert py.printed(py.trial.run("./app.pyz"))
    py.trial.revoke()
    assert is_denied(py.trial, "./app.pyz")


def test_two_stopped_versions_do_not_excuse_the_file_that_both_list(trial):
    py = Python(trial, "pip")
    for version in ("0.9", "1.0.0"):
        py.publish(wheel(trial.dist, py.name, version, files={"shared.py": ""}))
        trial.run(*py.install, "-U", "--target", "lib", f"{py.name}=={version}")
    trial.cluster.revoke(trial.victim, f"pkg:pypi/{py.name}@0.9", reason=REASON)
    assert is_denied(trial, py.python, "lib/shared.py")


def test_an_upgrade_repairs_a_target_in_which_pip_leaves_the_old_description(trial):
    py = Python(trial, "pip")
    py.bad_wheel()
    trial.run(*py.install, "--target", "lib", py.name)
    old = (module := trial.project / "lib" / py.name / "__init__.py").read_bytes()
    py.publish(wheel(trial.dist, py.name, "1.1", script=py.name))
    trial.revoke()
    assert is_denied(trial, *py.install, "--target", "lib", py.name)  # which replaces no code
    assert is_denied(trial, "cat", module)
    trial.run(*py.install, "-U", "--target", "lib", py.name)
    assert not is_denied(trial, "cat", module)
    module.write_bytes(old)
    assert is_denied(trial, "cat", module)


@pytest.mark.parametrize(
    "layout",
    [
        "--target top",
        "--prefix top; mv top/lib top/lib64",
        "--prefix top; cd top/lib/py*; mv site-packages dist-packages",
    ],
)
def test_a_stopped_wheels_own_program_does_not_run(trial, layout):
    py = Python(trial, "pip")
    py.bad_wheel(files={f"{py.name}-1.0.0.data/scripts/tool": "#!/bin/sh\n"})
    trial.run("sh", "-ec", f"pip install {py.name} {layout}")
    trial.revoke()
    assert is_denied(trial, "sh", "top/bin/tool")


@pytest.mark.parametrize("closed", ["other", "own"])
def test_a_dist_info_that_cannot_be_entered_frees_nothing(py, closed):
    trial, other = py.trial, f"{py.name}other"
    py.bad_wheel(), py.publish(wheel(trial.dist, other))
    run = [*ORDINARY, *trial.cluster.program, "run", "--"]
    trial.plain(*run, *py.install, py.name, other)
    trial.revoke()
    (info := next(py.site.glob(f"{other if closed == 'other' else py.name}-*"))).chmod(0)
    trial.stack.callback(info.chmod, 0o755)
    assert REASON in trial.plain(*run, py.python, "-c", f"import {py.name}", code=3).stderr
    trial.plain(*run, py.python, "-c", f"import {other}")


@using("npm")
def test_a_package_whose_manifest_cannot_be_read_does_not_run(js):
    js.write(f"node_modules/{js.name}/package.json", {"name": js.name}).chmod(0)
    js.write(f"node_modules/{js.name}/index.js", "")
    run = [*ORDINARY, *js.trial.cluster.program, "run", "--"]
    assert "cannot tell which package" in js.trial.plain(*run, *loading(js), code=3).stderr


@using("bun")
@pytest.mark.parametrize("options", [[], ["--no-gate"]])
def test_a_closed_folder_that_is_none_of_an_installs_refuses_nothing(js, options):
    js.publish()
    for closed in (js.project / "node_modules/lost+found", js.trial.user / "closed"):
        closed.mkdir(0, parents=True)
        js.trial.stack.callback(closed.chmod, 0o700)
    run = [*ORDINARY, *js.trial.cluster.program, "run", *options, "--"]
    js.trial.plain(*run, *js.add, js.name, env={"BUN_INSTALL_GLOBAL_DIR": f"{closed}/global"})


@using("bun")
@pytest.mark.parametrize("options", [[], ["--no-gate"]])
def test_a_link_that_leads_nowhere_fails_no_install(js, options):
    js.publish()
    (modules := js.project / "node_modules").mkdir()
    (modules / "circle").symlink_to("circle")
    (modules / "through").symlink_to("../package.json/file")
    js.trial.keel("run", *options, "--", *js.add, js.name)
    assert not is_denied(js.trial, *loading(js))


def test_a_rename_that_has_failed_opens_nothing(py):
    py.bad_wheel()
    py.trial.run(*py.install, "--target", "lib", py.name)
    py.write("old/taken", "")
    py.trial.revoke()
    code = f"import os\ntry: os.rename('lib', 'old')\nexcept OSError: import lib.{py.name}"
    assert is_denied(py.trial, sys.executable, "-c", code)


@pytest.mark.mounts
def test_a_project_is_judged_where_a_sandbox_has_mounted_it(py):
    py.bad_wheel()
    py.trial.run(*py.install, py.name)
    py.trial.revoke()
    line = f"mount --bind . {py.trial.dist}; {py.trial.dist}/.venv/bin/python -c 'import {py.name}'"
    assert is_denied(py.trial, *OWN_MOUNTS, "sh", "-ec", line)


@pytest.mark.mounts
def test_a_folder_that_the_agent_cannot_see_is_judged(py):
    trial = py.trial
    py.bad_wheel(), py.publish(wheel(trial.dist, good := f"{py.name}good"))
    trial.run(*py.install, "--target", "lib", py.name, good)
    trial.revoke()
    line = f"mount -t tmpfs none {trial.dist}; cp -r lib {trial.dist}; cd {trial.dist}/lib"
    for name, code in ((good, 0), (py.name, 3)):
        job = f"{line}; {BIN}/keel run -- python -c 'import {name}'"
        trial.plain(*OWN_MOUNTS, "sh", "-ec", job, code=code)


def test_a_package_in_condas_cache_counts_by_its_archives_digest(py):
    digest = os.urandom(32).hex()
    py.write("pkgs/tool-1-0/info/repodata_record.json", json.dumps({"sha256": digest}))
    paths = py.write("pkgs/tool-1-0/info/paths.json", "{}")
    assert not is_denied(py.trial, "cat", paths)
    py.trial.cluster.revoke(f"sha256:{digest}", reason=REASON)
    assert is_denied(py.trial, "cat", paths)


@using("yarn1")
def test_yarn_takes_nothing_unlisted_from_what_is_restored_into_the_general_cache(js):
    npm_tarball(js.trial.dist, js.name)
    js.trial.plain(*js.add, js.name)
    js.clean()
    restore = f"cp -r {js.trial.user}/cache/. $XDG_CACHE_HOME"
    js.trial.run("sh", "-c", f"{restore}; {js.trial.folder}/bin/yarn install --offline", code=5)
    assert not js.versions()


def test_another_users_process_is_judged_without_the_right_to_trace_it(py):
    assert not os.geteuid(), "this test needs root, since nobody else can become another user"
    trial, good = py.trial, f"{py.name}good"
    py.bad_wheel(), py.publish(wheel(trial.dist, good))
    run = ["setpriv", "--bounding-set=-sys_ptrace", *trial.cluster.program, "run", "--"]
    trial.plain(*run, "sh", "-ec", f"uv pip install --target . {py.name} {good}; chmod -R a+rX .")
    trial.revoke()
    reading = [*run, "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "cat"]
    assert good in trial.plain(*reading, f"{good}/__init__.py").stdout
    assert REASON in trial.plain(*reading, f"{py.name}/__init__.py", code=3).stderr
    dropping = "import os; os.setuid(65534); open('/etc/passwd').close()"
    trial.plain(*run, os.path.realpath(sys.executable), "-c", dropping)


def test_a_maven_without_keels_extension_takes_no_unlisted_parent(java):
    with maven.Repository(java.dist).served() as other:
        other.add(name := f"{java.name}parent", "1", "<packaging>pom</packaging>")
        maven.write(java.user / "none.xml", "<settings/>")
        named = f"<repository><id>central</id><url>{other.url}</url></repository>"
        named = f"<repositories>{named}</repositories>"
        parent = maven.element("parent", f"{name}:1", "<relativePath/>")
        maven.write(java.project / "pom.xml", maven.pom("app:1", parent + named))
        line = f"{java.folder}/bin/mvn -B -s ~/none.xml validate"
        java.plain("sh", "-c", line)
        own = maven.jar(java.user / "keel-maven.jar", {"own": ""})  # so no launcher adds keel's
        said = java.run("sh", "-c", f"{line} -Dmaven.ext.class.path={own}", code=5).stderr
    assert "the catalog allows no such file" in said


def test_a_vendor_folder_is_judged_under_any_name(go):
    golang.project(go.project, [module := go.upstream.add(f"{golang.HOST}/{go.name}")])
    go.run("sh", "-ec", "go mod tidy; go mod vendor; mv vendor deps; ln -s deps vendor; go run .")
    go.cluster.revoke(f"pkg:golang/{module}", reason=REASON)
    assert is_denied(go, "go", "run", ".")
    assert not [*go.home.glob(f"run/caches/vetted/golang/**/{go.name}@*")]
