"""No request is answered with work that began before it."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count, pairwise
from random import Random

import pytest

from keelmirror.intake.work import Rounds

GAP = 0.005


def test_a_listing_has_what_was_released_just_after_the_last_one(site, upstream):
    for version in ("1.0", "2.0", "3.0"):
        file = upstream.add_python("brisk", version)
        assert file["filename"] in site.listing("brisk")


def test_a_release_is_admitted_just_after_it_was_missed(site, upstream):
    path = "/pypi/simple/awaited/"
    assert site.agent.get(path).status == 404
    upstream.add_python("awaited")
    assert site.agent.get(path).status == 200


def test_a_crowd_causes_one_download(site, upstream):
    def slowly(said):
        threading.Event().wait(1)
        return said

    upstream.twists[path := f"/files/{upstream.add_python('crowded')['filename']}"] = slowly
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: site.fetch("pkg:pypi/crowded@1.0", home=f"m{it}"), range(3)))
    assert upstream.hits[path] == 1


@pytest.mark.parametrize("seed", range(10))
async def test_rounds_begin_after_their_callers_came_and_never_overlap(seed):
    rng, rounds, clock, spans = Random(seed), Rounds(GAP), count(1), []
    callers = [(rng.random() / 10, rng.choice([0.001, None])) for _ in range(200)]
    turns = iter([(rng.random() / 100, rng.random() < 0.3) for _ in callers])

    async def work():
        began, (seconds, fails) = next(clock), next(turns)
        await asyncio.sleep(seconds)
        spans.append((began, next(clock)))
        if fails:
            raise LookupError(began)
        return began

    async def ask(delay, patience):
        await asyncio.sleep(delay)
        came = next(clock)
        try:
            async with asyncio.timeout(patience):
                assert await rounds.run("key", work) > came
        except LookupError as error:
            assert error.args[0] > came  # either outcome is right
        except TimeoutError:
            pass

    start = time.monotonic()
    await asyncio.gather(*(ask(*it) for it in callers))
    with suppress(LookupError):  # of a last round whose callers have all left, which this joins
        await rounds.run("key", work, lambda: False)
    assert all(earlier[1] < later[0] for earlier, later in pairwise(spans))
    assert len(spans) < 100 and not rounds
    assert (len(spans) - 1) * GAP <= time.monotonic() - start
