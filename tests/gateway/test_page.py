"""The page for developers, in a real browser, with a real provider and real tools."""

import os
import zipfile
from contextlib import ExitStack
from datetime import UTC, datetime
from types import SimpleNamespace
from urllib.parse import quote

import pytest

from tests.gateway.test_tools import TOOLS, use
from tests.support import golang
from tests.support.browser import MARKUP, chromium, expect, sign_in
from tests.support.cluster import eventually, running_cluster
from tests.support.containers import DOCKER
from tests.support.images import Repository, image, layer
from tests.support.maven import write
from tests.support.oidc import Company, answer_provider, identity_provider
from tests.support.packages import npm_tarball, tar_bytes, wheel
from tests.support.registry_gateway import certify, issue_token, running_gateway
from tests.support.tools import CARGO, CRANE, VENV
from tests.support.upstream import running_upstream

pytestmark = pytest.mark.xdist_group("gateway-page")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    base = tmp_path_factory.mktemp("keel")
    with ExitStack() as stack:
        enter = stack.enter_context
        upstream = enter(running_upstream(tmp_path_factory.mktemp("upstream")))
        cluster = enter(running_cluster(base, min_age=3600, **upstream.options))
        ca, pem = certify(base / "tls")
        gateway = enter(running_gateway(cluster, "--certificate", pem, "--workers", 2, ca=ca))
        company = Company(cluster, enter(identity_provider(base, [f"{gateway.url}/"])))
        company.set_rules()
        yield SimpleNamespace(
            cluster=cluster,
            gateway=gateway,
            upstream=upstream,
            company=company,
            new_page=enter(chromium("--ignore-certificate-errors")),
        )


def opened(site, view=""):
    (page := site.new_page()).goto(f"{site.gateway.url}/{view}")
    sign_in(page, site.cluster.token)
    return page


def signed_in(site, name, *groups):
    site.company.provider.account(name, email=f"{name}@example.com", groups=groups)
    (page := site.new_page()).goto(site.gateway.url)
    page.get_by_role("button", name="Use your company account").click()
    answer_provider(page, name)
    expect(page.locator("#source")).to_have_text(f"person:{name}@example.com")
    return page


def pasted(page, tool):
    page.get_by_role("button", name=tool, exact=True).click()
    expect(page.get_by_role("button", name=tool, exact=True)).to_have_attribute(
        "aria-pressed", "true"
    )
    return page.locator("#settings pre").all_text_contents()


def versions(page):
    expect(page.locator("#versions")).to_be_visible()
    rows = page.locator("#versions tbody tr").all()
    return {it.locator("a").inner_text(): it.locator(".pill").inner_text() for it in rows}


@pytest.fixture(scope="module")
def laptop(site):
    return signed_in(site, "ana", "web")


@pytest.mark.parametrize("tool", ["pip", "uv", "npm", "Maven", "Cargo", "Go"])
def test_a_tool_installs_with_nothing_but_the_pasted_settings(site, laptop, tmp_path, tool):
    (files := tmp_path / "files").mkdir()
    (home := tmp_path / "home").mkdir()
    known, gateway = TOOLS[tool.lower()], site.gateway
    target = known.publish(site.cluster, files)
    # What is left of the usual trial is its project, its command and its trust in the CA.
    command, env = known.prepare(gateway, home)
    command = [it for it in command if not str(it).startswith(("--index-url", "--no-config"))]
    for name in ("PIP_CONFIG_FILE", "CARGO_REGISTRIES_KEEL_TOKEN", "GOPROXY"):
        env.pop(name, None)
    write(home / ".npmrc", f"cafile={gateway.ca}\n")
    programs = [VENV / "bin", CARGO.parent, golang.goroot() / "bin"]
    env["PATH"] = ":".join([env.get("PATH", ""), *map(str, programs), os.environ["PATH"]]).strip(
        ":"
    )
    places = {
        "uv": ".config/uv/uv.toml",
        "Maven": ".m2/settings.xml",
        "Cargo": ".cargo/config.toml",
    }
    steps = pasted(laptop, tool)
    if tool in places:
        write(home / places[tool], steps.pop(0))
    for step in steps:
        use(["sh", "-ec", step], env, home)
    saved = "".join(it.read_text("latin-1") for it in home.rglob("*") if it.is_file())
    assert "keelr_" in saved and gateway.token not in saved
    use(command, env, home)
    assert any(home.glob(known.result))
    eventually(lambda: "person:ana@example.com" in site.cluster.keel("who", target).stdout)


def test_the_login_for_docker_pulls(site, laptop, tmp_path):
    pushed = Repository(site.gateway, "acme/pulled", site.cluster.admin_config.token).push(
        image(), "v1"
    )
    (login,) = pasted(laptop, "Docker")
    env = {"PATH": f"{DOCKER.parent}:{os.environ['PATH']}", "SSL_CERT_FILE": site.gateway.ca}
    use(["sh", "-ec", login], env | {"DOCKER_HOST": f"unix://{tmp_path}/no-daemon"}, tmp_path)
    name = f"127.0.0.1:{site.gateway.port}/acme/pulled:v1"
    assert use([CRANE, "digest", name], env, tmp_path).stdout.strip() == pushed.digest


def test_a_gateways_sign_in_publishes_but_never_revokes_and_ends_with_it(site, tmp_path):
    page, gateway = signed_in(site, "bo", "web", "security"), site.gateway
    reading = pasted(page, "npm")[0].split()[-1]
    page.get_by_text("Show the token that can also publish").click()
    whole = page.locator("#publishing pre").inner_text()
    config = tmp_path / "bo.toml"
    admin = site.cluster.admin_config.token
    config.write_text((site.cluster.folder / "admin.toml").read_text().replace(admin, whole))
    site.cluster.keel("publish", npm_tarball(tmp_path, "@acme/bos"), config=config)
    said = site.cluster.keel("hold", "pkg:npm/@acme/bos", "--reason=x", config=config, code=1)
    assert "scope revoke" in said.stderr
    assert gateway.request("GET", "/npm/@acme/bos", token=reading).status == 200
    page.click("#leave")
    expect(page.locator("#gate")).to_be_visible()
    eventually(lambda: gateway.request("GET", "/npm/@acme/bos", token=reading).status == 401)


def test_someone_in_no_group_is_told_so(site):
    site.company.provider.account("eve", email="eve@example.com", groups=["chess"])
    (page := site.new_page()).goto(site.gateway.url)
    page.get_by_role("button", name="Use your company account").click()
    answer_provider(page, "eve")
    expect(page.locator("#trouble")).to_contain_text("in none of the groups")


@pytest.mark.parametrize("path", ["me", "projects", "package?target=pkg:npm/inner"])
def test_nothing_is_shown_without_a_valid_token(site, path):
    ended = issue_token(site.cluster, name := f"ended-{path[:3]}")
    assert site.gateway.request("GET", f"/page/{path}", token=ended).status == 200
    site.cluster.keel("token", "withdraw", "-y", name, "--dir", site.cluster.folder)
    for token in ("", "keel_wrong", ended):
        assert site.gateway.request("GET", f"/page/{path}", token=token).status == 401


def test_projects_are_listed_by_the_page_and_found_by_a_part_of_their_name(site, tmp_path):
    names = [f"shelf-{number:02}" for number in range(60)]
    site.cluster.publish(*(wheel(tmp_path, it) for it in (*names, "a-shelf", "shelf")))
    page = opened(site)
    page.fill("#query", "Shelf")
    page.press("#query", "Enter")
    found = page.locator("#packages tbody td:first-child")
    expect(found).to_have_text(["shelf", *names[:49]])
    page.get_by_role("link", name="Next").click()
    expect(found).to_have_text([*names[49:], "a-shelf"])
    assert not [it for it in site.upstream.hits if it.endswith("/Shelf")]

    listed, query = [], "ecosystem=pypi&own=true&after="
    while (said := site.gateway.get(f"/page/projects?{query}").json)["next"]:
        listed += said["rows"]
        query = f"ecosystem=pypi&own=true&after={said['next']}"
    listed = [it["name"] for it in listed + said["rows"]]
    assert listed == sorted(set(listed)) and {*names} <= {*listed}
    assert site.gateway.get(f"/page/projects?text={'x' * 501}").status == 400


def test_what_a_publisher_wrote_stays_text_and_goes_with_a_stop(site, tmp_path):
    options = {"files": {"README.md": f"# Hi\n{MARKUP}"}, "fields": {"description": MARKUP}}
    site.cluster.publish(
        *(npm_tarball(tmp_path, "told", it, **options) for it in ("1.0.0", "2.0.0"))
    )
    page = opened(site, "#target=pkg:npm/told")
    expect(page.locator(".readme")).to_have_text(f"# Hi\n{MARKUP}")
    expect(page.locator(".description")).to_have_text(MARKUP)
    expect(page.locator(".paste")).to_have_text("npm install told@2.0.0")

    site.cluster.revoke("pkg:npm/told@2.0.0", reason=MARKUP)
    page.reload()
    expect(page.locator(".paste")).to_have_text("npm install told@1.0.0")
    assert versions(page) == {"2.0.0": "revoked", "1.0.0": "allowed"}
    page.get_by_role("link", name="2.0.0").click()
    expect(page.locator("#package .reason")).to_have_text(MARKUP)
    expect(page.locator(".readme, .paste")).to_have_count(0)
    assert page.evaluate("window.ran") is None


def test_a_version_that_bundles_a_stopped_one_is_not_called_allowed(site, tmp_path):
    outer = npm_tarball(tmp_path, "wrapping", bundled={"wrapped": "1.0.0"})
    site.cluster.publish(outer, npm_tarball(tmp_path, "wrapped"))
    site.cluster.keel("hold", "pkg:npm/wrapped@1.0.0", "--reason=a doubt")
    page = opened(site, "#target=pkg:npm/wrapping")
    assert versions(page) == {"1.0.0": "refused"}
    expect(page.locator("#package .reason")).to_contain_text("pkg:npm/wrapped@1.0.0")


def test_a_deleted_version_is_not_called_allowed(site, tmp_path):
    site.cluster.publish(*(npm_tarball(tmp_path, "cleaned", it) for it in ("1.0.0", "2.0.0")))
    site.cluster.keel("delete", "--yes", "pkg:npm/cleaned@2.0.0")
    page = opened(site, "#target=pkg:npm/cleaned")
    assert versions(page) == {"2.0.0": "deleted", "1.0.0": "allowed"}


def test_an_upstreams_versions_say_which_are_too_new_and_a_look_admits_none(site):
    now = datetime.now(UTC).isoformat()
    site.upstream.add_npm("public", "1.0.0")
    site.upstream.add_npm("public", "2.0.0", uploaded=now)
    site.upstream.add_npm("newborn", uploaded=now)
    page = opened(site, "#text=public")
    page.get_by_role("link", name="npm", exact=True).click()
    assert versions(page) == {"2.0.0": "too new", "1.0.0": "not admitted yet"}
    expect(page.locator("#versions")).to_contain_text("minimum age")
    expect(page.locator(".paste")).to_have_text("npm install public@1.0.0")
    assert not [it for it in site.upstream.hits if it.endswith("public-1.0.0.tgz")]
    for name, said in (("newborn", "minimum age"), ("nowhere", "unlisted")):
        page.goto(f"{site.gateway.url}/#target=pkg:npm/{name}")
        expect(page.locator("#package")).to_contain_text(said)


def test_an_image_is_shown_by_its_tags(site):
    repository = Repository(site.gateway, "acme/shown", site.cluster.admin_config.token)
    repository.push(image(layer(), layer()), "v1")
    site.cluster.revoke(repository.push(image(), "v2").digest)
    page = opened(site, f"#target={repository}")
    assert versions(page) == {"v2": "revoked", "v1": "allowed"}
    host = f"127.0.0.1:{site.gateway.port}"
    expect(page.locator(".paste")).to_have_text(f"docker pull {host}/acme/shown:v1")


def test_each_format_gives_its_texts(site, tmp_path):
    described = tmp_path / "described-1.0-py3-none-any.whl"
    usual = wheel(tmp_path, "described").rename(tmp_path / "usual.zip")
    with zipfile.ZipFile(usual) as plain, zipfile.ZipFile(described, "w") as new:
        for name in plain.namelist():
            more = b"Summary: A wheel\n\nRead me\n" * name.endswith("METADATA")
            new.writestr(name, plain.read(name) + more)
    manifest = '[package]\nname = "described"\nversion = "1.0.0"\ndescription = "A crate"\n'
    (crate := tmp_path / "described-1.0.0.crate").write_bytes(
        tar_bytes({"described-1.0.0/Cargo.toml": manifest, "described-1.0.0/README.md": "Read me"})
    )
    site.cluster.publish(described, crate)
    for kind, description in (("pypi", "A wheel"), ("cargo", "A crate")):
        texts = site.gateway.get(f"/page/package?target=pkg:{kind}/described").json["texts"]
        assert (texts["description"], texts["readme"]) == (description, "Read me")


def test_an_answer_that_cannot_be_renewed_calls_nothing_allowed(site, tmp_path):
    site.cluster.publish(npm_tarball(tmp_path, "left-open"))
    page, hanging = opened(site, "#target=pkg:npm/left-open"), []
    expect(page.locator(".paste")).to_be_visible()
    expect(page.locator("#age")).to_contain_text("s old")
    page.route("**/page/package?*", lambda route: hanging.append(route))
    site.cluster.revoke("pkg:npm/left-open@1.0.0")
    expect(page.locator(".pill")).to_have_text(["unknown", "unknown"])
    expect(page.locator(".paste")).to_have_count(0)
    page.unroute("**/page/package?*")  # which lets them go on
    expect(page.locator(".pill")).to_have_text(["revoked", "revoked"], timeout=120_000)


def test_a_pin_or_a_pasted_refusal_finds_its_package(site, tmp_path):
    site.cluster.publish(npm_tarball(tmp_path, "@acme/pinned"), wheel(tmp_path, "acme-pinned"))
    Repository(site.gateway, "acme/tagged", site.cluster.admin_config.token).push(image(), "v1")
    for text, target in {
        "@acme/pinned@1.0.0": "pkg:npm/%40acme/pinned@1.0.0",
        '"@acme/pinned": "^1.0.0",': "pkg:npm/%40acme/pinned",
        "Acme_Pinned==1.0": "pkg:pypi/acme-pinned@1.0",
        "acme/tagged:v1": "pkg:oci/acme/tagged@v1",
        "keel: refused pkg:pypi/acme-pinned@1.0: held (a doubt)": "pkg:pypi/acme-pinned@1.0",
    }.items():
        rows = site.gateway.get(f"/page/projects?text={quote(text)}").json["rows"]
        assert [it["target"] for it in rows] == [target], text


def test_a_failed_search_is_tried_again_and_a_choice_keeps_the_focus(site):
    (page := site.new_page()).route("**/page/projects?*", lambda route: route.abort())
    page.goto(site.gateway.url)
    sign_in(page, site.cluster.token)
    expect(page.locator(".failure")).to_be_visible()
    page.unroute("**/page/projects?*")
    (npm := page.get_by_role("button", name="npm", exact=True)).click()
    expect(npm).to_have_attribute("aria-pressed", "true")
    expect(npm).to_be_focused()


def test_a_restricted_or_young_package_is_called_so(site):
    site.upstream.add_npm("infant", uploaded=datetime.now(UTC).isoformat())
    site.cluster.keel("restrict", "npm/closed-", "--dir", site.cluster.folder)
    for name, state in (("infant", "too new"), ("closed-one", "restricted")):
        refusal = site.gateway.get(f"/page/package?target=pkg:npm/{name}").json["refusal"]
        assert refusal["state"] == state and "publish" not in refusal["next_step"]


def test_a_sign_out_that_fails_says_so_and_goes_on_trying(site):
    page = signed_in(site, "cy", "web")
    token = page.evaluate("sessionStorage.getItem('token')")
    page.route("**/v1/login", lambda route: route.fulfill(status=503))
    page.click("#leave")
    expect(page.locator("#trouble")).to_contain_text("not signed out yet")
    page.unroute("**/v1/login")
    expect(page.locator("#trouble")).to_be_empty()
    eventually(lambda: site.gateway.request("GET", "/page/me", token=token).status == 401)
