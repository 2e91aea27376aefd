"""`keel revoke --all-versions`, and stops of what only an upstream has, or had."""

import pytest

from tests.support.packages import npm_tarball, wheel
from tests.support.upstream import running_upstream


@pytest.fixture
def upstream(tmp_path):
    with running_upstream(tmp_path / "upstream") as running:
        yield running


@pytest.fixture
def site(make_cluster, upstream):
    return make_cluster(mirrors=1, **upstream.options)


def fetch(site, target, code):
    return site.keel("fetch", target, "--to", site.base / "out", code=code)


@pytest.mark.option("revoke --all-versions")
def test_every_version_is_revoked_whether_published_held_or_upstream(site, upstream, tmp_path):
    site.publish(*(wheel(tmp_path, name, version) for name in ("own", "held") for version in "12"))
    site.keel("hold", "pkg:pypi/held", "--reason", "unsure")
    for version in ("1.0.0", "2.0.0"):
        upstream.add_npm("remote", version)
    fetch(site, "pkg:npm/remote@1.0.0", 0)
    projects = "pkg:pypi/own", "pkg:pypi/held", "pkg:npm/remote"

    assert "--all-versions" in site.revoke(*projects, code=2)["message"]
    assert site.revoke(*projects, "--all-versions", "--dry-run")["file_count"] == 6
    fetch(site, "pkg:pypi/own@1", 0)
    assert site.revoke(*projects, "--all-versions")["changed"] == 6

    site.keel("release", "pkg:pypi/held")
    for project in projects:
        for version in ("1.0.0", "2.0.0"):
            assert "revoked" in fetch(site, f"{project}@{version}", 3).stderr
    site.publish(wheel(tmp_path, "own", "3"))
    fetch(site, "pkg:pypi/own@3", 0)
    site.revoke("pkg:pypi/nothing", "--all-versions", code=5)


def test_all_versions_says_so_if_upstream_could_not_name_them(site, upstream):
    upstream.add_npm("remote")
    fetch(site, "pkg:npm/remote@1.0.0", 0)
    site.stop("intake-0")
    said = site.revoke("pkg:npm/remote", "--all-versions", "--timeout", "3", code=6)
    assert said["changed"] == 1 and "not known" in said["reason"]
    fetch(site, "pkg:npm/remote@1.0.0", 3)


def test_a_version_that_upstream_has_pulled_is_revoked_by_name(site, upstream, tmp_path):
    upstream.add_npm("live"), upstream.add_npm("pulled", "1.0.0")
    site.keel("hold", "pkg:npm/live", "--reason", "unsure")
    said = site.revoke("pkg:npm/live@1.0.0", "pkg:npm/pulled@1.0.1", code=5)
    assert (said["package"], said["file_count"]) == ("pkg:npm/pulled@1.0.1", 1)
    assert said["by_name"] == ["pkg:npm/pulled@1.0.1"]
    site.revoke("pkg:npm/pulled@1.0.1", code=5)
    site.keel("release", "pkg:npm/live")

    fetch(site, "pkg:npm/live@1.0.0", 3), fetch(site, "pkg:npm/pulled@1.0.0", 0)
    site.keel("check", npm_tarball(tmp_path, "pulled", "1.0.1"), code=3)
    upstream.add_npm("pulled", "1.0.1")
    assert "revoked" in fetch(site, "pkg:npm/pulled@1.0.1", 3).stderr


def test_all_versions_stops_the_releases_that_the_catalog_lacks(site, upstream):
    upstream.add_npm("remote", "1.0.0")
    shown = site.revoke("pkg:npm/remote", "--all-versions", "--dry-run")
    fetch(site, "pkg:npm/remote@1.0.0", 0)
    site.pause("intake-0")
    upstream.add_npm("remote", "1.0.1")
    said = site.keel("revoke", "pkg:npm/remote", "--all-versions", "--reason", "bad", "--yes")
    site.resume("intake-0")

    assert "held" in fetch(site, "pkg:npm/remote@1.0.1", 3).stderr
    assert "revoked" in fetch(site, "pkg:npm/remote@1.0.0", 3).stderr
    assert shown["also_held"] == ["pkg:npm/remote"] and "held until" in said.stdout
    upstream.add_npm("remote", "1.0.2")
    site.keel("release", "pkg:npm/remote")
    fetch(site, "pkg:npm/remote@1.0.2", 0)
