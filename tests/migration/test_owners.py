"""Holds that the released intake placed stay intake's, and people's stay people's."""

import pytest

from tests.migration import history
from tests.migration.history import ADVISORIES, INTAKES, file_of
from tests.migration.upgrading import WITHOUT_MIRRORS, answer, assert_states, on_replica
from tests.support import packages
from tests.support.cluster import eventually

SHARED = "both", "shadowed", "seconded", "runbook", "first", "cited"  # a person holds them too


@pytest.fixture
def site(request, make_old, tmp_path):
    """Upgraded, or restored from an old backup, with a feed that has been unreachable since."""
    way = getattr(request, "param", "in place")
    site = make_old(intake=True)
    history.make_intakes_history(site)
    site.upstream.twists["/feed.json"] = lambda said: said._replace(status=503)
    on_replica(site.old, "backup", tmp_path / "backup")
    if way == "backup alone":
        site.old.down()
        site.new.wipe("authority-0", "mirror-0", "mirror-1")
        on_replica(site.new, "restore", tmp_path / "backup", *WITHOUT_MIRRORS)
        site.new.up()
    else:
        site.upgrade()
    if way == "backup and upgraded mirrors":
        site.new.wipe("authority-0")
        on_replica(site.new, "restore", tmp_path / "backup")
        site.new.up()
    site.settle()
    return site


every_way = pytest.mark.parametrize(
    "site", ["in place", "backup alone", "backup and upgraded mirrors"], indirect=True
)


def withdraw(site, *names):
    site.upstream.advisories = [
        it | {"withdrawn": "2026-01-01T00:00:00Z", "modified": "2026-01-01T00:00:00Z"}
        if it["id"].removeprefix("MAL-") in names
        else it
        for it in ADVISORIES
    ]
    site.upstream.twists.clear()
    site.tell(site.upstream.advisories)


def allowed(*names):
    return {f"pkg:{name}": "allowed" for name in names}


@every_way
def test_releasing_a_project_ends_peoples_holds_and_none_of_intakes(site):
    projects = {target.partition("@")[0] for target in INTAKES}
    site.new.keel("release", *projects, code=None)
    peoples = allowed("npm/runbook@2.0.0", "npm/first@2.0.0")
    assert_states(site.new, INTAKES | peoples)

    withdraw(site, *SHARED)
    theirs = allowed(*(f"npm/{it}@1.0.0" for it in SHARED))
    assert_states(site.new, theirs | allowed("npm/both@2.0.0"))


@every_way
def test_a_withdrawn_advisory_ends_its_own_holds_and_no_others(site):
    withdraw(site)
    assert_states(site.new, INTAKES)  # reading the same feed again overrules nobody

    withdraw(site, "named", "doubted", "twice", "open", "ranged", *SHARED)
    freed = allowed("npm/doubted@1.0.0", "npm/open@1.0.0", "pypi/ranged@1.5", "npm/both@2.0.0")
    assert_states(site.new, INTAKES | freed)
    assert answer(site.new, "pkg:npm/twice@1.0.0").reason.startswith("MAL-again")
    assert answer(site.new, "pkg:npm/both@1.0.0").reason == "ours on top"
    site.upstream.add_npm("shadowed", "2.0.0")
    assert answer(site.new, "pkg:npm/shadowed@2.0.0").reason == "ours on top"


@every_way
def test_ranges_hold_later_versions_without_the_feed_or_intakes_folder(site):
    def assert_ranges_hold(number):
        for name in ("ranged", "unasked"):
            site.upstream.add_python(name, f"1.7.{number}")
            site.upstream.add_python(name, f"2.{number}")
        for name in ("open", "overruled"):
            site.upstream.add_npm(name, f"3.{number}.0")
        inside = f"pypi/ranged@1.7.{number}", f"pypi/unasked@1.7.{number}", f"npm/open@3.{number}.0"
        outside = f"pypi/ranged@2.{number}", f"pypi/unasked@2.{number}"
        expected = {f"pkg:{it}": "held" for it in inside} | allowed(*outside, "pypi/ranged@1.6")
        assert_states(site.new, expected | allowed(f"npm/overruled@3.{number}.0"))

    assert_ranges_hold(1)
    site.new.wipe("intake-0")
    site.new.start("intake-0")
    assert_ranges_hold(2)


def test_what_upstream_had_removed_is_freed_when_it_returns(site):
    site.upstream.add_python("pulled", "2.0")
    eventually(lambda: answer(site.new, "pkg:pypi/pulled@2.0").state == "allowed")
    sdist = file_of("pulled", "4.0", ".tar.gz")
    assert_states(site.new, {sdist: "held", "pkg:pypi/pulled@3.0": "allowed"})
    site.upstream.add_python("pulled", "4.0", build=packages.sdist)
    eventually(lambda: answer(site.new, sdist).state == "allowed")
