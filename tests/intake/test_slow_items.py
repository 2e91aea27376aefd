"""One record or file that hangs, or is denied for a while, costs no other its stop."""

import asyncio
import threading

import pytest

from keelmirror.intake.web import Trouble
from keelmirror.intake.work import Turns
from tests.intake.test_digests import COPY, PATH, TARGET, copy_is_revoked
from tests.intake.test_stale_records import EARLY, INDEX, export, is_stopped
from tests.support.cluster import eventually
from tests.support.upstream import Said, advisory


class Hang(threading.Event):
    """A twist that answers only once it is set."""

    def __call__(self, said):
        self.wait(600)
        return said


@pytest.fixture
def hang():
    yield (twist := Hang())
    twist.set()


@pytest.fixture
def site(make_site):
    """COPY has the bytes of TARGET."""
    site = make_site(feed="/feed.json")
    for version in ("1.0.0", "2.0.0"):
        site.upstream.add_npm("early", version)
    site.upstream.add_file("copy", "copy-1.0.tar.gz", site.upstream.files[PATH])
    return site


def test_silent_records_delay_no_other_and_count_when_they_come(make_site, hang):
    site, silent = make_site(feed=INDEX), [f"silent-{number}" for number in range(12)]
    site.upstream.twists["/osv/MAL-silent.*"] = hang
    names = [*silent, "worm"]
    for name in names:
        export(site, name, EARLY, "1.0.0")
    site.upstream.files[INDEX] = "\n".join(f"{EARLY},MAL-{it}" for it in names).encode()
    eventually(lambda: is_stopped(site, "worm@1.0.0"))
    hang.set()
    eventually(lambda: all(is_stopped(site, f"{it}@1.0.0") for it in silent))


@pytest.mark.parametrize("stuck", ["other", "early"])
def test_silent_tarballs_delay_no_other_digest(site, hang, stuck):
    for number in range(3, 25):
        site.upstream.add_npm(stuck, f"{number}.1.0")
    site.upstream.add_npm(stuck, "99.0.0")
    site.upstream.twists[r".*\.1\.0\.tgz"] = hang
    assert site.agent.get(f"/npm/{stuck}").status == site.agent.get("/npm/early").status == 200
    events = [{"introduced": "3.0.0"}, {"fixed": "99.0.0"}]
    site.upstream.advisories = [advisory("MAL-1", "npm", stuck, events=events)]
    eventually(lambda: any(it.endswith(".1.0.tgz") for it in list(site.upstream.hits)))
    site.cluster.revoke(TARGET)
    copy_is_revoked(site)


def test_a_digest_is_learned_after_upstream_has_denied_the_project(site):
    assert site.agent.get("/npm/early").status == 200
    site.upstream.twists["/npm/.*"] = lambda _: Said(404)
    site.cluster.revoke(TARGET)
    site.upstream.after("/npm/early", 4)
    site.upstream.twists.clear()
    copy_is_revoked(site)


def test_an_advisory_holds_the_bytes_of_an_unseen_version_of_a_project_in_use(site):
    site.fetch("pkg:npm/early@2.0.0")
    site.upstream.after("/npm/early", 2)
    site.upstream.advisories = [record := advisory("MAL-1", "npm", "early", ["1.0.0"])]
    site.becomes(COPY, "held")
    site.upstream.advisories = [record | {"withdrawn": "2025-02-01T00:00:00Z"}]
    site.becomes(COPY, "allowed")
    site.fetch(TARGET)


def test_a_request_that_has_been_slow_takes_no_turn_from_another():
    async def play():
        turns, began = Turns(1, 0), asyncio.Event()

        async def request(key, seconds):
            async with turns.take(key):
                began.set()
                await asyncio.sleep(seconds)

        slow = asyncio.create_task(request("slow", 600))
        await began.wait()
        hanging = asyncio.create_task(request("hanging", 600))
        with pytest.raises(Trouble):
            await slow
        again = asyncio.create_task(request("slow", 0))
        assert not (await asyncio.wait([hanging, again], timeout=0.05))[0]
        await asyncio.gather(request("new", 0), again)
        with pytest.raises(Trouble):
            await hanging

    asyncio.run(play())
