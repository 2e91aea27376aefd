"""A module whose path lies below another module's."""

import pytest

from tests.golang.test_go_command import site
from tests.support import golang
from tests.support.golang import HOST

__all__ = ["site"]


@pytest.mark.parametrize("words", ["mod tidy", "get {}", "run {}"])
def test_a_stop_of_the_outer_one_spares_it(site, words):
    outer, inner = site.proxy.add(f"{HOST}/lib"), site.proxy.add(f"{HOST}/lib/inner")
    site.cluster.revoke(outer)
    golang.project(site.project, [], imports=[inner])
    command = inner.replace("@", "/cmd/say@")
    site.go(*words.format(command if "run" in words else inner).split())
    site.go("mod", "tidy")
    assert f"<{HOST}/lib/inner v1.0.0>" in site.go("run", ".")
