"""The company's own build of a public project does not end that project's public releases."""

import pytest

from tests.cluster.test_lost_bytes import restore
from tests.cluster.test_restores import on_replica
from tests.intake.test_takedowns import serve
from tests.support.cluster import eventually
from tests.support.maven import GROUP, Repository
from tests.support.operating import token
from tests.support.packages import npm_tarball, wheel
from tests.support.upstream import Said, advisory


def public(site, name="lib"):
    for version in ("1.0", "2.0"):
        site.upstream.add_python(name, version)
        site.upstream.add_npm(name, f"{version}.0")


@pytest.mark.option("publish --beside-upstream")
def test_a_build_is_refused_the_name_and_installs_beside_upstreams_releases(make_site, tmp_path):
    public(site := make_site(feed="/feed.json"))
    builds = wheel(tmp_path, "lib", "1.0+acme1"), npm_tarball(tmp_path, "lib", "1.0.1-acme.1")
    for build in builds:
        assert "--beside-upstream" in site.keel("publish", build, code=1).stderr
    site.fetch("pkg:pypi/lib@2.0")
    site.keel("publish", "--beside-upstream", *builds)
    site.keel("publish", *builds)  # again
    site.upstream.add_python("lib", "3.0"), site.upstream.add_npm("lib", "3.0.0")
    site.upstream.after("/simple/lib/", 8)  # a removal would have been confirmed
    assert (site.python("pip", "lib==1.0") / "lib-1.0+acme1.dist-info").is_dir()
    assert (site.python("uv", "lib") / "lib-3.0.dist-info").is_dir()
    (folder := site.folder()).joinpath("package.json").write_text("{}")
    site.npm(folder, "install", "lib@1.0.1-acme.1", "latest@npm:lib")
    assert '"3.0.0"' in (folder / "node_modules/latest/package.json").read_text()
    assert not site.warnings()

    later = wheel(tmp_path, "lib", "4.0")
    assert "--beside-upstream" in site.keel("publish", later, code=1).stderr
    rebuilt = wheel(site.folder(), "lib", "2.0", files={"ours": ""})
    assert "version of its own" in site.keel("publish", "--beside-upstream", rebuilt, code=1).stderr
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "lib", events=[{"introduced": "0"}])]
    site.becomes("pkg:pypi/lib@1.0+acme1", "held")
    site.keel("review", "--revoke", "--yes")
    assert site.state("pkg:pypi/lib@2.0") == "revoked"
    assert site.state("pkg:pypi/lib@1.0+acme1") == "held"


def test_private_names_are_published_as_before_and_upstream_hears_of_none(make_site, tmp_path):
    public(site := make_site(refresh=3600, reserve="pypi/corp-"), "squatted")
    public(site, "corp-lib"), public(site, "claimed")
    site.upstream.twists["/npm/-/all"] = lambda _: Said(404)
    site.keel("publish", wheel(tmp_path, "squatted", "1.0"), wheel(tmp_path, "corp-lib", "1+a"))
    site.keel("publish", wheel(tmp_path, "squatted", "1.1+g12ab"))
    site.keel("publish", "--claim", wheel(tmp_path, "claimed", "1+a"))
    site.keel(
        "publish", wheel(tmp_path, "secret", "1+a"), npm_tarball(tmp_path, "secret", "1.0.0-x")
    )
    assert not [it for it in site.upstream.hits if "secret" in it or "corp" in it]
    for name in ("secret", "absent", "corp-lib"):
        build = wheel(tmp_path, name, "2+a")
        assert "no upstream has" in site.keel("publish", "--beside-upstream", build, code=1).stderr
    site.upstream.twists[".*"] = lambda _: Said(503)
    site.cluster.restart("intake-0")
    assert "--claim" in site.keel("publish", wheel(tmp_path, "new", "1+a"), code=6).stderr


@pytest.mark.option("import --beside-upstream")
@pytest.mark.parametrize("source", ["registry", "folder"])
def test_an_import_names_the_clash_and_keeps_private_names_private(make_site, team, source):
    public(site := make_site(refresh=3600))
    public(site, "squatted")
    team.add_python("lib", "1.0+acme1"), team.add_python("lib", "1.0")
    (
        team.add_python("secret"),
        team.add_python("squatted", "0.1"),
        team.add_python("squatted", "0.2+x"),
    )
    source = f"pypi={team.url}/simple" if source == "registry" else team.folder
    said = site.keel("import", source, code=1).output
    assert "upstream has pkg:pypi/lib" in said and "keel give-back pkg:pypi/squatted" in said
    for _ in range(2):
        site.keel("import", "--beside-upstream", source)
    site.fetch(*(f"pkg:pypi/{it}" for it in ("lib@1.0+acme1", "lib@1.0", "lib@2.0", "secret@1.0")))
    site.fetch("pkg:pypi/squatted@2.0", code=5)
    assert not site.upstream.hits["/simple/secret/"]


@pytest.mark.option("give-back", "give-back --timeout")
def test_a_name_is_given_back_and_stays_so_after_a_restore(make_site, tmp_path):
    site, ci = make_site(refresh=3600, mirrors=1), tmp_path / "ci.toml"
    token(site.cluster, "issue", "ci", "--scope", "publish", "--out", ci)
    builds = {it: wheel(tmp_path, it, "1.0+acme1") for it in ("lib", "again", "ended")}
    site.keel("publish", "--claim", *builds.values())
    site.cluster.revoke("pkg:pypi/ended@1.0+acme1")
    on_replica(site.cluster, "backup", tmp_path / "backup")
    for name in builds:
        public(site, name)
        site.fetch(f"pkg:pypi/{name}@2.0", code=5)
    assert "scope revoke" in site.keel("give-back", "pkg:pypi/lib", config=ci, code=1).stderr
    site.keel("give-back", "pkg:pypi/lib", "pkg:pypi/ended", "--timeout=60")
    assert "given back" in site.keel("publish", "--beside-upstream", builds["again"]).stderr
    assert "given back" in site.keel("log", "--action", "claim").stdout
    site.fetch("pkg:pypi/lib@1.0+acme1", *(f"pkg:pypi/{it}@2.0" for it in builds))
    restore(site.cluster, tmp_path / "backup")
    site.upstream.add_python("lib", "3.0")
    eventually(lambda: site.state("pkg:pypi/lib@3.0") == "allowed")
    site.fetch("pkg:pypi/lib@1.0+acme1")


def test_a_maven_build_is_listed_beside_upstreams_versions(make_site, team, tmp_path):
    central, ours = Repository(tmp_path / "served/m2"), Repository(tmp_path / "ours")
    central.add("lib", "1.0"), central.add("lib", "2.0")
    serve(team, tmp_path / "served")
    site = make_site(upstream=f"maven={team.url}/m2")
    site.fetch(f"pkg:maven/{GROUP}/lib@1.0")
    folder = ours.add("lib", "1.0-acme1").parent
    assert "--beside-upstream" in site.keel("publish", folder, code=1).stderr
    site.keel("publish", "--beside-upstream", folder)
    page = site.agent.get(f"/maven/{GROUP.replace('.', '/')}/lib/maven-metadata.xml").body
    assert b"<version>1.0-acme1<" in page and b"<version>2.0<" in page
    site.fetch(f"pkg:maven/{GROUP}/lib@1.0-acme1", f"pkg:maven/{GROUP}/lib@2.0")


def test_upstreams_later_files_do_not_join_an_own_version(make_site, tmp_path):
    public(site := make_site(refresh=3600))
    site.keel("publish", "--beside-upstream", ours := wheel(tmp_path, "lib", "3.0"))
    site.upstream.add_file("lib", theirs := "lib-3.0-py311-none-any.whl", b"theirs")
    later = site.upstream.add_python("lib", "4.0")["filename"]
    eventually(lambda: later in site.listing("lib"))
    assert [it for it in site.listing("lib") if "3.0" in it] == [ours.name]
    site.fetch(f"pkg:pypi/lib@3.0?file_name={theirs}", code=5)


@pytest.mark.parametrize("named", ["version", "range"])
def test_an_advisory_on_a_release_holds_its_local_builds(make_site, tmp_path, named):
    public(site := make_site(feed="/feed.json"))
    builds = [wheel(tmp_path, "lib", it) for it in ("1.0+a", "1.0+b", "2.0+a")]
    site.keel("publish", "--beside-upstream", *builds)
    events = [{"introduced": "0"}, {"last_affected": "1.0"}]
    scope = {"versions": ["1.0"]} if named == "version" else {"events": events}
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "lib", **scope)]
    site.becomes("pkg:pypi/lib@1.0+a", "held")
    site.fetch("pkg:pypi/lib@1.0+b", code=3)
    site.fetch("pkg:pypi/lib@2.0+a")
    site.keel("review", "--release", "--yes", "pkg:pypi/lib@1.0+a")
    site.fetch("pkg:pypi/lib@1.0+a")
    site.fetch("pkg:pypi/lib@1.0+b", code=3)
    site.fetch("pkg:pypi/lib@1.0", code=3)
