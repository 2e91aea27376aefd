import os
from contextlib import ExitStack
from functools import partial

import pytest

from tests.migration.upgrading import old_cluster
from tests.support.released import RELEASE_0_4_0, RELEASE_0_5_0, released_keel


@pytest.fixture(scope="session")
def releases(tmp_path_factory):
    """A folder that all the workers of this run share."""
    base = tmp_path_factory.getbasetemp()
    return base.parent if "PYTEST_XDIST_WORKER" in os.environ else base


@pytest.fixture(scope="session")
def released(releases):
    return released_keel(releases)


@pytest.fixture(scope="session")
def previous(releases):
    """The only release that can run beside this one."""
    return released_keel(releases, RELEASE_0_5_0)


@pytest.fixture
def make_with(tmp_path_factory):
    """Starts clusters of another keel, given `intake` and the options of `keel up`."""
    with ExitStack() as stack:
        yield lambda program, **options: stack.enter_context(
            old_cluster(tmp_path_factory, program, **options)
        )


@pytest.fixture
def make_previous(make_with, previous):
    return partial(make_with, previous)


@pytest.fixture
def make_0_4_0(make_with, releases):
    return partial(make_with, released_keel(releases, RELEASE_0_4_0))


@pytest.fixture
def make_old(make_with, released):
    return partial(make_with, released)
