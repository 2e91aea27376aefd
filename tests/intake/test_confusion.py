"""A stranger's public package never installs in the place of one on a team's index or page."""

import hashlib
import threading
import time

import pytest

from tests.intake.test_other_indexes import install_by_default, proxy
from tests.intake.test_pages_of_links import link
from tests.support import packages
from tests.support.upstream import Said


def versions(site, installer, *words):
    best = ["--index-strategy=unsafe-best-match"] * (installer == "uv")
    folder = site.python(installer, *best, *words, code=None)
    return [it.name.removesuffix(".dist-info").split("-")[1] for it in folder.glob("*.dist-info")]


def indexes(first, second):
    return "-i", f"{first.url}/simple", "--extra-index-url", f"{second.url}/simple"


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("common", ["nothing", "name", "md5", "file"])
def test_what_a_stranger_has_in_common_with_an_index_lifts_no_guard(
    site, upstream, team, installer, common
):
    upstream.add_python(name := f"alike{common}{installer}", "99")
    assert versions(site, installer, "-i", f"{upstream.url}/simple", name) == ["99"]  # now cached
    if common != "nothing":
        upstream.add_python(name, "1")
    ours = team.add_python(name, "1", files={} if common == "file" else {"ours": ""})
    if common == "file":
        team.add_python(name, "2")
    elif common != "nothing":
        md5 = hashlib.md5(team.files[f"/files/{ours['filename']}"]).hexdigest()
        ours["hashes"] = {"md5": md5} if common == "md5" else {}
    team.twists["/simple/.*"] = lambda it: time.sleep(0.3) or it  # so that uv has the other first
    for order in ((upstream, team), (team, upstream)):
        assert versions(site, installer, *indexes(*order), name) == []


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("way", ["older", "unhashed", "kept", "page"])
def test_copies_of_public_files_keep_no_public_release_out(site, upstream, team, installer, way):
    first = upstream.add_python(name := f"copied{way}{installer}", "1")
    proxy(team, upstream, name)
    upstream.add_python(name, "2")
    words = indexes(upstream, team)
    if way == "unhashed":
        team.pypi[name][first["filename"]]["hashes"] = {}
    elif way == "kept":  # a release that upstream has deleted, beside all that it has
        proxy(team, upstream, name)
        team.add_python(name, "1.5")
    elif way == "page":
        link(team, "/wheels/", [first])
        words = *words[:2], "-f", f"{team.url}/wheels/"
    assert versions(site, installer, *words, name) == ["2"]


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("way", ["page", "mixed", "down"])
def test_a_page_of_links_keeps_a_strangers_higher_version_out(site, upstream, team, installer, way):
    upstream.add_python(name := f"paged{way}{installer}", "99")
    files = [team.add_python(it, "1") for it in (name, f"{name}stubs")]
    link(team, f"/simple/{name}/" if way == "mixed" else "/wheels/", files)
    if way == "down":
        team.twists[".*"] = lambda _: Said(503)
    words = indexes(upstream, team)
    if way != "mixed":
        words = *words[:2], "-f", f"{team.url}/wheels/", *["--retries=0"] * (installer == "pip")
    assert versions(site, installer, *words, name) == []


def test_a_page_in_a_folder_with_the_name_of_a_published_project_is_read(
    site, upstream, team, tmp_path
):
    site.agent.publish(packages.wheel(tmp_path, "tools"))
    upstream.add_python("tooled", "1")
    link(team, "/tools/", [team.add_python("tooled", "2")])
    (listed := tmp_path / "needs").write_text(f"-f {team.url}/tools/\ntooled\n")
    assert versions(site, "pip", "-i", f"{upstream.url}/simple", "-r", listed) == []


def test_an_index_that_was_not_compared_during_an_outage_is_not_passed_over(
    site, upstream, team, tmp_path
):
    upstream.add_python("uncompared", "1")
    team.add_python("uncompared", "2")
    (log := tmp_path / "pip.log").touch()
    skipped = threading.Event()

    def until_pip_gives_up(said):
        if f"Could not fetch URL {team.url}" in log.read_text():
            skipped.set()
        return said if skipped.is_set() else Said(503)

    upstream.twists["/simple/uncompared/"] = until_pip_gives_up
    words = "--retries=3", "--log", log, *indexes(team, upstream), "uncompared"
    assert versions(site, "pip", *words) == [] and skipped.is_set()


def test_a_default_index_that_says_404_from_its_first_use_gives_no_namesake(site, upstream, team):
    upstream.add_npm("billing", "1.99.0")
    team.twists[".*"] = lambda _: Said(404)
    result, is_there = install_by_default(site, team, "billing", "fresh", code=1)
    assert not is_there and "KEEL_PLACEHOLDERS" in result.stderr


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_the_catalog_stands_in_for_the_placeholders_of_each_command(
    site, upstream, team, installer
):
    upstream.add_python(name := f"stoodin{installer}", "1")
    words, env = ("-i", f"{team.url}/simple", name), {"KEEL_PLACEHOLDERS": f"http://a, {team.url}/"}
    assert (site.python(installer, *words, env=env) / f"{name}-1.dist-info").is_dir()
    assert versions(site, installer, *words) == []


@pytest.mark.parametrize("value", ["empty.example", "https://nexus.example/empty"])
def test_a_placeholder_must_be_an_origin(site, value):
    result = site.keel("run", "--", "true", env={"KEEL_PLACEHOLDERS": value}, code=None)
    assert result.returncode and "KEEL_PLACEHOLDERS" in result.stderr


@pytest.mark.parametrize("way", ["2.tar.bz2", "2.0-1.tar.gz", "egg", "json", "utf-16"])
def test_a_link_counts_in_every_form_that_pip_reads(site, upstream, team, way):
    upstream.add_python(name := "odd" + "".join(filter(str.isalpha, way)), "99")
    href = f"/{name}-{way if 'tar' in way else '2.tar.gz'}"
    href = f"/v2.tar.gz#egg={name}-2" if way == "egg" else href
    charset = "utf-16" if way == "utf-16" else "utf-8"
    body, kind = f'<a href="{href}">a</a>', f"text/html; charset={charset}"
    if way == "json":
        body, kind = f'{{"files": [{{"url": "{href}"}}]}}', "application/vnd.pypi.simple.v1+json"
    team.twists["/wheels/"] = lambda _: Said(200, body.encode(charset), {"Content-Type": kind})
    words = "-i", f"{upstream.url}/simple", "-f", f"{team.url}/wheels/", name
    assert versions(site, "pip", *words) == []
