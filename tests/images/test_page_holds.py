"""A hold from the web page stops what `keel hold` does, and the image that the page showed."""

import json
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from playwright.sync_api import expect

from tests.images.test_page_references import ask
from tests.images.test_pull_through import agent, hub, ours, theirs
from tests.incident.conftest import new_page, page
from tests.incident.test_page_incident import as_admin
from tests.support.images import image, index

__all__ = ["agent", "hub", "new_page", "ours", "page", "theirs"]
pytestmark = pytest.mark.xdist_group("page-holds")


def hold(agent, target, seen=None):
    cluster = agent.cluster
    seen = seen or ask(cluster, "project", target=target)["version"]
    body = {"action": "hold", "target": target, "reason": "a doubt", "seen": seen}
    headers = {"Authorization": f"Bearer {cluster.admin_config.token}"}
    headers["Content-Type"] = "application/json"
    url = f"{cluster.url('authority-0')}/ui/hold"
    with urlopen(Request(url, json.dumps(body).encode(), headers)) as answer:
        said = json.load(answer)
    agent.catch_up()
    return said


@pytest.mark.parametrize("by", ["digest", "tag"])
def test_an_upstreams_index_that_nobody_has_pulled_is_held_whole(agent, theirs, ours, by):
    whole = theirs.push(index(image(), image(architecture="arm64")), "v2")
    assert hold(agent, f"{ours}@{whole.digest if by == 'digest' else 'v2'}")["done"]
    for it in (*whole.within, whole):
        assert "a doubt" in ours.refusal(it.path)


def test_the_page_says_that_it_could_not_read_an_index(agent, hub, theirs, ours):
    whole = theirs.push(index(image()))
    hub.failures += [500] * 1000
    try:
        said = hold(agent, f"{ours}@{whole.digest}")
    finally:
        hub.failures.clear()
    assert not said["done"] and "platforms" in said["result"]


def test_a_tag_that_moves_while_the_form_is_open_takes_no_hold_along(agent, repository, page):
    bad = repository.push(image(), "v1")
    seen = ask(agent.cluster, "project", target=(tag := f"{repository}@v1"))["version"]
    as_admin(agent.cluster, page, view=f"#target={tag}")
    page.click("#open-hold")
    fix = repository.push(image(), "v1")
    expect(page.locator("#files")).to_contain_text(fix.digest)
    page.keyboard.type("a doubt\n")
    expect(page.locator(".outcome")).to_contain_text(f"{bad.digest}: held")
    agent.catch_up()
    assert "a doubt" in repository.refusal(bad.path) and repository.has_whole(fix)

    with pytest.raises(HTTPError) as refused:  # as a page of an earlier release sends it
        hold(agent, tag, seen)
    assert "has moved" in refused.value.read().decode() and repository.has_whole(fix)


def test_a_repository_shows_its_images_by_their_tags(agent, repository, page):
    untagged, tagged = repository.push(image()), repository.push(image(), "v1")
    as_admin(agent.cluster, page, view=f"#target={repository}")
    expect(rows := page.locator("#files td:first-child b")).to_have_text(["v1", untagged.digest])
    page.get_by_role("button", name="With layers").click()
    expect(rows).to_have_count(len({it.digest for it in untagged.everything + tagged.everything}))
