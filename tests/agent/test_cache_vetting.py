"""A new agent's first look at the caches that an earlier one has left."""

from keelmirror.agent.caches.caches import InstallerCache
from keelmirror.client.client import Client
from keelmirror.ecosystems.targets import parse_target
from tests.support.packages import wheel


async def test_a_stop_that_arrives_meanwhile_erases_nothing_else(shared_cluster, tmp_path):
    shared_cluster.publish(*(wheel(tmp_path, it) for it in ("stays", "goes")))
    targets, stopped = [parse_target(f"pkg:pypi/{it}@1.0") for it in ("stays", "goes")], []

    class Overtaken(Client):
        async def allowed(self, targets, **options):
            shared_cluster.revoke("pkg:pypi/goes@1.0")
            await self.refresh(current=True)
            return await super().allowed(targets, **options)

    async with Client(shared_cluster.client_config, tmp_path / "first") as client:
        files = [it for each in await client.allowed(targets) for it in each]
    await InstallerCache(tmp_path, "pypi").note(files)
    (cache := InstallerCache(tmp_path, "pypi")).folder.joinpath("in use").touch()
    async with Overtaken(shared_cluster.client_config, tmp_path / "second") as client:
        await client.refresh()
        await cache.vet(client, lambda file, _: stopped.append(file.project))
        assert (cache.folder / "in use").exists()
        await cache.vet(client, lambda file, _: stopped.append(file.project))
    assert stopped == ["goes"]
