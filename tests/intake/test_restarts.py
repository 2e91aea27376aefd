"""What intake has learnt of upstreams and feeds still counts after it has started again."""

import threading
from datetime import UTC, datetime

import msgspec
import pytest

from tests.support.cluster import eventually
from tests.support.packages import sdist
from tests.support.upstream import Said, advisory, as_json

INTAKE = "intake-0"


def start_empty(site, meanwhile):
    """Once the catalog has a version after the one that the last answer waited for."""
    site.cluster.revoke(f"sha256:{'0' * 64}")
    site.cluster.wipe(INTAKE)
    meanwhile()
    site.cluster.start(INTAKE)


@pytest.mark.parametrize("sign", ["witness", "first page"])
def test_an_upstream_that_has_lived_is_not_believed_when_it_denies_all(make_site, sign):
    site = make_site(refresh=3600)
    if sign == "witness":
        site.upstream.add_python("six")
    site.fetch("pkg:pypi/unknown@1.0", code=5)
    site.saves_sign(sign)
    site.upstream.add_python("valid")
    start_empty(site, lambda: site.upstream.twists.update({".*": lambda _: Said(404)}))
    assert "404 even for its own" in site.fetch("pkg:pypi/valid@1.0", code=6).output


def test_a_cut_page_removes_nothing(make_site):
    site = make_site()
    site.upstream.html = True
    for version in ("1.0", "2.0"):
        site.upstream.add_python("lib", version)
    site.fetch("pkg:pypi/lib@1.0", "pkg:pypi/lib@2.0")
    site.saves_sign("closes pages")

    def cut(said):
        return said._replace(body=said.body.partition(b"\n")[0])

    start_empty(site, lambda: site.upstream.twists.update({"/simple/lib/": cut}))
    site.upstream.after("/simple/lib/", 4)
    site.fetch("pkg:pypi/lib@2.0")
    site.warns("stops short")


def test_a_new_minimum_age_takes_young_files_off_a_listing_until_they_are_old(make_site):
    site = make_site()
    old = site.upstream.add_python("lib", "1.0")["filename"]
    now = datetime.now(UTC).isoformat()
    young = site.upstream.add_python("lib", "2.0", listed={"upload-time": now})
    assert len(site.listing("lib")) == 2
    site.cluster.stop(INTAKE)
    intake = msgspec.structs.replace(site.cluster.node_config(INTAKE).intake, min_age=86400)
    site.cluster.configure(INTAKE, intake=intake)
    site.cluster.start(INTAKE)
    eventually(lambda: list(site.listing("lib")) == [old])
    young["upload-time"] = "2020-01-02T03:04:05Z"
    eventually(lambda: len(site.listing("lib")) == 2)
    site.fetch("pkg:pypi/lib@2.0")


def test_a_silent_feed_that_was_read_before_soon_counts_as_down(make_site):
    site, over = make_site(feed="/feed.json"), threading.Event()
    for name in ("first", "later"):
        site.upstream.add_python(name)
    site.fetch("pkg:pypi/first@1.0")
    site.cluster.stop(INTAKE)
    site.upstream.twists["/feed.json"] = lambda said: over.wait(300) and said
    try:
        site.cluster.start(INTAKE, wait=False)
        site.warns("has sent nothing for")
        site.fetch("pkg:pypi/later@1.0")
    finally:
        over.set()


def test_a_dead_feed_keeps_only_the_holds_that_it_has_named(make_site):
    site = make_site(feed="/feed.json /second.json")
    upstream, names = site.upstream, ("alone", "both")
    records = {name: advisory(f"MAL-{name}", "PyPI", name, ["1.0"]) for name in names}
    upstream.twists["/second.json"] = lambda _: as_json({"vulns": [records["both"]]})
    upstream.advisories = list(records.values())
    for name in names:
        upstream.add_python(name)
        site.becomes(f"pkg:pypi/{name}@1.0", "held")
    eventually(lambda: "has not been read" not in site.warnings())
    site.cluster.stop(INTAKE)
    upstream.twists["/second.json"] = lambda _: Said(404)
    withdrawn = {"withdrawn": "2025-02-01T00:00:00Z", "modified": "2025-02-01T00:00:00Z"}
    upstream.advisories = [it | withdrawn for it in records.values()]
    site.cluster.start(INTAKE)
    site.becomes("pkg:pypi/alone@1.0", "allowed")
    assert site.state("pkg:pypi/both@1.0") == "held"


def test_an_sdist_without_a_hash_is_admitted_only_whole(make_site):
    site = make_site(refresh=3600)
    noise = {"data": bytes(range(256)) * 999}
    file = site.upstream.add_python("slow", build=sdist, files=noise, listed={"hashes": {}})
    site.upstream.twists[r".*\.tar\.gz"] = lambda said: said._replace(body=said.body[:-20])
    assert "cut short" in site.fetch("pkg:pypi/slow@1.0", code=6).output
    site.upstream.twists.clear()
    site.becomes("pkg:pypi/slow@1.0", "allowed")
    whole = site.upstream.files[f"/files/{file['filename']}"]
    assert site.fetch("pkg:pypi/slow@1.0").files == {file["filename"]: whole}


def test_waiting_for_a_silent_feed_is_no_progress_for_a_client(make_site):
    """This one has never been read, so nothing ends the wait for a minute."""
    site, over = make_site(refresh=3600), threading.Event()
    site.upstream.add_python("lib")
    site.upstream.twists["/feed.json"] = lambda said: over.wait(300) and said
    site.cluster.stop(INTAKE)
    intake = site.cluster.node_config(INTAKE).intake
    feeds = (f"{site.upstream.url}/feed.json",)
    site.cluster.configure(INTAKE, intake=msgspec.structs.replace(intake, feeds=feeds))
    try:
        site.cluster.start(INTAKE, wait=False)
        site.warns("has not been read yet")
        refused = site.fetch("pkg:pypi/lib@1.0", "--timeout", "2", code=6)
        assert "nothing is admitted until" not in refused.output
    finally:
        over.set()
