"""A snapshot's name means its builds, on the web page and in every command."""

import json

import pytest
from playwright.sync_api import expect

from keelmirror.wire.writes import Stop
from tests.incident.conftest import new_page, page
from tests.incident.test_page_incident import as_admin
from tests.incident.test_who import fetch
from tests.maven.test_pages import upstream_deploys
from tests.support import maven
from tests.support.authority import write
from tests.support.cluster import eventually
from tests.support.holds import Holds
from tests.support.maven import GROUP, Repository
from tests.support.upstream import advisory

__all__ = ["new_page", "page"]


@pytest.fixture
def deploy(site, name, tmp_path):
    def build(number):
        version = f"1-20240102.030405-{number}"
        site.agent.publish(Repository(tmp_path / str(number)).add(name, version))
        return f"pkg:maven/{GROUP}/{name}@{version}"

    return build


@pytest.fixture
def snapshot(name):
    return f"pkg:maven/{GROUP}/{name}@1-SNAPSHOT"


def press(page, action, state):
    page.click(f"#open-{action}")
    page.keyboard.type("in doubt\n")
    expect(page.locator("#package h2 .pill")).to_have_text(state)
    expect(page.locator(".outcome.good")).to_be_visible()


def test_the_page_holds_and_releases_a_snapshots_builds(site, page, deploy, snapshot):
    builds, holds = [deploy(1), deploy(2)], Holds(site.cluster)
    fetch(site.cluster, "laptop", builds[0])
    as_admin(site.cluster, page, view=f"#target={snapshot}")
    expect(page.locator("#package h2")).to_have_text(f"{snapshot} allowed")
    press(page, "hold", "held")
    expect(page.locator("#reach .headline")).to_have_text("On 1 of 1 mirror")
    expect(page.locator("#who .headline")).to_have_text("1 machine fetched it")
    assert holds.states(*builds, deploy(3)) == ["held", "held", "allowed"]
    expect(page.locator("#package h2 .pill")).to_have_text("partly stopped")
    press(page, "release", "allowed")
    expect(page.locator("#reach .pill").first).to_have_text("release")
    expect(page.locator("#reach .headline")).to_have_text("On 1 of 1 mirror")
    assert holds.states(*builds) == ["allowed"] * 2


def test_the_pages_hold_covers_builds_that_only_upstream_has(site, page, name, snapshot):
    seen = upstream_deploys(site, name, "20240101.000000", 1)
    assert [site.get(it).status for it in (seen, seen.replace(".jar", ".pom"))] == [200, 200]
    unseen = upstream_deploys(site, name, "20240102.000000", 2)
    as_admin(site.cluster, page, view=f"#target={snapshot}")
    press(page, "hold", "held")
    site.becomes(seen, 403)
    assert site.get(unseen).status == 403
    assert Holds(site.cluster).states(snapshot.replace("SNAPSHOT", "20240101.000000-1")) == ["held"]
    press(page, "release", "allowed")
    site.becomes(unseen, 200)
    site.agent.revoke(snapshot)
    assert site.keel("who", snapshot, "--json").json["fetches"]


def test_a_revoked_snapshot_is_known_by_its_name(site, page, deploy, snapshot):
    build = deploy(1)
    site.agent.revoke(snapshot, reason="sends out tokens")
    said = site.keel("review", snapshot).stdout
    assert f"{snapshot}: revoked" in said and build in said and "sends out tokens" in said
    assert "sends out tokens" in site.keel("log", snapshot).stdout
    as_admin(site.cluster, page, view=f"#q={snapshot}")
    expect(page.locator("#results .pill, #package h2 .pill")).to_have_text(["revoked"] * 2)
    reasons = page.locator("#package .reason, #reach .reason")
    expect(reasons).to_have_text(["sends out tokens"] * 2)
    expect(page.locator("#files-title")).to_have_text("1 version, 2 files")


def test_a_projects_hold_counts_the_files_of_all_builds(site, deploy, snapshot):
    deploy(1), deploy(2)
    site.keel("hold", snapshot.partition("@")[0], "--reason", "in doubt")
    assert "4 admitted files" in site.keel("review", snapshot).stdout


def test_an_ended_hold_on_the_name_does_not_get_the_name_revoked(site, name, deploy, snapshot):
    """The page of 0.3.0 held only the name."""
    bad = deploy(1)
    write(site.cluster, Stop("hold", snapshot, "in doubt", even_unknown=True), partial=True)
    site.keel("release", snapshot)
    site.agent.revoke(snapshot)
    assert Holds(site.cluster).states(bad) == ["revoked"]
    fixed = deploy(2).rpartition("@")[2]
    assert site.get(f"{name}/1-SNAPSHOT/{name}-{fixed}.jar").status == 200
    site.keel("who", snapshot)


def test_a_review_that_overrules_one_builds_advisory_succeeds(site, name, snapshot, tmp_path):
    jar = upstream_deploys(site, name, "20240101.000000", 1)
    assert site.get(jar).status == 200
    advise(site, name, tmp_path, versions=["1-20240101.000000-1"])
    site.becomes(jar, 403)
    site.keel("review", "--release", snapshot, "--yes")
    site.becomes(jar, 200)


@pytest.mark.parametrize("stop, state", [("revoke", "revoked"), ("hold", "held")])
def test_a_build_is_known_to_be_stopped_with_its_snapshot(site, page, name, snapshot, stop, state):
    """The catalog has no stop of the build itself: it never saw it, or that hold has ended."""
    jar = upstream_deploys(site, name, "20240101.000000", 1)
    build = snapshot.replace("SNAPSHOT", "20240101.000000-1")
    assert stop == "revoke" or site.get(jar).status == 200
    upstream_deploys(site, name, "20240102.000000", 2)
    site.keel(stop, snapshot, "--yes", "--reason", "sends out tokens")
    if stop == "hold":
        site.keel("release", build)
    site.agent.catch_up()
    assert site.get(jar).status == 403
    said = site.keel("review", build).stdout
    assert f"{build}: {state}" in said and "sends out tokens" in said
    assert "sends out tokens" in site.keel("log", build).stdout
    as_admin(site.cluster, page, view=f"#target={build}")
    expect(page.locator("#package h2")).to_have_text(f"{build} {state}")
    later = snapshot.replace("SNAPSHOT", "20990101.000000-3")
    assert "sends out tokens" not in site.keel("review", later).stdout


def advise(site, name, tmp_path, **scope):
    """By default the record lists the snapshot's own name."""
    scope = scope or {"versions": ["1-SNAPSHOT"]}
    record = advisory(f"MAL-{name}", "Maven", f"{GROUP}:{name}", **scope)
    maven.write(tmp_path / "feed", json.dumps([record])).replace(site.central.folder / "feed.json")


def advised_build(site, name, tmp_path, **scope):
    """An admitted build's jar, and a copy of it that states no name."""
    jar = upstream_deploys(site, name, "20240101.000000", 1)
    assert site.get(jar.replace(".jar", ".pom")).status == 200
    (copy := tmp_path / "renamed.jar").write_bytes(site.get(jar).body)
    site.keel("check", copy)
    advise(site, name, tmp_path, **scope)
    site.becomes(jar, 403)
    eventually(lambda: site.keel("check", copy, code=None).returncode == 3, 120)
    return jar, copy


@pytest.mark.parametrize("named", ["the snapshot", "the build", "the project"])
def test_an_advisory_on_a_snapshots_name_stops_the_bytes_of_its_builds(
    site, name, snapshot, tmp_path, named
):
    _, copy = advised_build(site, name, tmp_path)
    build = snapshot.replace("SNAPSHOT", "20240101.000000-1")
    said = site.keel("review", build).stdout
    assert f"{build}: held" in said and f"advisory MAL-{name}; 2 admitted files" in said
    target = {"the snapshot": snapshot, "the build": build}.get(named, snapshot.partition("@")[0])
    site.keel("review", "--revoke", target, "--yes")
    eventually(lambda: "revoked" in site.keel("check", copy, code=3).output, 120)


@pytest.mark.parametrize("scope", [{}, {"events": [{"introduced": "0"}]}])
def test_a_review_frees_a_build_only_with_its_snapshot(site, name, snapshot, tmp_path, scope):
    """An ended hold has left a build that stands for the earlier ones."""
    upstream_deploys(site, name, "20230101.000000", 1)
    site.keel("hold", snapshot, "--yes", "--reason", "in doubt")
    site.keel("release", snapshot)
    site.agent.catch_up()
    jar, copy = advised_build(site, name, tmp_path, **scope)
    build = snapshot.replace("SNAPSHOT", "20240101.000000-1")
    said = site.keel("review", "--release", build, "--yes").stdout
    assert f"Still stopped:\n  {snapshot}  held" in said
    assert f"{build}: held" in site.keel("review", build).stdout
    assert f"Left out: {snapshot}" in site.keel("review", "--release", build, "--yes").output
    assert "Still stopped" not in site.keel("review", "--release", snapshot, "--yes").stdout
    site.becomes(jar, 200)
    eventually(lambda: site.keel("check", copy, code=None).returncode == 0, 120)
    assert f"{build}: allowed" in site.keel("review", build).stdout


def test_a_review_never_revokes_a_snapshot_that_is_published_here(
    site, name, deploy, snapshot, tmp_path
):
    build, project = deploy(1), snapshot.partition("@")[0]
    jar = f"{name}/1-SNAPSHOT/{name}-{build.rpartition('@')[2]}.jar"
    advise(site, name, tmp_path, events=[{"introduced": "0"}])
    eventually(lambda: f"MAL-{name}" in site.keel("review", project).stdout, 120)
    assert f"MAL-{name}" not in site.keel("review", snapshot, build).stdout
    assert "Nothing to revoke" in site.keel("review", "--revoke", snapshot, "--yes").stdout
    advise(site, name, tmp_path)
    site.becomes(jar, 403)
    for target in snapshot, project:
        result = site.keel("review", "--revoke", target, "--yes", code=None)
        assert result.returncode and "is published here" in result.output
    site.keel("review", "--release", snapshot, "--yes")
    site.becomes(jar, 200)


def test_a_review_spares_a_snapshot_whose_builds_are_all_revoked(
    site, name, deploy, snapshot, tmp_path
):
    """Its next build needs the name."""
    deploy(1)
    site.agent.revoke(snapshot)
    advise(site, name, tmp_path)
    eventually(lambda: f"MAL-{name}" in site.keel("review", snapshot).stdout, 120)
    for target in snapshot, snapshot.partition("@")[0]:
        result = site.keel("review", "--revoke", target, "--yes", code=None)
        assert result.returncode and "is published here" in result.output
    site.keel("review", "--release", snapshot, "--yes")
    fixed = deploy(2).rpartition("@")[2]
    site.becomes(f"{name}/1-SNAPSHOT/{name}-{fixed}.jar", 200)
