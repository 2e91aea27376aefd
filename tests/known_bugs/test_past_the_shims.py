"""Open bugs of programs that no shim starts: below `keel run`, and under `--no-gate`."""

import pytest

from tests.installers.conftest import trial
from tests.installers.test_lost_variables import IN_SANDBOX
from tests.installers.test_trigger import compiled, in_shell
from tests.support.known_bugs import expect_fixed
from tests.support.pythons import BIN, Python

__all__ = ["trial"]

WITH_OWN_DEFAULTS = """
const char *__asan_default_options(void) { return "detect_leaks=0"; }
int main(void) { return 0; }
"""


@pytest.mark.known_bug("run-setup-shell-preload-disturbs-programs")
def test_a_sanitized_program_with_defaults_of_its_own_starts(trial):
    trial.env["SETUP_OPTION"] = "--no-gate"
    compiled(trial, "sanitized", WITH_OWN_DEFAULTS, "-fsanitize=address")
    in_shell(trial, "KEEL_TRIGGER= LD_PRELOAD= setarch -R ./sanitized")
    result = in_shell(trial, "setarch -R ./sanitized", code=None)
    expect_fixed(result.returncode == 0, result.output)


@pytest.mark.known_bug("run-setup-shell-refuses-pip-as-library")
def test_a_uv_that_loads_no_library_installs_a_valid_wheel(trial):
    trial.env["SETUP_OPTION"] = "--no-gate"
    py = Python(trial, "uv")
    line = f"LD_PRELOAD= {BIN}/uv pip install --no-index {py.bad_wheel()}"
    result = in_shell(trial, line, code=None)
    expect_fixed(py.has(), result.output)


@pytest.mark.known_bug("run-installer-past-proxy-is-refused")
def test_a_sandboxed_installer_with_a_cleared_environment_installs_a_valid_package(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    words = "pip", "install", "--python", py.python, "--index-url", py.index(), py.name
    result = trial.run(*IN_SANDBOX, f"HOME={trial.user}", BIN / "uv", *words, code=None)
    expect_fixed(py.has(), result.output)
