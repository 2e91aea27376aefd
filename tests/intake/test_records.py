"""Records are read by their own database's rules, and reach the packages that they are about."""

import json
import threading

import pytest

from keelmirror.intake import osv
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball, zip_bytes
from tests.support.upstream import Said, advisory

OPEN = [{"introduced": "0"}]
INDEX = "/osv/modified_id.csv"


def read(record):
    (found,) = osv.read_json(json.dumps(record).encode()).advisories
    return found


@pytest.mark.parametrize(("category", "held"), [("malicious", 1), ("memory-corruption", 0)])
def test_rustsecs_category_marks_malware(category, held):
    record = advisory("RUSTSEC-2026-1", "crates.io", "stealer", ["1.0.0"], summary="Removed")
    record["affected"][0]["database_specific"] = {"categories": [category], "cvss": None}
    assert len(read(record).claims) == held


def test_an_ecosystem_may_name_its_repository():
    found = read(advisory("MAL-1", "Maven:https://plugins.example/m2", "a.b:c", ["1.0"]))
    assert found.claims == (osv.Claim("maven", "a.b/c", ("1.0",), ()),)


@pytest.mark.parametrize("kind", ["npm", "PyPI", "crates.io", "Go", "Maven"])
@pytest.mark.parametrize("version", ["*", ">= 0", "1.0.0, 1.0.1", "^1.0.0", "1.0.0"])
def test_a_version_that_is_none_is_a_flaw(kind, version):
    name = {"Go": "example.test/lib", "Maven": "a:b"}.get(kind, "lib")
    assert bool(read(advisory("MAL-1", kind, name, [version])).flaw) == (version != "1.0.0")


def test_a_malformed_range_or_name_costs_no_listed_version():
    record = advisory("MAL-1", "npm", None, ["1.0.0"])
    record["affected"][0]["package"]["purl"] = "pkg:npm/lib"
    record["affected"][0]["ranges"] = [{"type": "SEMVER"}]
    assert (found := read(record)).flaw and found.claims[0].versions == ("1.0.0",)


def test_a_zip_of_other_files_is_no_reading(tmp_path):
    (tmp_path / "all.zip").write_bytes(zip_bytes({"MAL-1.yaml": "id: MAL-1"}))
    with pytest.raises(ValueError, match=r"no \.json"):
        osv.read_file(tmp_path / "all.zip")


@pytest.mark.parametrize(("status", "archived"), [(503, True), (404, True), (503, False)])
def test_what_a_record_names_is_not_admitted_while_its_address_fails(make_site, status, archived):
    site = make_site(feed=INDEX)
    upstream, names = site.upstream, ("read", "unread")
    upstream.add_npm("unread")
    records = {
        f"MAL-{it}.json": json.dumps(advisory(f"MAL-{it}", "npm", it, ["1.0.0"])) for it in names
    }
    upstream.twists["/osv/MAL-unread.json"] = lambda _: Said(status)
    upstream.files |= {f"/osv/{name}": text.encode() for name, text in records.items()}
    if archived:
        upstream.files["/osv/all.zip"] = zip_bytes(records)
    upstream.files[INDEX] = "\n".join(f"2025-01-01T00:00:00Z,MAL-{it}" for it in names).encode()
    upstream.after(INDEX, 5)
    assert site.state("pkg:npm/unread@1.0.0") == ("held" if archived else "unavailable")
    upstream.twists.clear()
    site.becomes("pkg:npm/unread@1.0.0", "held")


@pytest.fixture
def site(make_site, team):
    site = make_site(feed="/feed.json")
    upstreams = f"npm={site.upstream.url}/npm", f"npm:team={team.url}/npm"
    site.keel("up", "--dir", site.cluster.folder, *(f"--upstream={it}" for it in upstreams))
    return site


def test_a_record_about_a_public_namesake_destroys_no_private_package(site, team):
    team.add_npm("billing"), team.add_npm("ledger"), site.upstream.add_npm("stealer")
    billing, ledger, stealer = (f"pkg:npm/{it}@1.0.0" for it in ("billing", "ledger", "stealer"))
    site.fetch(billing, ledger, stealer)
    site.upstream.advisories = [
        advisory("MAL-billing", "npm", "billing", ["99.0.0"], OPEN),
        advisory("MAL-ledger", "npm", "ledger", ["1.0.0"]),
        advisory("MAL-stealer", "npm", "stealer", events=OPEN),
    ]
    site.warns("MAL-billing names pkg:npm/billing with no last version")
    assert [site.state(it) for it in (billing, ledger, stealer)] == ["allowed", "held", "held"]
    assert "from a named upstream" in site.keel("review", "--revoke", "--yes").output
    site.keel("review", "--release", "--yes", ledger)
    team.twists[".*"] = lambda _: Said(503)
    site.cluster.restart("intake-0")
    site.warns("wait until that answers")
    assert [site.state(it) for it in (billing, ledger, stealer)] == ["allowed"] * 2 + ["revoked"]


@pytest.mark.parametrize("kind", ["private", "a proxy"])
def test_a_record_that_comes_before_the_teams_package_spares_it_too(site, team, kind):
    site.upstream.add_npm("stealer")
    for name in ("billing", "ledger", "first", *["ms"] * (kind == "a proxy")):
        team.add_npm(name)
    team.add_npm("ledger", "2.0.0")
    site.upstream.advisories = [
        advisory("MAL-billing", "npm", "billing", events=OPEN),
        advisory("MAL-ledger", "npm", "ledger", ["2.0.0"], [{"introduced": "0.5.0"}]),
        advisory("MAL-stealer", "npm", "stealer", events=OPEN),
    ]
    site.upstream.after("/feed.json", 3)
    expected = ["allowed" if kind == "private" else "held"] * 2 + ["held"] * 2
    targets = "billing@1.0.0", "ledger@1.0.0", "ledger@2.0.0", "stealer@1.0.0"
    for _ in range(2):
        eventually(lambda: [site.state(f"pkg:npm/{it}") for it in targets] == expected)
        site.cluster.restart("intake-0")
        site.upstream.after("/feed.json", 3)


def test_a_named_upstream_that_serves_public_projects_is_not_spared(site, team):
    team.add_npm("ms"), team.add_npm("stealer")
    site.fetch("pkg:npm/stealer@1.0.0")
    site.upstream.advisories = [advisory("MAL-1", "npm", "stealer", events=OPEN)]
    site.becomes("pkg:npm/stealer@1.0.0", "held")


def test_a_copy_of_a_tarball_that_is_held_by_name_alone_is_refused(make_site, tmp_path):
    site = make_site(feed="/feed.json")
    site.cluster.publish(ours := npm_tarball(tmp_path, "ours"))
    site.upstream.add_npm("copy", data=npm_tarball(tmp_path, "advised").read_bytes())
    site.upstream.add_npm("copy-of-ours", data=ours.read_bytes())
    site.upstream.advisories = [
        advisory(f"MAL-{it}", "npm", it, ["1.0.0"]) for it in ("ours", "advised")
    ]
    eventually(lambda: site.keel("review", "pkg:npm/advised", "--json").json["holds"])
    assert "MAL-advised" in site.fetch("pkg:npm/copy@1.0.0", code=3).json["reason"]
    site.fetch("pkg:npm/copy-of-ours@1.0.0", "pkg:npm/ours@1.0.0")


def add_proxied(site, team):
    """`team` is a caching proxy, which has supplied the two targets."""
    for name in ("ms", "stealer", "later"):
        team.add_npm(name)
    site.fetch(*(targets := ("pkg:npm/stealer@1.0.0", "pkg:npm/later@1.0.0")))
    site.upstream.advisories = [advisory("MAL-1", "npm", "stealer", events=OPEN)]
    site.becomes(targets[0], "held")
    return targets


def test_a_proxy_that_lacks_public_projects_for_a_while_frees_no_malware(site, team):
    stealer, later = add_proxied(site, team)
    team.twists["/npm/ms"] = lambda _: Said(404)
    site.cluster.restart("intake-0")
    site.upstream.advisories += [advisory("MAL-2", "npm", "later", events=OPEN)]
    site.warns("MAL-2 names pkg:npm/later with no last version")
    assert site.state(stealer) == "held"
    team.twists.clear()
    site.becomes(later, "held")


def test_a_range_that_waited_for_a_proxy_is_held_while_the_feed_is_down(site, team):
    _, later = add_proxied(site, team)
    team.twists["/npm/ms"] = lambda _: Said(404)
    site.cluster.restart("intake-0")
    site.upstream.advisories += [advisory("MAL-2", "npm", "later", events=OPEN)]
    site.warns("MAL-2 names pkg:npm/later with no last version")
    asked = []
    site.upstream.twists["/feed.*"] = lambda _: (asked.append(1), Said(503))[1]
    eventually(lambda: asked)
    team.twists.clear()
    site.becomes(later, "held")


def test_a_proxy_that_is_down_keeps_no_record_waiting(site, team):
    _, later = add_proxied(site, team)
    team.twists[".*"] = lambda _: Said(503)
    site.upstream.advisories += [advisory("MAL-2", "npm", "later", events=OPEN)]
    site.becomes(later, "held")


def test_the_projects_of_an_upstream_that_is_no_longer_named_are_not_spared(site, team):
    stealer, later = add_proxied(site, team)
    site.keel("up", "--dir", site.cluster.folder, "--remove-upstream=npm:team")
    site.upstream.advisories += [advisory("MAL-2", "npm", "later", events=OPEN)]
    site.becomes(later, "held")
    assert site.state(stealer) == "held"


def test_records_hold_while_an_archive_is_on_its_way_for_another(make_site):
    site = make_site(feed=INDEX)
    upstream, asked, go = site.upstream, threading.Event(), threading.Event()

    def export(name, *, own_address=True):
        text = json.dumps(advisory(f"MAL-{name}", "npm", name, ["1.0.0"]))
        if own_address:
            upstream.files[f"/osv/MAL-{name}.json"] = text.encode()
        else:
            upstream.files["/osv/all.zip"] = zip_bytes({f"MAL-{name}.json": text})
        row = f"2025-01-01T00:00:00Z,MAL-{name}\n".encode()
        upstream.files[INDEX] = row + upstream.files.get(INDEX, b"")

    upstream.twists["/osv/all.zip"] = lambda said: (asked.set(), go.wait(600), said)[-1]
    upstream.add_npm("archived"), upstream.add_npm("later")
    export("first")
    for name in ("archived", "later"):
        site.becomes(f"pkg:npm/{name}@1.0.0", "allowed")
    try:
        export("archived", own_address=False)
        eventually(asked.is_set)
        export("later")
        site.becomes("pkg:npm/later@1.0.0", "held")
        assert upstream.hits["/osv/all.zip"] == 1
    finally:
        go.set()
    site.becomes("pkg:npm/archived@1.0.0", "held")


@pytest.mark.parametrize(
    "damage", [(b'"summary"', b"summary"), (b'"affected": [', b'"affected": 1, "a": [')]
)
def test_a_garbled_record_keeps_out_only_what_it_names(make_site, damage):
    site, rows = make_site(feed="/osv/modified_id.csv"), []
    for name in ("held", "Doubted_One"):
        site.upstream.add_python(name)
        record = json.dumps(advisory(f"MAL-{name}", "PyPI", name, ["1.0"])).encode()
        site.upstream.files[f"/osv/MAL-{name}.json"] = record
        rows.append(f"2025-01-01T00:00:00Z,MAL-{name}")
    site.upstream.files[path := "/osv/MAL-Doubted_One.json"] = record.replace(*damage)
    site.upstream.files["/osv/modified_id.csv"] = "\n".join(rows).encode()
    site.upstream.add_python("sound")
    site.becomes("pkg:pypi/sound@1.0", "allowed")
    assert "cannot be read" in site.fetch("pkg:pypi/doubted-one@1.0", code=6).json["reason"]
    site.upstream.files[path] = record
    site.becomes("pkg:pypi/doubted-one@1.0", "held")
