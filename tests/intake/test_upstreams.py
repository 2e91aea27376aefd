"""Several upstreams, what they state of their files, and the way to them."""

import json
import time
import xmlrpc.client

import pytest
from msgspec.structs import replace

from keelmirror.catalog.store import Catalog
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import unpack_document
from keelmirror.node.signed_catalog import catalog_folder
from keelmirror.verify.leaves import own_key
from tests.support import packages
from tests.support.cluster import eventually
from tests.support.upstream import Said


def reconfigure(site, **fields):
    intake = replace(site.cluster.node_config("intake-0").intake, **fields)
    site.cluster.configure("intake-0", intake=intake)
    site.cluster.restart("intake-0")


@pytest.mark.option("up --upstream")
def test_a_project_stays_with_the_first_upstream_that_has_it(make_site, team):
    site = make_site()
    public, folder = site.upstream, site.cluster.folder
    default, named = (
        f"--upstream=pypi={public.url}/simple",
        f"--upstream=pypi:team={team.url}/simple",
    )
    site.keel("up", "--dir", folder, default, named)
    team.add_python("billing", "1.0")
    for name in ("billing", "common", "later"):
        public.add_python(name, "99")
    assert list(site.listing("billing")) == ["billing-1.0-py3-none-any.whl"]
    site.fetch("pkg:pypi/billing@1.0", "pkg:pypi/common@99")
    site.fetch("pkg:pypi/billing@99", code=5)
    team.add_python("secret")
    assert site.agent.get(f"{public.url}/simple/secret/", Accept="text/html").status == 200
    site.fetch("pkg:pypi/secret@99", code=5)

    team.twists[".*"] = lambda _: Said(503)
    site.fetch("pkg:pypi/later@99", code=6)
    team.twists[".*"] = lambda _: Said(404)
    site.fetch("pkg:pypi/later@99", code=6)
    site.keel("up", "--dir", folder, "--remove-upstream=pypi:team")
    assert "no longer configured" in site.fetch("pkg:pypi/billing@99", code=6).json["reason"]
    assert not public.hits["/simple/secret/"] and not public.hits["/simple/later/"]
    assert "a name" in site.keel("up", "--dir", folder, default, default, code=2).output


def test_the_stored_page_is_upstreams_and_the_one_before_is_of_no_more_use(make_site):
    site = make_site()
    version = site.upstream.add_npm("lib")
    version |= {"custom": {"kept": "\ud83d"}}
    version["dist"]["tarball"] = (address := version["dist"]["tarball"]) + "?token=secret"
    site.upstream.npm["lib"] |= {"_rev": "1", "readme": "Hello"}
    assert site.agent.get("/npm/lib").status == 200
    catalog = Catalog(catalog_folder(site.cluster.node_config("authority-0")))

    def stored():
        return catalog.view().at(own_key(Target("npm", "lib").prefix))[0].document

    first = stored()
    status, packed = site.cluster.get("mirror-0", f"/blobs/sha256/{first.digest.hex()}")
    page = unpack_document(packed)
    assert (status, page["readme"], "_rev" in page) == (200, "Hello", False)
    assert page["versions"]["1.0.0"]["dist"]["tarball"] == address
    assert "kept" in page["versions"]["1.0.0"]["custom"]
    site.upstream.npm["lib"] |= {"_rev": "2"}
    site.upstream.after("/npm/lib", 3)
    assert stored() == first
    site.upstream.add_npm("lib", "2.0.0")
    eventually(lambda: stored() != first)
    assert catalog.view().blob(first.digest) is None and catalog.view().blob(stored().digest)


def test_a_new_release_is_listed_as_soon_as_it_is_asked_for(site, upstream):
    upstream.add_python("fresh", "1.0")
    assert len(site.listing("fresh")) == 1
    upstream.add_python("fresh", "2.0")
    eventually(lambda: len(site.listing("fresh")) == 2)  # the next sweep is an hour away


def test_an_installer_gets_a_new_release_of_a_listing_that_is_fetched_ahead(site, upstream):
    def installed():
        return [it.name for it in site.python("uv", "ahead").glob("*.dist-info")]

    upstream.add_python("ahead", "1.0")
    assert installed() == ["ahead-1.0.dist-info"]
    upstream.add_python("ahead", "2.0")
    assert installed() == ["ahead-2.0.dist-info"]  # the next sweep is an hour away


def test_a_release_keeps_its_date_although_a_lockfile_brought_it_in(site, upstream):
    upstream.add_npm("aged")
    site.fetch("pkg:npm/aged@1.0.0")
    assert site.agent.get("/npm/aged").json["time"]["1.0.0"].startswith("2020-01-02T03:04:05")


def test_one_yanked_file_does_not_yank_its_release(site, upstream):
    wheel = upstream.add_python("partly")["filename"]
    upstream.add_python("partly", build=packages.sdist, listed={"yanked": "broken"})
    assert not site.listing("partly")[wheel].get("yanked")


def test_an_index_needs_no_hashes_and_no_closing_tags(make_site):
    site = make_site()
    upstream, upstream.html = site.upstream, True
    upstream.twists["/simple/.+"] = lambda said: said._replace(body=said.body.split(b"</body>")[0])
    names = [upstream.add_python("bare", it, listed={"hashes": {}})["filename"] for it in "12"]
    assert (site.python("pip", "bare") / "bare-2.dist-info").is_dir()
    assert site.fetch("pkg:pypi/bare@1").files == {names[0]: upstream.files[f"/files/{names[0]}"]}
    del upstream.pypi["bare"][names[1]]
    site.becomes("pkg:pypi/bare@2", "held")


def test_an_upstream_that_denies_everything_is_unavailable(make_site):
    site = make_site(refresh=3600)
    site.upstream.add_npm("known")
    site.fetch("pkg:npm/known@1.0.0")
    site.fetch("pkg:npm/misspelt@1.0.0", code=5)
    site.fetch("pkg:pypi/misspelt@1.0", code=5)
    site.upstream.twists[".*"] = lambda _: Said(404)
    site.fetch("pkg:npm/new@1.0.0", code=6)
    site.fetch("pkg:pypi/new@1.0", code=6)  # by its first page alone


def test_intake_goes_through_a_proxy_and_still_follows_no_link_inwards(make_site, team):
    """The test's registry takes a proxy's requests as its own, whatever their host."""
    site = make_site()
    upstreams = {"pypi": "http://127.0.0.2:9/simple"}
    reconfigure(site, upstreams=upstreams, proxy=team.url)
    team.add_python("far")
    site.fetch("pkg:pypi/far@1.0")
    name = team.add_python("inward")["filename"]
    team.pypi["inward"][name]["url"] = f"http://127.0.0.3:9/files/{name}"
    assert "internal address" in site.fetch("pkg:pypi/inward@1.0", code=6).json["reason"]


def test_pip_outwaits_a_slow_first_download(site, upstream):
    upstream.add_python("slow")
    upstream.twists["/files/slow.*"] = lambda said: time.sleep(12) or said
    folder = site.python("pip", "--timeout", 8, "--retries", 0, "slow")
    assert (folder / "slow-1.0.dist-info").is_dir()


@pytest.mark.parametrize("refresh", [3600, 0])
def test_a_feed_of_changes_brings_a_removal_at_once(make_site, refresh):
    site = make_site(refresh=3600)
    upstream, events, changes = site.upstream, [], []

    def journal(_):
        answer = events if b"since_serial" in upstream.posted[-1] else 7
        return Said(body=xmlrpc.client.dumps((answer,), methodresponse=True).encode())

    upstream.twists["/rpc"] = journal
    upstream.files["/couch/"] = b'{"update_seq": 7}'
    upstream.twists["/couch/_changes"] = lambda _: Said(
        body=json.dumps({"results": changes, "last_seq": 8}).encode()
    )
    feeds = {"pypi": f"{upstream.url}/rpc", "npm": f"{upstream.url}/couch"}
    reconfigure(site, changes=feeds, refresh=refresh)
    for version in ("1.0.0", "2.0.0"):
        upstream.add_python("a-lib", version)
        upstream.add_npm("lib", version)
    site.fetch(*(f"pkg:{it}@{n}.0.0" for it in ("pypi/a-lib", "npm/lib") for n in "12"))
    del (
        upstream.pypi["a-lib"]["a_lib-2.0.0-py3-none-any.whl"],
        upstream.npm["lib"]["versions"]["2.0.0"],
    )
    events.append(["A.Lib", "2.0.0", 0, "remove release", 8])
    changes += [{"id": "_design/app"}, {"id": "lib"}]
    site.becomes("pkg:pypi/a-lib@2.0.0", "held")
    site.becomes("pkg:npm/lib@2.0.0", "held")


def test_a_working_feed_spares_the_projects_that_it_does_not_name(make_site):
    site = make_site(refresh=3600, max_age=10)
    upstream, names = site.upstream, [f"lib{it}" for it in range(40)]
    upstream.files["/couch/"] = b'{"update_seq": 7}'
    upstream.files["/couch/_changes"] = b'{"results": [], "last_seq": 7}'
    for name in names:
        for version in ("1.0.0", "2.0.0"):
            upstream.add_npm(name, version)
    site.fetch(*(f"pkg:npm/{it}@2.0.0" for it in names))
    del upstream.npm["lib39"]["versions"]["2.0.0"]  # which the feed has named before the start
    reconfigure(site, changes={"npm": f"{upstream.url}/couch"}, refresh=0)
    site.becomes("pkg:npm/lib39@2.0.0", "held")
    upstream.after("/couch/_changes", 1)
    before = sum(upstream.hits[f"/npm/{it}"] for it in names)
    upstream.after("/couch/_changes", 2)  # two periods, in each of which all would be due
    assert sum(upstream.hits[f"/npm/{it}"] for it in names) - before < len(names) / 2


@pytest.mark.parametrize("password", ["Zq7/k2+x=", "a#b", "a?b", "a\\b", "[a]"])
def test_an_address_with_an_unencoded_password_is_rejected_and_not_shown(site, password):
    url = site.upstream.url.replace("//", f"//localhost:{password}@")
    before = site.cluster.node_config("intake-0")
    for option in (f"--upstream=pypi={url}/simple", f"--feed={url}/feed.json"):
        said = site.keel("up", "--dir", site.cluster.folder, option, code=2).output
        assert "%2F" in said and password not in said
    assert site.cluster.node_config("intake-0") == before
