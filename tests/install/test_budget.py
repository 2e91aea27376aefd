"""The disk budget holds soon after installs, with an agent or without."""

import random
import sys

import pytest

from keelmirror.agent.caches.pruning import units_of
from tests.support.cluster import eventually
from tests.support.installing import installed, keel_install, lock
from tests.support.packages import npm_tarball, wheel

MB = 1 << 20


@pytest.fixture
def budget(shared_cluster, tmp_path):
    """The variables of a machine that has 5 MiB for its caches."""
    text = shared_cluster.deployment.client_file.read_text()
    (tmp_path / "small.toml").write_text(f"cache-bytes = {5 * MB}\n{text}")
    return {"KEEL_CONFIG": str(tmp_path / "small.toml")}


def project(cluster, tmp_path, name, size):
    tarball = npm_tarball(tmp_path, name, files={"noise": random.Random(name).randbytes(size)})
    cluster.publish(tarball)
    return lock(tmp_path / name, tarball)


def used(home):
    return sum(unit.size for unit in units_of(home))


def test_an_install_without_an_agent_prunes_only_when_it_must(shared_cluster, tmp_path, budget):
    home = tmp_path / "home"
    small = project(shared_cluster, tmp_path, "budget-small", 1000)
    keel_install(shared_cluster, small, "--no-agent", env=budget)
    assert not (home / "others-bytes").exists(), "nothing has been measured"
    for number in range(4):
        large = project(shared_cluster, tmp_path, f"budget-{number}", 2 * MB)
        keel_install(shared_cluster, large, "--no-agent", env=budget)
        assert installed(large) and 0 < used(home) <= 5 * MB


def test_the_agent_prunes_soon_after_each_command_that_fetched(shared_cluster, tmp_path, budget):
    """Its timer can account for one of the three at most."""
    home = tmp_path / "home"
    for number in range(2):
        name = f"budget-wheel-{number}"
        noise = random.Random(name).randbytes(6 * MB)
        shared_cluster.publish(wheel(tmp_path, name, files={"noise": noise}))
        words = (
            "run",
            "--",
            sys.executable,
            "-m",
            "pip",
            "install",
            "--target",
            tmp_path / name,
            name,
        )
        shared_cluster.keel(*words, home=home, env=budget)
        eventually(lambda: used(home) <= 5 * MB, seconds=100)
    keel_install(shared_cluster, project(shared_cluster, tmp_path, "budget-a", 6 * MB), env=budget)
    eventually(lambda: used(home) <= 5 * MB, seconds=100)
