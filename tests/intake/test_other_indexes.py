"""What an installer's own index would have supplied is never replaced by a public namesake."""

import json
import os
from http.server import SimpleHTTPRequestHandler

import pytest

from keelmirror.cluster.ports import free_ports
from tests.support import packages
from tests.support.cluster import eventually
from tests.support.paths import file_server
from tests.support.tools import VENV, js_path
from tests.support.upstream import Said

JSON = "application/vnd.pypi.simple.v1+json"


def ask(site, index, name, **headers):
    """As an installer does through the agent's proxy."""
    return site.agent.get(f"{index.url}/simple/{name}/", Accept=JSON, **headers)


def files(answer):
    assert answer.status == 200, answer
    return sorted(file["filename"].split("-")[1] for file in answer.json["files"])


def proxy(team, upstream, name):
    team.pypi[name] = json.loads(json.dumps(upstream.pypi[name]))
    team.files |= upstream.files


@pytest.mark.parametrize("way", ["version", "bytes"])
def test_an_index_with_a_project_of_its_own_is_refused(site, upstream, team, way):
    upstream.add_python(name := f"own{way}", "99")
    team.add_python(name, "1.0" if way == "version" else "99", files={"ours": ""})
    refusal = ask(site, team, name)
    assert (
        refusal.status == 403
        and f"--upstream pypi:NAME={team.url}/simple" in refusal.json["detail"]
    )
    team.twists[".*"] = lambda _: Said(503)
    assert ask(site, team, name).status == 503


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("way", ["unhashed", "newer", "rebuilt"])
def test_an_indexs_own_file_beside_public_ones_is_neither_installed_nor_replaced(
    site, upstream, team, installer, way
):
    for version in ("1", "2"):
        upstream.add_python(name := f"mixed{way}{installer}", version)
    proxy(team, upstream, name)
    listed = {"hashes": {}} if way == "unhashed" else {}
    team.add_python(name, "3" if way == "newer" else "2", files={"ours": ""}, listed=listed)
    index = "-i", f"{team.url}/simple"
    assert not list(site.python(installer, *index, name, code=None).glob("*-info"))
    assert (site.python(installer, *index, f"{name}<2") / f"{name}-1.dist-info").is_dir()


def test_a_listing_is_the_indexs_own_less_what_is_stopped(site, upstream, team):
    for version in ("1.0.0", "2.0.0"):
        upstream.add_npm("ownpage", version)
    team.add_npm("ownpage", "1.0.0", at="/store/one.tgz")["deprecated"] = "by the team"
    team.add_npm("ownpage", "2.0.0")
    site.fetch("pkg:npm/ownpage@2.0.0")
    site.agent.revoke("pkg:npm/ownpage@2.0.0")
    page = site.agent.get(f"{team.url}/npm/ownpage", Accept="application/json").json
    assert page["versions"] == {"1.0.0": team.npm["ownpage"]["versions"]["1.0.0"]}
    assert page["dist-tags"] == {"latest": "1.0.0"}
    assert site.agent.get(f"{team.url}/store/one.tgz").body == team.files["/store/one.tgz"]


def test_a_proxys_listing_leaves_out_what_is_too_young(make_site, team):
    site = make_site(min_age=86400)
    site.upstream.add_python("aging", "1")
    site.upstream.add_python("aging", "2", listed={"upload-time": "2999-01-01T00:00:00Z"})
    proxy(team, site.upstream, "aging")
    assert files(ask(site, team, "aging")) == ["1"]


@pytest.mark.parametrize("hashed", [True, False])
def test_a_proxy_gives_what_it_lists(site, upstream, team, hashed):
    upstream.add_python(name := f"proxied{hashed}".lower(), "1")
    proxy(team, upstream, name)
    upstream.add_python(name, "2")
    for file in team.pypi[name].values():
        file["hashes"] = file["hashes"] if hashed else {}
    assert files(ask(site, team, name)) == ["1"]
    assert len(site.listing(name)) == 2


OUTAGES = {
    "503": Said(503),
    "403": Said(403),
    "401": Said(401),
    "login": Said(200, b"<html><form></form></html>"),
}


@pytest.mark.parametrize("outage", OUTAGES)
def test_an_index_that_lacks_the_name_or_fails_gives_no_public_project(
    site, upstream, team, outage
):
    filename = upstream.add_python(name := f"public{outage}", "1")["filename"]

    def statuses():
        file = site.agent.get(f"{team.url}/files/{filename}", Authorization="old")
        return ask(site, team, name, Authorization="old").status, file.status

    assert statuses() == (404, 404)
    team.twists[".*"] = lambda _: OUTAGES[outage]
    assert statuses() == ((502, 403) if outage == "login" else (int(outage),) * 2)


def test_an_index_that_is_down_gives_nothing_that_it_gave_before(site, upstream, team):
    upstream.add_python("agreed", "1")
    proxy(team, upstream, "agreed")
    assert files(ask(site, team, "agreed")) == ["1"]
    team.twists[".*"] = lambda _: Said(502)
    assert ask(site, team, "agreed").status == 502


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize("status", [403, 503, "closed", "expired"])
def test_pip_passes_over_an_index_that_lacks_a_name_and_not_over_one_that_fails(
    site, upstream, team, status, is_first
):
    upstream.add_python(name := f"beside{status}{is_first}".lower(), "1")
    site.python("pip", "-i", f"{upstream.url}/simple", name)  # now it is cached
    team.twists[".*"] = lambda _: Said(403 if status == "expired" else status)
    other = {
        "closed": f"http://127.0.0.1:{free_ports(1)[0]}",
        "expired": team.url.replace("//", "//ci:old@"),
    }.get(status, team.url)
    first, second = (other, upstream.url) if is_first else (upstream.url, other)
    indexes = "-i", f"{first}/simple", "--extra-index-url", f"{second}/simple"
    folder = site.python("pip", "--retries=0", *indexes, name, code=None)
    assert (folder / f"{name}-1.dist-info").is_dir() == (status == 403)


def test_an_installer_may_try_a_failing_index_again(site, upstream, team):
    upstream.add_python("flaky", "1")
    proxy(team, upstream, "flaky")
    team.twists["/simple/flaky/"] = lambda it: it if team.hits["/simple/flaky/"] > 1 else Said(503)
    assert (site.python("pip", "-i", f"{team.url}/simple", "flaky") / "flaky-1.dist-info").is_dir()


def test_a_file_is_compared_with_the_signature_in_its_address(site, upstream, tmp_path):
    filename = upstream.add_python("signed", "1")["filename"]

    class Signed(SimpleHTTPRequestHandler):
        def do_GET(self):
            allowed = self.path.endswith("?key=a%2Fb") and self.headers["Job-Token"] == "7"
            super().do_GET() if allowed else self.send_error(404)

    with file_server(upstream.folder, Signed) as url:
        assert site.agent.get(f"{url}/{filename}?key=a%2Fb", Job_Token="7").status == 200


def test_an_index_is_asked_with_the_installers_login(site, upstream, team):
    upstream.add_python("guarded", "99")
    team.add_python("guarded")
    team.twists[".*"] = lambda said: said if "Basic abc" in team.authorizations else Said(401)
    assert ask(site, team, "guarded").status == 401
    assert ask(site, team, "guarded", Authorization="Basic abc").status == 403


def test_no_index_is_asked_about_a_name_that_is_published_here(site, team, tmp_path):
    site.agent.publish(packages.wheel(tmp_path, "inhouse", "1"))
    team.add_python("inhouse", "2")
    assert files(ask(site, team, "inhouse")) == ["1"] and not team.hits


def test_an_index_that_is_added_takes_over_the_names_that_nobody_has_installed(make_site, team):
    site = make_site()
    for name in ("listed", "installed"):
        site.upstream.add_python(name, "99")
        team.add_python(name, "1")
        assert ask(site, team, name).status == 403
    site.fetch("pkg:pypi/installed@99")
    upstreams = f"pypi={site.upstream.url}/simple", f"pypi:team={team.url}/simple"
    site.keel("up", "--dir", site.cluster.folder, *(f"--upstream={it}" for it in upstreams))
    eventually(lambda: ask(site, team, "listed").status == 200)
    assert files(ask(site, team, "listed")) == ["1"]
    site.fetch("pkg:pypi/listed@1")
    eventually(lambda: "is revoked" in ask(site, team, "installed").json["detail"])
    site.agent.revoke("pkg:pypi/installed@99")
    eventually(lambda: ask(site, team, "installed").status == 200)
    assert files(ask(site, team, "installed")) == ["1"]


def test_pip_takes_no_namesake_from_another_index_unless_its_hash_is_locked(site, upstream, team):
    digest = upstream.add_python("billing", "0.1")["hashes"]["sha256"]
    team.add_python("billing", "1.0")
    public, private = f"{upstream.url}/simple", f"{team.url}/simple"
    site.python("pip", "-i", public, "--trusted-host", "127.0.0.1", "billing")  # now it is cached
    for indexes in (["-i", private], ["-i", public, "--extra-index-url", private]):
        arguments = *indexes, "--trusted-host", "127.0.0.1", "billing"
        assert not list(site.python("pip", *arguments, code=3).iterdir())
    (lock := site.folder() / "pins.txt").write_text(f"billing==0.1 --hash=sha256:{digest}\n")
    assert (site.python("pip", "-i", private, "-r", lock) / "billing-0.1.dist-info").is_dir()


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_name_that_only_another_index_has_is_refused_with_how_to_add_it(
    site, upstream, team, installer
):
    team.add_python("only-ours")
    for index in (team, upstream):
        command = "python -m pip" if installer == "pip" else "uv pip"
        arguments = "install", "--target", site.folder(), "-i", f"{index.url}/simple", "only-ours"
        env = {"PATH": f"{VENV / 'bin'}:{os.defpath}"}
        said = site.keel("run", "--", *command.split(), *arguments, env=env, code=1).stderr
        assert (f"--upstream pypi:NAME={index.url}/simple" in said) == (index is team)


@pytest.mark.parametrize("way", ["has its own", "passes it on", "lacks it"])
def test_a_file_that_is_named_by_its_address_alone_is_no_namesake(site, upstream, team, way):
    name = "direct" + way.replace(" ", "")
    filename = upstream.add_python(name, "1.0")["filename"]
    if way == "has its own":
        team.add_python(name, "1.0", files={"ours": ""})
    elif way == "passes it on":
        proxy(team, upstream, name)
    refused = way != "passes it on"
    folder = site.python("pip", f"{name} @ {team.url}/files/{filename}", code=int(refused))
    assert (folder / f"{name}-1.0.dist-info").is_dir() != refused


@pytest.mark.parametrize("way", ["has it", "lacks it", "is down"])
@pytest.mark.parametrize("where", ["file", "option"])
def test_a_scope_that_is_pinned_to_a_registry_gets_no_public_package(
    site, upstream, team, way, where
):
    name, folder = f"@team/{way.replace(' ', '-')}-{where}", site.folder()
    upstream.add_npm(name, "1.9.9")
    if way != "lacks it":
        team.add_npm(name, "1.0.0")
    if way == "is down":
        team.twists[".*"] = lambda _: Said(503)
    (folder / "package.json").write_text(json.dumps({"dependencies": {name: "^1.0.0"}}))
    pin, in_file = f"@team:registry={team.url}/npm/", where == "file"
    (folder / ".npmrc").write_text(f"registry={upstream.url}/npm/\n{pin * in_file}\n")
    said = site.npm(folder, "install", *[f"--{pin}"] * (not in_file), code=1).output
    assert {"lacks it": "E404", "is down": "E503"}.get(way, "--upstream npm:NAME=") in said
    assert not (folder / "node_modules" / name).exists()


def test_npms_login_reaches_the_registry_that_it_is_for(site, upstream):
    upstream.add_npm("behind-a-login", "1.0.0")
    folder, logins = site.folder(), set()

    class Registry(SimpleHTTPRequestHandler):
        def send_head(self):
            logins.add(self.headers["Authorization"])
            self.send_error(404)

    with file_server(folder, Registry) as url:
        login = f"{url.removeprefix('http:')}/:_authToken=secret"
        (folder / ".npmrc").write_text(f"registry={url}/\n{login}\nupdate-notifier=false\n")
        site.npm(folder, "view", "behind-a-login", code=None)
    assert logins == {"Bearer secret"}


def test_an_install_asks_no_upstream_about_what_is_already_installed(site, upstream):
    upstream.add_python("newcomer", "1")
    (info := site.folder() / "our_secret-1.0.dist-info").mkdir()
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: our-secret\nVersion: 1.0\n")
    asked = []
    upstream.twists[".*our-secret.*"] = lambda _: asked.append(1) or Said(503)
    command = [VENV / "bin/uv", "pip", "install", "--python", VENV, "--target", info.parent]
    site.keel("run", "--", *command, "newcomer")
    assert not asked


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("prefix", ["", "/repository/all"])
def test_python_installers_work_through_a_proxy_that_is_no_upstream(
    site, upstream, team, installer, prefix
):
    upstream.add_python(name := f"through{installer}{len(prefix)}", "1")
    proxy(team, upstream, name)
    page = team.answer(f"/simple/{name}/")
    team.twists[f"{prefix}/simple/{name}/"] = lambda _: page
    folder = site.python(installer, "--index-url", f"{team.url}{prefix}/simple", name)
    assert (folder / f"{name}-1.dist-info").is_dir()


@pytest.mark.parametrize("kind", ["pypi", "npm"])
def test_an_index_may_redirect_to_an_upstream_that_is_out_of_reach(site, upstream, team, kind):
    if kind == "pypi":
        file, page = upstream.add_python("deferred", "1")["filename"], "/simple/deferred/"
        paths, release = (page, f"/files/{file}"), "pkg:pypi/deferred@1"
    else:
        file = upstream.add_npm("deferred", "1.0.0")["dist"]["tarball"].removeprefix(upstream.url)
        paths, release = ("/npm/deferred", file), "pkg:npm/deferred@1.0.0"
    accept = {"Accept": JSON if kind == "pypi" else "application/json"}
    assert site.agent.get(upstream.url + paths[0], **accept).status == 200
    site.fetch(release)
    for path in paths:
        redirect = Said(302, headers={"Location": upstream.url + path})
        team.twists[path], upstream.twists[path] = (lambda _, it=redirect: it), lambda _: Said(503)
    assert site.agent.get(team.url + paths[0], **accept).status == 200
    assert site.agent.get(team.url + paths[1]).status == 200


@pytest.mark.parametrize("way", ["default", "project", "option", "scope", "login", "down"])
def test_only_a_placeholder_may_lack_a_name(site, upstream, team, way):
    name, home, url = f"@lacked/{way}", site.folder(), f"{team.url}/npm/"
    upstream.add_npm(name, "1.0.0")
    more = {
        "scope": f"@lacked:registry={url}",
        "login": f"{url.removeprefix('http:')}:_authToken=old",
    }
    default = f"{upstream.url}/npm/" if way == "option" else url
    (home / ".npmrc").write_text(f"registry={default}\nfetch-retries=0\n{more.get(way, '')}\n")
    (project := home / "app").mkdir()
    (project / "package.json").write_text(json.dumps({"dependencies": {name: "^1.0.0"}}))
    (project / ".npmrc").write_text(f"registry={url}\n" * (way == "project"))
    if way == "down":
        team.twists[".*"] = lambda _: Said(503)
    env = {"PATH": js_path(site.cluster.base / "js"), "HOME": str(home)}
    command = "run", "--", "npm", "install", *[f"--registry={url}"] * (way == "option")
    site.keel(*command, cwd=project, env=env, code=1)
    assert not (project / "node_modules" / name).exists()
    site.keel(*command, cwd=project, env=env | {"KEEL_PLACEHOLDERS": team.url})
    assert (project / "node_modules" / name).exists()


def install_by_default(site, index, name, machine, **options):
    """With npm, on a fresh machine. Returns its result, and whether the package is there."""
    (home := site.folder()).joinpath(".npmrc").write_text(f"registry={index.url}/npm/\n")
    (project := home / "app").mkdir()
    (project / "package.json").write_text(json.dumps({"dependencies": {name: "^1.0.0"}}))
    env = {"PATH": js_path(site.cluster.base / "js"), "HOME": str(home)}
    result = site.keel("run", "--", "npm", "install", cwd=project, env=env, home=machine, **options)
    return result, (project / "node_modules" / name).exists()


def test_a_default_index_that_any_machine_has_used_gives_no_namesake_while_it_says_404(
    site, upstream, team
):
    upstream.add_npm("payroll", "1.99.0")
    team.add_npm("payroll", "1.0.0")
    upstream.add_npm("passed-on")
    team.add_npm("passed-on")
    assert install_by_default(site, team, "passed-on", "first")[1]
    team.twists[".*"] = lambda _: Said(404)
    result, is_there = install_by_default(site, team, "payroll", "second", code=1)
    assert not is_there and f"keel up --upstream npm={team.url}/npm" in result.stderr


def test_a_default_index_with_a_name_that_no_upstream_has_is_no_placeholder(site, upstream, team):
    team.add_npm("ours-alone")
    upstream.add_npm("invoices", "1.99.0")
    assert not install_by_default(site, team, "ours-alone", "first", code=None)[1]
    team.twists[".*"] = lambda _: Said(404)
    assert not install_by_default(site, team, "invoices", "second", code=1)[1]


@pytest.mark.parametrize("page", ["empty", "unpublished", "redirect"])
def test_a_default_index_with_any_page_of_a_name_is_no_placeholder(site, upstream, team, page):
    upstream.add_npm(name := f"ledger-{page}", "1.99.0")
    team.npm[name] = {"name": name, "versions": {}}
    if page == "unpublished":
        team.npm[name] = {"name": name, "time": {"unpublished": {"time": "2020-01-01"}}}
    if page == "redirect":
        upstream.add_npm("sent-on")
        team.twists[".*/sent-on"] = lambda _: Said(
            302, b"", {"Location": f"{upstream.url}/npm/sent-on"}
        )
        assert install_by_default(site, team, "sent-on", "first")[1]
        team.twists[".*"] = lambda _: Said(404)
    assert not install_by_default(site, team, name, "second", code=1)[1]


def test_npm_installs_through_a_registry_that_redirects_only_its_listings(site, upstream, team):
    upstream.add_npm(name := "@open/forwarded")
    redirect = Said(302, headers={"Location": f"{upstream.url}/npm/{name}"})
    team.twists[f"/npm/{name}"] = lambda _: redirect
    (folder := site.folder()).joinpath("package.json").write_text("{}")
    site.npm(folder, "install", f"--registry={team.url}/npm/", name)
    assert (folder / "node_modules" / name / "package.json").exists()


@pytest.mark.parametrize("page", ["empty", "html", "egg"])
def test_uv_stops_at_an_index_that_has_a_name_and_no_usable_file(site, upstream, team, page):
    """Such a page is how a team keeps a name, or what is left once its releases are deleted."""
    upstream.add_python(name := f"emptied{page}", "99")
    team.pypi[name], team.html = {}, page == "html"
    if page == "egg":
        team.add_file(name, f"{name}-1.0-py3.11.egg", b"")
    indexes = "-i", f"{upstream.url}/simple", "--extra-index-url", f"{team.url}/simple"
    assert not list(site.python("uv", *indexes, name, code=1).glob("*-info"))
    if page != "egg":  # pip by itself takes every index's files
        assert (site.python("pip", *indexes, name) / f"{name}-99.dist-info").is_dir()


@pytest.mark.parametrize("how", ["npm ci", "keel install"])
def test_a_lockfile_moves_a_name_that_was_only_listed_to_its_own_upstream(make_site, team, how):
    site = make_site(refresh=3600)
    registry = f"{team.url}/npm/"
    upstreams = f"npm={site.upstream.url}/npm", f"npm:team={registry}"
    team.add_npm("first")
    site.keel("up", "--dir", site.cluster.folder, *(f"--upstream={it}" for it in upstreams))
    site.becomes("pkg:npm/first@1.0.0", "allowed")
    for name, public, has_address in (("a", "0.1.0", 1), ("b", "1.0.0", 1), ("c", "1.0.0", 0)):
        site.upstream.add_npm(name, public, files={"theirs": ""})
        assert site.agent.get(f"/npm/{name}").status == 200
        dist, folder = team.add_npm(name, files={"ours": ""})["dist"], site.folder()
        locked = {"version": "1.0.0", "integrity": dist["integrity"]}
        locked |= {"resolved": dist["tarball"]} if has_address else {}
        project = {"dependencies": {name: "1.0.0"}}
        lock = {"lockfileVersion": 3, "packages": {"": project, f"node_modules/{name}": locked}}
        (folder / "package.json").write_text(json.dumps(project))
        (folder / "package-lock.json").write_text(json.dumps(lock))
        (folder / ".npmrc").write_text(f"registry={registry}\n")
        if how == "npm ci":
            site.npm(folder, "ci")
        else:
            env = {"PATH": js_path(site.cluster.base / "js"), "HOME": str(folder)}
            site.keel("install", *["--no-agent"] * (name == "b"), cwd=folder, env=env)
        assert (folder / "node_modules" / name / "ours").exists()


def test_the_package_latest_is_no_tag_of_its_registrys_path(site, upstream):
    upstream.add_npm("npm", "9.0.0")
    upstream.add_npm("latest", "1.2.3")
    registry = f"--registry={upstream.url}/npm/"
    assert site.npm(site.folder(), "view", registry, "latest", "version").stdout == "1.2.3\n"
    tag = site.agent.get(f"{upstream.url}/npm/npm/latest", Accept="application/json")
    assert tag.json["version"] == "9.0.0"


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_range_or_an_exact_version_installs_behind_a_proxy_that_has_kept_a_deleted_one(
    site, upstream, team, installer
):
    upstream.add_python(name := f"kept{installer}", "2.0")
    proxy(team, upstream, name)
    team.add_python(name, "1.5")
    index = "-i", f"{team.url}/simple"
    for wanted in (f"{name}==2.0", f"{name}>=1.0"):
        assert (site.python(installer, *index, wanted) / f"{name}-2.0.dist-info").is_dir()
    team.add_python(name, "2.0+ours")
    for wanted in (name, f"{name}==1.5", f"{name}==2.0"):
        assert not list(site.python(installer, *index, wanted, code=None).glob("*-info"))


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10", "yarn1", "bun"])
def test_javascript_installers_work_through_a_proxy_with_addresses_of_its_own(
    site, upstream, team, installer
):
    upstream.add_npm(name := f"@through/{installer}")
    team.add_npm(name, "0.9.0")  # which upstream has deleted
    team.add_npm(name, at=f"/npm/store/{installer}/x/archive.tgz")
    (home := site.folder()).joinpath(".npmrc").write_text(f"registry={team.url}/npm/\n")
    (home / "package.json").write_text(json.dumps({"dependencies": {name: "*"}}))
    env = {"PATH": js_path(site.folder(), installer), "HOME": str(home), "DO_NOT_TRACK": "1"}
    command = installer.rstrip("10"), "install", f"--registry={team.url}/npm/"
    site.keel("run", "--", *command, cwd=home, env=env)
    assert (home / "node_modules" / name / "package.json").exists()
