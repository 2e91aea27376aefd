"""Finding the replicas. Neither a mirror nor one replica chooses where a write token is sent."""

import asyncio
import time
from collections.abc import Sequence

from keelmirror.client.freshness.link import Link
from keelmirror.client.selection.endpoints import in_order
from keelmirror.config import Peer
from keelmirror.errors import KeelError
from keelmirror.verify.roots import Root
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.messages import decode
from keelmirror.wire.replicas import REPLICAS, ReplicaList

MAX_MIRRORS = 4
MAX_REPLICAS = 9
MAX_ADDRESSES = 100
PATIENCE = 2.0
FIRST_PAUSE = 0.25


class _NoAnswer(KeelError):
    pass


async def find_replicas(link: Link, last: Sequence[Peer], timeout: float) -> tuple[Peer, ...]:
    """As a majority of the trusted root's keys have signed them. The `last` are asked too."""
    deadline, pause = time.monotonic() + timeout, FIRST_PAUSE
    while True:
        try:
            return await _ask_around(link, last)
        except _NoAnswer:
            if time.monotonic() + pause > deadline:
                raise
        await asyncio.sleep(pause)
        pause = min(2 * pause, PATIENCE)


async def _ask_around(link: Link, last: Sequence[Peer]) -> tuple[Peer, ...]:
    trouble, signed = "", dict[str, ReplicaList]()  # by the address that has answered
    is_refused = True  # by all that have failed, so that asking again cannot help

    async def ask(url: str) -> ReplicaList:
        nonlocal trouble, is_refused
        try:
            return decode(await link.caller.read(url, REPLICAS, patience=PATIENCE), ReplicaList)
        except (*NODE_FAILURES, KeelError) as error:
            trouble = f"; {describe(error)}"
            is_refused &= isinstance(error, HttpError) and error.status in (401, 403)
            return ReplicaList([])

    def follow(said: ReplicaList) -> None:
        for url, _ in said.peers[:MAX_REPLICAS]:
            if url not in asking.values() and len(asking) < MAX_ADDRESSES:
                asking[task := asyncio.create_task(ask(url))] = url
                waiting.add(task)

    asking: dict[asyncio.Task[ReplicaList], str] = {}
    waiting: set[asyncio.Task[ReplicaList]] = set()
    root = link.trusted.root
    try:
        follow(ReplicaList([(peer.url, peer.name) for peer in last]))
        for mirror in in_order(link.mirrors)[:MAX_MIRRORS]:
            follow(await ask(mirror.url))
            while waiting:
                done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    said = task.result()
                    if root.signed(said.key, said.subject, said.signature):
                        signed[asking[task]] = said
                        same = (it.key for it in signed.values() if it.peers == said.peers)
                        if root.is_majority(same):
                            return tuple(Peer(*peer) for peer in said.peers)
                        follow(said)
            if len(found := _reconciled(signed, root)) >= root.threshold:
                return found
    finally:
        for task in asking:
            task.cancel()
        await asyncio.gather(*asking, return_exceptions=True)
    who = "no majority of the replicas" if signed else "no replica"
    raise (KeelError if is_refused else _NoAnswer)(
        "cannot find the authority, which the configuration does not name:"
        f" {who} has signed their list{trouble}"
    )


def _reconciled(signed: dict[str, ReplicaList], root: Root) -> tuple[Peer, ...]:
    """For replicas that reach each other by different addresses. A majority must name each one.
    Where no majority agrees on its address, a key may vouch for one: that at which it answers.
    """
    found: dict[str, Peer] = {}
    lists = {it.key: it.peers[:MAX_REPLICAS] for it in signed.values()}
    for url, name in (peer for peers in lists.values() for peer in peers):
        if root.is_majority(key for key, peers in lists.items() if (url, name) in peers):
            found[name] = Peer(url, name)
    own = {it.key: peer for url, it in signed.items() for peer in it.peers if peer[0] == url}
    for url, name in own.values():
        if root.is_majority(key for key, peers in lists.items() if name in dict(peers).values()):
            found.setdefault(name, Peer(url, name))
    return tuple(found.values())
