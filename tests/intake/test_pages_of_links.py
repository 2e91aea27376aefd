"""A page that `--find-links` names is its host's own, less the stopped files."""

import pytest

from tests.support.upstream import Said

pytestmark = pytest.mark.parametrize("installer", ["pip", "uv"])


def link(team, path, files):
    anchors = "".join(f'<a href="/files/{it["filename"]}">a file</a>' for it in files)
    body = f'<html><body><a href="http://[odd">up</a>{anchors}</body></html>'.encode()
    team.twists[path] = lambda _: Said(body=body, headers={"Content-Type": "text/html"})


def installed(site, installer, page, requirement, *options, code=None):
    """The page is named where keel does not look for sources."""
    (listed := site.folder() / "needs").write_text(f"-f {page}\n{requirement}\n")
    index = "-i", f"{site.upstream.url}/simple"
    folder = site.python(installer, *index, *options, "-r", listed, code=code)
    return [it.name.removesuffix(".dist-info") for it in folder.glob("*.dist-info")]


@pytest.mark.parametrize("path", ["/", "/wheels/", "/whl/stable.html", "/taken/", "/-/"])
def test_its_own_file_is_never_replaced_by_a_public_namesake(site, upstream, team, installer, path):
    name = f"house{installer}{len(path)}"
    upstream.add_python("taken", "1")
    upstream.add_python(name, "0.1")
    link(team, path, [team.add_python(name, "3.0"), team.add_python("taken", "1")])
    assert installed(site, installer, team.url + path, name, code=3) == []
    assert installed(site, installer, team.url + path, f"{name}<3", code=3) == []
    assert installed(site, installer, team.url + path, "taken") == ["taken-1"]


def test_its_allowed_files_install_and_its_stopped_ones_are_left_out(
    site, upstream, team, installer
):
    files = [upstream.add_python(name := f"linked{installer}", it) for it in ("1", "2", "3")]
    team.files |= upstream.files
    link(team, "/wheels/", files[:2])
    page = f"{team.url}/wheels/"
    assert installed(site, installer, page, name, "--no-index") == [f"{name}-2"]
    site.agent.revoke(f"pkg:pypi/{name}@2")
    assert installed(site, installer, page, name, "--no-index") == [f"{name}-1"]


def test_a_page_that_the_agent_cannot_get_is_not_passed_over(site, upstream, team, installer):
    upstream.add_python(name := f"unseen{installer}", "0.1")
    team.twists["/links.html"] = lambda _: Said(400)
    assert installed(site, installer, f"{team.url}/links.html", name) == []


def test_a_page_behind_a_login_and_a_redirect_keeps_its_relative_links(
    site, upstream, team, installer
):
    filename = upstream.add_python(name := f"moved{installer}", "1")["filename"]
    team.files[f"/builds/{filename}"] = upstream.files[f"/files/{filename}"]
    page = f'<a href="{filename}">a file</a>'.encode()
    team.twists["/builds"] = lambda _: Said(301, headers={"Location": "/builds/"})
    team.twists["/builds/"] = lambda _: Said(body=page, headers={"Content-Type": "text/html"})
    team.twists[".*"] = lambda it: it if team.authorizations - {None} else Said(401)
    address = team.url.replace("//", "//ci:token@") + "/builds"
    assert installed(site, installer, address, name, "--no-index") == [f"{name}-1"]
