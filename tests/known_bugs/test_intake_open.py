"""Open bugs of upstreams and private names."""

import pytest

from tests.intake.conftest import make_site
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball
from tests.support.tools import js_path
from tests.support.upstream import Said

__all__ = ["make_site"]


@pytest.mark.known_bug("check-sends-private-names-upstream")
def test_the_name_of_a_private_tarball_does_not_reach_npm(make_site, tmp_path):
    site, project = make_site(), tmp_path / "project"
    site.upstream.twists["/npm/-/all"] = lambda _: Said(404)
    archive = npm_tarball(project, "secret")
    (project / "package.json").write_text("{}")
    env = {"PATH": js_path(tmp_path / "js"), "HOME": str(tmp_path)}
    site.keel("run", "--", "npm", "install", archive, cwd=project, env=env, code=5)
    asked = [it for it in site.upstream.hits if "secret" in it]
    expect_fixed(not asked, f"upstream was asked for {asked}")
