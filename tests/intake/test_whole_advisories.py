"""An advisory spares only the company's own bytes, and no source or restart delays or ends it."""

import shutil
import threading
import time

import pytest

from tests.intake.test_upstreams import reconfigure
from tests.intake.test_vendors import with_vendor
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.upstream import Said, advisory, as_json

OPEN = [{"introduced": "0"}]


@pytest.fixture
def site(make_site):
    return make_site(feed="/feed.json")


def anonymous(index, name, version, data=None):
    """A wheel with no metadata, so that only its bytes tie a copy to it."""
    data = data or f"PK {name} {version}".encode()
    index.add_file(name, f"{name}-{version}-py3-none-any.whl", data)
    return data


def await_sparing(site):
    """The alert comes before the hold is saved, and the feed's next reading after it."""
    site.warns("with no last version")
    site.upstream.after("/feed.json", 2)


def with_feed_of_changes(site):
    """One that works, so that intake seldom looks at a project by itself."""
    site.upstream.files["/couch/"] = b'{"update_seq": 7}'
    site.upstream.files["/couch/_changes"] = b'{"results": [{"id": "other"}], "last_seq": 8}'
    reconfigure(site, changes={"npm": f"{site.upstream.url}/couch"}, refresh=0)


@pytest.mark.parametrize("hashed", [True, False])
def test_a_proxy_of_approved_packages_is_not_spared(site, team, hashed):
    site.upstream.add_python("lib")
    team.add_python("lib", listed={} if hashed else {"hashes": {}})
    with_vendor(site, team)
    site.fetch("pkg:pypi/lib@1.0")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "lib", events=OPEN)]
    site.becomes("pkg:pypi/lib@1.0", "held")


def test_a_project_that_moves_to_the_default_upstream_is_spared_no_more(site, team):
    site.upstream.add_python("lib", "2")
    team.add_python("lib", "1")
    with_vendor(site, team)
    assert site.listing("lib")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "lib", events=OPEN)]
    await_sparing(site)
    assert site.state("pkg:pypi/lib@2") == "held"
    site.upstream.twists["/feed.json"] = lambda _: Said(503)
    with_vendor(site, team, "--upstream-names=pypi:vendor=other")
    eventually(lambda: "lib-1-" not in site.agent.get("/pypi/simple/lib/").body.decode())
    assert site.state("pkg:pypi/lib@2") == "held"


def test_sparing_a_teams_project_frees_none_of_the_public_bytes(site, team):
    bad = anonymous(site.upstream, "billing", "99")
    anonymous(site.upstream, "copy", "1", bad)
    team.add_python("billing", "1")
    with_vendor(site, team)
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "billing", events=OPEN)]
    site.becomes("pkg:pypi/copy@1", "held")
    site.becomes("pkg:pypi/billing@1", "allowed")
    team.add_python("billing", "2")
    site.becomes("pkg:pypi/billing@2", "allowed")
    anonymous(team, "billing", "99", bad)
    assert site.state("pkg:pypi/billing@99") == site.state("pkg:pypi/copy@1") == "held"
    site.upstream.advisories[0]["withdrawn"] = "2025-01-01T00:00:00Z"
    site.becomes("pkg:pypi/copy@1", "allowed")


def test_a_range_holds_a_named_upstreams_project_until_that_can_be_compared(site, team):
    team.add_python("billing")
    with_vendor(site, team)
    site.fetch("pkg:pypi/billing@1.0")
    site.upstream.twists["/simple/.*"] = lambda _: Said(503)
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "billing", events=OPEN)]
    site.becomes("pkg:pypi/billing@1.0", "held")
    site.upstream.twists.clear()
    site.becomes("pkg:pypi/billing@1.0", "allowed")


@pytest.mark.parametrize("ours", ["published", "named"])
def test_an_advisory_reaches_the_copies_of_a_public_namesake(site, team, tmp_path, ours):
    if ours == "published":
        site.cluster.publish(wheel(tmp_path, "billing", "1"))
    else:
        team.add_python("billing", "1")
        with_vendor(site, team)
    anonymous(site.upstream, "copy", "1", anonymous(site.upstream, "billing", "1"))
    site.fetch("pkg:pypi/billing@1", "pkg:pypi/copy@1")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "billing", events=OPEN)]
    site.becomes("pkg:pypi/copy@1", "held")
    site.becomes("pkg:pypi/billing@1", "allowed")


def test_a_withdrawal_frees_bytes_although_their_project_has_moved(site, team):
    anonymous(site.upstream, "copy", "1", anonymous(site.upstream, "moved", "5"))
    site.upstream.add_python("moved", "4")
    assert site.listing("moved") and site.fetch("pkg:pypi/copy@1")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "moved", ["5"])]
    site.becomes("pkg:pypi/copy@1", "held")
    team.add_python("moved", "1")
    del site.upstream.pypi["moved"]["moved-5-py3-none-any.whl"]
    with_vendor(site, team, "--upstream-names=pypi:vendor=moved")
    site.fetch("pkg:pypi/moved@1")
    site.upstream.advisories[0]["withdrawn"] = "2025-01-01T00:00:00Z"
    site.becomes("pkg:pypi/copy@1", "allowed")


@pytest.mark.parametrize("build", [wheel, sdist])
def test_a_python_archive_is_stopped_with_the_release_that_its_metadata_names(
    site, tmp_path, build
):
    bad = build(tmp_path, "bad", "1.0")
    site.upstream.add_file("copybad", f"copy{bad.name}", bad.read_bytes())
    site.fetch("pkg:pypi/copybad@1.0")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "bad", events=OPEN)]
    site.becomes("pkg:pypi/bad@1.0", "held")
    assert "MAL-1" in site.fetch("pkg:pypi/copybad@1.0", code=3).json["reason"]


def test_an_imported_copy_is_stopped_with_the_release_that_it_names(site, team, tmp_path):
    site.upstream.add_npm("lib")
    team.add_npm("@acme/lib", data=npm_tarball(tmp_path, "lib", files={"NOTE": ""}).read_bytes())
    site.keel("import", f"npm={team.url}/npm")
    site.fetch("pkg:npm/@acme/lib@1.0.0")
    site.cluster.revoke("pkg:npm/lib@1.0.0")
    site.fetch("pkg:npm/@acme/lib@1.0.0", code=3)


def test_a_silent_upstream_delays_no_feed_and_no_other_upstream(site, team):
    site.upstream.add_python("used"), site.upstream.add_python("new")
    with_vendor(site, team, "--upstream-names=pypi:vendor=acme-*")
    site.fetch("pkg:pypi/used@1.0")
    ended = threading.Event()
    team.twists[".*"] = lambda it: ended.wait(600) and it
    try:
        site.fetch("--timeout=3", *(f"pkg:pypi/acme-{it}@1" for it in range(400)), code=6)
        site.upstream.advisories = [advisory("MAL-1", "PyPI", "used", ["1.0"])]
        site.fetch("pkg:pypi/new@1.0")
        site.becomes("pkg:pypi/used@1.0", "held")
    finally:
        ended.set()


def test_a_new_record_waits_for_none_that_were_only_exported_again(make_site):
    site, rows = make_site(), {f"PYSEC-{it}": "2025-01-01T00:00:00Z" for it in range(900)}
    upstream, is_slow = site.upstream, threading.Event()

    def export(date, *names):
        rows.update(dict.fromkeys(names or rows, date))
        for name, at in rows.items():
            record = advisory(name, "PyPI", name[4:], ["1.0"]) if "MAL" in name else {"id": name}
            upstream.files[f"/osv/{name}.json"] = as_json(record | {"modified": at}).body
        index = "".join(f"{at},{name}\n" for name, at in rows.items())
        upstream.files["/osv/modified_id.csv"] = index.encode()

    export("2025-01-01T00:00:00Z")
    upstream.twists["/osv/PYSEC.*"] = lambda it: time.sleep(1.5 * is_slow.is_set()) or it
    reconfigure(site, feeds=(f"{upstream.url}/osv/modified_id.csv",))
    upstream.add_python("lib")
    site.becomes("pkg:pypi/lib@1.0", "allowed")
    is_slow.set()
    export("2025-01-02T00:00:00Z")
    upstream.after("/osv/modified_id.csv", 1)
    export("2025-01-03T00:00:00Z", "MAL-lib")
    site.becomes("pkg:pypi/lib@1.0", "held")
    assert sum(upstream.hits[f"/osv/{it}.json"] > 1 for it in rows) < 800


def test_an_older_record_ends_no_hold_after_a_restart(site):
    site.upstream.add_python("lib", "2")
    site.fetch("pkg:pypi/lib@2")
    earlier = advisory("MAL-1", "PyPI", "lib", ["1"])
    site.upstream.advisories = [
        advisory("MAL-1", "PyPI", "lib", ["1", "2"], modified="2025-01-02T00:00:00Z")
    ]
    site.becomes("pkg:pypi/lib@2", "held")
    site.upstream.advisories = [earlier]
    site.cluster.restart("intake-0")
    site.upstream.after("/feed.json", 15)
    assert site.state("pkg:pypi/lib@2") == "held"
    earlier["modified"] = "2025-01-03T00:00:00Z"
    site.becomes("pkg:pypi/lib@2", "allowed")


@pytest.mark.parametrize("verb", ["revoke", "hold"])
def test_a_configuration_from_before_the_upstream_stops_its_releases(make_cluster, team, verb):
    cluster = make_cluster(mirrors=1)
    earlier = shutil.copy(cluster.folder / "admin.toml", cluster.folder / "earlier.toml")
    cluster.keel("up", "--dir", cluster.folder, f"--upstream=pypi={team.url}/simple")
    team.add_python("bad")
    cluster.keel(verb, "pkg:pypi/bad@1.0", "--reason", "malware", "--yes", config=earlier)
    cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", team.folder / "fetched", code=3)


def test_a_stop_of_a_release_that_is_newer_than_its_listing_reaches_its_bytes(make_site):
    site = make_site(feed="/feed.json", refresh=3600)
    for name in ("revoked", "advised"):
        site.upstream.add_python(name, "1")
        assert site.listing(name)
    for name in ("revoked", "advised"):
        anonymous(site.upstream, f"copy{name}", "1", anonymous(site.upstream, name, "2"))
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "advised", ["2"])]
    site.cluster.revoke("pkg:pypi/revoked@2")
    site.fetch("pkg:pypi/copyrevoked@1", code=3)
    site.becomes("pkg:pypi/copyadvised@1", "held")


def test_a_feed_of_changes_that_names_nothing_hides_no_removal(make_site):
    site, names = make_site(refresh=3600, max_age=10), [f"lib{it}" for it in range(12)]
    for name in names:
        for version in ("1.0.0", "2.0.0"):
            site.upstream.add_npm(name, version)
    site.fetch(*(f"pkg:npm/{it}@2.0.0" for it in names))
    with_feed_of_changes(site)
    site.upstream.files["/couch/_changes"] = b'{"results": [], "last_seq": 8}'
    site.upstream.after("/couch/_changes", 1)
    for name in names:
        del site.upstream.npm[name]["versions"]["2.0.0"]
    eventually(lambda: site.keel("review").stdout.count("it had been admitted") == len(names), 240)


def test_a_known_copy_is_not_spared_once_the_public_project_is_deleted(site, team):
    site.upstream.add_python("lib"), team.add_python("lib")
    with_vendor(site, team)
    site.fetch("pkg:pypi/lib@1.0")
    site.fetch("pkg:pypi/lib@2.0", code=5)  # for which the two are compared
    del site.upstream.pypi["lib"]
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "lib", events=OPEN)]
    site.becomes("pkg:pypi/lib@1.0", "held")


def test_a_spared_project_takes_no_new_file_that_cannot_be_compared(site, team):
    team.add_python("billing", "1")
    with_vendor(site, team)
    site.fetch("pkg:pypi/billing@1")
    site.upstream.twists["/simple/billing/"] = lambda _: Said(451)
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "billing", events=OPEN)]
    await_sparing(site)
    site.upstream.twists["/simple/billing/"] = lambda _: Said(503)
    site.upstream.add_python("billing", "99"), team.add_python("billing", "99")
    site.becomes("pkg:pypi/billing@99", "unavailable")
    site.fetch("pkg:pypi/billing@1")


def test_a_request_that_waits_for_the_first_reading_is_spared_too(site, team):
    team.add_python("billing")
    sent = threading.Event()
    site.cluster.stop("intake-0")
    site.upstream.twists["/feed.json"] = lambda it: sent.wait(60) and it
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "billing", events=OPEN)]
    with_vendor(site, team)
    threading.Timer(3, sent.set).start()
    site.becomes("pkg:pypi/billing@1.0", "allowed")


@pytest.mark.parametrize("unread", [[], ["/down.json"]], ids=["alone", "beside-an-unread-one"])
def test_a_feed_with_a_login_gives_no_private_name_away(make_site, team, tmp_path, unread):
    site = make_site()
    site.cluster.publish(wheel(tmp_path, "secret"))
    team.advisories = [
        advisory(f"MAL-{it}", "PyPI", it, ["1.0"]) for it in ("secret", "secret-reserved", "gone")
    ]
    reconfigure(
        site,
        reserved=("pypi/secret-",),
        feeds=(
            team.url.replace("//", "//keel:word@") + "/feed.json",
            *(site.upstream.url + it for it in unread),
        ),
    )
    site.upstream.after("/simple/gone/", 3)
    assert not [it for it in [*site.upstream.hits] if "secret" in it]


def test_a_silent_upstream_delays_the_hashing_of_no_other(site):
    anonymous(site.upstream, "copy", "1", anonymous(site.upstream, "bad", "1"))
    ended, records = threading.Event(), site.upstream.advisories
    site.upstream.twists["/npm/.*"] = lambda it: ended.wait(600) and it
    try:
        records += [advisory(f"MAL-{it}", "npm", f"gone{it}", ["1.0.0"]) for it in range(40)]
        eventually(lambda: sum("/npm/gone" in it for it in [*site.upstream.hits]) >= 8)
        records.append(advisory("MAL-bad", "PyPI", "bad", ["1"]))
        site.becomes("pkg:pypi/copy@1", "held")
    finally:
        ended.set()
