"""A feed's record counts as read only once it is as new as its row in the index."""

import json

import pytest

from tests.support.cluster import eventually
from tests.support.packages import zip_bytes
from tests.support.upstream import Said, advisory

INDEX = "/osv/modified_id.csv"
EARLY, LATE = "2025-01-01T00:00:00Z", "2025-01-01T00:30:00Z"


@pytest.fixture
def site(make_site):
    return make_site(feed=INDEX)


def record(name, modified, *versions, **fields):
    return json.dumps(advisory(f"MAL-{name}", "npm", name, versions, modified=modified, **fields))


def export(site, name, *arguments, **fields):
    site.upstream.files[f"/osv/MAL-{name}.json"] = record(name, *arguments, **fields).encode()


def index(site, *lines, **rows):
    """Return once the index has been acted on."""
    lines = *lines, *(f"{date},MAL-{name}" for name, date in rows.items())
    site.upstream.files[INDEX] = "\n".join(lines).encode()
    site.upstream.after(INDEX, 2)


def is_stopped(site, release):
    return site.state(f"pkg:npm/{release}") in ("held", "revoked")


def test_a_record_is_read_again_until_it_has_caught_up_with_its_row(site):
    export(site, "worm", EARLY, "1.0.1")
    index(site, worm=LATE)
    site.warns("1 records of the feed")
    assert "out of date" in site.warnings() and is_stopped(site, "worm@1.0.1")
    export(site, "worm", LATE, "1.0.1", "1.0.2")
    eventually(lambda: is_stopped(site, "worm@1.0.2"))
    eventually(lambda: "out of date" not in site.warnings())
    reads = site.upstream.hits["/osv/MAL-worm.json"]
    site.upstream.after(INDEX, 3)
    assert site.upstream.hits["/osv/MAL-worm.json"] == reads


def test_a_rows_time_counts_with_its_fraction_and_zone(site):
    rows = {
        "same-zone": "2025-01-01T02:00:00+02:00",
        "same-fraction": "2025-01-01T00:00:00.000Z",
        "earlier": "2024-12-31T23:59:59.999999999Z",
        "later-zone": "2024-12-31T20:00:00-05:00",
        "later-nanosecond": "2025-01-01T00:00:00.000000001Z",
    }
    for name in rows:
        export(site, name, EARLY, "1.0.0")
    index(site, **rows)
    site.upstream.after(INDEX, 2)
    again = {name for name in rows if site.upstream.hits[f"/osv/MAL-{name}.json"] > 1}
    assert again == {"later-zone", "later-nanosecond"}


def test_unreadable_records_and_rows_stop_no_others_and_are_tried_again(site):
    bodies = {"page": b"<html>", "blank": b"", "object": b"{}", "deep": b"[" * 100_000}
    bodies["misplaced"] = record("another", EARLY, "1.0.0").encode()
    site.upstream.files |= {f"/osv/MAL-{name}.json": body for name, body in bodies.items()}
    export(site, "good", EARLY, "1.0.0")
    index(site, "no row", **dict.fromkeys([*bodies, "missing", "good"], EARLY))
    assert is_stopped(site, "good@1.0.0")
    site.warns("7 records")
    for name in (*bodies, "missing"):
        export(site, name, EARLY, "1.0.0")
    site.warns("1 records")
    assert all(is_stopped(site, f"{name}@1.0.0") for name in (*bodies, "missing"))


@pytest.mark.parametrize("body", [b"", b"<html>Sorry, we are down</html>"])
def test_an_index_that_is_none_gives_a_warning(site, body):
    export(site, "worm", EARLY, "1.0.0")
    index(site, worm=EARLY)
    site.upstream.files[INDEX] = body
    site.warns("modified_id.csv cannot be read")


def test_an_earlier_or_outdated_record_ends_no_hold(site):
    site.upstream.add_npm("worm")
    export(site, "worm", LATE, events=[{"introduced": "0"}])
    index(site, worm=LATE)
    export(site, "worm", EARLY, "9.0.0")
    index(site, worm=EARLY)
    assert is_stopped(site, "worm@1.0.0")
    export(site, "worm", "2025-02-01T00:00:00Z", withdrawn=LATE)
    index(site, worm="2025-03-01T00:00:00Z")
    assert is_stopped(site, "worm@1.0.0")


def test_a_record_narrows_a_hold_only_once_it_is_as_new_as_its_row(site):
    site.upstream.add_npm("worm")
    export(site, "worm", EARLY, "1.0.0")
    index(site, worm=EARLY)
    export(site, "worm", LATE, "2.0.0")
    index(site, worm="2025-03-01T00:00:00Z")
    eventually(lambda: is_stopped(site, "worm@2.0.0"))
    assert is_stopped(site, "worm@1.0.0")
    export(site, "worm", "2025-03-01T00:00:00Z", "2.0.0")
    site.becomes("pkg:npm/worm@1.0.0", "allowed")


@pytest.mark.parametrize("archive", ["outdated", "damaged", "forbidden"])
def test_records_that_the_archive_does_not_give_are_read_one_by_one(site, archive):
    names = [f"worm-{number}" for number in range(1001)]
    data = zip_bytes({f"MAL-{name}.json": record(name, EARLY) for name in names})
    site.upstream.files["/osv/all.zip"] = data[:-100] if archive == "damaged" else data
    if archive == "forbidden":
        site.upstream.twists["/osv/all.zip"] = lambda _: Said(403)
    for name in names:
        export(site, name, EARLY)
    index(site, **dict.fromkeys(names, EARLY) | {names[-1]: LATE})
    site.warns("out of date")
    export(site, names[-1], LATE, "1.0.0")
    eventually(lambda: is_stopped(site, f"{names[-1]}@1.0.0"))


def test_times_are_compared_with_their_fractions_and_zones(site):
    times = {  # of the record, and of its row
        "same-zone": ("2024-12-31T19:00:00-05:00", EARLY),
        "same-fraction": ("2025-01-01T00:00:00.5Z", "2025-01-01T00:00:00.500000000Z"),
        "newer": ("2025-01-01T00:00:00.1Z", EARLY),
        "older-zone": ("2025-01-01T01:00:00+02:00", EARLY),
        "older-fraction": (EARLY, "2025-01-01T00:00:00.1Z"),
        "older-nanosecond": ("2025-01-01T00:00:00.000000001Z", "2025-01-01T00:00:00.000000002Z"),
    }
    for name, (modified, _) in times.items():
        export(site, name, modified, "1.0.0")
    index(site, **{name: row for name, (_, row) in times.items()})
    site.upstream.after(INDEX, 2)
    again = {name for name in times if site.upstream.hits[f"/osv/MAL-{name}.json"] > 1}
    assert again == {name for name in times if name.startswith("older")}
