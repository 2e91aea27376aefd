"""Installs under `keel run` on a machine whose installers use the upstream too."""

import pytest

from tests.support.nodes import Js
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import Trial, file_server
from tests.support.pythons import BIN, Python

BY_ADDRESS = pytest.mark.parametrize(
    ("installer", "build", "install"),
    [("uv", wheel, "uv pip install"), ("npm", npm_tarball, "npm install --allow-remote=all")],
    ids=["wheel", "tarball"],
)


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


def outcome(machine, installer, name, script):
    """Whether it installs, as it does on a machine without keel, and the result."""

    def has(it):
        return bool(it.has(name) if installer == "uv" else it.versions(name))

    (control := machine(installer)).trial.plain("sh", "-c", script)
    assert has(control)
    result = (it := machine(installer)).trial.run("sh", "-c", script, code=None)
    return has(it), result


def test_a_uv_that_a_script_starts_by_its_path_may_have_its_own_cache(site, machine):
    site.upstream.add_python("valid")
    script = f"UV_CACHE_DIR=$PWD/.cache {BIN}/uv pip install valid"
    has, result = outcome(machine, "uv", "valid", script)
    assert has, result.output


def test_the_package_latest_installs_from_a_registry_under_the_path_npm(site, machine):
    """See journal/passing-on-what-upstream-said.md."""
    site.upstream.add_npm("latest")
    site.upstream.add_npm("npm", "9.0.0")
    has, result = outcome(machine, "npm", "latest", "npm install --fetch-retries=0 latest")
    assert has, result.output


@BY_ADDRESS
def test_a_file_on_a_release_page_is_refused_with_a_way_out(
    site, machine, tmp_path, installer, build, install
):
    file = build(tmp_path / "downloads", "released")
    with file_server(tmp_path) as page:
        script = f"{install} {page}/downloads/{file.name}"
        has, result = outcome(machine, installer, "released", script)
        assert not has and result.returncode and "keel publish" in result.stderr, result.output
    site.cluster.publish(file)
    (it := machine(installer)).trial.run(*install.split(), "released")
    assert it.has("released") if installer == "uv" else it.versions("released")
