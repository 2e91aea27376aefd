"""A stranger's file does not take a team's name, and is held once that name has an owner."""

from hashlib import sha256

import pytest

from tests.intake.test_takedowns import serve
from tests.intake.test_vendors import with_vendor
from tests.support.golang import HOST, Proxy
from tests.support.maven import GROUP, Repository
from tests.support.packages import sdist
from tests.support.upstream import running_upstream


def both(site, team, name):
    """Returns the team's bytes, and the address of their file."""
    filename = site.upstream.add_python(name)["filename"]
    team.add_python(name, files={"ours": ""})
    return team.files[f"/files/{filename}"], f"{team.url}/files/{filename}"


@pytest.mark.parametrize(
    "names", [["--upstream-names=pypi:vendor=lib,listed,lacking,pinned,locked"], []]
)
def test_a_refused_address_leaves_its_name_free_for_the_teams_index(make_site, team, names):
    site = make_site(refresh=3600)
    ours = {
        name: both(site, team, name) for name in ("lib", "listed", "lacking", "pinned", "locked")
    }
    site.python("pip", f"lib @ {ours['lib'][1]}", code=1)
    site.python("pip", "-i", f"{team.url}/simple", "pinned==1.0", code=3)
    data, url = ours["locked"]
    (needs := site.folder() / "needs.txt").write_text(
        f"locked @ {url} --hash=sha256:{sha256(data).hexdigest()}"
    )
    site.python("pip", "-r", needs, code=None)
    assert site.agent.get(f"{team.url}/simple/listed/").status == 403
    assert site.agent.get(ours["lacking"][1].replace("/files/", "/typo/")).status == 404
    with_vendor(site, team, *names)
    for name, (data, _) in ours.items():
        assert [*site.fetch(f"pkg:pypi/{name}@1.0").files.values()] == [data]


def test_a_comparison_admits_only_equal_bytes_where_pages_have_no_hashes(make_site, team, tmp_path):
    with running_upstream(tmp_path / "public") as public:
        for server, name in ((public, "theirs"), (team, "ours")):
            central = Repository(tmp_path / name / "maven2")
            central.add("lib", "1.0", files={f"{name}.class": ""}), central.add("same", "1.0")
            Proxy(tmp_path / name).add(f"{HOST}/lib", "v1.0.0", files={f"{name}.go": ""})
            serve(server, tmp_path / name)
        path = f"/maven2/{GROUP.replace('.', '/')}"
        same = f"{path}/same/1.0/same-1.0.jar"
        team.files[same] = public.files[same]
        site = make_site(upstream=[f"maven={public.url}/maven2", f"golang={public.url}"])
        files = {
            f"{path}/lib/1.0/lib-1.0.jar": f"pkg:maven/{GROUP}/lib@1.0",
            f"/{HOST}/lib/@v/v1.0.0.zip": f"pkg:golang/{HOST}/lib@v1.0.0",
        }

        def status(file):
            env = {"GO_INDEX_URL": team.url, "MVN_INDEX_URL": f"{team.url}/maven2"}
            curl = "curl", "-so", "/dev/null", "-w", "%{http_code}", team.url + file
            return site.keel("run", "--", *curl, env=env, code=None).stdout

        assert [*map(status, (same, *files))] == ["200", "403", "403"]
        named = f"--upstream=maven:team={team.url}/maven2", f"--upstream=golang:team={team.url}"
        site.keel("up", "--dir", site.cluster.folder, *named)
        for file, release in files.items():
            assert team.files[file] in site.fetch(release).files.values()


def test_reserving_a_name_holds_what_came_from_upstream_until_that_is_undone(make_site):
    site = make_site(refresh=3600)
    up, releases = ("up", "--dir", site.cluster.folder), []
    for name in ("acme-billing", "acme-open"):
        site.upstream.add_python(name)
        releases.append(f"pkg:pypi/{name}@1.0")
    site.fetch(*releases)
    site.keel(*up, "--reserve=pypi/acme-")
    for release in releases:
        assert "reserved" in site.fetch(release, code=3, home="fresh").json["reason"]
    site.warns("is held: it came from an upstream, and its name is now reserved")
    site.keel("review", releases[1], "--release", "--yes")
    site.cluster.restart("intake-0")
    site.fetch(releases[1])
    site.keel(*up, "--remove-reserve=pypi/acme-")
    site.becomes(releases[0], "allowed")


def test_naming_an_owner_holds_the_files_that_it_lacks_and_no_others(make_site, team):
    site = make_site(refresh=3600)
    both(site, team, "lib")
    for name, listed in (("shared", {}), ("unhashed", {"hashes": {}})):
        site.upstream.add_python(name), team.add_python(name, listed=listed)
        team.add_python(name, "2.0")
    site.fetch(*(f"pkg:pypi/{it}@1.0" for it in ("lib", "shared", "unhashed")))
    with_vendor(site, team, "--upstream-names=pypi:vendor=lib,shared,unhashed")
    assert "belongs to another" in site.fetch("pkg:pypi/lib@1.0", code=3).json["reason"]
    site.fetch(*(f"pkg:pypi/{it}@{n}.0" for it in ("shared", "unhashed") for n in (1, 2)))


def test_reserving_holds_a_file_whose_removal_upstream_was_overruled(make_site):
    site, release = make_site(), "pkg:pypi/acme-lib@1.0"
    name = site.upstream.add_python("acme-lib")["filename"]
    site.upstream.add_python("acme-lib", build=sdist)
    site.fetch(release)
    del site.upstream.pypi["acme-lib"][name]
    site.becomes(file := f"{release}?file_name={name}", "held")
    site.keel("review", file, "--release", "--yes")
    site.fetch(file)
    site.keel("up", "--dir", site.cluster.folder, "--reserve=pypi/acme-")
    assert "reserved" in site.fetch(file, code=3).json["reason"]
