"""The web page for developers: listing packages, what they say, and how to install them."""

import json
import shlex
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect

from keelmirror.dashboard.texts import MAX_README, read_texts
from keelmirror.ecosystems.targets import Target
from tests.support.authority import publish, upload
from tests.support.browser import signed_in
from tests.support.cargo import crate
from tests.support.golang import module_zip
from tests.support.holds import in_thread
from tests.support.packages import npm_tarball, tar_bytes, wheel, zip_bytes

pytestmark = pytest.mark.xdist_group("page-developers")
MARKUP = '<img src="/seen" onerror="document.title=1"><script>alert(1)</script> [a](javascript:b)'
METADATA = "Metadata-Version: 2.4\nName: a\nVersion: 1\nSummary: Pads\nLicense-Expression: MIT\n"


def asked(cluster, path, token=None, code=200, **query):
    status, body = cluster.get("authority-0", f"/ui/{path}?{urlencode(query)}", token)
    assert status == code, (path, query, body)
    return json.loads(body) if code == 200 else body.decode()


def test_a_developer_finds_a_package_and_reads_what_it_says(shared_cluster, new_page, tmp_path):
    readme, fields = f"# Größe\n\n{MARKUP}\n{'w' * 500}", {"description": MARKUP, "license": "MIT"}
    options = {"files": {"README.md": readme}, "fields": fields}
    versions = "1.9.0", "1.10.0", "2.0.0-rc.1"
    shared_cluster.publish(*(npm_tarball(tmp_path, "@acme/pad", it, **options) for it in versions))
    page = new_page(
        viewport={"width": 360, "height": 700}, permissions=["clipboard-read", "clipboard-write"]
    )
    signed_in(shared_cluster, page)
    page.get_by_role("link", name="Packages").click()
    page.get_by_role("button", name="npm", exact=True).click()
    page.get_by_role("link", name="npm/@acme/pad").click()
    about, command = page.locator("#about"), "keel run -- npm install @acme/pad@1.10.0"
    expect(about.locator("dd")).to_contain_text(["1.10.0", command, MARKUP, "MIT", "Größe"])
    assert about.locator(".readme").text_content() == readme
    assert about.locator("img, script, .readme *").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
    about.get_by_role("button", name="Copy").click()
    expect(about.get_by_role("button")).to_have_text("Copied")
    assert page.evaluate("navigator.clipboard.readText()") == command

    about.get_by_role("link", name="1.10.0").click()
    shared_cluster.revoke(bad := "pkg:npm/%40acme/pad@1.10.0", reason="steals <b>keys</b>")
    expect(about).to_contain_text("steals <b>keys</b>")
    expect(about).to_contain_text("a revocation is permanent")
    expect(about.locator("pre")).to_have_count(0)
    about.get_by_role("link", name="pad@1.9.0").click()
    expect(about.locator(".command")).to_have_text("keel run -- npm install @acme/pad@1.9.0")
    assert asked(shared_cluster, "about", target=bad.rpartition("@")[0])["version"] == "1.9.0"


def test_the_list_has_each_project_once(shared_cluster, page, tmp_path):
    names = [f"tool-{it:02}" for it in range(60)]
    in_thread(publish, shared_cluster, [upload(it, ecosystem="generic") for it in names])
    signed_in(shared_cluster, page, view="#packages=generic&own=1")
    links = page.locator("#packages td a")
    expect(links).to_have_text([f"generic/{it}" for it in names[:50]])
    page.get_by_role("link", name="Next").click()
    expect(links).to_have_text([f"generic/{it}" for it in names[50:]])
    expect(page.get_by_role("link", name="Next")).to_have_count(0)
    assert "must be one of" in asked(shared_cluster, "packages", code=400, ecosystem="deb")
    links.last.click()
    shared_cluster.keel(*shlex.split(page.locator(".command").text_content())[1:], cwd=tmp_path)
    assert (tmp_path / "tool-59-1.0.tar.gz").exists()


def test_nothing_is_shown_of_a_file_that_is_refused(shared_cluster, tmp_path):
    options = {"files": {"readme": "a password"}, "bundled": {"inner": "1.0.0"}}
    shared_cluster.publish(
        npm_tarball(tmp_path, "outer", **options), npm_tarball(tmp_path, "inner")
    )
    file = asked(shared_cluster, "about", target="pkg:npm/outer")["file"]
    assert asked(shared_cluster, "texts", target=file)["readme"] == "a password"
    shared_cluster.revoke("pkg:npm/inner@1.0.0", reason="a worm")
    about = asked(shared_cluster, "about", target="pkg:npm/outer")
    assert about["refusal"]["reason"] == "it bundles pkg:npm/inner@1.0.0: a worm"
    assert "install" not in about
    assert asked(shared_cluster, "texts", code=502, target=file) == "This file is refused."


def test_the_command_is_for_a_final_release_and_is_quoted(shared_cluster, tmp_path):
    shared_cluster.publish(*(wheel(tmp_path, "epoch", it) for it in ("1!1.0", "1!2.0rc1")))
    about = asked(shared_cluster, "about", target="pkg:pypi/epoch")
    assert about["install"] == "keel run -- pip install 'epoch==1!1.0'"


def texts(kind, path, content=None):
    if content is not None:
        path.write_bytes(content)
    return read_texts(Target(kind, "a/a", "1", path.name), path)


def test_each_ecosystems_texts_are_read(tmp_path):
    old = {"a-1/PKG-INFO": METADATA + "Description: Use\n        it\n"}
    new = {"a-1.dist-info/METADATA": METADATA + "\nUse\nit", "a/b-1.dist-info/METADATA": ""}
    files = {"docs/README.md": "Another", "Readme.MD": "\ufeffUse\nit"}
    package = {"description": "Pads\n", "license": "MIT"}
    for it in (
        texts("pypi", tmp_path / "a-1.tar.gz", tar_bytes(old)),
        texts("pypi", tmp_path / "a-1.whl", zip_bytes(new)),
        texts("cargo", crate(tmp_path, "a", files=files, package=package)),
        texts("npm", npm_tarball(tmp_path, files=files, fields=package)),
    ):
        assert (it.description, it.license, it.readme, it.unread) == ("Pads", "MIT", "Use\nit", "")
    assert texts("golang", module_zip(tmp_path, "a.test/b/c", "v1.0.0", files)).readme == "Use\nit"
    pom = b"""<project><artifactId>a</artifactId><description>Pads</description><parent>
        <groupId>g</groupId><artifactId>p</artifactId><version>2</version></parent></project>"""
    it = texts("maven", tmp_path / "a-1.pom", pom)
    assert (it.description, it.license_from) == ("Pads", "pkg:maven/g/p@2")


def test_what_is_too_long_or_unreadable_is_called_so(tmp_path):
    odd = {"files": {"README": b"\xff" * 5_000_000}, "fields": {"description": {"a": 1}}}
    it = texts("npm", path := npm_tarball(tmp_path, **odd))
    assert (len(it.readme), it.is_cut, it.description) == (MAX_README, True, "")
    for kind in ("npm", "pypi", "cargo", "golang", "maven"):
        assert "cannot be read" in texts(kind, path, path.read_bytes()[:99]).unread


def test_a_refusal_by_the_policy_names_the_rule_and_the_way_out(shared_cluster, page, tmp_path):
    shared_cluster.publish(npm_tarball(tmp_path, "copyleft", fields={"license": "AGPL-3.0-only"}))
    (policy := tmp_path / "policy.toml").write_text('deny-licenses = ["AGPL-3.0-only"]')
    shared_cluster.keel("policy", "apply", policy, "--yes")
    signed_in(shared_cluster, page, view="#target=pkg:npm/copyleft")
    expect(page.locator("#about")).to_contain_text("keel waive")
    expect(page.locator("#about")).to_contain_text("AGPL-3.0-only")
