"""Open bugs of programs that no shim starts: below `keel run`, and in a `keel setup` shell."""

import pytest

from tests.installers.conftest import trial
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
    compiled(trial, "sanitized", WITH_OWN_DEFAULTS, "-fsanitize=address")
    in_shell(trial, "KEEL_TRIGGER= LD_PRELOAD= setarch -R ./sanitized")
    result = in_shell(trial, "setarch -R ./sanitized", code=None)
    expect_fixed(result.returncode == 0, result.output)


@pytest.mark.known_bug("run-setup-shell-refuses-pip-as-library")
def test_an_isolated_python_that_imports_pip_installs_a_valid_wheel(trial):
    py = Python(trial, "pip")
    words = ["install", "--no-index", str(py.bad_wheel())]
    py.write("job.py", f"import pip, sys; sys.exit(pip.main({words}))")
    result = in_shell(trial, f"{py.python} -I job.py", code=None)
    expect_fixed(py.has(), result.output)


@pytest.mark.known_bug("run-installer-past-proxy-is-refused")
def test_an_installer_with_a_cleared_environment_installs_a_valid_package(trial):
    py = Python(trial, "uv")
    py.bad_wheel()
    words = "pip", "install", "--python", py.python, "--index-url", py.index(), py.name
    result = trial.run("env", "-i", f"HOME={trial.user}", BIN / "uv", *words, code=None)
    expect_fixed(py.has(), result.output)
