"""A project's default for PYTHONPATH applies, as it does without keel."""

import pytest

from tests.installers.test_trigger import in_shell
from tests.support.pythons import Python


@pytest.mark.parametrize(
    "script",
    ["make -s", "uv run --env-file .env python -c 'import mine'", "sh test.sh", "sh build.sh"],
)
def test_a_projects_default_for_pythonpath_applies(trial, script):
    py = Python(trial, "uv")
    py.write("src/mine.py", "print('mine')\n")
    py.write("Makefile", "export PYTHONPATH ?= src\nall:\n\t@python3 -c 'import mine'\n")
    py.write(".env", "PYTHONPATH=src\n")
    py.write("test.sh", "PYTHONPATH=${PYTHONPATH:-src} python3 -c 'import mine'\n")
    py.write("build.sh", "make -s\n")
    assert trial.plain("bash", "-ec", script).stdout == "mine\n"
    assert trial.run("bash", "-ec", script).stdout == "mine\n"
    assert trial.keel("run", "--no-gate", "--", "bash", "-ec", script).stdout == "mine\n"
    assert in_shell(trial, script).stdout == "mine\n"


@pytest.mark.parametrize("options", ["", "-I", "-X dev"])
def test_a_python_shows_nothing_of_the_hook(trial, options):
    code = "import os, sys; print(os.environ.get('PYTHONPATH'), sys.path, dir(), len(sys.modules))"
    command = "python", *options.split(), "-c", code
    assert trial.run(*command).output == trial.plain(*command).output
