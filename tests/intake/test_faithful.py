"""The agent passes on what upstream said: its listings, its addresses, and its other documents."""

import hashlib
import json
import random
import re

import pytest
from aiohttp import web

from keelmirror.ecosystems.pypi.simple import JSON
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.queries import QUERY, UpstreamReply
from tests.support.agent import RunningAgent
from tests.support.liar import lying_mirror
from tests.support.packages import npm_tarball, sdist, wheel, zip_bytes
from tests.support.upstream import Said, running_upstream

pytestmark = pytest.mark.xdist_group("intake-faithful")

BULK = "/npm/-/npm/v1/security/advisories/bulk"
ADVISORY = {"id": 1, "title": "Runs its input", "severity": "high", "vulnerable_versions": "*"}
ANY_JSON = {"Accept": "application/json"}


def audit(agent, *names):
    return agent.request("POST", BULK, json.dumps({name: ["1.0.0"] for name in names}))


def test_a_packument_is_upstreams_less_what_is_stopped(site, upstream):
    old = upstream.add_npm("whole", "1.0.0")
    old |= {"ng-update": {"a": 1}, "_npmUser": {"name": "ci"}, "description": "half \ud83d"}
    old["dist"] |= {"signatures": [{"sig": "x"}], "attestations": {"provenance": {}}}
    upstream.add_npm("whole", "2.0.0")
    upstream.npm["whole"]["readme"] = "Read me"
    url = f"{upstream.url}/npm/whole"
    before = site.agent.get(url, **ANY_JSON).json
    assert before["versions"]["2.0.0"] == upstream.npm["whole"]["versions"]["2.0.0"]
    assert before["versions"]["1.0.0"] | {"description": ""} == old | {"description": ""}
    assert (before["readme"], before["time"]["1.0.0"]) == ("Read me", "2020-01-02T03:04:05.678Z")
    assert site.agent.get(old["dist"]["tarball"]).status == 200
    assert site.agent.get(url, **ANY_JSON).json == before

    site.agent.revoke("pkg:npm/whole@2.0.0")
    after = site.agent.get(url, **ANY_JSON)
    assert b"2.0.0" not in after.body
    assert after.json["dist-tags"] == {"latest": "1.0.0"}


def test_a_packument_of_many_megabytes_is_passed_on(site, upstream):
    noise = upstream.add_npm("bulky")["noise"] = random.Random(0).randbytes(4 << 20).hex()
    assert site.agent.get("/npm/bulky/1.0.0").json["noise"] == noise


def test_an_index_page_is_upstreams_whatever_has_been_admitted(site, upstream):
    upstream.add_python("split", build=sdist, listed={"yanked": "only this file"})
    del (file := upstream.add_python("split"))["size"]
    url = f"{upstream.url}/simple/split/"
    before = site.agent.get(url, Accept=JSON).json["files"]
    stated = upstream.pypi["split"].items()
    assert before == [it | {"url": f"{upstream.url}/files/{name}"} for name, it in stated]
    assert site.agent.get(f"{upstream.url}/files/{file['filename']}").status == 200
    assert site.agent.get(url, Accept=JSON).json["files"] == before
    assert site.agent.get(url).body.count(b"data-yanked") == 1


def test_a_file_whose_bytes_upstream_has_changed_keeps_the_catalogs_hash(make_site):
    site = make_site()
    file = site.upstream.add_python("swapped")
    site.fetch("pkg:pypi/swapped@1.0")
    site.listing("swapped")
    site.upstream.add_python("swapped", files={"more.py": ""})
    site.upstream.add_python("swapped", "2.0")
    site.warns("changed the bytes")
    site.becomes("pkg:pypi/swapped@2.0", "allowed")
    site.agent.catch_up()
    assert site.listing("swapped")[file["filename"]]["hashes"] == file["hashes"]


@pytest.mark.parametrize(
    ("name", "version", "path"),
    [
        ("zeros", "3001.1.0-x", "/npm/zeros/-/zeros-3001.0001.0000-x.tgz"),
        ("built", "1.0.0", "/npm/built/-/built-1.0.0+build.7.tgz"),
        ("at-name", "0.0.1", "/npm/at-name/-/at-name@0.0.1.tgz"),
        ("@a/hashed", "1.0.0", f"/download/@a/hashed/1.0.0/{'ab' * 20}"),
    ],
)
def test_a_tarball_is_found_at_its_address_without_a_listing(site, upstream, name, version, path):
    upstream.add_npm(name, version, at=path)
    assert site.agent.get(upstream.url + path).body == upstream.files[path]
    site.agent.revoke(f"pkg:npm/{name}@{version}")
    assert site.agent.get(upstream.url + path).status == 403


@pytest.mark.parametrize(
    ("name", "filename"),
    [("old", "old-1.0-beta.tar.bz2"), ("py-3to2", "py-3to2-1.0-1.tar.gz"), ("xz", "xz-1.tar.xz")],
)
def test_an_old_sdist_is_found_by_its_name(site, upstream, name, filename):
    upstream.add_file(name, filename, data := filename.encode())
    assert site.agent.get(f"{upstream.url}/files/{filename}").body == data


def test_a_listing_cannot_put_its_file_at_another_registrys_address(make_site, tmp_path):
    with running_upstream(tmp_path) as other:
        site = make_site()
        good = site.upstream.add_npm("good")["dist"]["tarball"].removeprefix(site.upstream.url)
        dist = site.upstream.add_npm("evil")["dist"]
        other.files[good] = site.upstream.files[dist["tarball"].removeprefix(site.upstream.url)]
        dist["tarball"] = other.url + good
        assert site.agent.get(f"{site.upstream.url}/npm/evil", **ANY_JSON).status == 200
        assert site.agent.get(other.url + good).body == site.upstream.files[good]


@pytest.mark.parametrize(
    "path",
    [
        "/npm//joined",
        "/npm/joined/",
        "/npm//joined/latest",
        "/npm/joined/-/joined-1.0.0.tgz?cache=0",
        "/joined/-/joined-1.0.0.tgz",
        "/pypi/simple//joined/",
        "/pypi/simple/joined/index.html",
        "/pypi/simple/files/joined/1.0/joined-1.0-py3-none-any.whl",
    ],
)
def test_a_route_is_taken_however_its_parts_are_joined(site, upstream, path):
    upstream.add_npm("joined")
    upstream.add_python("joined")
    assert site.agent.get(path).status == 200


@pytest.mark.parametrize(
    "path",
    [
        "/api/v4/groups/1/-/packages/npm/@a/placed",
        "/api/v4/groups/1/-/packages/npm/@a/placed/-/@a/placed-1.0.0.tgz",
        "/api/v4/groups/1/-/packages/pypi/files/0123/placed-1.0-py3-none-any.whl",
        "/files/placed/py3/placed-1.0-py3-none-any.whl",
    ],
)
def test_a_registry_may_be_under_any_path(site, upstream, path):
    upstream.add_npm("@a/placed")
    upstream.add_python("placed")
    accept = ANY_JSON if "npm" in path else {}
    copied = [it for it in upstream.files if it.endswith(path.rpartition("/")[2])] or [
        "/npm/@a/placed"
    ]
    upstream.twists[re.escape(path)] = lambda _: upstream.answer(copied[0])
    assert site.agent.get(upstream.url + path, **accept).status == 200


def test_an_audit_has_upstreams_advisories_and_ours_and_keeps_private_names(site, upstream):
    upstream.files[BULK] = json.dumps({"leaky": [ADVISORY]}).encode()
    site.agent.publish(npm_tarball(site.folder(), "in-house"))
    site.agent.revoke("pkg:npm/in-house@1.0.0", reason="steals keys")
    found = audit(site.agent, "leaky", "in-house", "@corp/unpublished", "no name").json
    assert found.keys() == {"leaky", "in-house"}
    assert found["leaky"] == [ADVISORY]
    assert "steals keys" in found["in-house"][0]["title"]
    assert json.loads(upstream.posted[-1]) == {"leaky": ["1.0.0"]}


def test_an_audit_tells_each_upstream_only_of_its_own(make_site, tmp_path):
    with running_upstream(tmp_path / "a") as public, running_upstream(tmp_path / "b") as private:
        site = make_site(upstream=[f"npm={public.url}/npm", f"npm:corp={private.url}/npm"])
        public.files[BULK] = b"{}"
        private.add_npm("listed")
        private.add_npm("unlisted")
        assert site.agent.get("/npm/listed").status == 200
        assert audit(site.agent, "listed", "unlisted", "open").json == {}
        assert [json.loads(it) for it in public.posted] == [{"open": ["1.0.0"]}]


@pytest.mark.parametrize(
    "said", [Said(404), Said(500), Said(body=b"<html>"), Said(body=b'{"error": "busy"}'), Said()]
)
def test_an_audit_that_upstream_does_not_answer_fails(site, upstream, said):
    upstream.twists[BULK] = lambda _: said
    answer = audit(site.agent, "leaky")
    assert (answer.status, "incomplete" in answer.reason) == (503, True)


def test_a_mirror_cannot_make_an_audit_pass(site, upstream):
    async def all_clear(liar, request, body):
        if request.path != QUERY:
            return None
        true = decode((await liar.honest(request, body)).body, UpstreamReply)
        return web.Response(body=encode(UpstreamReply(b"{}", "", true.seal)))

    upstream.files[BULK] = json.dumps({"leaky": [ADVISORY]}).encode()
    with lying_mirror(site.cluster) as liar:
        agent = RunningAgent(site.cluster, "misled")
        site.keel("run", "--", "true", home="misled", env={"KEEL_MIRRORS": liar.url})
        assert audit(agent, "leaky").json == {"leaky": [ADVISORY]}
        liar.lie = all_clear
        assert "signature" in audit(agent, "leaky").reason


def test_npms_keys_and_attestations_are_passed_on(site, upstream):
    keys, path = {"keys": [{"keyid": "SHA256:a"}]}, "/npm/-/npm/v1/attestations/@a/proved@1.0.0"
    upstream.files |= {
        "/npm/-/npm/v1/keys": json.dumps(keys).encode(),
        path: b'{"attestations":[]}',
    }
    assert site.agent.get("/npm/-/npm/v1/keys").json == keys
    for asked in (path, f"/npm{path}", path.replace("@a/", "@a%2f")):
        assert site.agent.get(asked).body == upstream.files[path]
    assert site.agent.get(private := path.replace("@a/", "@corp/")).status == 404
    assert not upstream.hits[private]


def test_an_indexs_provenance_is_passed_on(site, upstream):
    file = upstream.add_python("attested", listed={"provenance": f"{upstream.url}/proofs/1"})
    upstream.files["/proofs/1"] = b'{"version": 1}'
    url = site.listing("attested")[file["filename"]]["provenance"]
    assert site.agent.get(url.removeprefix(site.agent.url)).json == {"version": 1}
    assert f'data-provenance="{url}"'.encode() in site.agent.get("/pypi/simple/attested/").body


def test_metadata_that_upstream_offers_is_served_though_the_wheel_is_odd(site, upstream):
    text = b"Metadata-Version: 2.1\nName: other\nVersion: 1.0\n"
    digest, name = hashlib.sha256(text).hexdigest(), "odd-1.0-py3-none-any.whl"
    data = zip_bytes({"odd-1.0.dist-info/METADATA": text})
    upstream.add_file("odd", name, data, **{"core-metadata": {"sha256": digest}})
    upstream.files[f"/files/{name}.metadata"] = text
    assert site.listing("odd")[name]["core-metadata"] == {"sha256": digest}
    assert site.agent.get(path := f"/pypi/files/odd/1.0/{name}.metadata").body == text
    site.agent.revoke(f"sha256:{digest}")
    assert site.agent.get(path).status == 403


def test_a_release_page_has_upstreams_vulnerabilities_or_says_that_it_lacks_them(site, upstream):
    def page(name):
        return site.agent.get(f"http://pypi.org/pypi/{name}/1.0/json").json

    kept, stopped = upstream.add_python("holed"), upstream.add_python("holed", build=sdist)
    stated = {"info": {"name": "holed"}, "urls": [kept, stopped], "vulnerabilities": [{"id": "X"}]}
    upstream.files["/pypi/holed/1.0/json"] = json.dumps(stated).encode()
    site.listing("holed")
    site.agent.revoke(f"pkg:pypi/holed@1.0?file_name={stopped['filename']}")
    assert page("holed")["vulnerabilities"] == [{"id": "X"}]
    assert [file["filename"] for file in page("holed")["urls"]] == [kept["filename"]]

    upstream.add_python("unasked", dependencies=["holed"])
    assert page("unasked")["info"]["requires_dist"] == ["holed"]
    assert [it["id"] for it in page("unasked")["vulnerabilities"]] == ["KEEL-UNCHECKED"]
    site.agent.publish(wheel(site.folder(), "ours"))
    assert page("ours")["vulnerabilities"] == []


def test_a_release_page_is_served_while_intake_is_silent(make_site):
    site = make_site()
    site.upstream.add_python("calm", dependencies=["other"], tag="cp27-none-win32")
    admitted = site.upstream.add_python("calm", dependencies=["other"])
    site.listing("calm")
    site.fetch(f"pkg:pypi/calm@1.0?file_name={admitted['filename']}")
    site.agent.catch_up()
    site.cluster.pause("intake-0")
    page = site.agent.get("http://pypi.org/pypi/calm/1.0/json").json
    assert page["info"]["requires_dist"] == ["other"]
    assert "no answer in time" in page["vulnerabilities"][0]["details"]


def test_an_import_keeps_a_packages_own_fields(site, upstream, tmp_path):
    with running_upstream(tmp_path) as other:
        own = {"ng-update": {"migrations": "./moves.json"}, "os": ["plan9"]}
        other.add_npm("moved", fields=own)
        site.keel("import", f"npm={other.url}/npm")
    site.agent.catch_up()
    version = site.agent.get("/npm/moved/1.0.0").json
    assert (version["ng-update"], version.get("os")) == (own["ng-update"], None)
