"""The self-contained client is built once for all the tests of this folder."""

import sys
from pathlib import Path

import pytest

from tests.support.cluster import run


@pytest.fixture(scope="session")
def archive(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dist")
    run([sys.executable, "-m", "bundle.build", folder], cwd=Path(__file__).parents[2], timeout=550)
    return next(folder.iterdir())
