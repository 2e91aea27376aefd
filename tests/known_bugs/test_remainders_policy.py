"""Open bugs of the policy on licences."""

import time

import pytest

from tests.policy.test_restores import deny, fetch
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball
from tests.support.paths import Trial


@pytest.mark.known_bug("policy-no-gate-fails-work-beside-installed-package")
def test_without_a_gate_chmod_is_no_install_of_a_package_that_was_denied_later(
    make_cluster, tmp_path
):
    with (trial := Trial(cluster := make_cluster(mirrors=1), tmp_path / "machine", "npm")).stack:
        cluster.publish(npm_tarball(tmp_path, "copyleft", fields={"license": "GPL-3.0-only"}))
        install = "run", "--no-gate", "--", "npm", "install", "--no-audit", "--prefix", "."
        trial.keel(*install, "copyleft")
        deny(cluster, "GPL-3.0-only")
        eventually(lambda: fetch(cluster, "copyleft", code=None).returncode == 3)
        time.sleep(2)
        script = "chmod -R g+w .; node -e 'require(\"copyleft\")'"
        said = trial.keel("run", "--no-gate", "--", "sh", "-ec", script, code=None)
    expect_fixed(not said.returncode, said.output)
