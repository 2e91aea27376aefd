"""Open bugs of packages whose origin is unknown."""

from hashlib import sha256

import pytest

from tests.install.test_what_stays import it, site, unpack, with_environment
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel

__all__ = ["it", "site"]


@pytest.mark.known_bug("install-unlisted-pip-is-judged-by-name")
def test_an_install_finds_a_pip_that_is_revoked_by_its_digest(site, it):
    with_environment(it)
    unpack(archive := wheel(it.dist, "pip", "90.0"), it.site)
    site.cluster.revoke(f"sha256:{sha256(archive.read_bytes()).hexdigest()}")
    said = it.keel("install", code=None)
    expect_fixed(said.returncode != 0 or not (it.site / "pip").exists(), said.output)
