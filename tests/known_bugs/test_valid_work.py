"""Open bugs in which work fails although nothing is stopped, on a cluster with an upstream."""

import sys
from pathlib import Path

import pytest

from tests.intake.conftest import make_site
from tests.support.known_bugs import expect_fixed
from tests.support.nodes import Js
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import Trial, file_server
from tests.support.pythons import BIN, Python

__all__ = ["make_site"]


@pytest.fixture
def site(make_site):
    return make_site(mirrors=1)


@pytest.fixture
def machine(site, tmp_path_factory):
    """Makes one whose installers use the upstream too. Gives its Python, or else its Js."""
    trials = []

    def machine(installer):
        trials.append(trial := Trial(site.cluster, tmp_path_factory.mktemp("machine")))
        if installer == "uv":
            (py := Python(trial, "uv")).use_index(f"{site.upstream.url}/simple")
            return py
        (js := Js(trial, installer)).configure(f"{site.upstream.url}/npm/")
        return js

    yield machine
    for trial in trials:
        trial.stack.close()


def expect_to_install(machine, installer, name, script):
    """As it does on a machine without keel."""

    def has(it):
        return it.has(name) if installer == "uv" else it.versions(name)

    (control := machine(installer)).trial.plain("sh", "-c", script)
    assert has(control)
    result = (it := machine(installer)).trial.run("sh", "-c", script, code=None)
    expect_fixed(has(it), result.output)


@pytest.mark.known_bug("run-documented-refusals")
def test_a_uv_that_a_script_starts_by_its_path_may_have_its_own_cache(site, machine):
    site.upstream.add_python("valid")
    expect_to_install(
        machine, "uv", "valid", f"UV_CACHE_DIR=$PWD/.cache {BIN}/uv pip install valid"
    )


@pytest.mark.known_bug("run-documented-refusals")
@pytest.mark.parametrize(
    ("installer", "build", "install"),
    [("uv", wheel, "uv pip install"), ("npm", npm_tarball, "npm install --allow-remote=all")],
    ids=["wheel", "tarball"],
)
def test_a_file_on_a_projects_own_release_page_installs(
    machine, tmp_path, installer, build, install
):
    file = build(tmp_path / "downloads", "released")
    with file_server(tmp_path) as page:
        expect_to_install(machine, installer, "released", f"{install} {page}/downloads/{file.name}")


@pytest.mark.known_bug("run-documented-refusals")
def test_the_package_latest_installs_from_a_registry_under_the_path_npm(site, machine):
    """See journal/passing-on-what-upstream-said.md."""
    site.upstream.add_npm("latest")
    site.upstream.add_npm("npm", "9.0.0")
    expect_to_install(machine, "npm", "latest", "npm install --fetch-retries=0 latest")


@pytest.mark.known_bug("run-worker-that-drops-root-is-denied")
def test_a_python_that_drops_root_without_cap_sys_ptrace_opens_a_public_file(machine):
    """As `gunicorn --user` does in Docker. A hidden Python is denied each call that is paused."""
    trial, without = machine("uv").trial, ("setpriv", "--bounding-set=-sys_ptrace")
    trial.plain(*without, "setpriv", "--reuid=65534", "true", cwd="/")  # which needs root
    python = *without, *trial.cluster.program, "run", "--", Path(sys.executable).resolve(), "-c"
    trial.plain(*python, read := "import ctypes, os; ctypes.CDLL('libanl.so.1')")
    result = trial.plain(*python, read.replace("os;", "os; os.setuid(65534);"), code=None)
    expect_fixed(not result.returncode, result.output)
