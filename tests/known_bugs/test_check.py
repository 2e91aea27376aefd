"""Open bugs of `keel check`."""

from hashlib import sha256

import pytest

from tests.intake.conftest import site, team
from tests.intake.test_check_origins import checked, install
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball

__all__ = ["site", "team"]


@pytest.mark.known_bug("check-skips-unlisted-of-default-registry")
def test_revoked_bytes_from_a_default_registry_that_is_no_upstream_do_not_pass(
    site, team, tmp_path
):
    team.add_npm("unlisted", data=(data := npm_tarball(tmp_path, "unlisted").read_bytes()))
    lockfile = install(tmp_path, team, {"unlisted": "1.0.0"}, "pnpm") / "pnpm-lock.yaml"
    site.cluster.revoke(f"sha256:{sha256(data).hexdigest()}")
    said = checked(site, tmp_path, lockfile, None)
    assert any("pkg:npm/unlisted@1.0.0" in it["cause"] for it in said["skipped"] + said["unread"])
    expect_fixed(not said["ok"], str(said))
