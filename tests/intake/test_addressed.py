"""Maven repositories and Go proxies as they really answer."""

import hashlib
import time
from email.utils import formatdate

import pytest

from tests.intake.test_takedowns import module, serve
from tests.support.cluster import eventually
from tests.support.golang import HOST, Proxy
from tests.support.maven import GROUP, Repository
from tests.support.upstream import Said, running_upstream

LIB = f"{GROUP.replace('.', '/')}/lib"


@pytest.fixture
def start(make_site, team, tmp_path):
    proxy, central = Proxy(tmp_path / "served/go"), Repository(tmp_path / "served/m2")
    for number in "012":
        proxy.add(f"{HOST}/lib", f"v1.{number}.0")
        central.add("lib", f"1.{number}")
    serve(team, tmp_path / "served")
    upstreams = [f"golang={team.url}/go", f"maven={team.url}/m2"]
    return lambda *more, **options: make_site(upstream=[*upstreams, *more], **options)


def test_a_line_that_is_no_version_is_passed_over(start, team):
    team.files[f"/go/{HOST}/lib/@v/list"] = b"master\nv1.0.0\n0123abcd\nv1.1.0\n"
    assert start().agent.get(f"/golang/{HOST}/lib/@v/list").body.split() == [b"v1.0.0", b"v1.1.0"]


@pytest.mark.parametrize("status", [403, 405])
def test_an_upstream_need_not_answer_head(start, team, status):
    team.refuses_head = status
    start().fetch(module("lib"), f"pkg:maven/{GROUP}/lib@1.0")


def test_a_403_for_a_file_that_nobody_needs_fails_nothing(start, team):
    pom = f"/m2/{LIB}/1.0/lib-1.0.pom"
    mark = b"<!-- do_not_remove: published-with-gradle-metadata --></project>"
    team.files[pom] = team.files[pom].replace(b"</project>", mark)
    team.twists[r".*\.(sha1|module)|.*1\.1\.jar"] = lambda _: Said(403)
    site = start()
    assert sorted(site.fetch(f"pkg:maven/{GROUP}/lib@1.0").files) == ["lib-1.0.jar", "lib-1.0.pom"]
    site.fetch(f"pkg:maven/{GROUP}/lib@1.1", code=6)


def test_under_a_minimum_age_a_listing_has_the_versions_that_are_old_enough(start, team):
    def dated(seconds):
        return lambda said: said._replace(
            headers={"Last-Modified": formatdate(seconds, usegmt=True)}
        )

    team.twists = {".*": dated(1e9), r".*[/v]1\.2.*": dated(time.time())}
    site = start(min_age=86400)
    site.fetch(module("lib"), f"pkg:maven/{GROUP}/lib@1.0")
    assert site.agent.get(f"/golang/{HOST}/lib/@v/list").body.split() == [b"v1.0.0", b"v1.1.0"]
    page = site.agent.get(f"/maven/{LIB}/maven-metadata.xml").body
    assert b"<version>1.1</version>" in page and b"1.2" not in page


@pytest.mark.parametrize("checksums", [True, False])
def test_an_admitted_file_that_upstream_replaces_raises_an_alert(start, team, checksums):
    jar = f"/m2/{LIB}/1.0/lib-1.0.jar"

    def put(content):
        team.files.update({jar: content, f"{jar}.sha1": hashlib.sha1(content).hexdigest().encode()})

    put(admitted := team.files[jar])
    if not checksums:
        team.twists[r".*\.sha1"] = lambda _: Said(404)
    site = start()
    site.fetch(f"pkg:maven/{GROUP}/lib@1.0")
    team.after(f"/m2/{LIB}/maven-metadata.xml", 3)
    assert "lib-1.0" not in site.keel("review").output
    put(admitted[::-1] if checksums else admitted + b"more")
    eventually(lambda: "changed the bytes of lib-1.0.jar" in site.keel("review").output)
    assert site.fetch(f"pkg:maven/{GROUP}/lib@1.0").files["lib-1.0.jar"] == admitted


def test_a_version_in_another_upstream_is_refused_with_the_cause(start, tmp_path):
    Repository(tmp_path / "patched").add("lib", "1.0-team1")
    with running_upstream(tmp_path / "own") as own:
        serve(own, tmp_path / "patched")
        site = start(f"maven:own={own.url}")
        for _ in range(2):
            refused = site.fetch(f"pkg:maven/{GROUP}/lib@1.1", code=5)
            assert "the upstream own does not have it" in refused.output
            site.fetch(f"pkg:maven/{GROUP}/lib@1.0-team1")


@pytest.mark.parametrize("status", [403, 500])
def test_a_version_that_cannot_be_dated_hides_no_removal(start, team, status):
    old = {"Last-Modified": formatdate(1e9, usegmt=True)}
    team.twists[".*"] = lambda said: said._replace(headers=old)
    site, page = start(min_age=86400), f"/{LIB}/maven-metadata.xml"
    site.fetch(*(f"pkg:maven/{GROUP}/lib@1.{it}" for it in "01"))
    assert site.agent.get(f"/maven{page}").status == 200
    team.twists = {r".*[/v]1\.[23][./].*": lambda _: Said(status)} | team.twists
    team.files[f"/m2{page}"] = team.files[f"/m2{page}"].replace(b">1.1<", b">1.3<")
    del team.files[f"/m2/{LIB}/1.1/lib-1.1.pom"], team.files[f"/m2/{LIB}/1.1/lib-1.1.jar"]
    site.becomes(f"pkg:maven/{GROUP}/lib@1.1", "held")
    listing = site.agent.get(f"/golang/{HOST}/lib/@v/list")
    if status == 403:
        assert listing.body.split() == [b"v1.0.0", b"v1.1.0"]
    else:
        assert listing.status == 503
