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
