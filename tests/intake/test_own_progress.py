"""Others' progress keeps a client waiting only while its request is in a queue behind theirs."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count

import pytest

from keelmirror.intake import web
from keelmirror.intake.activity import Activity
from keelmirror.intake.work import Flights
from tests.support.cluster import eventually
from tests.support.upstream import Said


def test_a_silent_download_times_out_while_anothers_page_keeps_coming(site, upstream):
    def hang(said):
        ended.wait(600)
        return said

    ended, path = threading.Event(), f"/files/{upstream.add_python('stuck')['filename']}"
    upstream.add_python("busy")
    upstream.twists[path] = hang
    upstream.twists["/simple/busy/"] = lambda said: said._replace(padded_until=ended)
    with ThreadPoolExecutor() as pool:
        try:
            busy = pool.submit(site.fetch, "pkg:pypi/busy@1.0", "--timeout", 120, home="other")
            eventually(lambda: upstream.hits["/simple/busy/"])
            site.fetch("pkg:pypi/stuck@1.0", "--timeout", 3, code=6)
            assert upstream.hits[path] < web.ATTEMPTS
        finally:
            ended.set()
        assert busy.result().files


@pytest.mark.parametrize("fault", ["rate limit", "silence"])
def test_a_queue_at_a_failing_upstream_times_out_while_another_sends(make_site, team, fault):
    def fail(_):
        ended.wait(600 * (fault == "silence"))
        return Said(429, headers={"Retry-After": "1"})

    site, ended = make_site(upstream=[f"npm={team.url}/npm"], feed="/feed.json"), threading.Event()
    names = [f"pkg:npm/{team.add_npm(f'p{it}')['name']}@1.0.0" for it in range(2 * web.CONNECTIONS)]
    site.fetch(names.pop())
    sizes = count()
    site.upstream.twists["/feed.json"] = lambda _: Said(body=b"[]" + b" " * next(sizes))
    team.twists[".*"] = fail
    try:
        said = site.fetch(*names, "--timeout", 3, code=6).json
    finally:
        ended.set()
    assert "rate limit" not in said["reason"] and team.hits["/npm/p0/1.0.0"] < 60
    assert fault != "silence" or sum(team.hits.values()) < 2 * web.CONNECTIONS


async def test_a_request_in_the_queue_is_not_taken_for_a_silent_one(team, monkeypatch):
    async def until(condition):
        await asyncio.to_thread(eventually, condition)

    monkeypatch.setattr(web, "CONNECTIONS", 1)
    ended, requests, flights = threading.Event(), web.Web([team.url], {}), Flights(0)
    team.twists["/simple/"] = lambda said: said._replace(padded_until=ended)
    page = partial(requests.page, team.url + "/simple/")
    first, joined, queued = Activity(), Activity(), Activity()
    tasks = [
        asyncio.create_task(activity.run(partial(flights.run, key, page)))
        for activity, key in [(first, "a"), (joined, "a"), (queued, "b")]
    ]
    try:
        await until(lambda: team.hits["/simple/"])
        assert first.is_asking and joined.is_asking
        marks = joined.mark, queued.mark
        async with asyncio.timeout(60):
            while joined.mark == marks[0] or queued.mark == marks[1]:
                await asyncio.sleep(0.05)
    finally:
        ended.set()
        await asyncio.gather(*tasks)
        await requests.close()
