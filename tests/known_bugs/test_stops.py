"""Open bugs of holds and revocations."""

from hashlib import sha256

import pytest

from tests.intake.conftest import make_site, team
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball, wheel
from tests.support.upstream import advisory

__all__ = ["make_site", "team"]


@pytest.mark.known_bug("stop-false-digest-refuses-later-bytes")
def test_a_digest_that_upstream_only_states_does_not_bar_a_later_publish(make_site, tmp_path):
    site, ours = make_site(), wheel(tmp_path, "ours")
    stated = {"sha256": sha256(ours.read_bytes()).hexdigest()}
    site.upstream.add_file("liar", "liar-1.0.tar.gz", b"other bytes", hashes=stated)
    assert site.listing("liar")
    site.cluster.revoke("pkg:pypi/liar@1.0")
    result = site.keel("publish", ours, code=None)
    expect_fixed(result.returncode == 0, result.output)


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


@pytest.mark.known_bug("intake-open-feed-sends-private-name-upstream")
def test_a_feed_without_a_login_gives_no_private_name_away(make_site, tmp_path):
    site = make_site(feed="/feed.json")
    site.cluster.publish(wheel(tmp_path, "secret"))
    site.upstream.advisories = [
        advisory(f"MAL-{it}", "PyPI", it, ["1.0"]) for it in ("secret", "gone")
    ]
    site.upstream.after("/simple/gone/", 3)
    asked = [it for it in [*site.upstream.hits] if "secret" in it]
    expect_fixed(not asked, f"upstream was asked for {asked}")
