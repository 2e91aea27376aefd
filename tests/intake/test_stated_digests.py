"""A stop reaches another listed name only by a digest that intake has hashed itself."""

from hashlib import sha256
from itertools import product

import pytest

from keelmirror.intake.digests import FILES_A_TURN
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball, wheel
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


@pytest.mark.parametrize("target", [JUNK, f"{JUNK}?file_name=junk-1.0.tar.gz"])
def test_a_digest_that_upstream_only_states_does_not_bar_a_later_publish(
    make_site, tmp_path, target
):
    site, ours = make_site(), wheel(tmp_path, "ours")
    stated = {"sha256": sha256(ours.read_bytes()).hexdigest()}
    site.upstream.add_file("junk", "junk-1.0.tar.gz", b"other bytes", hashes=stated)
    assert site.listing("junk")
    site.cluster.revoke(target)
    eventually(lambda: not site.keel("publish", ours, code=None).returncode, 60)


@pytest.mark.parametrize("served", ["the file", "a page", "nothing"])
def test_a_stated_digest_is_held_until_it_is_hashed_and_then_revoked(make_site, tmp_path, served):
    site, copy = make_site(), wheel(tmp_path, "copy")
    site.upstream.add_file("junk", "junk-1.0-py3-none-any.whl", copy.read_bytes())
    assert site.listing("junk")
    site.cluster.stop("intake-0")
    site.cluster.revoke(JUNK)
    assert "these bytes are held (upstream states" in site.keel("publish", copy, code=1).stderr
    if served != "the file":
        said = Said(body=b"<html>down</html>") if served == "a page" else Said(404)
        site.upstream.twists["/files/.*"] = lambda _: said
    site.cluster.start("intake-0")
    if served == "the file":
        eventually(lambda: "were revoked" in site.keel("publish", copy, code=1).stderr)
    else:
        site.upstream.after("/files/junk-1.0-py3-none-any.whl", 1 if served == "nothing" else 4)
        assert "are held" in site.keel("publish", copy, code=1).stderr
        digest = f"sha256:{sha256(copy.read_bytes()).hexdigest()}"
        assert "Released 1 digest" in site.keel("release", digest, code=3).stdout  # not JUNK
        site.keel("publish", copy)


@pytest.mark.parametrize("stop", ["advisory", "revocation"])
def test_the_stated_hash_of_a_deleted_file_stops_its_copies(make_site, tmp_path, stop):
    site, cases = make_site(feed="/feed.json"), []
    upstream = site.upstream
    for kind, listed, early in product(("npm", "pypi"), (True, False), (True, False)):
        bad, copy = (f"{it}-{kind}-{listed:d}{early:d}" for it in ("bad", "copy"))
        if kind == "npm":
            data = npm_tarball(tmp_path, copy).read_bytes()
            upstream.add_npm(bad, data=data), upstream.add_npm(copy, data=data)
        else:
            data = upstream.files["/files/" + upstream.add_python(copy, "1.0.0")["filename"]]
            upstream.add_file(bad, f"{bad.replace('-', '_')}-1.0.0-py3-none-any.whl", data)
        if listed:
            assert (
                site.agent.get(f"/npm/{bad}" if kind == "npm" else f"/pypi/simple/{bad}/").status
                == 200
            )
        if early:
            site.fetch(f"pkg:{kind}/{copy}@1.0.0")
        cases.append((kind, bad, copy))
    upstream.twists[r".*/bad.*\.(tgz|whl)"] = lambda _: Said(404)
    if stop == "advisory":
        names = {"npm": "npm", "pypi": "PyPI"}
        upstream.advisories = [
            advisory(f"MAL-{it[1]}", names[it[0]], it[1], ["1.0.0"]) for it in cases
        ]
    else:
        site.cluster.revoke(*(f"pkg:{kind}/{bad}@1.0.0" for kind, bad, _ in cases))
    for kind, _, copy in cases:
        eventually(lambda it=f"pkg:{kind}/{copy}@1.0.0": site.state(it) == "held", 60, what=copy)
