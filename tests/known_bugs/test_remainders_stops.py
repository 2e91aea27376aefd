"""Open bugs of revoking lists of targets, and of the policy on licences."""

import time

import pytest

from tests.policy.test_restores import deny, fetch
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball
from tests.support.paths import Trial


@pytest.mark.known_bug("policy-choice-beside-denied-licence-passes")
def test_a_denied_licence_counts_beside_a_choice_of_others(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    plain = "GPLv2+ and (MIT or BSD)"
    for name, text in (("plain", plain), ("longer", f"{plain} and Public Domain")):
        cluster.publish(npm_tarball(tmp_path, name, fields={"license": text}))
    deny(cluster, "GPL-2.0-only", "GPL-3.0-only")
    eventually(lambda: fetch(cluster, "plain", code=None).returncode == 3)
    said = fetch(cluster, "longer", code=None)
    expect_fixed(said.returncode == 3, said.output)


@pytest.mark.known_bug("policy-refuses-javas-dual-licence")
def test_cddl_plus_gpl_is_a_choice(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    gpl = "GPLv2 with classpath exception"
    for name, text in (("alone", gpl), ("dual", f"CDDL + {gpl}")):
        (pom := tmp_path / f"{name}-1.0.pom").write_text(
            "<project><modelVersion>4.0.0</modelVersion><groupId>example</groupId>"
            f"<artifactId>{name}</artifactId><version>1.0</version><packaging>pom</packaging>"
            f"<licenses><license><name>{text}</name></license></licenses></project>"
        )
        cluster.publish(pom)
    deny(cluster, "GPL-2.0-only")

    def fetch_pom(name):
        return cluster.keel("fetch", f"pkg:maven/example/{name}@1.0", "--to", "out", code=None)

    eventually(lambda: fetch_pom("alone").returncode == 3)
    said = fetch_pom("dual")
    expect_fixed(not said.returncode, said.output)


@pytest.mark.known_bug("policy-no-gate-fails-work-beside-installed-package")
def test_without_a_gate_a_package_installs_beside_one_that_was_denied_later(make_cluster, tmp_path):
    with (trial := Trial(cluster := make_cluster(mirrors=1), tmp_path / "machine", "npm")).stack:
        for name, text in (("copyleft", "GPL-3.0-only"), ("other", "MIT")):
            cluster.publish(npm_tarball(tmp_path, name, fields={"license": text}))
        install = "run", "--no-gate", "--", "npm", "install", "--no-audit", "--prefix", "."
        trial.keel(*install, "copyleft")
        deny(cluster, "GPL-3.0-only")
        eventually(lambda: fetch(cluster, "copyleft", code=None).returncode == 3)
        time.sleep(2)
        said = trial.keel(*install, "other", code=None)
    expect_fixed(not said.returncode, said.output)
