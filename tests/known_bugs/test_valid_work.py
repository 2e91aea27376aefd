"""Open bugs in which work fails although nothing is stopped, on a cluster with an upstream."""

import sys
from pathlib import Path

import pytest

from tests.intake.conftest import make_site
from tests.intake.test_ordinary_installs import BY_ADDRESS, machine, outcome, site
from tests.support.known_bugs import expect_fixed
from tests.support.paths import file_server

__all__ = ["machine", "make_site", "site"]


@pytest.mark.known_bug("run-documented-refusals")
@BY_ADDRESS
def test_a_file_on_a_projects_own_release_page_installs(
    machine, tmp_path, installer, build, install
):
    file = build(tmp_path / "downloads", "released")
    with file_server(tmp_path) as page:
        script = f"{install} {page}/downloads/{file.name}"
        has, result = outcome(machine, installer, "released", script)
        expect_fixed(has, result.output)


@pytest.mark.known_bug("run-worker-that-drops-root-is-denied")
def test_a_python_that_drops_root_without_cap_sys_ptrace_opens_a_public_file(machine):
    """As `gunicorn --user` does in Docker. A hidden Python is denied each call that is paused."""
    trial, without = machine("uv").trial, ("setpriv", "--bounding-set=-sys_ptrace")
    trial.plain(*without, "setpriv", "--reuid=65534", "true", cwd="/")  # which needs root
    python = *without, *trial.cluster.program, "run", "--", Path(sys.executable).resolve(), "-c"
    trial.plain(*python, read := "import ctypes, os; ctypes.CDLL('libanl.so.1')")
    result = trial.plain(*python, read.replace("os;", "os; os.setuid(65534);"), code=None)
    expect_fixed(not result.returncode, result.output)
