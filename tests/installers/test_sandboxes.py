"""An install in a sandbox is judged by what the sandbox's own mounts show."""

import pytest

from tests.installers.test_failing_closed import OWN_MOUNTS, is_denied
from tests.installers.test_js_leftovers import js, using
from tests.installers.test_lost_variables import HIDING_KEEL
from tests.support.pythons import BIN, Python

__all__ = ["js"]

pytestmark = pytest.mark.mounts


def is_refused(trial, line):
    return is_denied(trial, *OWN_MOUNTS, "sh", "-ec", line)


def workspace(js):
    js.publish()
    js.manifest(workspaces=["apps/*"])
    js.write("apps/web/package.json", {"name": "web", "dependencies": {js.name: "1.0.0"}})
    js.trial.run(*js.install)
    (app := js.trial.folder / "app").mkdir()
    return app


@using("bun")
def test_a_sandboxed_install_fails_for_a_stopped_package_that_it_keeps(js):
    app, by_path = workspace(js), js.trial.folder / "bin/bun"
    (rest := js.trial.folder / "rest").mkdir()
    layers = f"lowerdir={js.project},upperdir={rest}/upper,workdir={rest}/work"
    overlay = f"mount -t tmpfs none {rest}; mkdir {rest}/upper {rest}/work"
    lines = [
        f"mount --bind . {app}; cd {app}; bun install",
        f"mount --bind . {app}; cd {app}; exec {by_path} install",
        f"mount --bind . {app}; cd /; {by_path} install --cwd={app}; true",
        f"{overlay}; mount -t overlay -o {layers} none {app}; cd {app}; {by_path} install; true",
    ]
    assert not [it for it in lines if is_refused(js.trial, it)]
    js.trial.revoke()
    assert [it for it in lines if is_refused(js.trial, it)] == lines


@using("bun")
def test_a_stopped_package_that_the_sandbox_hides_refuses_nothing(js):
    app = workspace(js)
    js.write(app / "package.json", {"name": "other", "workspaces": ["apps/*"]})
    js.write(app / "apps/web/package.json", {"name": "web"})
    js.trial.revoke()
    line = f"mount --bind {app} .; cd {js.project}; {js.trial.folder}/bin/bun install"
    assert not is_refused(js.trial, line)


def test_a_sandboxed_sync_of_a_member_is_judged_in_its_workspaces_environment(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    py.write("web/pyproject.toml", '[project]\nname = "web"\nversion = "1"\n')
    py.project(py.name, more='[tool.uv.workspace]\nmembers = ["web"]\n')
    trial.run("uv", "sync")
    line = f"mount --bind . {trial.dist}; cd {trial.dist}/web; {BIN}/uv sync --frozen"
    assert not is_refused(trial, f"{line} --inexact")
    trial.revoke()
    assert is_refused(trial, f"{line} --inexact")
    assert not is_refused(trial, f"{line} --inexact; {BIN}/uv sync --frozen")


@using("bun")
def test_a_project_is_judged_below_a_sandboxs_chroot(js):
    app, by_path = workspace(js), js.trial.folder / "bin/bun"
    (root := js.trial.folder / "root").mkdir()
    inside = f"mount --rbind / {root}; mount --bind . {root}{app}; unshare -R {root} -w {app}"
    lines = [f"{inside} {by_path} install", f"{inside}/apps/web node -r {js.name} -e 0"]
    assert not [it for it in lines if is_refused(js.trial, it)]
    js.trial.revoke()
    assert [it for it in lines if is_refused(js.trial, it)] == lines


@using("bun")
def test_whether_a_call_downloads_is_told_by_the_sandboxs_files(js):
    js.write("main.js", "")
    bun = f"env -i HOME=$HOME {js.trial.folder}/bin/bun main.js"
    line = f"{HIDING_KEEL}; mount --bind . {js.trial.dist}; cd {js.trial.dist}; {bun}"
    assert "lost keel's" in js.trial.run(*OWN_MOUNTS, "sh", "-ec", line, code=3).stderr
    (js.project / "node_modules").mkdir()
    assert not is_refused(js.trial, line)
