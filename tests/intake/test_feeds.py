import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial

import msgspec
import pytest

from keelmirror.disk import format_of, seal
from tests.support import packages
from tests.support.upstream import Said, advisory, as_json
from tests.support.waiting import eventually

OPEN = [{"introduced": "0"}]


@pytest.fixture
def site(make_site):
    return make_site(feed="/feed.json")


def tell(site, *advisories):
    """Return once the feed has been acted on."""
    site.upstream.advisories = list(advisories)
    site.upstream.after("/feed.json", 2)


def erase_intake(site):
    site.cluster.wipe("intake-0")
    site.cluster.start("intake-0")


def states(site, project, *versions):
    return [site.state(f"pkg:npm/{project}@{version}") for version in versions]


def test_named_versions_are_held_whether_admitted_or_not(site):
    upstream = site.upstream
    for version in ("1.0", "2.0", "3.0"):
        upstream.add_python("Bad.Lib", version)
    upstream.add_npm("@bad/lib")
    site.fetch("pkg:pypi/bad-lib@1.0")
    tell(
        site,
        advisory("MAL-1", "PyPI", "Bad_Lib", ["1.0.0", "2.0"]),
        advisory("MAL-2", "npm", "@bad/lib", ["1.0.0"]),
        advisory("GHSA-1", "PyPI", "bad-lib", ["3.0"]),
        advisory("MAL-3", "RubyGems", "bad-lib", ["3.0"]),
    )
    for target in ("pypi/bad-lib@1.0", "pypi/bad-lib@2.0", "npm/@bad/lib@1.0.0"):
        refusal = site.fetch(f"pkg:{target}", code=3).json
        assert refusal["error"] == "held" and refusal["reason"].startswith("MAL-")
    assert site.agent.get("/npm/@bad/lib/-/lib-1.0.0.tgz").status == 403
    assert list(site.listing("bad-lib")) == ["bad_lib-3.0-py3-none-any.whl"]
    assert site.state("pkg:pypi/bad-lib@3.0") == "allowed"
    assert not [path for path in upstream.hits if "lib-2.0" in path]
    assert [it["action"] for it in site.keel("log", "--json").json["events"]].count("admit") == 2
    site.warns("pkg:pypi/bad-lib@1.0 is held: MAL-1")
    assert "bad-lib@2.0" not in site.warnings()


def test_the_log_gives_each_advisory_its_own_files(site):
    for name in ("one", "two"):
        site.upstream.add_npm(name)
    site.fetch("pkg:npm/one@1.0.0", "pkg:npm/two@1.0.0")
    tell(site, *(advisory(f"MAL-{name}", "npm", name, ["1.0.0"]) for name in ("one", "two")))
    for name in ("one", "two"):
        held, admitted = site.keel("log", "--json", f"pkg:npm/{name}").json["events"]
        assert (held["who"], held["action"]) == ("node:intake-0", "hold")
        assert held["detail"].startswith(f"MAL-{name}") and admitted["action"] == "admit"


def test_an_open_range_holds_the_project_until_it_is_withdrawn(site):
    for name in ("used", "unknown", "watched"):
        site.upstream.add_npm(name)
    site.fetch("pkg:npm/used@1.0.0", "pkg:npm/watched@1.0.0")
    site.keel("hold", "pkg:npm/watched@1.0.0", "--reason", "ours")
    records = [advisory(f"MAL-{it}", "npm", it, events=OPEN) for it in site.upstream.npm]
    tell(site, *records)
    site.upstream.add_npm("used", "2.0.0")
    for target in ("used@1.0.0", "used@2.0.0", "unknown@1.0.0"):
        assert site.state(f"pkg:npm/{target}") == "held"
    assert site.agent.get("/npm/unknown").status == 403
    site.cluster.wipe("intake-0")
    site.cluster.start("intake-0")
    tell(site, *({"id": it["id"], "withdrawn": "2026-01-01T00:00:00Z"} for it in records))
    site.fetch("pkg:npm/used@1.0.0", "pkg:npm/used@2.0.0", "pkg:npm/unknown@1.0.0")
    assert site.fetch("pkg:npm/watched@1.0.0", code=3).json["reason"] == "ours"


def test_a_closed_range_holds_versions_that_are_first_seen_later(site):
    for version in ("1.0", "1.5", "1.10", "2.0"):
        site.upstream.add_python("ranged", version)
    site.fetch("pkg:pypi/ranged@1.5")
    tell(
        site, advisory("MAL-1", "PyPI", "ranged", events=[{"introduced": "1.2"}, {"fixed": "2.0"}])
    )
    states = [site.state(f"pkg:pypi/ranged@{it}") for it in ("1.0", "1.5", "1.10", "2.0")]
    assert states == ["allowed", "held", "held", "allowed"]


def test_a_narrowed_record_frees_the_rest_and_a_persons_release_stands(site):
    versions = "1.1.0", "1.2.0", "1.3.0"
    for version in versions:
        site.upstream.add_npm("sharpened", version)
    targets = [f"pkg:npm/sharpened@{version}" for version in versions]
    site.fetch(*targets)
    events = [{"introduced": "1.0.0"}, {"fixed": "2.0.0"}]
    tell(site, advisory("MAL-1", "npm", "sharpened", events=events))
    for target in targets:
        site.becomes(target, "held")
    site.keel("release", targets[1], code=3)
    site.keel("review", "--release", "--yes", targets[1])
    tell(site, advisory("MAL-1", "npm", "sharpened", versions[:2]))
    site.becomes(targets[2], "allowed")
    assert [site.state(target) for target in targets[:2]] == ["held", "allowed"]


def test_a_feed_never_hits_an_internal_package(site, tmp_path):
    site.cluster.publish(packages.npm_tarball(tmp_path, "before"))
    names = "before", "after"
    tell(site, *(advisory(f"MAL-{it}", "npm", it, ["1.0.0"], OPEN) for it in names))
    site.cluster.publish("--claim", packages.npm_tarball(tmp_path, "after", "2.0.0"))
    site.cluster.restart("intake-0")
    site.warns("MAL-after names pkg:npm/after, which is published here")
    site.fetch("pkg:npm/before@1.0.0", "pkg:npm/after@2.0.0")


def test_an_open_range_spares_the_versions_before_it(site):
    for version in ("1.0.0", "2.0.0-rc.1", "2.0.0", "10.0.0"):
        site.upstream.add_npm("taken", version)
    tell(site, advisory("MAL-1", "npm", "taken", events=[{"introduced": "2.0.0"}]))
    assert states(site, "taken", "1.0.0", "2.0.0-rc.1") == ["allowed", "allowed"]
    assert states(site, "taken", "2.0.0", "10.0.0") == ["held", "held"]


def test_what_a_feed_took_back_while_intake_was_erased_is_freed(site):
    names = "withdrawn", "narrowed", "moved", "harmless", "vanished"
    for name in names:
        site.upstream.add_npm(name)
    malware = {"database_specific": {"cwe_ids": ["CWE-506"]}}
    tell(site, *(advisory(f"GHSA-{it}", "npm", it, ["1.0.0"], **malware) for it in names))
    assert [states(site, name, "1.0.0") for name in names] == [["held"]] * 5
    site.cluster.kill("intake-0")
    site.upstream.advisories = [
        {"id": "GHSA-withdrawn", "withdrawn": "2025-02-01T00:00:00Z"},
        advisory("GHSA-narrowed", "npm", "narrowed", ["1.0.1"], **malware),
        advisory("GHSA-moved", "npm", "another", ["1.0.0"], **malware),
        advisory("GHSA-harmless", "npm", "harmless", ["1.0.0"]),
    ]
    erase_intake(site)
    tell(site, *site.upstream.advisories)
    assert [states(site, name, "1.0.0") for name in names] == [["allowed"]] * 4 + [["held"]]


def test_a_withdrawal_waits_for_its_time(site):
    def withdraw_at(moment):
        date = datetime.fromtimestamp(moment, UTC).isoformat()
        tell(site, advisory("MAL-1", "npm", "dated", ["1.0.0"], withdrawn=date))

    site.upstream.add_npm("dated")
    withdraw_at(time.time() + 3600)
    assert site.state("pkg:npm/dated@1.0.0") == "held"
    withdraw_at(soon := int(time.time()) + 8)
    site.becomes("pkg:npm/dated@1.0.0", "allowed")
    assert time.time() >= soon


def test_a_version_is_held_while_either_of_two_feeds_names_it(make_site):
    site = make_site(feed="/feed.json /other.json")
    upstream, versions = site.upstream, ("1.0.0", "2.0.0")
    files = [upstream.add_python("twice", version) for version in versions]

    def serve_other(record):
        upstream.twists["/other.json"] = lambda said: as_json(record)
        upstream.after("/other.json", 2)

    def is_held(digest):
        return site.keel("review", "--json", digest, code=None).json["holds"]

    def both():
        return [site.state(f"pkg:pypi/twice@{version}") for version in versions]

    serve_other(other := advisory("MAL-1", "PyPI", "twice", versions[1:], summary="other"))
    tell(site, first := advisory("MAL-1", "PyPI", "twice", versions[:1]))
    assert both() == ["held", "held"]
    for file in files:  # their digests are held by later writes
        eventually(partial(is_held, f"sha256:{file['hashes']['sha256']}"))
    version = site.cluster.status()["version"]
    upstream.twists["/other.json"] = lambda said: Said(404)
    erase_intake(site)
    tell(site, first)
    serve_other(other)
    assert site.cluster.status()["version"] == version
    upstream.twists["/other.json"] = lambda said: Said(404)
    erase_intake(site)
    tell(site, first | {"withdrawn": "2025-02-01T00:00:00Z"})
    assert both() == ["held", "held"]
    serve_other(other)
    assert both() == ["allowed", "held"]


def test_status_asks_for_a_review_but_not_of_each_name_that_nobody_uses(site):
    site.upstream.add_npm("mass-7")
    site.upstream.add_npm("listed")
    assert site.agent.get("/npm/listed").status == 200
    records = [advisory(f"MAL-{n}", "npm", f"mass-{n}", ["1.0.0"]) for n in range(3000)]
    tell(site, *records)
    assert site.state("pkg:npm/mass-7@1.0.0") == "held"
    site.warns("3,000 versions or ranges named by a feed are held: look at them with `keel review`")
    assert b"keel_intake_versions_in_review 3000" in site.cluster.get("intake-0", "/metrics")[1]
    site.keel("review", "--dismiss")
    tell(site, *records, advisory("MAL-unused", "npm", "unused", events=OPEN))
    site.cluster.restart("intake-0")
    tell(site, *records)
    assert not site.warnings()
    tell(site, advisory("MAL-listed", "npm", "listed", events=OPEN))
    site.warns("1 versions or ranges named by a feed are held")
    site.upstream.twists["/feed.json"] = lambda said: Said(503)
    erase_intake(site)
    site.warns("3,002 versions or ranges")


def test_a_release_stands_and_a_restart_sends_nothing_again(site):
    for name in ("freed", "held"):
        site.upstream.add_npm(name)
    site.fetch("pkg:npm/freed@1.0.0", "pkg:npm/held@1.0.0")
    records = [advisory(f"MAL-{name}", "npm", name, ["1.0.0"]) for name in ("freed", "held")]
    records.append(advisory("MAL-all", "npm", "all", ["1.0.0"], OPEN))
    tell(site, *records)
    site.keel("review", "--release", "--yes", "pkg:npm/freed@1.0.0")
    assert b"keel_intake_advisory_ops_total 3" in site.cluster.get("intake-0", "/metrics")[1]
    erase_intake(site)
    tell(site, *records)
    assert states(site, "freed", "1.0.0") + states(site, "held", "1.0.0") == ["allowed", "held"]
    assert b"keel_intake_advisory_ops_total 0" in site.cluster.get("intake-0", "/metrics")[1]


def test_bad_advisories_stop_no_others_and_each_gives_a_warning(site):
    for name in ("good", "garbled", "huge", "invalid", "mangled"):
        site.upstream.add_npm(name)
    tell(site, advisory("MAL-mangled", "npm", "mangled", ["1.0.0"]))
    tell(
        site,
        advisory("MAL-garbled", "npm", "garbled", ["1.0.0"], summary="\ud800"),
        advisory("MAL-huge", "npm", "huge", [f"1.0.{n}" for n in range(100_001)]),
        advisory("MAL-invalid", "npm", "invalid", ["", "1.0.0", "a/b"]),
        advisory("MAL-name", "npm", "no name/at/all", ["1.0.0"]),
        advisory("MAL-mangled", "npm", "mangled") | {"affected": [{"versions": "1.0.0"}]},
        advisory("MAL-good", "npm", "good", ["1.0.0"]),
    )
    assert {site.state(f"pkg:npm/{name}@1.0.0") for name in site.upstream.npm} == {"held"}
    for name in ("garbled", "huge", "invalid", "name", "mangled"):
        site.warns(f"MAL-{name} ")


def test_nothing_is_admitted_until_a_feed_has_been_read_once(make_site):
    site = make_site(feed="/late.json")
    for name in ("bad", "good"):
        site.upstream.add_npm(name)
    assert "has not been read yet" in site.warnings()
    erase_intake(site)
    assert "has been read" in site.fetch("pkg:npm/bad@1.0.0", code=6).json["reason"]
    assert site.agent.get("/npm/bad").status == 503
    site.upstream.files["/late.json"] = json.dumps(
        advisory("MAL-1", "npm", "bad", ["1.0.0"])
    ).encode()
    site.becomes("pkg:npm/good@1.0.0", "allowed")
    assert site.state("pkg:npm/bad@1.0.0") == "held"
    assert "has not been read yet" not in site.warnings()


@pytest.mark.parametrize(
    ("path", "least"),
    [("/late.json", b"[]"), ("/osv/modified_id.csv", b"2025-01-01T00:00:00Z,Hex/HEX-1")],
)
def test_an_empty_body_is_no_first_reading(make_site, path, least):
    site = make_site(feed=path)
    site.upstream.add_npm("new")
    site.upstream.files[path] = b""
    site.upstream.after(path, 2)
    assert "it is empty" in site.fetch("pkg:npm/new@1.0.0", code=6).json["reason"]
    assert "has not been read yet" in site.warnings()
    site.upstream.files[path] = least
    site.becomes("pkg:npm/new@1.0.0", "allowed")


def test_a_record_that_holds_nothing_gives_an_alert_and_ends_no_hold(site):
    git = {"type": "GIT", "events": [{"introduced": "0"}]}
    forms = {
        "bare": [{"package": {"ecosystem": "npm", "name": "bare"}}],
        "git": [{"package": {"ecosystem": "npm", "name": "git"}, "ranges": [git]}],
        "nameless": [{"package": {"name": "nameless"}, "versions": ["1.0.0"]}],
        "none": [],
    }
    records = {name: advisory(f"MAL-{name}", "npm", name, ["1.0.0"]) for name in forms}
    tell(site, *records.values())
    tell(site, *(records[name] | {"affected": affected} for name, affected in forms.items()))
    for name in forms:
        site.warns(f"MAL-{name} is not understood")
        assert site.state(f"pkg:npm/{name}@1.0.0") == "held"


@pytest.mark.parametrize(("had", "lacking", "code"), [(0, 1, 6), (1, 101, 6), (1, 1, 0)])
def test_an_index_counts_as_read_only_if_few_of_its_records_are_lacking(
    make_site, had, lacking, code
):
    site = make_site(feed="/osv/modified_id.csv")
    site.upstream.add_npm("new")
    if had:
        record = advisory("MAL-0", "npm", "other", ["1.0.0"])
        site.upstream.files["/osv/MAL-0.json"] = json.dumps(record).encode()
    rows = (f"2025-01-01T00:00:00Z,MAL-{number}" for number in range(had + lacking))
    site.upstream.files["/osv/modified_id.csv"] = "\n".join(rows).encode()
    site.upstream.after(f"/osv/MAL-{had}.json", 4)
    site.fetch("pkg:npm/new@1.0.0", code=code)
    site.warns(f"{lacking} records")


def test_after_a_start_admissions_wait_for_the_feed_beyond_a_clients_timeout(site):
    for name in ("earlier", "bad", "good"):
        site.upstream.add_npm(name)
    site.fetch("pkg:npm/earlier@1.0.0")
    site.cluster.kill("intake-0")
    site.upstream.advisories = [advisory("MAL-1", "npm", "bad", ["1.0.0"])]
    answer = threading.Event()
    site.upstream.twists["/feed.json"] = lambda said: said._replace(padded_until=answer)
    site.cluster.start("intake-0")
    with ThreadPoolExecutor() as pool:
        fetches = [
            pool.submit(site.fetch, f"pkg:npm/{name}@1.0.0", "--timeout", "3", code=code)
            for name, code in (("bad", 3), ("good", 0))
        ]
        site.fetch("pkg:npm/earlier@1.0.0", home="fresh")
        assert "has not been read yet" in site.warnings()
        time.sleep(6)
        answer.set()
        for fetch in fetches:
            fetch.result()


def test_an_erased_intake_admits_by_the_catalogs_holds_while_its_feed_is_down(site):
    for version in ("1.1.0", "2.0.0"):
        site.upstream.add_npm("ranged", version)
    events = [{"introduced": "1.0.0"}, {"fixed": "2.0.0"}]
    tell(site, advisory("MAL-1", "npm", "ranged", events=events))
    site.upstream.twists["/feed.json"] = lambda said: Said(404)
    erase_intake(site)
    assert states(site, "ranged", "1.1.0", "2.0.0") == ["held", "allowed"]
    site.warns("an advisory feed is not followed")


def test_the_ranges_of_a_format_1_folder_move_into_the_catalog(site):
    cluster, versions = site.cluster, ("0.5.0", "1.0.0", "2.0.0", "3.0.0")
    for version in versions:
        site.upstream.add_npm("old", version)
    tell(site, advisory("MAL-1", "npm", "old", ["3.0.0"]))
    cluster.kill("intake-0")
    kept = {
        "alerts": {"a": "an old alert", "b": ""},
        "revocations": [[1.5, 1, 0]],
        "spans": {"pkg:npm/old": {"MAL-1": [["0", "1.0.0", True]]}},
    }
    (memory := cluster.data("intake-0") / "memory").write_bytes(
        seal(1, msgspec.msgpack.encode(kept))
    )
    unmarked = (f"{site.upstream.url}/gone.json",)
    intake = msgspec.structs.replace(cluster.node_config("intake-0").intake, feeds=unmarked)
    cluster.configure("intake-0", intake=intake)
    cluster.start("intake-0")
    assert format_of(memory.read_bytes()) == 2 and "an old alert" in site.warnings()
    erase_intake(site)
    assert states(site, "old", *versions) == ["held", "held", "allowed", "held"]


def test_a_broken_or_emptied_feed_lifts_nothing(site):
    site.upstream.add_npm("bad")
    tell(site, advisory("MAL-1", "npm", "bad", events=OPEN), {"id": 7})
    site.warns("1 records")
    tell(site)
    site.upstream.twists["/feed.json"] = lambda said: Said(body=b"<html>")
    site.warns("an advisory feed is not followed")
    assert site.state("pkg:npm/bad@1.0.0") == "held"


def test_an_index_of_changes_is_followed_after_one_whole_archive(make_site):
    site = make_site(feed="/osv/modified_id.csv")
    files, rows = site.upstream.files, ["2020-01-01T00:00:00Z,Hex/HEX-1"]

    def export(record):
        files[f"/osv/npm/{record['id']}.json"] = json.dumps(record).encode()
        rows.append(f"{record['modified']},npm/{record['id']}")

    records = [advisory(f"MAL-{n}", "npm", f"old-{n}", events=OPEN) for n in range(1200)]
    files["/osv/all.zip"] = packages.zip_bytes({f"{r['id']}.json": json.dumps(r) for r in records})
    for record in (*records, advisory("MAL-new", "npm", "new", ["1.0.0"])):
        export(record)
    files["/osv/modified_id.csv"] = "\r\n".join(rows).encode()
    site.becomes("pkg:npm/new@1.0.0", "held")
    site.becomes("pkg:npm/old-1199@1.0.0", "held")
    export(advisory("MAL-late", "npm", "late", ["1.0.0"], modified="2024-01-01T00:00:00Z"))
    files["/osv/modified_id.csv"] = "\r\n".join(rows).encode()
    site.becomes("pkg:npm/late@1.0.0", "held")
    hits = site.upstream.hits
    asked = {path: n for path, n in hits.items() if path.endswith((".json", ".zip"))}
    assert asked == {"/osv/all.zip": 1, "/osv/npm/MAL-new.json": 1, "/osv/npm/MAL-late.json": 1}
