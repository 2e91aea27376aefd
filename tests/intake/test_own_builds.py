"""The company's own build of a public project does not end that project's public releases."""

import re

import pytest

from tests.cluster.test_lost_bytes import restore
from tests.cluster.test_restores import on_replica
from tests.intake.test_takedowns import serve
from tests.support.cluster import eventually
from tests.support.maven import GROUP, Repository
from tests.support.operating import token
from tests.support.packages import npm_tarball, sdist, wheel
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
    public(site, "corp-lib"), public(site, "corp-other"), public(site, "claimed")
    site.upstream.twists["/npm/-/all"] = lambda _: Said(404)
    site.keel("publish", wheel(tmp_path, "squatted", "1.0"), wheel(tmp_path, "corp-lib", "1+a"))
    site.keel("publish", wheel(tmp_path, "squatted", "1.1+g12ab"))
    site.keel("publish", "--claim", wheel(tmp_path, "claimed", "1+a"))
    site.keel(
        "publish", wheel(tmp_path, "secret", "1+a"), npm_tarball(tmp_path, "secret", "1.0.0-x")
    )
    assert not [it for it in site.upstream.hits if "secret" in it or "corp" in it]
    assert (
        "give-back"
        in site.keel(
            "publish", "--beside-upstream", wheel(tmp_path, "secret", "2+a"), code=1
        ).stderr
    )
    assert not site.upstream.hits["/simple/secret/"]
    for name in ("absent", "corp-other"):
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
    site.keel("give-back", "pkg:pypi/again")
    site.keel("publish", "--beside-upstream", builds["again"])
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


def source_of(team, kind):
    return f"pypi={team.url}/simple" if kind == "registry" else team.folder


@pytest.mark.parametrize("source", ["registry", "folder"])
def test_an_import_takes_only_the_same_bytes_for_upstreams(make_site, team, source):
    site, ours = make_site(refresh=3600), {"files": {"ours": ""}}
    for name in ("lib", "tool", "unclear"):
        for version in ("1.0", "2.0"):
            site.upstream.add_python(name, version, listed={"hashes": {}} if name == "lib" else {})
        team.add_python(name, "2.0+g1a2b")
    team.add_python("lib", "1.0", listed={"hashes": {}})
    rebuilt = team.add_python("lib", "2.0", **ours)["filename"]
    private = team.add_python("tool", "1.0", **ours)["filename"]
    team.add_python("unclear", "1.0", build=sdist)
    for _ in range(2):
        said = site.keel(
            "import", "--json", "--beside-upstream", source_of(team, source), code=1
        ).json
        assert said["upstreams"] == 1
        assert [it for it in said["problems"] if "unclear" not in it] == [
            f"{rebuilt}: cannot publish {rebuilt}: upstream has version 2.0: give your build a"
            " version of its own"
        ]
        assert any("may be another project" in it for it in said["problems"])
    assert site.fetch("pkg:pypi/tool@1.0").files == {private: team.files[f"/files/{private}"]}
    site.fetch("pkg:pypi/tool@2.0", code=5)
    site.fetch("pkg:pypi/lib@1.0", "pkg:pypi/lib@2.0+g1a2b")
    site.keel("publish", "--claim", team.folder / "unclear-1.0.tar.gz")


def test_a_name_is_decided_by_all_of_a_large_folder(make_site, tmp_path):
    public(site := make_site(refresh=3600))
    wheel(tmp_path / "a", "lib", "0.2"), wheel(tmp_path / "z", "lib", "0.1+g1a2b")
    for number in range(1000):
        wheel(tmp_path / "m", f"filler{number % 200}", f"1.{number}")
    said = site.keel("import", "--json", "--beside-upstream", tmp_path).json
    assert said["imported"] == 1002 and not [it for it in said["notes"] if "not compared" in it]
    site.fetch("pkg:pypi/lib@2.0", code=5)


def test_only_give_back_opens_a_private_name(make_site, tmp_path):
    public(site := make_site(refresh=3600))
    public(site, "app"), public(site, "new")
    site.keel("publish", wheel(tmp_path, "app", "0.1+g1"), "--claim")
    patched = wheel(tmp_path, "lib", "1.0+acme1")
    for name, version, advice in (
        ("app", "1.1", "give-back"),
        ("app", "1.1+g2", "give-back"),
        ("new", "1.1", "apart"),
    ):
        beside = "publish", "--beside-upstream", patched, wheel(tmp_path, name, version)
        assert advice in site.keel(*beside, code=1).stderr
    site.keel("import", "--beside-upstream", wheel(site.folder(), "app", "0.2+g3").parent)
    site.fetch("pkg:pypi/app@0.2+g3")
    site.fetch("pkg:pypi/app@2.0", code=5)
    site.keel("publish", wheel(tmp_path, "new", "1.1"))


def test_a_build_is_refused_the_name_among_copies_and_with_an_earlier_configuration(make_site):
    public(site := make_site(refresh=3600))
    config, folder = site.folder() / "earlier.toml", site.folder()
    text, count = re.subn(r"(?m)^upstreams = \[[^]]*]", "", site.cluster.admin_file.read_text())
    assert count == 1
    config.write_text(text)
    wheel(folder, "lib", "1.0+acme1"), wheel(folder, "lib", "1.0")
    for verb in ("publish", "import"):
        assert "--beside-upstream" in site.keel(verb, folder, config=config, code=1).stderr
    site.fetch("pkg:pypi/lib@2.0")


@pytest.mark.parametrize("kind", ["pypi", "npm"])
def test_true_copies_are_given_back_as_upstreams(make_site, tmp_path, kind):
    site, build = make_site(mirrors=1), wheel if kind == "pypi" else npm_tarball
    add = site.upstream.add_python if kind == "pypi" else site.upstream.add_npm
    versions = [f"1.{it}.0" for it in range(4)]
    early, late, removed, rebuilt = names = [f"pkg:{kind}/lib@{it}" for it in versions]
    for version in versions:
        add("lib", version)
        build(tmp_path / "old", "lib", version, files={"ours": ""} if version == "1.3.0" else {})
    site.keel("import", tmp_path / "old")
    on_replica(site.cluster, "backup", tmp_path / "backup")
    site.keel("delete", early, "--yes")
    site.keel("give-back", f"pkg:{kind}/lib")
    site.keel("delete", late, "--yes")
    site.fetch(*names)
    files = site.upstream.pypi["lib"] if kind == "pypi" else site.upstream.npm["lib"]["versions"]
    for name in list(files)[2:]:
        del files[name]
    site.becomes(removed, "held")
    site.fetch(rebuilt)
    restore(site.cluster, tmp_path / "backup")
    add("lib", "3.0.0")
    site.becomes(f"pkg:{kind}/lib@3.0.0", "allowed")
    site.becomes(removed, "held")
    site.fetch(early, late, rebuilt)


def test_a_name_with_nothing_but_copies_stays_given_back_after_a_restore(make_site, tmp_path):
    public(site := make_site(mirrors=1))
    site.keel("import", wheel(tmp_path / "old", "lib", "1.0").parent)
    on_replica(site.cluster, "backup", tmp_path / "backup")
    site.keel("give-back", "pkg:pypi/lib")
    restore(site.cluster, tmp_path / "backup")
    site.becomes("pkg:pypi/lib@2.0", "allowed")
    site.fetch("pkg:pypi/lib@1.0")
    del site.upstream.pypi["lib"]["lib-1.0-py3-none-any.whl"]
    site.becomes("pkg:pypi/lib@1.0", "held")


def test_a_maven_import_compares_its_files_with_upstreams(make_site, team, tmp_path):
    central, ours = Repository(tmp_path / "served/m2"), Repository(tmp_path / "ours")
    for name in ("lib", "tool"):
        central.add(name, "1.0"), central.add(name, "2.0"), ours.add(name, "1.0-acme1")
    ours.add("lib", "1.0")
    (pom,) = (jar := ours.add("tool", "1.0", files={"Ours.class": ""})).parent.glob("*.pom")
    pom.write_text(pom.read_text() + "<!-- ours -->")
    for checksum in pom.parent.glob("*.pom.*"):
        checksum.unlink()
    serve(team, tmp_path / "served")
    site = make_site(upstream=f"maven={team.url}/m2")
    said = site.keel("import", "--json", "--beside-upstream", tmp_path / "ours").json
    assert said["upstreams"] == 2
    site.fetch(f"pkg:maven/{GROUP}/lib@1.0-acme1", f"pkg:maven/{GROUP}/lib@2.0")
    assert site.fetch(f"pkg:maven/{GROUP}/tool@1.0").files[jar.name] == jar.read_bytes()
