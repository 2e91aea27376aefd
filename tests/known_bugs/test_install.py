"""Open bugs of `keel install` and `keel check`."""

import tarfile

import pytest

from tests.install.test_what_stays import it, site
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball, wheel
from tests.support.pythons import sha256

__all__ = ["it", "site"]


@pytest.mark.known_bug("install-refusal-by-pip-exits-1")
def test_a_revoked_version_that_pip_needs_after_trying_another_gives_exit_3(it):
    it.publish(wheel(it.dist, it.name, "0.9"), wheel(it.dist, it.name, "1.0.0"))
    it.publish(wheel(it.dist, f"{it.name}top", dependencies=[f"{it.name}==1.0.0"]))
    it.revoke()
    it.require(it.name, f"{it.name}top")
    result = it.keel("install", code=None)
    assert result.returncode and it.victim in result.stderr
    expect_fixed(result.returncode == 3, result.output)


@pytest.mark.known_bug("check-passes-unrecorded-node-modules")
def test_revoked_bytes_in_a_tree_without_hashes_are_not_called_clean(site, it):
    site.upstream.add_npm(it.name, data=(tarball := npm_tarball(it.dist, it.name)).read_bytes())
    with tarfile.open(tarball) as archive:
        archive.extractall(modules := it.project / "node_modules", filter="data")
    (modules / "package").rename(modules / it.name)
    site.cluster.revoke(f"sha256:{sha256(tarball)}")
    result = it.keel("check", modules, code=None)
    expect_fixed(result.returncode != 0, result.output)
