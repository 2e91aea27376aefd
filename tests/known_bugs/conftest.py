"""Tests of the README's known issues. `make known-bugs` runs them, and `make test` does not."""

import pytest

from tests.support.known_bugs import StillOpen


def pytest_itemcollected(item):
    if marker := item.get_closest_marker("known_bug"):
        (name,) = marker.args
        item.extra_keyword_matches.add(name)  # for `make known-bugs BUG=name`
        # Not strict, since some of the bugs are races.
        item.add_marker(pytest.mark.xfail(reason=name, raises=StillOpen, strict=False))
