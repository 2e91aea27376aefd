import time

import pytest

from keelmirror.intake import backfill
from tests.support import packages
from tests.support.cluster import eventually
from tests.support.upstream import Said, as_json

ONE, TWO = "pkg:pypi/lib@1.0", "pkg:pypi/lib@2.0"
WHEEL = "lib-2.0-py3-none-any.whl"


@pytest.fixture
def site(make_site):
    """With two versions of `lib` admitted."""
    site = make_site()
    site.upstream.add_python("lib", "1.0")
    site.upstream.add_python("lib", "2.0")
    site.saves_mark(backfill._mark(b"").feed)  # so that it is in no version that a test counts
    site.fetch(ONE, TWO)
    return site


def test_listings_follow_new_releases_yanks_tags_and_deprecations(site):
    upstream = site.upstream
    document = upstream.add_npm("lib")
    assert len(site.listing("lib")) == 2 and site.agent.get("/npm/lib").status == 200
    upstream.add_python("lib", "3.0")
    upstream.pypi["lib"][WHEEL]["yanked"] = True
    document["deprecated"] = "old"
    upstream.add_npm("lib", "0.9.0")
    eventually(lambda: len(site.listing("lib")) == 3 and site.listing("lib")[WHEEL].get("yanked"))
    eventually(lambda: site.agent.get("/npm/lib").json["dist-tags"] == {"latest": "0.9.0"})
    assert site.agent.get("/npm/lib/1.0.0").json["deprecated"] == "old"
    upstream.pypi["lib"][WHEEL]["yanked"] = False
    eventually(lambda: site.listing("lib")[WHEEL]["yanked"] is False)


def test_a_removed_release_is_held_until_it_returns_or_a_person_releases_it(site):
    file = site.upstream.pypi["lib"].pop(WHEEL)
    site.becomes(TWO, "held")
    assert site.state(ONE) == "allowed"
    site.warns(f"{TWO} is held: removed upstream")
    site.upstream.pypi["lib"][WHEEL] = file
    site.becomes(TWO, "allowed")

    del site.upstream.pypi["lib"][WHEEL]
    site.becomes(TWO, "held")
    site.keel("review", "--release", "--yes", TWO)
    site.cluster.wipe("intake-0")
    site.cluster.start("intake-0")
    site.upstream.after("/simple/lib/", 4)
    assert site.state(TWO) == "allowed"


def test_one_removed_file_is_held_alone(site):
    source = site.upstream.add_python("lib", "2.0", build=packages.sdist)["filename"]
    site.fetch(f"{TWO}?file_name={source}")
    del site.upstream.pypi["lib"][source]
    site.becomes(f"{TWO}?file_name={source}", "held")
    assert site.state(f"{TWO}?file_name={WHEEL}") == "allowed"


@pytest.mark.parametrize("way", ["deleted", "quarantined"])
def test_a_project_that_pypi_takes_down_is_held(site, way):
    emptied = as_json({"files": [], "project-status": {"status": "quarantined"}})
    site.upstream.twists["/simple/lib/"] = lambda said: Said(404) if way == "deleted" else emptied
    site.becomes(ONE, "held")
    assert site.state(TWO) == "held"


def test_a_package_that_npm_takes_down_is_held(site):
    upstream = site.upstream
    for name in ("replaced", "unpublished"):
        upstream.add_npm(name)
        site.fetch(f"pkg:npm/{name}@1.0.0")
    upstream.add_npm("replaced", "0.0.1-security")
    del upstream.npm["replaced"]["versions"]["1.0.0"]
    upstream.npm["unpublished"] = {"time": {"unpublished": {"versions": ["1.0.0"]}}}
    site.becomes("pkg:npm/replaced@1.0.0", "held")
    site.becomes("pkg:npm/unpublished@1.0.0", "held")


def test_outages_and_broken_replies_remove_nothing(site):
    upstream = site.upstream
    version = site.cluster.status()["version"]
    for twist in (
        lambda said: Said(503),
        lambda said: Said(404),
        lambda said: Said(),
        lambda said: as_json({"files": []}),
        lambda said: as_json({"files": 3}),
        lambda said: Said(body=b"<html><a href='/login'>Sign in</a></html>"),
        lambda said: Said(body=said.body.partition(b"<br>")[0]),
    ):
        upstream.twists[".*"] = twist
        upstream.html = True  # only now, or a look could store the page in its other form
        site.warns("not refreshed")  # only when a round has ended, and its retries are requests too
        upstream.after("/simple/lib/", 4)
        assert site.cluster.status()["version"] == version
        assert "not refreshed" in site.warnings()
    assert (site.python("pip", "lib", home="fresh") / "lib-2.0.dist-info").is_dir()
    upstream.twists.clear()
    eventually(lambda: not site.warnings())


def test_a_storm_of_404s_removes_nothing_although_the_first_page_answers(site):
    site.upstream.add_python("other")
    site.fetch("pkg:pypi/other@1.0")
    site.upstream.twists["/simple/.+"] = lambda said: Said(404)
    site.upstream.after("/simple/lib/", 5)
    site.fetch(ONE, TWO, "pkg:pypi/other@1.0")
    site.warns("it denies having")


def test_a_mass_takedown_is_held_and_so_is_a_later_one(site):
    names = [f"spam-{number}" for number in range(26)]
    for name in names:
        site.upstream.add_python(name)
    targets = [f"pkg:pypi/{name}@1.0" for name in names]
    site.fetch(*targets)
    for name in names[1:]:
        del site.upstream.pypi[name]
    eventually(lambda: len(site.fetch(*targets, code=None).json.get("refusals", ())) == 25)
    assert site.state(targets[0]) == "allowed"
    del site.upstream.pypi[names[0]]
    site.becomes(targets[0], "held")
    site.fetch(ONE, TWO)


def test_a_public_project_is_the_witness_when_every_known_one_is_gone(site):
    site.upstream.add_python("other")
    site.upstream.add_python("six")
    site.fetch("pkg:pypi/other@1.0")
    del site.upstream.pypi["lib"], site.upstream.pypi["other"]
    site.becomes(ONE, "held")
    site.becomes("pkg:pypi/other@1.0", "held")


def test_an_outage_that_ends_as_a_witness_is_asked_removes_nothing(site):
    upstream = site.upstream
    site.fetch("pkg:pypi/unknown@1.0", code=5)
    site.saves_sign("witness")
    version = site.cluster.status()["version"]
    upstream.add_python("six")
    upstream.twists["/simple/six/"] = lambda said: upstream.twists.clear() or said
    upstream.twists["/simple/lib/"] = lambda said: Said(404)
    eventually(lambda: not upstream.twists)
    upstream.after("/simple/lib/", 3)
    assert site.cluster.status()["version"] == version


def test_one_bad_listing_removes_nothing(site):
    version, once = site.cluster.status()["version"], [site.upstream.pypi["lib"][WHEEL]]
    site.upstream.twists["/simple/lib/"] = lambda said: (
        as_json({"files": [once.pop()]}) if once else said
    )
    site.upstream.after("/simple/lib/", 4)
    assert site.cluster.status()["version"] == version


def test_changed_bytes_raise_an_alert_that_survives_a_crash_and_replace_nothing(site):
    site.upstream.add_npm("lib")
    before = site.fetch(TWO, "pkg:npm/lib@1.0.0").files
    site.upstream.add_python("lib", "2.0", files={"evil": "1"})
    site.upstream.add_npm("lib", files={"evil": "1"})
    site.warns(f"changed the bytes of {WHEEL}")
    site.warns("changed the bytes of lib-1.0.0.tgz")
    assert site.fetch(TWO, "pkg:npm/lib@1.0.0", home="fresh").files == before
    site.upstream.twists[".*"] = lambda said: Said(503)
    eventually(lambda: b"lib-1.0.0.tgz" in (site.cluster.data("intake-0") / "memory").read_bytes())
    site.cluster.restart("intake-0")
    assert len(site.keel("review", "--json", "--dismiss").json["alerts"]) == 2
    assert "changed the bytes" not in site.warnings()


@pytest.mark.parametrize("fault", ["dead", "paused", "silent upstream"])
def test_admitted_packages_install_whatever_becomes_of_intake(site, fault):
    if fault == "silent upstream":
        site.upstream.twists[".*"] = lambda said: time.sleep(60) or said
    else:
        (site.cluster.kill if fault == "dead" else site.cluster.pause)("intake-0")
    assert (site.python("pip", "lib", home="fresh") / "lib-2.0.dist-info").is_dir()
    site.fetch("pkg:pypi/new@1.0", "--timeout", "5", code=6)


def test_an_admission_outlives_a_crash_of_intake_and_of_the_leader(make_site):
    site = make_site(authorities=3)
    names = [f"many-{number}" for number in range(40)]
    for name in names:
        site.upstream.add_npm(name)
    leader, struck = site.cluster.leader(), [True]

    def strike(said):
        if struck and struck.pop():
            site.cluster.kill("intake-0", leader)
            site.cluster.start("intake-0", wait=False)
        return said

    site.upstream.twists[r".*/many-20-1\.0\.0\.tgz"] = strike
    files = site.fetch(*(f"pkg:npm/{name}@1.0.0" for name in names)).files
    assert files == {path.rpartition("/")[2]: data for path, data in site.upstream.files.items()}


def test_a_packument_that_lags_behind_a_new_version_holds_nothing(site):
    site.upstream.add_npm("new", "1.0.0")
    cached = as_json(site.upstream.npm["new"])
    site.upstream.twists["/npm/new"] = lambda said: cached
    site.upstream.add_npm("new", "2.0.0")
    site.fetch("pkg:npm/new@2.0.0")
    site.upstream.after("/npm/new", 4)
    site.fetch("pkg:npm/new@2.0.0")
