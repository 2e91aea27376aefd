"""A stop of a version that the catalog does not list reaches its bytes under another name."""

from hashlib import sha256

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.disk import unseal
from keelmirror.intake.unlisted import FORMAT
from keelmirror.wire.writes import MAX_LISTED
from tests.intake.test_upstreams import reconfigure
from tests.intake.test_vendors import with_vendor
from tests.migration.upgrading import on_replica
from tests.support import cargo, golang, maven
from tests.support.authority import revoke, write
from tests.support.cluster import eventually
from tests.support.operating import admin, token
from tests.support.packages import npm_tarball, wheel
from tests.support.upstream import Said, advisory

BAD, COPY, PAGE = "pkg:npm/bad@1.0.0", "pkg:npm/copy@1.0.0", "/npm/bad"
NAMING_IT = advisory("MAL-1", "npm", "bad", ["1.0.0"])
WHOLE = advisory("MAL-1", "npm", "bad", events=[{"introduced": "0"}])


def offer(site, tmp_path):
    """BAD has the bytes of COPY, whose `package.json` says nothing of it."""
    data = npm_tarball(tmp_path, "copy").read_bytes()
    for name in ("bad", "copy"):
        site.upstream.add_npm(name, data=data)
    site.upstream.add_npm("bad", "2.0.0")
    site.digest = f"sha256:{sha256(data).hexdigest()}"
    return site


@pytest.fixture
def site(make_site, tmp_path):
    return offer(make_site(feed="/feed.json"), tmp_path)


def is_stopped(site):
    said = site.keel("review", site.digest, "--json").json
    return bool(said["holds"] or said["revocations"])


@pytest.mark.parametrize("copy", ["admitted", "unlisted"])
@pytest.mark.parametrize("end", ["withdrawal", "overruling"])
def test_an_advisory_holds_the_copy_until_it_ends(site, copy, end):
    if copy == "admitted":
        site.fetch(COPY)
    site.upstream.advisories = [NAMING_IT]
    eventually(lambda: is_stopped(site))
    site.becomes(COPY, "held")
    if end == "withdrawal":
        site.upstream.advisories = [NAMING_IT | {"withdrawn": "2020-01-01T00:00:00Z"}]
    else:
        site.keel("review", "--release", "--yes")
    site.becomes(COPY, "allowed")


def test_a_start_asks_only_for_the_pages_that_had_stopped_files(make_site, tmp_path):
    site = offer(make_site(feed="/feed.json", refresh=3600), tmp_path)
    site.upstream.add_npm("witness")  # or any project might be asked for, to confirm a 404
    site.fetch("pkg:npm/witness@1.0.0")
    site.upstream.advisories = [NAMING_IT, advisory("MAL-2", "npm", "gone", ["1.0.0"])]
    site.cluster.restart("intake-0")  # which reads the feed
    eventually(lambda: is_stopped(site))
    eventually(lambda: len(remembered(site)) == 2)
    site.cluster.restart("intake-0")
    eventually(lambda: site.upstream.hits[PAGE] > 1)
    assert len(site.keel("review", "--json").json["holds"]) == 2
    site.fetch("pkg:npm/witness@1.0.0")
    asked = {it: n for it, n in site.upstream.hits.items() if "/bad" in it or "/gone" in it}
    assert asked == {PAGE: 2, f"{PAGE}/-/bad-1.0.0.tgz": 1, "/npm/gone": 1}


def remembered(site):
    path = site.cluster.data("intake-0") / "unlisted"
    return msgspec.msgpack.decode(unseal(FORMAT, path.read_bytes(), path)) if path.exists() else {}


@pytest.mark.parametrize("before", ["a file", "no project"])
def test_a_later_file_is_found_without_a_feed_of_changes(make_site, tmp_path, before):
    site, data = make_site(feed="/feed.json"), npm_tarball(tmp_path, "copy").read_bytes()
    site.upstream.add_npm("copy", data=data)
    site.fetch(COPY)
    if before == "a file":
        site.upstream.add_npm("bad", "0.1.0")
    site.upstream.advisories = [WHOLE]
    eventually(lambda: remembered(site))
    site.upstream.add_npm("bad", data=data)
    site.becomes(COPY, "held")
    site.upstream.after(PAGE, 2)
    assert {n for it, n in site.upstream.hits.items() if it.startswith(f"{PAGE}/")} == {1}


def test_a_file_that_came_while_intake_was_down_is_found_at_its_start(make_site, tmp_path):
    site, data = make_site(feed="/feed.json", refresh=3600), npm_tarball(tmp_path, "copy")
    site.upstream.add_npm("copy", data=data.read_bytes())
    site.upstream.add_npm("bad", "0.1.0")
    site.fetch(COPY)
    site.upstream.advisories = [WHOLE]
    site.cluster.restart("intake-0")
    eventually(lambda: remembered(site))
    site.cluster.kill("intake-0")
    site.upstream.add_npm("bad", data=data.read_bytes())
    site.cluster.start("intake-0")
    site.becomes(COPY, "held")


def test_a_digest_that_a_restore_has_lost_is_learnt_again(site, tmp_path):
    cluster, upstream = site.cluster, site.upstream
    site.fetch(COPY)
    upstream.twists[f"{PAGE}/-/.*"] = lambda said: Said(503)
    upstream.advisories = [NAMING_IT]
    upstream.after(PAGE, 1)
    on_replica(cluster, "backup", tmp_path / "backup")
    upstream.twists.clear()
    site.becomes(COPY, "held")
    eventually(lambda: remembered(site))
    cluster.stop("intake-0")
    kept = (path := cluster.data("intake-0") / "unlisted").read_bytes()
    cluster.wipe(*cluster.names())
    on_replica(cluster, "restore", tmp_path / "backup", "--without=mirror-0", "--without=mirror-1")
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(kept)
    cluster.up()
    eventually(lambda: site.fetch(COPY, code=None, home="fresh").json.get("error") == "held")


def make_private(site, tmp_path, ours):
    site.upstream.twists["/npm/-/all"] = lambda _: Said(404)  # like the public registry
    site.upstream.advisories = [WHOLE, advisory("MAL-2", "npm", "gone", ["1.0.0"])]
    eventually(lambda: is_stopped(site))
    if ours == "published":
        site.cluster.publish(npm_tarball(tmp_path / "ours", "bad", "3.0.0"), "--claim")
    else:
        reconfigure(site, reserved=("npm/bad",))


@pytest.mark.parametrize("ours", ["published", "reserved"])
def test_upstream_hears_no_more_of_a_name_that_has_become_private(site, tmp_path, ours):
    make_private(site, tmp_path, ours)
    site.upstream.after("/npm/gone", 2)
    before = site.upstream.hits[PAGE]
    site.upstream.after("/npm/gone", 3)
    assert site.upstream.hits[PAGE] == before
    site.warns("give it to `keel up --public-feed`")


def test_a_feed_without_a_login_gives_no_private_name_away(make_site, team, tmp_path):
    site = make_site(feed="/feed.json", reserve="pypi/secret-reserved")
    site.cluster.publish(wheel(tmp_path, "secret"))
    site.upstream.add_python("public"), team.add_python("secret-team")
    with_vendor(site, team, "--upstream-names=pypi:vendor=secret-team")
    site.fetch("pkg:pypi/secret-team@1.0")
    names = "secret", "secret-reserved", "secret-team", "gone"
    events = [{"introduced": "0"}]
    site.upstream.advisories = [advisory(f"MAL-{it}", "PyPI", it, events=events) for it in names]
    site.upstream.after("/simple/gone/", 3)
    team.add_python("secret-team", "2.0")
    site.fetch("pkg:pypi/secret-team@2.0")
    assert not [it for it in [*site.upstream.hits] if "secret" in it]


@pytest.mark.option("up --public-feed")
@pytest.mark.parametrize("ours", ["published", "reserved"])
def test_upstream_hears_of_a_private_name_only_while_a_public_feed_names_it(site, tmp_path, ours):
    site.keel("up", "--dir", site.cluster.folder, f"--public-feed={site.upstream.url}/feed.json")
    make_private(site, tmp_path, ours)
    data = npm_tarball(tmp_path, "later").read_bytes()
    site.upstream.add_npm("bad", "4.0.0", data=data), site.upstream.add_npm("later", data=data)
    site.becomes("pkg:npm/later@1.0.0", "held")
    site.upstream.advisories[0] = WHOLE | {"withdrawn": WHOLE["modified"]}
    site.becomes("pkg:npm/later@1.0.0", "allowed")
    site.upstream.after("/npm/gone", 2)
    before = site.upstream.hits[PAGE]
    site.upstream.after("/npm/gone", 3)
    assert site.upstream.hits[PAGE] == before


def test_a_file_that_is_added_to_a_held_project_holds_its_copy_too(site, tmp_path):
    upstream, data = site.upstream, npm_tarball(tmp_path, "later").read_bytes()
    upstream.files["/couch/"] = b'{"update_seq": 7}'
    upstream.files["/couch/_changes"] = b'{"results": [], "last_seq": 7}'
    upstream.advisories = [WHOLE]
    reconfigure(site, changes={"npm": f"{upstream.url}/couch"}, refresh=3600)  # so no turn comes
    eventually(lambda: is_stopped(site))
    upstream.add_npm("later", data=data)
    upstream.add_npm("bad", "3.0.0", data=data)
    upstream.files["/couch/_changes"] = b'{"results": [{"id": "bad"}], "last_seq": 8}'
    site.becomes("pkg:npm/later@1.0.0", "held")
    upstream.after(PAGE, 3)
    assert upstream.hits[f"{PAGE}/-/bad-3.0.0.tgz"] == 1


def test_an_outage_only_delays_it(site):
    site.fetch(COPY)
    site.upstream.twists[PAGE] = lambda said: Said(503)
    site.upstream.advisories = [NAMING_IT]
    site.upstream.after(PAGE, 4)
    site.upstream.twists.clear()
    site.becomes(COPY, "held")


def test_a_false_digest_stops_nothing(site):
    site.upstream.add_python("sound")
    sound = site.fetch("pkg:pypi/sound@1.0").files.popitem()[1]
    site.upstream.add_file(
        "liar", "liar-1.0.tar.gz", b"x", hashes={"sha256": sha256(sound).hexdigest()}
    )
    site.upstream.advisories = [advisory("MAL-3", "PyPI", "liar", ["1.0"]), NAMING_IT]
    eventually(lambda: is_stopped(site))
    site.upstream.after("/feed.json", 3)
    assert site.state("pkg:pypi/sound@1.0") == "allowed"


def test_a_release_below_the_minimum_age_holds_an_older_copy(make_site, tmp_path):
    site = make_site(feed="/feed.json", min_age=3600)
    data = npm_tarball(tmp_path, "copy").read_bytes()
    site.upstream.add_npm("copy", data=data)
    site.upstream.add_npm("bad", "0.1.0")
    site.upstream.add_npm("bad", data=data)
    site.upstream.npm["bad"]["time"]["1.0.0"] = "2100-01-01T00:00:00Z"
    assert site.agent.get(PAGE).status == 200
    site.fetch(COPY)
    site.upstream.advisories = [NAMING_IT]
    site.becomes(COPY, "held")


@pytest.mark.parametrize("waits", [False, True])
def test_a_large_revocation_by_name_reaches_the_copy(site, tmp_path, waits):
    targets = [BAD, *(f"pkg:npm/pulled-{it}@1.0.0" for it in range(MAX_LISTED))]
    site.cluster.kill("intake-0")
    if waits:
        admin(site.cluster, "second-person", "1")
    write(site.cluster, *(replace(revoke(it), even_unknown=True) for it in targets), partial=True)
    site.cluster.start("intake-0")
    eventually(lambda: is_stopped(site))
    site.becomes(COPY, "held" if waits else "revoked")
    if waits:
        site.keel("release", BAD)
        site.becomes(COPY, "allowed")


def test_a_token_with_a_prefix_dismisses_no_alerts(site, tmp_path):
    options = (
        "--scope",
        "revoke",
        "--prefix",
        "npm/web-",
        "--out",
        (config := tmp_path / "web.toml"),
    )
    token(site.cluster, "issue", "web", *options)
    assert "prefixes" in site.keel("review", "--dismiss", config=config, code=1).stderr


def test_the_hold_on_the_bytes_ends_also_once_the_name_is_claimed(site, tmp_path):
    site.upstream.advisories = [NAMING_IT]
    eventually(lambda: is_stopped(site))
    site.cluster.publish(npm_tarball(tmp_path / "ours", "bad", "3.0.0"), "--claim")
    site.becomes(COPY, "held")
    site.upstream.advisories = [NAMING_IT | {"withdrawn": "2020-01-01T00:00:00Z"}]
    site.becomes(COPY, "allowed")


def a_jar(folder):
    central = maven.Repository(folder)
    central.add("bad", "0.1", files={})  # an empty jar, which many projects have
    empty = central.at("bad", "0.1") / "bad-0.1.jar"
    return central, "Maven", f"{maven.GROUP}:bad", central.add("bad").with_suffix(".jar"), empty


def a_module(folder):
    proxy, path = golang.Proxy(folder), "example.com/bad"
    proxy.add(path)
    return proxy, "Go", path, *(next(folder.rglob(it)) for it in ("*.zip", "*.mod"))


def a_crate(folder):
    return (index := cargo.Index(folder)), "crates.io", "bad", index.add("bad"), None


@pytest.mark.parametrize("named", ["version", "range"])
@pytest.mark.parametrize(
    ("kind", "make"), [("maven", a_jar), ("golang", a_module), ("cargo", a_crate)]
)
def test_the_code_is_held_in_every_ecosystem(make_cluster, team, tmp_path, kind, make, named):
    def holds(file):
        digest = f"sha256:{sha256(file.read_bytes()).hexdigest()}"
        return cluster.keel("review", digest, "--json").json["holds"]

    (folder := tmp_path / "upstream").mkdir()
    upstream, ecosystem, project, code, shared = make(folder)
    scope = (
        {"versions": ["0.1", "1.0.0"]} if named == "version" else {"events": [{"introduced": "0"}]}
    )
    team.advisories = [advisory("MAL-1", ecosystem, project, **scope)]
    with upstream.served():
        options = {"upstream": f"{kind}={upstream.url}", "feed": f"{team.url}/feed.json"}
        cluster = make_cluster(mirrors=1, refresh=1, **options)
        eventually(lambda: holds(code))
        assert not (shared and holds(shared))


@pytest.mark.parametrize("guard", ["names", "a login", "none"])
def test_a_named_upstreams_project_is_held_if_only_a_leak_could_spare_it(make_site, team, guard):
    site = make_site(feed="/feed.json")
    site.upstream.twists["/npm/-/all"] = lambda _: Said(404)
    team.add_npm("bad")
    names = ["--upstream-names=npm:vendor=bad"] * (guard == "names")
    with_vendor(site, team, *names, login="ci:token@" * (guard == "a login"))
    site.fetch(BAD)
    site.upstream.advisories = [WHOLE]
    site.warns("may only share a public name" if guard == "none" else "--public-feed")
    site.becomes(BAD, "allowed" if guard == "none" else "held")
    assert bool(site.upstream.hits[PAGE]) == (guard == "none")
