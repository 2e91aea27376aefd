"""A stop reaches another listed name only by a digest that intake has hashed itself."""

from hashlib import sha256

import pytest

from keelmirror.intake.digests import FILES_A_TURN
from tests.support.cluster import eventually
from tests.support.packages import wheel
from tests.support.upstream import Said, advisory

JUNK, OURS, SOUND = (f"pkg:pypi/{name}@1.0" for name in ("junk", "ours", "sound"))


@pytest.mark.parametrize("listed_first", [True, False])
def test_a_revocation_erases_nothing_by_a_false_hash(make_site, tmp_path, listed_first):
    site, ours = make_site(), wheel(tmp_path, "ours")
    site.cluster.publish(ours)
    hashes = {"sha256": sha256(ours.read_bytes()).hexdigest()}
    site.upstream.add_python("junk", listed={"hashes": hashes})
    if listed_first:
        assert site.listing("junk")
    assert not site.cluster.revoke(JUNK)["same_bytes"]
    assert (site.state(JUNK), site.state(OURS)) == ("revoked", "allowed")


def test_an_advisory_holds_nothing_by_a_false_hash(make_site):
    site = make_site(feed="/feed.json")
    site.upstream.add_python("junk", listed={"hashes": site.upstream.add_python("sound")["hashes"]})
    site.fetch(SOUND)
    assert site.listing("junk")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "junk", ["1.0"])]
    site.becomes(JUNK, "held")
    assert site.state(SOUND) == "allowed"


@pytest.mark.parametrize("stop", ["advisory", "revocation", "revocation after a preview"])
def test_a_true_copy_is_stopped_once_intake_has_checked_the_hash(make_site, stop):
    site = make_site(feed="/feed.json")
    data = site.upstream.files["/files/" + site.upstream.add_python("sound")["filename"]]
    site.upstream.add_file("junk", "junk-1.0-py3-none-any.whl", data)
    site.fetch(SOUND)
    assert site.listing("junk")
    if "preview" in stop:
        said = site.keel("revoke", JUNK, "--reason", "x", "--dry-run", "--json").json
        assert [it["package"] for it in said["same_bytes"]] == [SOUND]
    if stop == "advisory":
        site.upstream.advisories = [advisory("MAL-1", "PyPI", "junk", ["1.0"])]
    else:
        site.cluster.revoke(JUNK)
    site.becomes(SOUND, "revoked" if "preview" in stop else "held")


def listed_beside(site, name, *, same_bytes):
    """Lists `junk` under the hash of an admitted package. Returns the path of its file."""
    other = site.upstream.add_python(name)
    if same_bytes:
        data = site.upstream.files["/files/" + other["filename"]]
        site.upstream.add_file("junk", "junk-1.0-py3-none-any.whl", data)
    else:
        site.upstream.add_python("junk", listed={"hashes": other["hashes"]})
    site.fetch(f"pkg:pypi/{name}@1.0")
    assert site.listing("junk")
    return "/files/junk-1.0-py3-none-any.whl"


def stop_junk(site, stop):
    if stop == "advisory":
        site.upstream.advisories = [advisory("MAL-1", "PyPI", "junk", ["1.0"])]
    else:
        site.cluster.revoke(JUNK)


@pytest.mark.parametrize("stop", ["advisory", "revocation"])
def test_a_copy_is_held_if_upstream_has_deleted_the_stopped_file(make_site, stop):
    site = make_site(feed="/feed.json")
    del site.upstream.files[listed_beside(site, "sound", same_bytes=True)]
    stop_junk(site, stop)
    site.becomes(SOUND, "held")
    if stop == "advisory":
        site.cluster.revoke(JUNK)
        assert site.state(SOUND) == "held", "a hash that nobody has checked erases nothing"


@pytest.mark.parametrize("stop", ["advisory", "revocation"])
def test_a_false_hash_gives_way_to_the_files_own(make_site, stop):
    site = make_site(feed="/feed.json")
    data = site.upstream.files[listed_beside(site, "sound", same_bytes=False)]
    site.upstream.add_file("copy", "copy-1.0-py3-none-any.whl", data)
    site.fetch("pkg:pypi/copy@1.0")
    stop_junk(site, stop)
    site.becomes("pkg:pypi/copy@1.0", "held")
    assert site.state(SOUND) == "allowed"


@pytest.mark.parametrize(
    "stop, status", [("advisory", 503), ("revocation", 503), ("revocation", 404)]
)
def test_a_false_hash_gives_way_after_an_outage(make_site, stop, status):
    site = make_site(feed="/feed.json")
    data = site.upstream.files[path := listed_beside(site, "sound", same_bytes=False)]
    site.upstream.add_file("copy", "copy-1.0-py3-none-any.whl", data)
    site.fetch("pkg:pypi/copy@1.0")
    site.upstream.twists[path if status == 404 else ".*junk.*"] = lambda _: Said(status)
    stop_junk(site, stop)
    site.becomes(SOUND, "held")
    site.upstream.twists.clear()
    eventually(lambda: site.state("pkg:pypi/copy@1.0") == "held", 300)
    if stop == "revocation":
        advice = "If they are held only for that"
        eventually(lambda: advice in site.keel("review").stdout)
        site.keel(
            "release",
            "sha256:" + site.keel("review", SOUND, "--json").json["holds"][0]["target"][7:],
        )
    site.becomes(SOUND, "allowed")


def test_a_deleted_file_delays_the_check_of_no_other(make_site):
    """If the pause doubled after each turn, the last of these would wait for over 8 minutes."""
    site, versions = make_site(feed="/feed.json"), [f"1.{n}" for n in range(11 * FILES_A_TURN)]
    for version in versions:
        listed = site.upstream.add_python("sound", version)
        data = site.upstream.files["/files/" + listed["filename"]]
        site.upstream.add_file("junk", f"junk-{version}-py3-none-any.whl", data)
    assert site.listing("sound") and site.listing("junk")
    del site.upstream.pypi["junk"]["junk-1.0-py3-none-any.whl"]
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "junk", versions)]
    eventually(lambda: not site.listing("sound"), 300)
