"""Fixtures for all the tests."""

import os
import random
import shutil
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path

import pytest

from tests.options.marker import marked, requiring
from tests.support.cluster import running_cluster
from tests.support.liar import lying_mirror
from tests.support.packages import npm_tarball
from tests.support.public_cas import replace_public_cas
from tests.support.scheduling import ByFile, FileTimes


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """One for each usable core, and at least 4: many tests mostly wait for a beat to expire."""
    if "PYTEST_XDIST_AUTO_NUM_WORKERS" in os.environ:
        return None
    cores = len(os.sched_getaffinity(0))
    with suppress(OSError, ValueError):  # a container's quota, if it has one
        quota, period = map(int, Path("/sys/fs/cgroup/cpu.max").read_text().split())
        cores = min(cores, quota // period)
    return max(cores, 4)


def pytest_configure(config):
    config.addinivalue_line("markers", "control: shows a leak without keel; `make matrix` runs it")
    config.pluginmanager.register(FileTimes())


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    return ByFile(config, log) if config.getoption("dist") == "loadgroup" else None


def pytest_addoption(parser):
    parser.addoption("--known-bugs", action="store_true", help="run only the open bugs' tests")
    parser.addoption("--controls", action="store_true", help="also run the matrix's controls")
    parser.addoption("--save-durations", action="store_true", help="renew tests/durations.json")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    wanted = config.getoption("--known-bugs")
    items[:] = [item for item in items if bool(item.get_closest_marker("known_bug")) == wanted]
    if not config.getoption("--controls"):
        items[:] = [item for item in items if not item.get_closest_marker("control")]
    for item in items:
        if "small_disk" in item.fixturenames:
            item.add_marker("mounts")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    """What a test's fixtures run does not count as its use of an option."""
    with requiring(usages) if (usages := marked(item)) else nullcontext():
        return (yield)


@pytest.fixture(scope="session", autouse=True)
def _own_options():
    """Some tests start another pytest, which would erase a --basetemp given in this variable."""
    os.environ.pop("PYTEST_ADDOPTS", None)


@pytest.fixture(scope="session", autouse=True)
def _own_cas():
    replace_public_cas()


@pytest.fixture
def make_cluster(request, tmp_path_factory):
    """Starts clusters, given the options of `keel up`, and stops them after the test."""
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(_cluster(request, tmp_path_factory, **options))


@contextmanager
def _cluster(request, tmp_path_factory, **options):
    """Its folder is kept only if a test has failed meanwhile: they would add up to 20 GB."""
    failures, base = request.session.testsfailed, tmp_path_factory.mktemp("keel")
    with running_cluster(base, **options) as cluster:
        yield cluster
    if request.session.testsfailed == failures:
        shutil.rmtree(base, ignore_errors=True)


@pytest.fixture
def cluster(make_cluster):
    """One replica and two mirrors, for this test alone."""
    return make_cluster()


@pytest.fixture(scope="module")
def shared_cluster(request, tmp_path_factory):
    """The same for a whole module, whose tests use names of their own and cause no faults."""
    with _cluster(request, tmp_path_factory) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def published(shared_cluster, tmp_path_factory):
    """The files of `fetching.TARGETS`, by name."""
    folder = tmp_path_factory.mktemp("packages")
    noise = random.Random(1).randbytes(2_500_000)
    paths = [
        npm_tarball(folder, "small", "1.0.0"),
        npm_tarball(folder, "small", "1.1.0"),
        npm_tarball(folder, "large", "1.0.0", files={"noise": noise}),
    ]
    shared_cluster.publish(folder)
    return {path.name: path.read_bytes() for path in paths}


@pytest.fixture
def liar(shared_cluster):
    with lying_mirror(shared_cluster) as liar:
        yield liar
