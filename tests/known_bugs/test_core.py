"""The open bugs of the core that have no script."""

import asyncio
import threading

import pytest

from keelmirror.client.sharing.shared_cache import SharedCache
from keelmirror.client.sharing.shared_folder import SharedFolder
from tests.support import authority
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed


@pytest.mark.known_bug("shared-hung-folder-stalls-agent")
async def test_making_room_in_a_hung_shared_cache_holds_up_no_other_request(tmp_path, monkeypatch):
    loop, turned, enter = asyncio.get_running_loop(), threading.Event(), SharedFolder.__enter__

    def hang(folder):
        loop.call_soon_threadsafe(turned.set)
        turned.wait()
        return enter(folder)

    monkeypatch.setattr(SharedFolder, "__enter__", hang)
    SharedCache(tmp_path, 1 << 20, 6).make_room(1)  # as a large download does on a full disk
    had_a_turn = turned.is_set()
    await asyncio.to_thread(turned.wait, 120)
    expect_fixed(had_a_turn, "the folder was given up before the event loop had another turn")


@pytest.mark.known_bug("mirror-cut-off-lacks-bytes")
def test_a_mirror_with_a_fresh_beat_serves_a_file_that_only_the_replicas_have(make_cluster):
    cluster = make_cluster(mirrors=1, max_age=3600)
    version = authority.publish(cluster, [file := authority.upload("far")]).version
    authority.healthy(cluster, "mirror-0", version)
    eventually(
        lambda: cluster.keel("fetch", "pkg:pypi/no@1", "--to", "out", code=None).returncode == 5,
        120,
    )
    cluster.kill("authority-0", "mirror-0")
    with authority.stored(cluster, "mirror-0") as store:
        store.erase([file.entry.digest])
    cluster.start("mirror-0")
    result = cluster.keel("fetch", "pkg:pypi/far@1.0", "--to", "out", "--timeout", 5, code=None)
    expect_fixed(not result.returncode, result.output)
