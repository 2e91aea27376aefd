"""The other places that pip, uv and Poetry install into, and run from, are judged too."""

import re
import shlex
import shutil
import sys

import pytest

from tests.installers.test_python_leftovers import py, using
from tests.support.cluster import run
from tests.support.packages import wheel
from tests.support.paths import REASON, Trial
from tests.support.pythons import Python

__all__ = ["py"]


def two_versions(py, **options):
    """Installers take 1.0.0, which is then revoked."""
    py.publish(wheel(py.trial.dist, py.name, "0.9"))
    py.bad_wheel(**options)


def next_step(result):
    return shlex.split(re.search("next: run `(.+?)`", result.stderr)[1])


def tool_source(py, name, *needs):
    folder = py.source_tree(name, needs)
    wheel(py.trial.folder / "built", name, "1.0.0", dependencies=needs, script=name)
    return folder


def commit(folder):
    who = ["-c", "user.name=a", "-c", "user.email=a@example.com"]
    for words in (["init", "-q"], ["add", "."], [*who, "commit", "-qma"], ["tag", "1.0"]):
        run(["git", "-C", folder, *words])


@pytest.mark.parametrize(
    ("source", "later"),
    [
        ("./app", "uv tool install ./app"),
        ("./app", "uv tool install -e -q app/"),
        ("./app", "uv tool upgrade app"),
        ("./app", "uv tool update --all"),
        ("git+file://HERE/app", "uv tool install git+file://HERE/app@1.0"),
    ],
)
def test_a_tool_from_a_source_tree_does_not_keep_a_stopped_dependency(py, source, later):
    two_versions(py)
    trial, app = py.trial, tool_source(py, "app", py.name)
    tool_source(py, "sound")
    shutil.rmtree(py.venv)
    commit(trial.project if "#" in source else app)
    source, later = (it.replace("HERE", str(trial.project)) for it in (source, later))
    sound = source.replace("app", "sound") if "#" in source else "./sound"
    for each in (source, sound):
        trial.run("uv", "tool", "install", each)
    trial.revoke()
    result = trial.run(*later.split(), code=3)
    assert REASON in result.stderr and "app 1.0.0" not in result.stdout
    loads = "uvx", "--from", source, "python", "-c", f"import {py.name} as it; it.main()"
    assert not py.printed(trial.run(*loads, code=None))
    trial.run("uvx", "--from", sound, "sound")
    trial.run("uv", "tool", "upgrade", "--reinstall", "app")
    trial.run(*later.split())


def test_installing_a_tool_again_may_be_its_repair(py):
    two_versions(py)
    py.publish(wheel(py.trial.dist, app := f"app{py.name}", dependencies=[py.name], script=app))
    py.trial.run("uv", "tool", "install", app)
    py.trial.revoke()
    assert REASON in py.trial.run("uv", "tool", "install", app, code=3).stderr
    py.trial.run("uv", "tool", "install", "--reinstall", app)
    py.trial.run("uvx", app)


@pytest.mark.parametrize("words", ["sync --active --script s.py", "run --active s.py"])
def test_a_script_does_not_keep_a_stopped_package_in_the_active_environment(py, words):
    two_versions(py)
    py.write("s.py", py.script(py.name))
    py.trial.env["VIRTUAL_ENV"] = str(py.venv)
    py.trial.run("uv", *words.split())
    py.trial.revoke()
    result = py.trial.run("uv", *words.split(), code=3)
    assert REASON in result.stderr and not py.printed(result)
    assert f"{py.name} 0.9" in py.trial.run("uv", "run", "s.py").stdout
    assert f"next: uninstall {py.name}" in result.stderr
    py.trial.run("uv", "pip", "uninstall", py.name)
    py.trial.run("uv", *words.split())
    assert py.version() == "0.9"


@using("pip")
@pytest.mark.parametrize(
    "options",
    [
        "--prefix place",
        "--root place",
        "--root place --prefi /opt/app",
        "-U --target place",
        "-I",
        "prefix = place",
    ],
)
def test_pip_does_not_pass_with_a_stopped_release_beneath_the_one_that_it_lays(py, options):
    two_versions(py, files={"hook.pth": ""})
    if "=" in options:
        (py.trial.user / "pip.conf").write_text(f"[install]\n{options}\n")
    command = [*py.install, *([] if "=" in options else options.split()), py.name]
    py.trial.run(*command)
    py.trial.revoke()
    assert REASON in py.trial.run(*command, code=3).stderr
    if options != "-I":  # that case is run-stopped-release-refuses-install-elsewhere
        py.trial.run(*py.install, "-I", "--prefix", "empty", py.name)
    shutil.rmtree(py.trial.project / "place", ignore_errors=True)
    py.reset()
    py.trial.run(*command)
    assert not list(py.trial.project.rglob("hook.pth"))


PLUGIN = """\
from poetry.plugins.application_plugin import ApplicationPlugin as Plugin
class Own(Plugin): pass
print("the plugin ran")
"""


@using("poetry")
def test_poetry_does_not_load_a_stopped_plugin_of_its_project(py):
    """The folder is laid out as `poetry install` does it, which would need all of Poetry's own
    dependencies in the catalog.
    """
    trial, points = py.trial, "[poetry.application.plugin]\nown = plug:Own\n"
    files = {"plug.py": PLUGIN, f"{py.name}-1.0.0.dist-info/entry_points.txt": points}
    py.publish(wheel(trial.dist, py.name, "1.0.0", files=files))
    py.project(more=f'[tool.poetry.requires-plugins]\n{py.name} = "*"\n')
    cache = trial.run("poetry", "config", "cache-dir").stdout
    trial.run("uv", "pip", "install", "--target", ".poetry/plugins", py.name)
    assert trial.run("poetry", "config", "cache-dir").stdout == f"the plugin ran\n{cache}"
    assert "the plugin ran" in trial.run("poetry", "--version").stdout
    assert "Python 3" in trial.run("poetry", "run", "python", "-V").stdout
    trial.revoke()
    for words in ("install", "lock", "run python -V", "check", "publish --build", "--version"):
        result = trial.run("poetry", *words.split(), code=3)
        assert REASON in result.stderr and "the plugin ran" not in result.output
    assert "the plugin ran" not in trial.run("poetry", "--no-plugins", "run", "python", "-V").output
    shutil.rmtree(trial.project / ".poetry/plugins")
    trial.run("poetry", "run", "python", "-V")


def test_poetry_runs_with_a_sound_plugin_without_fresh_metadata(make_cluster, tmp_path):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=10), tmp_path)
    with trial.stack:
        py = Python(trial, "poetry")
        py.project()
        trial.run("uv", "pip", "install", "--target", ".poetry/plugins", py.bad_wheel())
        trial.go_stale()
        assert "Python 3" in trial.run("poetry", "run", "python", "-V").stdout
        trial.run("poetry", "run", "sh", "-c", "exit 7", code=7)
        trial.run("poetry", "env", "info")


@pytest.mark.parametrize("words", ["install", "run -- uv sync", "run -- uv run own/s.py"])
def test_the_next_step_repairs_uvs_lockfile(py, words):
    two_versions(py)
    py.project(py.name)
    py.write("own/s.py", py.script(py.name))
    py.trial.run("uv", "lock", *(["--script", "own/s.py"] if "s.py" in words else []))
    py.trial.revoke()
    py.trial.run(*next_step(py.trial.keel(*words.split(), code=3)))
    py.trial.keel(*words.split())


def test_pip_does_not_pass_over_a_stopped_release_in_a_prefix_with_a_tilde(trial):
    py = Python(trial, "pip")
    two_versions(py, files={"hook.pth": ""})
    trial.run(*py.install, "--prefix=~/place", py.name)
    trial.revoke()
    result = trial.run(*py.install, "--prefix=~/place", py.name, code=None)
    assert result.returncode == 3, result.output


def test_pip_does_not_pass_over_a_stopped_release_in_a_user_site_below_a_root(trial):
    py = Python(trial, "pip")
    two_versions(py, files={"hook.pth": ""})
    trial.plain(sys.executable, "-m", "venv", "--without-pip", "--system-site-packages", py.venv)
    command = *py.install, "--user", "--root", "place", py.name
    trial.run(*command)
    trial.revoke()
    result = trial.run(*command, code=None)
    is_left = any(trial.project.rglob("hook.pth"))
    (trial.user / ".local" / py.site.relative_to(py.venv)).mkdir(parents=True)
    assert REASON in trial.run(*command, code=3).stderr
    assert result.returncode == 3 or not is_left, result.output


@pytest.mark.parametrize("setting", [{"PIP_USER": "1"}, {}], ids=["variable", "fallback"])
def test_pip_does_not_pass_over_a_stopped_release_in_an_implied_user_site(trial, setting):
    """Without a setting, pip takes the user site because the root does not exist yet."""
    py = Python(trial, "pip")
    two_versions(py, files={"hook.pth": ""})
    trial.plain(sys.executable, "-m", "venv", "--without-pip", "--system-site-packages", py.venv)
    trial.env |= setting
    command = *py.install, "--root", "place", py.name
    trial.run(*command)
    trial.revoke()
    trial.run(
        *command, code=3 if setting else 0
    )  # by now the root exists, so it takes another site
    (start_file,) = trial.project.rglob("hook.pth")
    assert REASON in trial.run("cat", start_file, code=3).stderr
