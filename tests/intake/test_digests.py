"""A file that is stopped before its admission is stopped by its bytes too."""

from hashlib import sha256

import pytest

from tests.support.cluster import eventually
from tests.support.packages import npm_tarball
from tests.support.upstream import Said, advisory

TARGET, PATH = "pkg:npm/early@1.0.0", "/npm/early/-/early-1.0.0.tgz"
COPY = "pkg:pypi/copy@1.0"


@pytest.fixture
def site(make_site):
    """COPY has the bytes of TARGET. Each has a later version, for the agent to prefetch."""
    site = make_site(feed="/feed.json")
    site.upstream.add_npm("early", "1.0.0")
    site.upstream.add_npm("early", "2.0.0")
    site.upstream.add_file("copy", "copy-1.0.tar.gz", site.upstream.files[PATH])
    site.upstream.add_python("copy", "2.0")
    return site


def copy_is_revoked(site):
    """It is not asked for until the digest is known, since a listed copy would be left alone."""
    digest = f"sha256:{sha256(site.upstream.files[PATH]).hexdigest()}"
    eventually(lambda: site.keel("review", digest, "--json").json["revocations"])
    assert site.state(COPY) == "revoked"


def was_admitted(site):
    events = site.keel("log", "--json", TARGET).json["events"]
    return "admit" in [event["action"] for event in events]


def test_a_revoked_tarballs_digest_is_learned_after_an_outage_and_an_erasure(site):
    assert site.agent.get("/npm/early").status == 200
    site.upstream.twists[PATH] = lambda said: Said(body=b"other bytes")
    site.cluster.revoke(TARGET)
    site.upstream.after(PATH, 1)
    site.cluster.wipe("intake-0")
    site.cluster.start("intake-0")
    site.upstream.after(PATH, 1)
    site.upstream.twists.clear()
    copy_is_revoked(site)
    assert not was_admitted(site)


def test_an_advisory_holds_a_listed_tarballs_bytes_until_it_is_withdrawn(site):
    assert site.agent.get("/npm/early").status == 200
    site.upstream.advisories = [record := advisory("MAL-1", "npm", "early", ["1.0.0"])]
    site.becomes(COPY, "held")
    site.upstream.after("/npm/early", 3)
    assert site.upstream.hits[PATH] == 1 and not was_admitted(site)
    site.upstream.advisories = [record | {"withdrawn": "2025-02-01T00:00:00Z"}]
    site.becomes(COPY, "allowed")
    site.fetch(TARGET)


def test_a_learned_digest_outlasts_its_hold_and_later_listings(site):
    assert site.agent.get("/npm/early").status == 200
    site.upstream.advisories = [record := advisory("MAL-1", "npm", "early", ["1.0.0"])]
    site.becomes(COPY, "held")
    site.upstream.twists[PATH] = lambda said: Said(404)
    site.upstream.advisories = [record | {"withdrawn": "2025-02-01T00:00:00Z"}]
    site.becomes(COPY, "allowed")
    site.upstream.add_npm("early", "3.0.0")
    site.upstream.after("/npm/early", 2)
    site.cluster.revoke(TARGET)
    assert site.state(COPY) == "revoked"


def test_bytes_that_are_held_under_another_name_are_not_admitted(site):
    assert len(site.listing("copy")) == 2
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "copy", ["1.0"])]
    site.upstream.after("/feed.json", 2)
    assert site.state(TARGET) == "held" and not was_admitted(site)


def test_a_held_project_is_listed_so_that_all_its_versions_can_be_revoked(site):
    site.fetch("pkg:npm/early@2.0.0")
    site.keel("hold", "pkg:npm/early", "--reason", "unsure")
    site.keel("revoke", "pkg:npm/early", "--all-versions", "--reason", "malware", "--yes")
    copy_is_revoked(site)
    assert site.state(TARGET) == "revoked" and not was_admitted(site)


def test_a_revocation_after_a_feeds_hold_stops_a_local_copy_with_another_name(make_site, tmp_path):
    site = make_site(feed="/feed.json")
    copies = {it: npm_tarball(tmp_path, f"{it}-helper") for it in ("plain", "advised")}
    for name, copy in copies.items():
        site.upstream.add_npm(name, data=copy.read_bytes())
    site.upstream.advisories = [advisory("MAL-1", "npm", "advised", ["1.0.0"])]
    eventually(lambda: "MAL-1" in site.keel("review", code=None).output)

    def installs(copy):
        site.npm(at := site.folder(), "install", copy, run=["--allow-unknown-files"], code=None)
        return any(at.glob("node_modules/*/index.js"))

    assert installs(copies["plain"])
    for name, copy in copies.items():
        site.cluster.revoke(f"pkg:npm/{name}@1.0.0")
        digest = f"sha256:{sha256(copy.read_bytes()).hexdigest()}"
        eventually(lambda it=digest: site.keel("review", it, "--json").json["revocations"])
        assert not installs(copy)
