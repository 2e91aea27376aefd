"""What the agent has fetched ahead of an installer costs no further request, and obeys stops."""

import asyncio
import os
from contextlib import asynccontextmanager

import pytest

from keelmirror.agent.base.addresses import Addresses
from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.indexes import proved_ahead
from keelmirror.agent.indexes.listings import Listings
from keelmirror.client.client import Client
from keelmirror.client.freshness import installs
from keelmirror.client.transfer.batch import Batch
from keelmirror.ecosystems.listing import offered
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused
from tests.support.packages import npm_tarball


@pytest.fixture
def projects(cluster, tmp_path):
    names = [f"ahead{os.urandom(4).hex()}" for _ in range(2)]
    cluster.publish(*(npm_tarball(tmp_path, it, own) for it in names for own in ("1.0.0", "2.0.0")))
    return [Target("npm", it) for it in names]


@pytest.fixture
def batches(monkeypatch):
    """Each request for proofs or small files, however often it is sent."""
    made, make = [], Batch.__init__

    def counted(self, *arguments, **options):
        made.append(self)
        make(self, *arguments, **options)

    monkeypatch.setattr(Batch, "__init__", counted)
    return made


@asynccontextmanager
async def listening(cluster, home):
    async with Client(cluster.client_config, home) as client:
        watching = asyncio.create_task(client.watch())
        installs.begin()
        try:
            yield client
        finally:
            watching.cancel()
            await asyncio.wait([watching])


async def after(client, write, *arguments, **options):
    before = (await client.refresh()).version
    await asyncio.to_thread(write, *arguments, **options)
    while (await client.refresh(current=True)).version == before:
        pass


async def test_listings_outlast_other_writes_for_their_own_install(
    cluster, projects, batches, tmp_path, monkeypatch
):
    async def versions(project):
        return sorted(it.version for it in offered(await listings.leaves(project)))

    async def work_ahead():
        proved_ahead.CATCHING_UP.set(asyncio.create_task(client.catch_up()))
        await listings.lookup(projects)

    monkeypatch.setattr(proved_ahead, "SECONDS", 3600)
    async with listening(cluster, tmp_path / "home") as client:
        listings, (one, other) = Listings(client, Withheld(), Addresses()), projects
        await asyncio.create_task(work_ahead())
        await after(client, cluster.publish, npm_tarball(tmp_path, other.project, "3.0.0"))
        batches.clear()
        assert (await versions(one), batches) == (["1.0.0", "2.0.0"], [])
        with installs.part_of(installs.moment()):
            assert await versions(other) == ["1.0.0", "2.0.0", "3.0.0"]
        await after(client, cluster.revoke, f"{one}@2.0.0", reason="steals keys")
        assert await versions(one) == ["1.0.0"]


async def test_calls_share_the_proofs_and_files_of_a_prefetch(cluster, projects, batches, tmp_path):
    releases = [Target("npm", it.project, "1.0.0") for it in projects]
    async with listening(cluster, tmp_path / "home") as client:
        await client.refresh(current=True)
        batches.clear()
        calls = client.prefetch(releases), client.verdicts(releases), client.fetch(releases[:1])
        assert not (await asyncio.gather(*calls))[1]
        assert len(batches) == 1


async def test_a_file_at_hand_needs_its_installs_answer_and_no_stop(cluster, projects, tmp_path):
    release = Target("npm", projects[0].project, "1.0.0")
    async with listening(cluster, tmp_path / "home") as client:
        assert not await client.fetch_if_at_hand(release, 0)
        await client.prefetch([release])
        while not await client.fetch_if_at_hand(release, 0):
            await client.refresh()
            await asyncio.sleep(0.01)
        with installs.part_of(installs.moment()):
            assert not await client.fetch_if_at_hand(release, 0)
        await after(client, cluster.revoke, str(release), reason="steals keys")
        assert not await client.fetch_if_at_hand(release, 0)
        with pytest.raises(Refused, match="steals keys"):
            await client.fetch([release])
