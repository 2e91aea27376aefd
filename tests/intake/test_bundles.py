"""No tarball from upstream brings in a revoked package that it bundles."""

import base64
import hashlib

import pytest

from keelmirror.client.writer import Upload
from keelmirror.verify.leaves import Blob, Entry
from tests.support.authority import publish
from tests.support.cluster import eventually
from tests.support.odd_tarballs import CODE, odd_tarballs


def offer(upstream, name, data):
    document = upstream.add_npm(name, dependencies={"inner": "1.0.0"})
    upstream.files[f"/npm/{name}/-/{name}-1.0.0.tgz"] = data
    integrity = "sha512-" + base64.b64encode(hashlib.sha512(data).digest()).decode()
    document["dist"] |= {"integrity": integrity, "shasum": hashlib.sha1(data).hexdigest()}
    document["bundleDependencies"] = ["inner"]


def download(site, name):
    return site.agent.get(f"/npm/{name}/-/{name}-1.0.0.tgz")


def test_odd_tarballs_install_until_what_they_bundle_is_revoked(make_site):
    site = make_site(refresh=3600)
    site.upstream.add_npm("inner")
    forms = list(odd_tarballs(""))
    for form in forms:
        offer(site.upstream, form, odd_tarballs(form)[form])
    assert {download(site, form).status for form in forms} == {200}
    installed = "not-gzipped", "short-version", "half-emoji", "after-bad-header"
    site.npm(folder := site.folder(), "install", *installed)
    for form in installed:
        assert (folder / f"node_modules/{form}/node_modules/inner/index.js").read_text() == CODE

    site.cluster.revoke("pkg:npm/inner@1.0.0", reason="steals")
    eventually(lambda: download(site, "ordinary").status == 403)
    assert {download(site, form).status for form in forms} == {403}
    for form in installed:
        assert "steals" in site.npm(folder := site.folder(), "install", form, code=None).output
        assert not list(folder.glob("node_modules/**/index.js"))

    for form in (*installed, "no-version"):
        (local := site.folder() / "local.tgz").write_bytes(odd_tarballs("local")[form])
        allow = ["--allow-unknown-files"]
        assert (
            "steals" in site.npm(local.parent, "install", "./local.tgz", run=allow, code=3).output
        )

    # npm gives up on this one by itself, before it installs the bundle.
    (local := site.folder() / "local.tgz").write_bytes(odd_tarballs("local")["no-package-json"])
    assert site.npm(local.parent, "install", "./local.tgz", code=None).returncode
    assert not list(local.parent.glob("node_modules/**/index.js"))
    assert "steals" in site.keel("check", local, code=3).output


@pytest.mark.parametrize("cause", ["cut short", "no tar header"])
def test_a_tarball_that_cannot_be_read_is_not_admitted(site, upstream, cause):
    name = cause.replace(" ", "-")
    data = odd_tarballs(name)["ordinary"][:-30] if cause == "cut short" else b"<html>" * 200
    offer(upstream, name, data)
    assert cause in site.fetch(f"pkg:npm/{name}@1.0.0", code=6).json["reason"]


def test_a_tarball_that_was_admitted_unread_is_read_by_the_agent(site):
    forms = odd_tarballs("unread")
    manifest = b'\x01{"shasum":"00"}'
    for name, data in {"unread": forms["not-gzipped"], "damaged": forms["ordinary"][:-30]}.items():
        entry = Entry(
            *("npm", name, "1.0.0", f"{name}-1.0.0.tgz", hashlib.sha256(data).digest(), len(data)),
            manifest=Blob.of(manifest),
            origin="sha1:00",
        )
        publish(site.cluster, [Upload(entry, data, [manifest])])
    eventually(lambda: "cut short" in download(site, "damaged").reason)
    assert download(site, "damaged").status == 503
    assert download(site, "unread").body == forms["not-gzipped"]
    site.upstream.add_npm("inner")
    site.cluster.revoke("pkg:npm/inner@1.0.0")
    eventually(lambda: download(site, "unread").status == 403, 20)


def test_check_finds_what_local_odd_tarballs_bundle(make_site):
    site = make_site(refresh=3600)
    site.upstream.add_npm("inner")
    site.cluster.revoke("pkg:npm/inner@1.0.0")
    codes = {}
    for form, data in odd_tarballs("local").items():
        (local := site.folder() / "local.tgz").write_bytes(data)
        codes[form] = site.keel("check", local, code=None).returncode
    assert {form for form, code in codes.items() if code != 3} == set()
