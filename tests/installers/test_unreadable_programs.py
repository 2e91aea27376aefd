"""Programs that their user may run but not read, which the kernel hides from the gate."""

import shutil

import pytest

from tests.gate.test_loop import ORDINARY
from tests.support.pythons import BIN, Python

pytestmark = pytest.mark.mounts


def run_unreadable(trial, program, *arguments, **options):
    shutil.copy(program, copy := trial.folder / "tool")
    copy.chmod(0o111)
    script = 'keel run -- "$@"; code=$?; keel agent --stop >&2; exit $code'
    return trial.plain(*ORDINARY, "sh", "-c", script, "sh", copy, *arguments, **options)


def test_a_renamed_installer_installs_nothing_stopped(trial):
    py = Python(trial, "uv")
    archive = py.bad_wheel()
    trial.revoke()
    result = run_unreadable(trial, BIN / "uv", "pip", "install", "--no-index", archive, code=None)
    assert not py.has() and result.returncode and "may be run but not read" in result.stderr


def test_one_that_is_told_to_install_nothing_runs(trial):
    assert run_unreadable(trial, BIN / "uv", "--version").stdout.startswith("uv ")


def test_a_small_program_runs_whatever_its_arguments(trial):
    """As sudo and ssh-agent are on some systems."""
    assert run_unreadable(trial, shutil.which("echo"), "pip", "install").stdout == "pip install\n"
