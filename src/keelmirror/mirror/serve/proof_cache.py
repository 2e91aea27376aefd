"""The encoded branches of proofs, each kept until its bucket changes.

Making one costs more than sending the file that it proves.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Sequence

import msgspec
from aiohttp import web

from keelmirror.catalog.view import View
from keelmirror.errors import BadAnswer, Damaged
from keelmirror.verify import merkle, proofs
from keelmirror.verify.leaves import KEY_BYTES, Entry, Leaf, State, decode_leaves
from keelmirror.verify.verdict import allowed_files
from keelmirror.wire import frames
from keelmirror.wire.frames import INLINE_LIMIT
from keelmirror.wire.messages import decode, encode

CACHED_BYTES = 96 << 20
OVERHEAD = 300  # what Python spends on keeping one
MAX_PROOF_BYTES = frames.LIMITS[frames.PROOF] - (2 << 20)
TURN_SECONDS = 0.02  # of making branches, before beats and other requests get a turn


class Proved(msgspec.Struct, gc=False):
    branch: msgspec.Raw
    files: tuple[bytes, ...]  # the digests of the small allowed files under the prefix
    denied: str = ""  # why it has no allowed file of any size, for the metrics
    names: tuple[str, ...] | None = None  # that it shows, once a limited token has asked for it


class ProofCache:
    def __init__(self) -> None:
        self._version = 0
        self._proved: dict[bytes, Proved] = {}
        self._by_bucket: OrderedDict[int, list[bytes]] = OrderedDict()
        self._bytes = 0

    async def of(self, view: View, prefixes: Sequence[bytes]) -> list[Proved]:
        """Call it with the newest view, which later calls may overtake before it returns."""
        if view.version != self._version:
            touched = view.touched(self._version) if self._proved else None
            for bucket in list(self._by_bucket) if touched is None else touched:
                self._forget(bucket)
            self._version = view.version
        found = list(map(self._proved.get, prefixes))
        size, until = 0, time.monotonic() + TURN_SECONDS
        for at in [at for at, proved in enumerate(found) if proved is None]:
            proved = found[at] = self._make(view, prefixes[at])
            check_size(size := size + len(proved.branch))
            if time.monotonic() > until:
                await asyncio.sleep(0)
                until = time.monotonic() + TURN_SECONDS
        return found  # type: ignore[return-value]  # every None has been replaced

    def check(self, view: View, prefixes: list[bytes], found: list[Proved]) -> None:
        """Verify branches as a client would. The nodes that they are made of have no checksums."""
        proof = view.proof(prefixes, [proved.branch for proved in found])
        try:
            proofs.verify(view.record.root, prefixes, decode(proof, proofs.Proof), {})
        except BadAnswer as error:
            for bucket in set(map(merkle.bucket_of, prefixes)):
                self._forget(bucket)
            raise Damaged(str(error)) from None

    def _make(self, view: View, prefix: bytes) -> Proved:
        current = view.version == self._version
        if current and prefix in self._proved:
            return self._proved[prefix]
        branch, files, leaves = view.branch(prefix), [], []
        # A proof of absence shows a neighbour, under its whole key.
        if branch.leaves and len(prefix) + len(branch.leaves[0][0]) == KEY_BYTES:
            rows = view.rows(prefix) if branch.pending else branch.leaves
            leaves = [leaf for _, value in rows for leaf in decode_leaves(value)]
            files = [file.digest for file in allowed_files(leaves) if file.size <= INLINE_LIMIT]
        proved = Proved(msgspec.Raw(encode(branch)), tuple(files), "" if files else _denied(leaves))
        if current:
            # The bucket that came first goes first. A hot one is back after one more walk.
            while self._bytes > CACHED_BYTES:
                self._forget(next(iter(self._by_bucket)))
            self._proved[prefix] = proved
            self._by_bucket.setdefault(merkle.bucket_of(prefix), []).append(prefix)
            self._bytes += len(proved.branch) + OVERHEAD
        return proved

    def _forget(self, bucket: int) -> None:
        for prefix in self._by_bucket.pop(bucket, ()):
            self._bytes -= len(self._proved.pop(prefix).branch) + OVERHEAD


def _denied(leaves: list[Leaf]) -> str:
    states = {it.standing for it in leaves if type(it) is Entry}
    if State.ALLOWED in states:
        return ""
    return max(states & {State.HELD, State.REVOKED}, default=State.UNLISTED).name.lower()


def check_size(size: int) -> None:
    if size > MAX_PROOF_BYTES:
        raise web.HTTPRequestEntityTooLarge(MAX_PROOF_BYTES, size, text="ask for less at once")
