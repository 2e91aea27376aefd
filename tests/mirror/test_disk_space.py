"""A mirror's cache keeps to its disk."""

from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from keelmirror.blobs.store import BlobStore
from keelmirror.mirror.fill import repair
from keelmirror.mirror.worker import open_blobs
from tests.support.cluster import eventually
from tests.support.mirrors import contents, files
from tests.support.peers import reconfigure

M0 = "mirror-0"


async def test_an_idle_worker_lets_go_of_evicted_packs(start):
    cluster, probe = await start(mirrors=1, workers=3)
    reconfigure(cluster, M0, cache_bytes=4 << 20)
    early, later = files("early", 2, 200_000), files("later", 60, 200_000)
    await probe.publish([*early, *later], [M0])
    pid, folder = cluster.pid(M0), str(cluster.data(M0) / "blobs")

    def mapped(process):
        lines = Path(f"/proc/{process}/maps").read_text().splitlines()
        return [line for line in lines if folder in line and ".index" not in line]

    def workers():
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return [it for it in children if "mirror.worker" in Path(f"/proc/{it}/cmdline").read_text()]

    def all_have_served():
        assert cluster.get(M0, early[0].path)[0] == 200
        return sum(bool(mapped(it)) for it in workers()) == 2

    eventually(all_have_served)
    assert (await probe.fetch(M0, later)).blobs == contents(later)
    eventually(lambda: not any("(deleted)" in line for it in workers() for line in mapped(it)))


async def test_repair_copies_no_more_than_the_disk_has_room_for(tmp_path, monkeypatch):
    store = BlobStore(tmp_path, durable=False, budget=100 << 30, reserve=lambda: 1000)
    guarded = Mock(store=store, size=lambda *_: 1000)
    guarded.signed_catalog.config.cache_bytes = 100 << 30
    monkeypatch.setattr("os.statvfs", lambda _: SimpleNamespace(f_bavail=11_500, f_frsize=1))
    monkeypatch.setattr(repair, "copy_blobs", copy := AsyncMock())
    await repair._take(guarded, Mock(), "partner", [bytes([it]) * 32 for it in range(100)])
    assert len(copy.call_args.args[2]) == 7
    store.close()


def test_the_cache_leaves_room_for_a_second_catalog(tmp_path, monkeypatch):
    with (data := tmp_path / "data.mdb").open("wb") as file:
        file.truncate(40 << 20)
    disk = SimpleNamespace(f_bavail=60, f_bfree=60, f_blocks=100, f_frsize=1 << 20)
    monkeypatch.setattr("os.statvfs", lambda _: disk)
    for tuning in ("sys.setswitchinterval", "gc.set_threshold"):
        monkeypatch.setattr(tuning, Mock())
    config = SimpleNamespace(dir=tmp_path, cache_bytes=100 << 30)
    guarded = open_blobs(SimpleNamespace(config=config, catalog=SimpleNamespace(data=data)))
    assert 0 < guarded.store.capacity(0) < 20 << 20
    guarded.close()
