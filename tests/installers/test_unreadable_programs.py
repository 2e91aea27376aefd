"""Programs that their user may run but not read, which the kernel hides from the gate."""

import shutil

import pytest

from tests.gate.test_loop import ORDINARY
from tests.installers.test_trigger import compiled
from tests.support.pythons import BIN, Python

pytestmark = pytest.mark.mounts


def run_unreadable(trial, program, *arguments, mode=0o111, **options):
    shutil.copy(program, copy := trial.folder / "tool")
    copy.chmod(mode)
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


HIDES_ITS_PASSWORD = """
#include <stdio.h>
#include <sys/prctl.h>
__asm__(".text; .skip 5 << 20");
int main(int count, char **words) {
    prctl(PR_SET_DUMPABLE, 0);
    words[count - 1][0] = 'x';
    return !fopen("/etc/passwd", "r");
}
"""


def test_a_readable_program_may_hide_itself_and_blank_an_argument(trial):
    program = compiled(trial, "server", HIDES_ITS_PASSWORD)
    run_unreadable(trial, program, "run", "secret", mode=0o755)
