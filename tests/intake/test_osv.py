import gzip
import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from keelmirror.ecosystems.targets import Target
from keelmirror.intake import osv
from keelmirror.intake.web import is_public
from keelmirror.verify.leaves import Hold, HoldSource, Project, Range
from tests.support.packages import zip_bytes
from tests.support.upstream import advisory

RECORD = advisory("MAL-1", "PyPI", "Bad.Lib", ["1.0"])
TEXT = json.dumps(RECORD)


def claims(record):
    return [it.claims for it in osv.read_json(json.dumps(record).encode()).advisories]


@pytest.mark.parametrize(
    "content",
    [
        TEXT.encode(),
        b"\xef\xbb\xbf" + json.dumps([RECORD], indent=2).encode(),
        f'{{"vulns": [{TEXT}]}}'.encode(),
        f'{TEXT}\r\n\r\n{{"id": "GHSA-1"}}\r\n'.encode(),
        gzip.compress(TEXT.encode(), mtime=0),
        zip_bytes({"osv/MAL-1.json": TEXT, "README.md": "#"}),
    ],
    ids=["record", "list", "vulns", "lines", "gzip", "zip"],
)
def test_every_form_of_a_feed_reads_the_same(tmp_path, content):
    (tmp_path / "feed").write_bytes(content)
    batch = osv.read_file(tmp_path / "feed")
    claimed = [claim for it in batch.advisories for claim in it.claims]
    assert claimed == [osv.Claim("pypi", "bad-lib", ("1.0",), ())]
    assert not batch.unreadable


def test_only_malware_counts_and_only_until_it_is_withdrawn():
    ordinary = RECORD | {"id": "GHSA-1", "database_specific": {"cwe_ids": ["CWE-5060"]}}
    assert claims(ordinary) == [()]
    assert claims(ordinary | {"database_specific": {"cwe_ids": ["CWE-506"]}}) == claims(RECORD)
    assert claims(RECORD | {"withdrawn": RECORD["modified"]}) == [()]
    assert claims(RECORD | {"affected": None}) == [()]
    git = {"type": "GIT", "events": [{"introduced": "0"}]}
    ((claim,),) = claims(RECORD | {"affected": [RECORD["affected"][0] | {"ranges": [git]}]})
    assert not claim.ranges


@pytest.mark.parametrize(
    ("text", "suspect"),
    [
        ("Releases of it contained malicious crypto miner software.", True),
        ("The project was taken over, and replaced with a malicious project.", True),
        ("Version 1.0 has a backdoor.", True),
        ("A malicious server can cause a denial of service.", False),
        ("An attacker can hijack a session with a malicious cookie.", False),
    ],
)
def test_a_record_that_only_reads_like_malware_holds_nothing_and_is_pointed_out(text, suspect):
    record = RECORD | {"id": "PYSEC-1", "summary": None, "details": text}
    (found,) = osv.read_json(json.dumps(record).encode()).advisories
    assert (found.claims, found.suspicion) == ((), f"pkg:pypi/bad-lib: {text}" * suspect)


def is_held(claim, version):
    hold = Hold(HoldSource.ADVISORY, versions=claim.versions, ranges=claim.ranges)
    leaves = (
        [Project(claim.ecosystem, claim.project, holds=(hold,))]
        if claim.versions or claim.ranges
        else []
    )
    return Target(claim.ecosystem, claim.project, version).ruling(leaves).stopped


@settings(max_examples=500, derandomize=True, deadline=None, database=None)
@given(
    st.sampled_from(["npm", "PyPI"]),
    st.dictionaries(st.integers(1, 12), st.sampled_from(["introduced", "fixed", "last_affected"])),
    st.booleans(),
    st.lists(st.integers(1, 12), max_size=2),
)
def test_ranges_take_in_what_the_schemas_rule_does(ecosystem, events, from_zero, limits):
    stated = [{kind: f"{number}.0.0"} for number, kind in events.items()]
    stated += [{"introduced": "0"}] * from_zero + [{"limit": f"{it}.0.0"} for it in limits]
    ((claim,),) = claims(advisory("MAL-1", ecosystem, "lib", events=stated))
    events = events | ({-1: "introduced"} if from_zero else {})

    def affected(number):
        passed = [n for n, kind in events.items() if n + (kind == "last_affected") / 2 <= number]
        below = number < max(limits, default=99)
        return bool(passed) and events[max(passed)] == "introduced" and below

    for major in range(14):
        assert is_held(claim, f"{major}.0.0") == affected(major)
        assert is_held(claim, f"{major}.5.0") == affected(major + 0.5)


@pytest.mark.parametrize(
    ("events", "ranges", "flawed"),
    [
        ("introduced 1 fixed 2 introduced 2.0 fixed 3", [("1", "2"), ("2.0", "3")], False),
        ("introduced 1 last_affected 2 introduced 2", [("1", "2", True), ("2",)], False),
        ("introduced 1 limit *", [("1",)], False),
        ("introduced 0 last_affected 0", [("", "0", True)], False),
        ("introduced soon fixed 2", [("", "2")], True),
        ("introduced 1 fixed later", [("1",)], True),
    ],
)
def test_bounds_that_meet_or_that_are_no_versions(events, ranges, flawed):
    words = events.split()
    stated = [{kind: at} for kind, at in zip(words[::2], words[1::2], strict=True)]
    text = json.dumps(advisory("MAL-1", "PyPI", "lib", events=stated))
    (read,) = osv.read_json(text.encode()).advisories
    assert read.claims[0].ranges == tuple(Range(*each) for each in ranges)
    assert bool(read.flaw) == flawed


BAD_RECORDS = {
    "surrogate": json.dumps(
        advisory("MAL-2", "npm", "\ud800", summary="\udfff \U0001f600 \\ud800")
    ),
    "deep": '{"id": "MAL-2", "affected": [' + "[" * 100_000 + "]" * 100_000 + "]}",
    "number": '{"id": "MAL-2", "modified": 1e999}',
    "types": json.dumps({"id": "MAL-2", "affected": [{"versions": "all"}]}),
    "version": json.dumps(advisory("MAL-2", "npm", "lib", ["", "a/b", "9" * 5000])),
    "bound": json.dumps(advisory("MAL-2", "PyPI", "lib", events=[{"introduced": "9" * 5000}])),
    "withdrawn": json.dumps(advisory("MAL-2", "npm", "lib", ["1.0.0"], withdrawn="false")),
    "nothing": "null",
}


@pytest.mark.parametrize("form", ["list", "lines", "zip"])
@pytest.mark.parametrize("bad", BAD_RECORDS.values(), ids=BAD_RECORDS)
def test_a_bad_record_is_reported_and_costs_no_other(tmp_path, bad, form):
    forms = {
        "list": f"[{bad}, {TEXT}]".encode(),
        "lines": f"{bad}\n{TEXT}".encode(),
        "zip": zip_bytes({"bad.json": bad, "good.json": TEXT}),
    }
    (tmp_path / "feed").write_bytes(forms[form])
    batch = osv.read_file(tmp_path / "feed")
    *others, good = batch.advisories
    assert [good.claims] == claims(RECORD)
    assert batch.unreadable + sum(bool(it.flaw) for it in others) == 1


def test_lines_count_although_most_of_them_are_bad():
    batch = osv.read_json(f'{TEXT}\n{{"id": "MAL-2", \n<html>'.encode())
    assert [it.claims for it in batch.advisories] == claims(RECORD) and batch.unreadable == 2


@pytest.mark.parametrize("content", [b"", b" \r\n", gzip.compress(b"", mtime=0)])
def test_an_empty_file_is_no_reading(tmp_path, content):
    (tmp_path / "feed").write_bytes(content)
    with pytest.raises(ValueError, match="it is empty"):
        osv.read_file(tmp_path / "feed")


def read_affected(*affected):
    (read,) = osv.read_json(json.dumps(RECORD | {"affected": affected}).encode()).advisories
    return read


@pytest.mark.parametrize(
    "affected",
    [
        {"package": {"ecosystem": " NPM ", "name": "@my/lib"}, "versions": ["1.0.0"]},
        {"package": {"purl": "pkg:npm/%40my/lib"}, "versions": ["1.0.0"]},
        {"package": {"ecosystem": "npm", "purl": "pkg:npm/@my/lib?a=b#c"}, "versions": ["1.0.0"]},
        {"package": {"purl": "pkg:NPM/%40my/lib@1.0.0"}},
    ],
)
def test_every_way_to_name_a_package_reads_the_same(affected):
    read = read_affected(affected)
    assert read.claims == (osv.Claim("npm", "@my/lib", ("1.0.0",), ()),) and not read.flaw


@pytest.mark.parametrize(
    ("purl", "repository", "version"),
    [
        ("pkg:docker/app@v1", "docker.io/library/app", "v1"),
        ("pkg:docker/acme/app@v1?repository_url=gcr.io", "gcr.io/acme/app", "v1"),
        ("pkg:docker/ghcr.io/acme/app@v1", "ghcr.io/acme/app", "v1"),
        ("pkg:oci/app?repository_url=ghcr.io/acme/app&tag=v1", "ghcr.io/acme/app", "v1"),
        (f"pkg:oci/a.test/app@sha256%3A{'0' * 64}", "a.test/app", f"sha256:{'0' * 64}"),
        ("pkg:docker/acme/app@v1?repository_url=hub.docker.com", "docker.io/acme/app", "v1"),
        ("pkg:oci/app@v1?repository_url=hub.docker.com/r/acme/app", "docker.io/acme/app", "v1"),
        ("pkg:oci/app@v1?repository_url=hub.docker.com/_/app", "docker.io/library/app", "v1"),
    ],
)
def test_a_record_names_an_image_by_its_package_url(purl, repository, version):
    read = read_affected({"package": {"purl": purl}})
    assert read.claims == (osv.Claim("oci", repository, (version,), ()),) and not read.flaw


@pytest.mark.parametrize(
    "purl", ["pkg:oci/app@v1", f"pkg:oci/acme/app@sha256:{'0' * 64}", "pkg:docker/acme/app"]
)
def test_a_record_that_may_hold_no_image_is_a_flaw(purl):
    assert "/app" in read_affected({"package": {"purl": purl}}).flaw


def test_a_record_about_what_no_advisory_holds_is_a_flaw():
    bounded = [{"type": "SEMVER", "events": [{"introduced": "1.0"}, {"fixed": "1.1"}]}]
    read = read_affected({"package": {"purl": "pkg:docker/app"}, "ranges": bounded})
    assert "no order" in read.flaw and not read.claims[0].ranges
    assert (purl := "pkg:generic/tool@1") in read_affected({"package": {"purl": purl}}).flaw
    assert not read_affected({"package": {"purl": "pkg:gem/lib@1"}}).flaw


@pytest.mark.parametrize("package", [{"ecosystem": "Hex", "name": "a"}, {"purl": "pkg:gem/a"}])
def test_another_ecosystems_package_is_no_flaw(package):
    read = read_affected({"package": package})
    assert not (read.claims or read.flaw or read.partial)


def test_a_document_that_was_cut_short_is_not_read_as_lines():
    with pytest.raises(ValueError, match="truncated"):
        osv.read_json(f"[\n{TEXT},\n{TEXT}".encode())


def test_no_spelling_of_an_internal_address_is_public():
    inner = "10.0.0.1 169.254.0.9 100.64.0.1 0.0.0.0 224.0.0.1 ::1 fd00::1 fe80::1"
    wrapped = "::ffff:10.0.0.1 64:ff9b::a00:1 2002:a00:1:: ::a00:1"
    assert not any(map(is_public, f"{inner} {wrapped}".split()))
    assert all(map(is_public, ["151.101.0.223", "2a04:4e42::223", "64:ff9b::9765:df"]))


def test_a_range_that_is_fixed_where_it_starts_is_empty():
    events = [{"introduced": "1.0"}, {"fixed": "1.0"}]
    assert claims(advisory("MAL-1", "PyPI", "lib", events=events)) == [
        (osv.Claim("pypi", "lib", (), ()),)
    ]


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("other", "holds"),
    [
        ("2026-01-02T01:00:00.1Z", True),
        ("2026-01-02T02:00:00+02:00", True),
        ("2026-01-02T01:00:00.500Z", True),
        ("yesterday", True),
        ("2026-01-02T01:00:00.9Z", False),
        ("2026-01-02T00:00:00-02:00", False),
    ],
)
def test_only_a_newer_form_in_the_same_feed_withdraws_a_record(other, holds, step):
    withdrawn = RECORD | {"modified": other, "withdrawn": "2026-01-01T00:00:00Z"}
    forms = [RECORD | {"modified": "2026-01-02T01:00:00.5Z"}, withdrawn][::step]
    (kept,) = osv.read_json(json.dumps(forms).encode()).advisories
    assert bool(kept.claims and not kept.withdrawn) == holds
