"""A project's default for PYTHONPATH applies, as it does without keel."""

import pytest

from tests.support.pythons import Python


@pytest.mark.parametrize(
    "script", ["make -s", "uv run --env-file .env python -c 'import mine'", "sh test.sh"]
)
def test_a_projects_default_for_pythonpath_applies(trial, script):
    py = Python(trial, "uv")
    py.write("src/mine.py", "print('mine')\n")
    py.write("Makefile", "export PYTHONPATH ?= src\nall:\n\t@python3 -c 'import mine'\n")
    py.write(".env", "PYTHONPATH=src\n")
    py.write("test.sh", "PYTHONPATH=${PYTHONPATH:-src} python3 -c 'import mine'\n")
    assert trial.plain("bash", "-ec", script).stdout == "mine\n"
    assert trial.run("bash", "-ec", script).stdout == "mine\n"
