"""The batches of one call are proved at different versions, and its refusal names only one."""

import asyncio
import threading

import pytest

from keelmirror.errors import Refused
from keelmirror.wire import messages
from keelmirror.wire.messages import Ask, decode
from tests.support.liar import lying_mirror
from tests.support.load import client_of, install
from tests.support.mirrors import PATIENCE

M0 = "mirror-0"


async def test_a_file_is_not_called_held_in_a_version_that_has_revoked_it(
    start, lockfile, monkeypatch
):
    monkeypatch.setattr("keelmirror.client.transfer.fetcher.BATCH", 1)
    cluster, probe = await start(mirrors=1)
    revoked, held, slow = lockfile[:3]
    await probe.stop("revoke", [revoked], [M0])
    await probe.stop("hold", [held], [M0])
    resumed = threading.Event()

    async def holds_one_back(liar, request, body):
        ask = decode(body, Ask) if request.path == messages.FETCH else None
        while ask and any(map(slow.key.startswith, ask.files)) and not resumed.is_set():
            await asyncio.sleep(0.01)

    with lying_mirror(cluster, M0) as mirror:
        mirror.lie = holds_one_back
        async with client_of(cluster, mirror.url, timeout=PATIENCE) as client:
            calls, begin = [], client._fetcher.begin
            client._fetcher.begin = lambda: calls.append(begin()) or calls[-1]
            installing = asyncio.create_task(install(client, [revoked, held, slow]))
            async with asyncio.timeout(PATIENCE):
                while not (calls and len(calls[0].findings) == 2):
                    await asyncio.sleep(0.01)
            outcome = await probe.stop("revoke", [held], [M0])
            resumed.set()
            with pytest.raises(Refused) as refused:
                await installing
    assert refused.value.version >= outcome.version
    assert [it.state for it in refused.value.refusals] == ["revoked", "revoked"]
