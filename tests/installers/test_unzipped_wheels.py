"""A package that no installer has laid has no INSTALLER file, and is judged by its name."""

import sys
from shlex import quote

import pytest

from tests.installers.test_python_leftovers import py
from tests.support.packages import module_name, wheel
from tests.support.paths import REASON
from tests.support.pythons import sha256

__all__ = ["py"]
BACKEND = """
def build_wheel(folder, config_settings=None, metadata_directory=None):
    with open(folder + "/{name}", "wb") as file:
        file.write({data!r})
    return "{name}"
"""


def test_what_a_command_unpacks_from_another_archive_does_not_run(py):
    trial, module = py.trial, module_name(py.name)
    trial.plain(sys.executable, "-m", "zipfile", "-e", py.bad_wheel(), "unzipped")
    trial.plain("tar", "-czf", "layer.tgz", "-C", "unzipped", ".")
    script = "mkdir -p {0} && tar -xzf layer.tgz -C {0} && PYTHONPATH={0} {1} -c {2}"
    code = quote(f"import {module}; {module}.main()")
    assert "1.0.0" in trial.run("sh", "-c", script.format("first", sys.executable, code)).stdout
    trial.revoke()
    said = trial.run("sh", "-c", script.format("second", sys.executable, code), code=3)
    assert REASON in said.stderr and not said.stdout
    assert REASON in trial.run("sh", "-c", script.format("third", "true", code), code=3).stderr


@pytest.mark.parametrize("py", ["pip", "uv"], indirect=True)
def test_a_fork_with_the_stopped_version_is_installed_and_compiled(py):
    py.bad_wheel()
    py.trial.revoke()
    fork = py.source_tree(py.name)
    (built,) = (py.trial.folder / "built").iterdir()
    backend = BACKEND.format(name=built.name, data=built.read_bytes())
    (fork / "backend.py").write_text(backend)
    py.trial.run(*py.install, "--compile", fork)
    assert py.has() and any(py.venv.rglob(f"{module_name(py.name)}/__pycache__/*.pyc"))


def test_the_files_of_a_local_wheel_are_found_by_a_stop_of_its_digest(py):
    trial, archive = py.trial, wheel(py.trial.folder / "vendor", name := f"{py.name}own", "1.0.0")
    trial.run(sys.executable, "-m", "zipfile", "-e", archive, "unzipped")
    trial.plain("tar", "-czf", "layer.tgz", "-C", "unzipped", ".")
    use = f"mkdir $0; tar -C $0 -xzf layer.tgz; cd $0; {sys.executable} -c 'import {name}'"
    trial.run("sh", "-c", use, "first")
    trial.cluster.revoke(f"sha256:{sha256(archive)}", reason=REASON, code=None)
    said = trial.run("sh", "-c", f"{use} && echo it ran", "second", code=3)
    assert REASON in said.stderr and not said.stdout
