"""Open bugs of `keel install` and `keel check`."""

import pytest

from tests.install.test_what_stays import it, site, with_environment
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel
from tests.support.pythons import sha256

__all__ = ["it", "site"]


@pytest.mark.known_bug("check-passes-linked-namesake-wheel")
def test_a_revoked_wheel_from_a_folder_of_links_does_not_pass_for_the_listed_one(site, it):
    with_environment(it)
    it.publish(wheel(it.dist, it.name))
    (links := it.folder / "links").mkdir()
    bad = wheel(links, it.name, files={"payload.py": ""})
    it.plain("uv", "pip", "install", "--no-index", "--find-links", links, it.name)
    site.cluster.revoke(f"sha256:{sha256(bad)}")
    bad.unlink()
    result = it.keel("check", ".", code=None)
    expect_fixed(result.returncode != 0, result.output)
