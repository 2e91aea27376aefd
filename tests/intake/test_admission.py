import gzip
import hashlib
import json
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from itertools import count

import pytest
from msgspec.structs import replace

from tests.support import packages
from tests.support.cluster import eventually
from tests.support.upstream import Said, gzipped, running_upstream


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_first_install_admits_only_what_it_downloads(site, upstream, installer):
    upstream.html = installer == "uv"
    upstream.add_python(f"{installer}-dep", "2.1.0+cu121")
    old = upstream.add_python(f"{installer}.App", "1.0")
    upstream.add_python(f"{installer}.App", "1!0.5", dependencies=[f"{installer}-dep"])
    folder = site.python(installer, f"{installer}_app")
    assert "1!0.5" in (folder / f"{installer}_app/__init__.py").read_text()
    assert (folder / f"{installer}_dep").is_dir()
    assert upstream.hits[f"/files/{old['filename']}"] == 0
    path = f"/blobs/sha256/{old['hashes']['sha256']}"
    assert site.cluster.get("mirror-0", path)[0] == 404


def test_npm_installs_by_upstreams_tags_and_shows_its_deprecations(site, upstream):
    upstream.add_npm("@first/dep")["deprecated"] = "use another"
    upstream.add_npm("first", "2.0.0")
    upstream.add_npm("first", "1.5.0", dependencies={"@first/dep": "^1"})
    (folder := site.folder()).joinpath("package.json").write_text("{}")
    # Asking for npm itself would have intake list a witness while the next test counts listings.
    assert "use another" in site.npm(folder, "install", "--no-update-notifier", "first").output
    assert "1.5.0" in (folder / "node_modules/first/index.js").read_text()
    assert (folder / "node_modules/@first/dep/index.js").exists()


def test_a_lockfile_is_admitted_in_batches_without_listings(site, upstream):
    locked = {f"locked-{number}": upstream.add_npm(f"locked-{number}") for number in range(200)}
    root = {"dependencies": dict.fromkeys(locked, "1.0.0")}
    entries = {
        f"node_modules/{name}": {
            "version": "1.0.0",
            "resolved": f"https://registry.npmjs.org/{name}/-/{name}-1.0.0.tgz",
            "integrity": document["dist"]["integrity"],
        }
        for name, document in locked.items()
    }
    (folder := site.folder()).joinpath("package.json").write_text(json.dumps(root))
    lock = {"lockfileVersion": 3, "packages": {"": root} | entries}
    (folder / "package-lock.json").write_text(json.dumps(lock))
    before = site.cluster.status()["version"]
    site.npm(folder, "ci", "--no-audit", "--no-update-notifier")
    assert len(list(folder.glob("node_modules/locked-*/index.js"))) == 200
    assert site.cluster.status()["version"] - before < 100
    assert not any(upstream.hits[f"/npm/{name}"] for name in locked)
    # A project of which one release was taken still lists the others.
    upstream.add_npm("locked-0", "1.1.0")
    assert list(site.agent.get("/npm/locked-0").json["versions"]) == ["1.0.0", "1.1.0"]


def test_a_release_is_whole_although_one_file_was_admitted_first(site, upstream):
    wheel = upstream.add_python("whole")["filename"]
    source = upstream.add_python("whole", build=packages.sdist)["filename"]
    assert list(site.fetch(f"pkg:pypi/whole@1.0?file_name={wheel}").files) == [wheel]
    expected = {name: upstream.files[f"/files/{name}"] for name in (wheel, source)}
    assert site.fetch("pkg:pypi/whole@1.0.0").files == expected


def test_fifty_first_requests_cost_one_download(site, upstream):
    noise = hashlib.shake_128(b"crowd").digest(3 << 20)
    name = upstream.add_python("crowd", files={"crowd/noise": noise})["filename"]
    upstream.twists[f"/files/{name}"] = lambda said: time.sleep(0.5) or said
    agent = site.agent
    with ThreadPoolExecutor(50) as pool:
        answers = list(pool.map(agent.get, [f"/pypi/files/crowd/1.0/{name}"] * 50))
    assert {(it.status, it.body) for it in answers} == {(200, upstream.files[f"/files/{name}"])}
    assert upstream.hits[f"/files/{name}"] == 1


@pytest.mark.parametrize("form", ["json", "html"])
def test_a_yank_keeps_its_reason_and_a_pinned_install_works(site, upstream, form):
    upstream.html, name, reason = form == "html", f"yank{form}", 'broke "x" <y> & z'
    upstream.add_python(name, "1.0")
    yanked = upstream.add_python(name, "2.0", listed={"yanked": reason})["filename"]
    assert (site.python("pip", name) / f"{name}-1.0.dist-info").is_dir()
    assert (site.python("pip", f"{name}==2.0") / f"{name}-2.0.dist-info").is_dir()
    assert site.listing(name)[yanked]["yanked"] == reason
    page = site.agent.get(f"/pypi/simple/{name}/").body
    assert b'data-yanked="broke &quot;x&quot; &lt;y&gt; &amp; z"' in page


@pytest.mark.parametrize("kind", ["claimed", "applied"])
def test_content_encoding_never_changes_the_stored_bytes(site, upstream, kind):
    name = upstream.add_python(kind, build=packages.sdist)["filename"]
    upstream.twists["/simple/.*"] = gzipped
    claimed = lambda said: said._replace(headers={"Content-Encoding": "gzip"})  # noqa: E731
    upstream.twists["/files/.*"] = gzipped if kind == "applied" else claimed
    assert site.fetch(f"pkg:pypi/{kind}@1.0").files == {name: upstream.files[f"/files/{name}"]}


def test_bytes_that_miss_the_hash_are_not_admitted_and_cost_no_other_file(site, upstream):
    name = upstream.add_python("swapped")["filename"]
    upstream.add_npm("swapped")
    upstream.add_npm("bystander")
    upstream.twists[r".*/swapped-.*\.(whl|tgz)"] = lambda said: Said(body=gzip.compress(b"other"))
    result = site.fetch(
        "pkg:pypi/swapped@1.0", "pkg:npm/swapped@1.0.0", "pkg:npm/bystander@1.0.0", code=6
    )
    assert ["do not match" in it["reason"] for it in result.json["refusals"]] == [True, True]
    site.warns(f"the bytes of {name} do not match")
    assert b"keel_intake_alerts 2" in site.cluster.get("intake-0", "/metrics")[1]
    upstream.twists.clear()
    site.becomes("pkg:pypi/swapped@1.0", "allowed")


@pytest.mark.parametrize(
    "fault",
    [
        lambda said: Said(429, headers={"Retry-After": "1"}),
        lambda said: Said(503),
        lambda said: said._replace(cut=len(said.body) // 2),
    ],
    ids=["limited", "failing", "truncated"],
)
def test_passing_faults_cost_only_time(site, upstream, fault, request):
    name = upstream.add_python(project := request.node.callspec.id)["filename"]
    calls = count(1)
    upstream.twists[f".*/{project}.*"] = lambda said: fault(said) if next(calls) % 3 else said
    assert site.fetch(f"pkg:pypi/{project}@1.0").files == {name: upstream.files[f"/files/{name}"]}


def test_links_are_followed_but_not_to_internal_addresses(site, upstream, tmp_path):
    def redirect(project, url):
        name = upstream.add_python(project)["filename"]
        data = upstream.files[f"/files/{name}"]
        upstream.files[f"/moved/{name}"] = inner.files[f"/moved/{name}"] = data
        upstream.twists[f"/files/{name}"] = lambda said: Said(
            302, headers={"Location": f"{url}/{name}"}
        )
        return site.fetch(f"pkg:pypi/{project}@1.0", code=None).json.get("reason", "")

    with running_upstream(tmp_path, "127.0.0.2") as inner:
        port = inner.server.server_port
        assert redirect("moved", "/moved") == ""
        assert "internal address" in redirect("inward", f"{inner.url}/moved")
        assert "internal address" in redirect("mapped", f"http://[::ffff:127.0.0.2]:{port}/moved")
        assert "malformed" in redirect("decimal", f"http://2130706434:{port}/moved")
        assert "internal address" in redirect("hexed", f"http://0x7f000002:{port}/moved")
        assert "a node of this cluster" in redirect("nodeward", site.cluster.url("mirror-0"))
        assert "no http" in redirect("filed", f"file://{tmp_path}")
        assert "without end" in redirect("looping", "/files")
        upstream.add_python("linked", listed={"url": f"{inner.url}/moved/x"})
        assert "internal address" in site.fetch("pkg:pypi/linked@1.0", code=6).json["reason"]
        assert not inner.hits


def test_credentials_go_to_their_upstream_alone_and_are_never_shown(make_site, tmp_path):
    site = make_site()
    upstream, cluster = site.upstream, site.cluster
    with running_upstream(tmp_path, "127.0.0.2") as store:
        intake = replace(
            cluster.node_config("intake-0").intake,
            upstreams={"pypi": upstream.url.replace("//", "//me:s3cret@") + "/simple"},
            internal_hosts=("127.0.0.2",),
        )
        cluster.configure("intake-0", intake=intake)
        cluster.restart("intake-0")
        name = upstream.add_python("private")["filename"]
        store.files["/blob"] = upstream.files[f"/files/{name}"]
        upstream.twists["/files/.*"] = lambda said: Said(
            307, headers={"Location": f"{store.url}/blob"}
        )
        site.fetch("pkg:pypi/private@1.0")
    assert (upstream.authorizations, store.authorizations) == ({"Basic bWU6czNjcmV0"}, {None})
    upstream.twists[".*"] = lambda said: Said(401)
    site.warns("HTTP 401")
    said = site.fetch("pkg:pypi/other@1.0", code=6).output
    assert "s3cret" not in said + site.warnings() + cluster.log("intake-0")


def test_odd_old_releases_are_listed_and_admitted(site, upstream):
    bare = packages.tar_bytes({"Old.Thing/setup.py": ""})
    md5 = {"md5": hashlib.md5(bare).hexdigest()}
    upstream.add_file("old-thing", "Old.Thing-2004d-r1.tar.gz", bare, hashes=md5, size="big")
    for name in ("old_thing-1.0-py2.7.egg", "other-1.0.zip", "../old-thing-1.0.zip"):
        upstream.add_file("old-thing", name, b"odd")
    upstream.add_file("old-thing", "old-thing-0.1.zip", b"unhashed", hashes={})
    assert site.listing("old-thing").keys() == {"Old.Thing-2004d-r1.tar.gz", "old-thing-0.1.zip"}
    assert list(site.fetch("pkg:pypi/old-thing@2004d-r1").files.values()) == [bare]
    assert "is no archive" in site.fetch("pkg:pypi/old-thing@0.1", code=6).json["reason"]

    document = upstream.add_npm("OldThing", "0.1.0")
    del document["dist"]["integrity"]
    document |= {"dependencies": [], "engines": ["node"], "deprecated": False}
    upstream.npm["OldThing"]["versions"] |= {"latest": {}, "0.2.0": None, "0.3.0": {"dist": {}}}
    assert list(site.agent.get("/npm/OldThing").json["versions"]) == ["0.1.0"]
    site.fetch("pkg:npm/OldThing@0.1.0")


def test_only_what_upstream_denies_is_not_found(site, upstream):
    upstream.twists["/simple/broken/"] = lambda said: Said(500)
    assert site.agent.get("/pypi/simple/nowhere/").status == 404
    assert site.agent.get("/pypi/simple/broken/").status == 503
    site.fetch("pkg:npm/nowhere@1.0.0", code=5)


def test_internal_and_reserved_names_are_never_taken_or_even_asked_for(site, upstream, tmp_path):
    site.cluster.publish(packages.wheel(tmp_path, "ours", "1.0"))
    for name in ("ours", "corp.tools"):
        upstream.add_python(name, "99")
    upstream.add_npm("@corp/tools")
    assert list(site.listing("ours")) == ["ours-1.0-py3-none-any.whl"]
    site.fetch("pkg:pypi/ours@99", code=5)
    for target in ("pkg:pypi/CORP_tools@99", "pkg:npm/@corp/tools@1.0.0"):
        assert "reserved" in site.fetch(target, code=5).json["reason"]
    assert not [path for path in upstream.hits if "ours" in path or "corp" in path]


def test_publishing_takes_over_an_upstream_name_unless_its_files_are_in_use(
    site, upstream, tmp_path
):
    for version in ("1.0", "98", "99"):
        upstream.add_python("claimed-name", version)
    upstream.add_python("claimed-name", "1.0", build=packages.sdist)
    assert len(site.listing("claimed-name")) == 4
    site.fetch("pkg:pypi/claimed-name@99")
    ours = packages.wheel(tmp_path, "claimed-name", "1.0", files={"ours": "yes"})
    assert "came from an upstream" in site.keel("publish", ours, code=1).output
    site.cluster.revoke("pkg:pypi/claimed-name@99")
    site.agent.publish(ours)
    assert list(site.listing("claimed-name")) == [ours.name]
    assert site.fetch("pkg:pypi/claimed-name@1.0").files == {ours.name: ours.read_bytes()}
    site.fetch("pkg:pypi/claimed-name@98", code=5)


def assert_only_hashed(site, file):
    """A revoked file is downloaded to check its stated digest, and is never admitted."""
    path = f"/blobs/sha256/{file['hashes']['sha256']}"
    eventually(lambda: site.cluster.get("mirror-0", path)[0] == 410)
    assert file["filename"] not in site.keel("log", "--json", "--action", "admit").stdout


def test_what_is_stopped_before_admission_is_never_admitted(site, upstream):
    files = {version: upstream.add_python("early", version) for version in ("1", "2", "3", "4")}
    upstream.add_npm("early")
    tarball = upstream.files["/npm/early/-/early-1.0.0.tgz"]
    digests = [files["1"]["hashes"]["sha256"], hashlib.sha256(tarball).hexdigest()]
    site.cluster.revoke(*(f"sha256:{digest}" for digest in digests))
    assert site.state("pkg:pypi/early@1") == site.state("pkg:npm/early@1.0.0") == "revoked"
    assert len(site.listing("early")) == 3
    site.keel("hold", "pkg:pypi/early@3", "--reason", "wait")
    site.agent.revoke("pkg:pypi/early@2")
    assert list(site.listing("early")) == [files["4"]["filename"]]
    assert (site.state("pkg:pypi/early@2"), site.state("pkg:pypi/early@3")) == ("revoked", "held")
    assert not any(upstream.hits[f"/files/{files[it]['filename']}"] for it in "134")
    assert_only_hashed(site, files["2"])
    assert {site.cluster.get("mirror-0", f"/blobs/sha256/{it}")[0] for it in digests} == {410}
    site.keel("release", "pkg:pypi/early@3")
    site.becomes("pkg:pypi/early@3", "allowed")


def test_a_minimum_age_keeps_new_releases_out_until_they_have_it(make_site):
    site, now = make_site(min_age=3600), datetime.now(UTC).isoformat()
    site.upstream.add_python("young", "1.0")
    file = site.upstream.add_python("young", "2.0", listed={"upload-time": now})
    site.upstream.add_npm("young", "1.0.0")
    site.upstream.add_npm("young", "2.0.0", uploaded=now)
    for target in ("pkg:pypi/young@2.0", "pkg:npm/young@2.0.0"):
        assert "minimum age" in site.fetch(target, code=5).json["reason"]
    assert file["filename"] not in site.listing("young")
    assert site.agent.get("/npm/young").json["dist-tags"] == {"latest": "1.0.0"}
    site.keel("up", "--dir", site.cluster.folder, "--min-age", "1")
    site.becomes("pkg:pypi/young@2.0", "allowed")


def test_intake_can_be_added_to_a_cluster_that_had_none(cluster, tmp_path):
    with running_upstream(tmp_path) as upstream:
        upstream.add_python("later")
        fetch = "fetch", "pkg:pypi/later@1.0", "--to", tmp_path / "got"
        cluster.keel(*fetch, code=5)
        cluster.keel("up", "--dir", cluster.folder, "--upstream", f"pypi={upstream.url}/simple/")
        cluster.keel(*fetch, config=cluster.client_file)
    assert cluster.status()["nodes"][-1]["role"] == "intake"


def test_npm_publishes_and_audits_beside_an_upstream(site, upstream, tmp_path):
    upstream.add_npm("theirs")
    (folder := site.folder()).joinpath("package.json").write_text("{}")
    token, port = site.cluster.admin_config.token, site.agent.port
    (folder / ".npmrc").write_text(f"//127.0.0.1:{port}/npm/:_authToken={token}\n")
    registry = f"--registry={site.agent.url}/npm/"
    mine = packages.npm_tarball(tmp_path, "mine", dependencies={"theirs": "1"})
    site.npm(folder, "publish", mine, registry)
    site.npm(folder, "install", "mine")
    assert "upstream's" in site.npm(folder, "deprecate", "theirs", "no", registry, code=1).output
    site.agent.revoke("pkg:npm/theirs@1.0.0", reason="steals keys")
    assert "steals keys" in site.npm(folder, "audit", code=1).output


def test_a_catalog_with_seen_files_is_backed_up_and_restored_over_tls(make_site, tmp_path):
    site = make_site(tls=True)
    for version in ("1.0.0", "2.0.0"):
        site.upstream.add_npm("kept", version)
    assert site.agent.get("/npm/kept").status == 200
    site.fetch("pkg:npm/kept@1.0.0")
    where = tmp_path / "backup", "--config", site.cluster.deployment.node_file("authority-0")
    site.keel("backup", *where)
    site.cluster.wipe("authority-0")
    site.keel("restore", *where)
    site.cluster.up()
    site.fetch("pkg:npm/kept@1.0.0", "pkg:npm/kept@2.0.0", home="fresh")


def test_what_nobody_has_asked_for_yet_can_be_revoked_or_held(site, upstream):
    bad = upstream.add_python("unasked", "1.1")
    upstream.add_python("unasked", "1.0"), upstream.add_npm("unasked")
    site.keel("revoke", "pkg:pypi/unasked@1.1", "--reason", "reported", "--yes")
    site.keel("hold", "pkg:npm/unasked", "--reason", "reported")
    assert site.state("pkg:pypi/unasked@1.1") == "revoked"
    assert site.state("pkg:npm/unasked@1.0.0") == "held"
    assert_only_hashed(site, bad)
    site.keel("release", "pkg:npm/unasked")
    assert site.state("pkg:pypi/unasked@1.0") == site.state("pkg:npm/unasked@1.0.0") == "allowed"
    site.keel("revoke", "pkg:pypi/nowhere@1.0", "--reason", "a typo", "--yes", code=5)


def test_a_new_hold_ends_the_exemption_of_a_file_that_is_off_the_listing(make_site):
    site, project = make_site(min_age=3600), "pkg:pypi/lib"
    site.upstream.add_python("lib", "1.0")
    file = site.upstream.add_python("lib", "2.0")
    name, uploaded = file["filename"], file["upload-time"]
    assert name in site.listing("lib")
    site.fetch(f"{project}@1.0")
    site.keel("hold", project, "--reason", "first")
    site.keel("release", exempt := f"{project}@2.0?file_name={name}")
    site.keel("release", project)

    file["upload-time"] = datetime.now(UTC).isoformat()
    eventually(lambda: name not in site.listing("lib"))
    site.keel("hold", project, "--reason", "second")
    file["upload-time"] = uploaded
    site.upstream.after("/simple/lib/", 3)
    assert site.state(exempt) == "held"
    site.keel("release", project)
    site.fetch(exempt)
