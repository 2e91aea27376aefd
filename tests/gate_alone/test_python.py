"""The gate alone, with the real pip, uv and Poetry."""

import os
import shutil
import sys
import tempfile

import pytest

from tests.support.packages import sdist, wheel
from tests.support.pythons import Python, sha256


@pytest.fixture(params=["pip", "uv"])
def py(request, trial):
    return Python(trial, request.param)


def fork_of(py):
    """A source tree with the victim's name and version, whose build writes a wheel."""
    tree = py.source_tree(py.name)
    built = next(py.trial.folder.glob("built/*.whl"))
    (tree / "backend.py").write_text(
        "def build_wheel(folder, *_, **__):\n"
        f"    with open(folder + '/{built.name}', 'wb') as file:\n"
        f"        file.write({built.read_bytes()!r})\n"
        f"    return '{built.name}'\n"
    )
    return tree


def with_start_file(py):
    mark = py.trial.folder / "ran"
    py.bad_wheel(files={"hook.pth": f"import os; open({str(mark)!r}, 'w').close()\n"})
    return mark


def test_a_stopped_package_neither_runs_nor_installs_again(py):
    trial, mark = py.trial, with_start_file(py)
    py.publish(wheel(trial.dist, other := f"{py.name}other"))
    trial.run(*py.install, py.name, other)
    trial.run(py.python, "-c", f"import {py.name}")
    trial.revoke()
    mark.unlink()
    trial.refuses(py.python, "-c", f"import {py.name}")
    assert not trial.refuses(py.venv / "bin" / py.name).stdout
    trial.run(py.python, "-c", f"import {other}")
    trial.refuses(*py.install, py.name)  # which finds nothing to do
    assert py.has() and not mark.exists()
    py.reset()
    trial.refuses(*py.install, py.name)
    assert not py.has() and not mark.exists()
    assert not [*py.site.glob("*.pth"), *py.site.glob("*-info"), *py.venv.glob(f"bin/{py.name}")]


@pytest.mark.parametrize("way", ["uninstall", "upgrade", "downgrade", "fork"])
def test_every_way_of_leaving_it_works(py, way):
    mark = with_start_file(py)
    py.trial.run(*py.install, py.name)
    py.publish(*(wheel(py.trial.dist, py.name, it) for it in ("0.9", "1.1")))
    py.trial.revoke()
    mark.unlink(missing_ok=True)
    again = "--force-reinstall", *["--refresh"] * (py.installer == "uv")
    words, wanted = {
        "uninstall": (["uninstall", py.name, *["-y"] * (py.installer == "pip")], None),
        "upgrade": (["install", "--upgrade", py.name], "1.1"),
        "downgrade": (["install", *again[1:], f"{py.name}==0.9"], "0.9"),
        "fork": (["install", *again, fork_of(py)], "1.0.0"),
    }[way]
    py.trial.run(*py.install[:-1], *words)
    assert not mark.exists() and py.has() == bool(wanted)
    if wanted:
        code = f"import {py.name} as it; print(it.__version__)"
        assert py.trial.run(py.python, "-c", code).stdout == f"{wanted}\n"


@pytest.mark.parametrize("words", ["uninstall -y", "install --upgrade"])
def test_pip_leaves_it_although_it_must_copy_what_it_removes(trial, words):
    """It moves single files into TMPDIR, which is often on another file system."""
    (py := Python(trial, "pip")).bad_wheel(files={"single.py": ""})
    trial.run(*py.install, py.name)
    py.publish(wheel(trial.dist, py.name, "1.1"))
    trial.revoke()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as elsewhere:
        assert py.site.stat().st_dev != os.stat(elsewhere).st_dev
        trial.run(*py.pip, *words.split(), py.name, env={"TMPDIR": elsewhere})
    assert not (py.site / "single.py").exists()
    assert py.version() == "1.1" if "upgrade" in words else not py.has()


@pytest.mark.parametrize("moves", ["(site, 'aside'), ('aside', site)", "('other', 'absent/it'),"])
def test_no_other_rename_makes_it_readable(trial, moves):
    (py := Python(trial, "uv")).bad_wheel()
    trial.run(*py.install, py.name)
    trial.revoke()
    code = f"""
import contextlib, os
site = {str(py.site)!r}
for move in {moves}:
    with contextlib.suppress(FileNotFoundError):
        os.rename(*move)
open(site + "/{py.name}/__init__.py")"""
    trial.refuses(sys.executable, "-c", code)


def test_a_source_tree_with_a_stopped_name_installs_again_from_the_cache(py):
    py.bad_wheel()
    py.trial.revoke()
    tree = fork_of(py)
    for _ in range(2):
        py.reset()
        py.trial.run(*py.install, tree, env={"UV_LINK_MODE": "copy"})
        py.trial.run(py.python, "-c", f"import {py.name}")


@pytest.mark.parametrize("build", [wheel, sdist])
@pytest.mark.parametrize("by", ["digest", "name"])
def test_a_local_archive_is_stopped(py, build, by):
    archive = build(py.trial.folder / "local", py.name, "1.0.0", files={"repacked": "1"})
    if by == "digest":
        py.trial.victim = f"sha256:{sha256(archive)}"
    else:
        py.bad_wheel()
    py.trial.revoke()
    py.trial.refuses(*py.install, archive)
    assert not py.has()


def test_a_wheel_from_a_deleted_folder_of_links_is_found_by_its_digest(py):
    py.trial.allow_unknown_files()
    archive = wheel(links := py.trial.folder / "links", py.name, "1.0.0")
    for _ in range(2):  # uv then has it in its cache, and does not open it
        py.reset()
        py.trial.run(*py.install, "--no-index", "--find-links", links, py.name)
    py.trial.victim = f"sha256:{sha256(archive)}"
    shutil.rmtree(links)
    py.trial.revoke()
    py.trial.keel("check", py.venv, code=3)
    py.trial.refuses(py.python, "-c", f"import {py.name}")
    py.trial.run(*py.install[:-1], "uninstall", py.name, *["-y"] * (py.installer == "pip"))
    assert not [*py.site.glob("*-info")]


def test_a_file_that_a_valid_package_shares_stays_readable(py):
    shared = {"space/__init__.py": "# a namespace\n"}
    py.bad_wheel(files=shared | {"space/bad.py": ""})
    py.publish(wheel(py.trial.dist, other := f"{py.name}other", files=shared | {"space/ok.py": ""}))
    py.trial.run(*py.install, py.name, other)
    py.trial.revoke()
    py.trial.run(py.python, "-c", "import space.ok")
    py.trial.refuses(py.python, "-c", "import space.bad")


@pytest.mark.parametrize("command", ["uvx {0}", "uv run --no-project --with {0} {0}"])
def test_a_tool_that_has_run_before_runs_no_more(trial, command):
    Python(trial, "uv").bad_wheel()
    words = command.format(trial.name).split()
    assert trial.run(*words).stdout
    trial.revoke()
    assert not trial.refuses(*words).stdout


@pytest.mark.parametrize(
    ("installer", "install", "upgrade"),
    [("uv", "sync", "sync --upgrade"), ("poetry", "install", "update --no-cache")],
)
def test_a_locked_project_is_refused_until_it_moves_on(trial, installer, install, upgrade):
    (py := Python(trial, installer)).bad_wheel()
    py.project(py.name)
    trial.run(installer, install)
    trial.revoke()
    trial.refuses(installer, install)
    py.publish(wheel(trial.dist, py.name, "1.1"))
    shutil.copytree(py.venv, kept := trial.folder / "kept", symlinks=True)
    py.reset()
    trial.refuses(installer, install)
    assert not py.has()
    shutil.rmtree(py.venv)
    kept.rename(py.venv)
    trial.run(installer, *upgrade.split())
    assert py.version() == "1.1"


def test_an_environment_of_links_into_uvs_cache_runs_no_stopped_package(trial):
    py, _ = Python(trial, "uv"), trial.env.update(UV_LINK_MODE="symlink")
    py.bad_wheel()
    trial.run(*py.install, py.name)
    assert (py.site / py.name / "__init__.py").is_symlink()
    trial.run(*(using := [py.python, "-c", f"import {py.name}"]))
    trial.revoke()
    trial.refuses(*using)
    trial.run("uv", "pip", "uninstall", py.name)
    trial.run(*py.install, fork_of(py))
    trial.run(*using)


def test_only_an_install_fails_for_a_stopped_package_that_it_has_met(py):
    py.bad_wheel()
    py.trial.run(*py.install, py.name)
    py.trial.revoke()
    assert py.name in py.trial.run(*py.install[:-1], "list").stdout
    py.trial.run(py.python, "-c", f"import importlib.metadata as it; it.version({py.name!r})")
    py.trial.refuses(*py.install, py.name)
