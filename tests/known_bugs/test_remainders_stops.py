"""Open bugs of revoking lists of targets, and of the policy on licences."""

import os
import time
from contextlib import ExitStack, closing

import pytest

from tests.faults.conftest import small_disk
from tests.faults.test_disks import move_to
from tests.policy.test_restores import deny, fetch
from tests.support.authority import publish, upload
from tests.support.cluster import eventually
from tests.support.faults import SmallDisk
from tests.support.known_bugs import expect_fixed
from tests.support.packages import npm_tarball
from tests.support.paths import Trial

__all__ = ["small_disk"]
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


@pytest.mark.known_bug("authority-large-revocation-rejected-with-ample-room")
@pytest.mark.mounts
def test_a_long_list_is_revoked_if_the_disk_has_room_for_it(make_cluster, small_disk, tmp_path):
    """As many digests are saved with the same reason, if no file has one of them."""
    cluster = make_cluster(mirrors=1)
    cluster.wipe("mirror-0")
    cluster.cut_power("authority-0")
    move_to(cluster, "authority-0", small_disk)
    cluster.start("mirror-0")
    cluster.publish(npm_tarball(tmp_path, "lib"))

    def revoke(*more, code):
        targets = [*more, *(f"sha256:{os.urandom(32).hex()}" for _ in range(5000))]
        (listed := tmp_path / "list").write_text("\n".join(targets))
        words = "--from", listed, "--reason", "It steals credentials. " * 17, "--timeout", 120
        return cluster.keel("revoke", *words, "--yes", code=code)

    if (said := revoke("pkg:npm/lib@1.0.0", code=None)).returncode:
        assert "room" in said.stderr
        revoke(code=0)
    expect_fixed(not said.returncode, said.output)


@pytest.mark.known_bug("authority-long-list-skips-the-check-for-room")
@pytest.mark.mounts
def test_a_long_list_on_a_full_disk_leaves_room_for_a_small_revocation(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.wipe("mirror-0")
    cluster.cut_power("authority-0")
    with ExitStack() as stack:

        def larger_disk(folder):
            return stack.enter_context(closing(SmallDisk(folder, 100)))

        disk = move_to(cluster, "authority-0", larger_disk)
        cluster.start("mirror-0")
        items = [upload(f"p{at}", size=8) for at in range(7800)]
        for at in range(0, len(items), 1950):
            publish(cluster, items[at : at + 1950])
        lines = (
            f"pkg:pypi/p{at}@1.0?file_name={it.entry.filename}" for at, it in enumerate(items) if at
        )
        (listed := tmp_path / "list").write_text("\n".join(lines))
        words = "revoke", "--yes", "--timeout", 10, "--reason", "It steals credentials. " * 7
        with disk.full():
            eventually(lambda: not cluster.keel(*words, "pkg:pypi/p1@1.0", code=None).returncode)
            first = cluster.keel(*words, "--from", listed, code=None)
            said = cluster.keel(*words, "pkg:pypi/p0@1.0", code=None)
    expect_fixed(not said.returncode, first.output + said.output)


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
