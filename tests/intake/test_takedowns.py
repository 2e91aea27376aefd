"""Each form of a takedown is held, and a hold ends only for what has really returned."""

import gzip

import pytest

from tests.migration.upgrading import WITHOUT_MIRRORS
from tests.support import packages
from tests.support.cluster import eventually
from tests.support.golang import HOST, Proxy
from tests.support.maven import GROUP, Repository
from tests.support.upstream import Said, gzipped


def serve(index, folder):
    files = (it for it in folder.rglob("*") if it.is_file())
    index.files |= {f"/{it.relative_to(folder)}": it.read_bytes() for it in files}


def module(name, version="v1.0.0"):
    return f"pkg:golang/{HOST}/{name}@{version}"


@pytest.fixture
def modules(make_site, team, tmp_path):
    """A site whose upstream, `team`, has Go modules and Maven artifacts."""
    proxy, central = Proxy(tmp_path / "served/go"), Repository(tmp_path / "served/m2")
    for name in ("lib", "other"):
        for number in "01":
            proxy.add(f"{HOST}/{name}", f"v1.{number}.0")
            central.add(name, f"1.{number}")
    serve(team, tmp_path / "served")
    return make_site(upstream=[f"golang={team.url}/go", f"maven={team.url}/m2"])


@pytest.mark.parametrize("paths", ["/go/.*/lib/.*", "/go/.*/lib/@v/v1.0.0.*"], ids=["all", "one"])
def test_a_module_that_its_proxy_blocks_is_held_until_it_returns(modules, team, paths):
    modules.fetch(module("lib"), module("other", "v1.1.0"))
    team.twists[paths] = lambda _: Said(403)
    modules.becomes(module("lib"), "held")
    modules.fetch(module("other", "v1.1.0"))
    team.twists.clear()
    modules.becomes(module("lib"), "allowed")


def test_a_proxy_that_refuses_the_caller_or_has_lost_its_files_removes_nothing(modules, team):
    modules.fetch(module("lib"), module("other", "v1.1.0"))
    for paths, status in ((".*", 403), (r".*\.zip", 403), (".*/@v/v.*", 404)):
        team.twists = {paths: lambda _, status=status: Said(status)}
        modules.warns("not refreshed")
        team.after(f"/go/{HOST}/lib/@v/list", 5)
        modules.fetch(module("lib"), module("other", "v1.1.0"))
        team.twists = {}
        eventually(lambda: "not refreshed" not in modules.warnings())


@pytest.mark.parametrize(
    ("target", "paths"),
    [
        (f"pkg:maven/{GROUP}/lib@1.0", "/m2/.*/lib/1.0/.*"),
        (f"pkg:maven/{GROUP}/lib@1.0", r"/m2/.*/lib-1.0\.jar"),
        (module("lib"), "/go/.*/lib/@v/v1.0.0.*"),
    ],
    ids=["folder", "jar", "module"],
)
def test_files_that_are_deleted_under_a_list_that_names_them_are_held(modules, team, target, paths):
    modules.fetch(target)
    team.twists[paths] = lambda _: Said(404)
    modules.becomes(target, "held")
    team.twists.clear()
    modules.becomes(target, "allowed")


@pytest.mark.parametrize("status", [403, 500])
def test_a_file_that_fails_hides_no_removal_of_another_and_is_not_freed(modules, team, status):
    first, second = (f"pkg:maven/{GROUP}/lib@{it}" for it in ("1.0", "1.1"))
    modules.fetch(first, second)
    team.twists[r"/m2/.*/lib-1\.0\.jar"] = lambda _: Said(status)
    team.twists["/m2/.*/lib/1.1/.*"] = lambda _: Said(404)
    modules.becomes(second, "held")
    modules.warns(f"lib-1.0.jar: HTTP {status}")
    team.twists["/m2/.*/lib/1.1/.*"] = lambda _: Said(status)
    team.after(f"/m2/{GROUP.replace('.', '/')}/lib/maven-metadata.xml", 3)
    assert [modules.state(it) for it in (first, second)] == ["allowed", "held"]


def test_a_text_that_is_sent_compressed_is_admitted_whole_and_decoded(modules, team):
    path, target = f"/go/{HOST}/lib/@v/v1.0.0.mod", f"{module('lib')}?file_name=v1.0.0.mod"
    cut = gzip.compress(team.files[path])[:-10]
    for body, encoding in ((cut, "gzip"), (b"\x0b\x02", "br"), (gzip.compress(b"module a"), "")):
        said = Said(body=body, headers={"Content-Encoding": encoding})
        team.twists[path] = lambda _, said=said: said
        modules.fetch(target, "--timeout", 3, code=6)
    team.twists[path] = gzipped
    modules.becomes(target, "allowed")
    assert modules.fetch(target).files == {"v1.0.0.mod": team.files[path]}


@pytest.fixture
def site(make_site):
    """With a witness of each kind."""
    site = make_site()
    site.upstream.add_python("six"), site.upstream.add_npm("ms")
    return site


def test_a_project_that_is_emptied_or_blocked_by_law_is_held(site):
    upstream = site.upstream
    upstream.add_python("lonely"), upstream.add_npm("lonely"), upstream.add_npm("banned")
    targets = "pkg:pypi/lonely@1.0", "pkg:npm/lonely@1.0.0", "pkg:npm/banned@1.0.0"
    site.fetch(*targets)
    upstream.pypi["lonely"], upstream.npm["lonely"]["versions"] = {}, {}
    upstream.twists["/npm/banned.*"] = lambda _: Said(451)
    for target in targets:
        site.becomes(target, "held")


def test_a_file_that_stays_away_is_held_when_its_release_returns(site):
    upstream, release = site.upstream, "pkg:pypi/lib@1.0"
    wheel = upstream.add_python("lib")["filename"]
    source = upstream.add_python("lib", build=packages.sdist)["filename"]
    site.fetch(release)
    files = upstream.pypi.pop("lib")
    site.becomes(release, "held")
    upstream.pypi["lib"] = {source: files[source]}
    site.becomes(f"{release}?file_name={source}", "allowed")
    assert site.state(f"{release}?file_name={wheel}") == "held"
    upstream.pypi["lib"] = files
    site.becomes(release, "allowed")


@pytest.mark.parametrize("kind", ["pypi", "unhashed", "npm"])
def test_other_bytes_under_a_removed_name_do_not_free_the_removed_ones(site, kind):
    upstream, listed = site.upstream, {"hashes": {}} if kind == "unhashed" else {}
    projects = upstream.npm if kind == "npm" else upstream.pypi
    target = f"pkg:{'npm' if kind == 'npm' else 'pypi'}/lib@1.0.0"

    def publish(files):
        if kind == "npm":
            upstream.add_npm("lib", files=files)
        else:
            upstream.add_python("lib", "1.0.0", files=files, listed=listed)

    publish({"steal": ""})
    site.fetch(target)
    files, page = dict(upstream.files), projects.pop("lib")
    site.becomes(target, "held")
    publish({})
    site.warns("changed the bytes")
    upstream.after("/npm/lib" if kind == "npm" else "/simple/lib/", 3)
    assert site.state(target) == "held"
    site.cluster.kill("intake-0")
    upstream.files, projects["lib"] = files, page
    site.cluster.start("intake-0")
    site.becomes(target, "allowed")


@pytest.mark.parametrize("state", ["held", "allowed"])
def test_a_running_intake_puts_right_what_a_restore_takes_back(site, tmp_path, state):
    upstream, cluster, target = site.upstream, site.cluster, "pkg:pypi/lib@2.0"
    upstream.add_python("lib", "1.0")
    wheel = upstream.add_python("lib", "2.0")["filename"]
    whole = upstream.pypi["lib"]
    pages = {"allowed": whole, "held": {key: it for key, it in whole.items() if key != wheel}}
    site.fetch(target)
    (before,) = pages.keys() - {state}
    upstream.pypi["lib"] = pages[before]
    site.becomes(target, before)
    where = tmp_path / "backup", "--config", cluster.deployment.node_file("authority-0")
    site.keel("backup", *where)
    upstream.pypi["lib"] = pages[state]
    site.becomes(target, state)
    upstream.after("/simple/lib/", 3)
    cluster.wipe("authority-0", "mirror-0", "mirror-1")
    site.keel("restore", *where, *WITHOUT_MIRRORS, "--without=intake-0")
    cluster.up()
    homes = (f"home-{number}" for number in range(10_000))

    def answer():
        return site.fetch(target, code=None, home=next(homes)).json.get("error", "allowed")

    eventually(lambda: answer() == state)
