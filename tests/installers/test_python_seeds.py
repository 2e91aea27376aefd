"""The wheels that venv, ensurepip and virtualenv bring along."""

import ensurepip
import shutil
import sys
from pathlib import Path

import pytest

from tests.support.cluster import running_cluster
from tests.support.packages import wheel
from tests.support.paths import MAX_AGE, REASON, Trial
from tests.support.tools import POETRY

pytestmark = pytest.mark.xdist_group("seeds")

SETUP = 'eval "$(keel setup --env || echo false)"'
POETRYS = POETRY.resolve().parents[1]  # an environment that has virtualenv
VIRTUALENV = f"{POETRYS}/bin/python -m virtualenv --no-periodic-update"
PYTHON = sys.executable
BARE = f"{PYTHON} -m venv --without-pip env"


def pips():
    embedded = POETRYS.glob("lib/*/site-packages/virtualenv/seed/wheels/embed/pip-*.whl")
    return [*(Path(ensurepip.__file__).parent / "_bundled").glob("pip-*.whl"), *embedded]


def installed(trial):
    return [it.name for it in trial.project.glob("env/lib/*/site-packages/pip-*.dist-info")]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its own, since it revokes the pips that other tests use."""
    folder = tmp_path_factory.mktemp("seeds")
    with running_cluster(folder / "own", mirrors=1, workers=1) as cluster:
        for file in {it.name: it for it in pips()}.values():
            cluster.publish(Path(shutil.copy(file, folder)))
            cluster.revoke(f"pkg:pypi/pip@{file.name.split('-')[1]}", reason=REASON)
        cluster.publish(*(wheel(folder, it, "999.0") for it in ("pip", "setuptools", "wheel")))
        yield cluster


@pytest.fixture
def trial(cluster, tmp_path):
    trial = Trial(cluster, tmp_path)
    with trial.stack:
        yield trial


@pytest.mark.parametrize(
    "line",
    [
        f"{PYTHON} -m venv env",
        f"{BARE}; env/bin/python -m ensurepip",
        f"{VIRTUALENV} env",
    ],
    ids=["venv", "ensurepip", "virtualenv"],
)
def test_a_stopped_seed_fails_the_command_and_is_taken_out(trial, line):
    trial.start_agent()  # which then has fresh metadata
    result = trial.plain("sh", "-ec", f"{SETUP}; {line}; echo went on", code=3)
    assert REASON in result.stderr and "uv venv --seed" in result.stderr
    assert "went on" not in result.stdout and not installed(trial)


def test_an_isolated_python_gets_no_stopped_seed(trial):
    assert REASON in trial.run(PYTHON, "-I", "-m", "venv", "env", code=3).stderr
    assert not installed(trial)


def test_the_way_out_gives_an_allowed_version(trial):
    """`--upgrade-deps` is none, since it has the stopped pip fetch its successor."""
    said = trial.run(PYTHON, "-m", "venv", "--upgrade-deps", "other", code=3).stderr
    assert REASON in said and "uv venv --seed" in said
    trial.run("uv", "venv", "--seed", "env", env={"UV_PYTHON_DOWNLOADS": "never"})
    assert installed(trial) == ["pip-999.0.dist-info"]


def test_an_environment_gets_its_pip_only_with_fresh_metadata(tmp_path):
    with running_cluster(
        tmp_path / "own", mirrors=1, workers=1, signers=1, max_age=MAX_AGE
    ) as cluster:
        trial = Trial(cluster, tmp_path)
        with trial.stack:
            trial.run(*VIRTUALENV.split(), "first")
            trial.go_stale()
            trial.plain("sh", "-ec", f"{SETUP}; {BARE}")
            trial.plain("sh", "-ec", f"{SETUP}; {PYTHON} -m venv env", code=4)
            assert not installed(trial)


def test_a_projects_own_module_named_venv_is_left_alone(trial):
    (trial.project / "venv.py").write_text("class Session:\n    def run(self): print('ran')\n")
    assert trial.run(PYTHON, "-c", "import venv; venv.Session().run()").stdout == "ran\n"


@pytest.mark.parametrize(
    ("text", "call"),
    [
        ("class EnvBuilder:\n    def create(self): print('ran')\n", "EnvBuilder().create()"),
        ("def _bootstrap(*_): print('ran')\ndef bootstrap(): _bootstrap(1, 2, 3)\n", "bootstrap()"),
    ],
)
def test_so_is_one_that_shares_a_name_with_the_standard_librarys(trial, text, call):
    (trial.project / "venv.py").write_text(text)
    assert trial.run(PYTHON, "-c", f"import venv; venv.{call}").stdout == "ran\n"
