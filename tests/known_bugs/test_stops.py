"""Open bugs of holds and revocations."""

import pytest

from tests.intake.conftest import make_site, team
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball
from tests.support.upstream import advisory

__all__ = ["make_site", "team"]


@pytest.mark.known_bug("stop-unhashed-original-spares-copy")
def test_an_advisory_reaches_the_copy_of_a_file_that_upstream_has_deleted(make_site, tmp_path):
    site, data = make_site(feed="/feed.json"), npm_tarball(tmp_path, "copy").read_bytes()
    for name in ("copy", "bad"):
        site.upstream.add_npm(name, data=data)
    del site.upstream.npm["bad"]
    site.upstream.advisories = [advisory("MAL-1", "npm", "bad", events=[{"introduced": "0"}])]
    site.upstream.after("/feed.json", 10)
    state = site.state("pkg:npm/copy@1.0.0")
    expect_fixed(state == "held", f"the copy is {state}")


@pytest.mark.known_bug("check-admits-what-it-compares")
def test_a_check_leaves_a_name_free_to_be_published(make_site, tmp_path):
    site = make_site()
    site.upstream.add_npm("ours")
    (installed := tmp_path / "node_modules/ours").mkdir(parents=True)
    (installed / "package.json").write_text('{"name": "ours", "version": "1.0.0", "own": true}')
    site.keel("check", installed.parent, code=1)
    said = site.keel("publish", npm_tarball(tmp_path, "ours", "2.0.0"), code=None)
    expect_fixed(said.returncode == 0, said.output)
