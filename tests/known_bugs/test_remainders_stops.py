"""Open bugs of revoking lists of targets, and of the policy on licences."""

import time

import pytest

from tests.policy.test_restores import deny, fetch
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball
from tests.support.paths import Trial

VERSIONS = ["1.0.1", "1.0.2", "1.0.3", "2.0.0"]


def expect_just_those_or_a_refusal(cluster, versions, meant):
    cluster.publish(*(npm_tarball(cluster.base / "dist", "lib", it) for it in VERSIONS))
    (listed := cluster.base / "list.csv").write_text(f'Package,Version\nlib,"{versions}"\n')
    words = "--from", listed, "--ecosystem", "npm", "--reason", "malware", "--yes", "--wait"
    said = cluster.keel("revoke", *words, code=None)
    stopped = [
        it
        for it in VERSIONS
        if cluster.keel("fetch", f"pkg:npm/lib@{it}", "--to", "out", code=None).returncode == 3
    ]
    expect_fixed(stopped == ([] if said.returncode else meant), f"{stopped}: {said.output}")


@pytest.mark.known_bug("stop-list-in-parentheses-revokes-the-wrong-versions")
def test_two_versions_in_parentheses_are_not_taken_for_those_between_them(make_cluster):
    expect_just_those_or_a_refusal(make_cluster(mirrors=1), "(1.0.1, 2.0.0)", ["1.0.1", "2.0.0"])


@pytest.mark.known_bug("stop-dashed-range-is-one-version")
def test_a_range_with_a_dash_is_not_taken_for_one_prerelease(make_cluster):
    expect_just_those_or_a_refusal(make_cluster(mirrors=1), "1.0.1-1.0.3 || 2.0.0", VERSIONS)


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
