"""Programs that their user may run but not read, which the kernel hides from the gate."""

import shutil

import pytest

from tests.gate.test_loop import ORDINARY
from tests.gate.test_restarting import compiled as built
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


HIDDEN_READER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
int main(int count, char **words) {
    char line[99];
    for (int at = atoi(words[1]); at--;) fclose(fopen("/etc/passwd", "r"));
    prctl(PR_SET_DUMPABLE, 0);
    FILE *file = fopen(words[2], "r");
    return !(file && fgets(line, sizeof line, file) && puts("it was read"));
}
"""


def hidden_reading(trial, *options):
    """Gives a function that has a hidden process open a file, and the files of a package."""
    py = Python(trial, "uv")
    archive = py.bad_wheel()
    trial.run(*py.install, py.name)
    reader = built(trial.project, HIDDEN_READER, *options)
    run = "setpriv", "--bounding-set=-sys_ptrace", *trial.cluster.program, "run", "--", reader

    def read(path, earlier_opens=0):
        return trial.plain(*run, str(earlier_opens), path, code=None)

    return read, (py.site / py.name / "__init__.py", archive)


@pytest.mark.parametrize("earlier_opens", [0, 20])
def test_a_hidden_process_of_any_program_opens_no_stopped_file(trial, earlier_opens):
    read, files = hidden_reading(trial)
    assert all(read(it, earlier_opens).stdout == "it was read\n" for it in files)
    trial.revoke()
    for result in (read(it, earlier_opens) for it in files):
        assert (result.returncode, result.stdout) == (3, ""), result.output
    assert read("/etc/passwd", earlier_opens).output == "it was read\n"
