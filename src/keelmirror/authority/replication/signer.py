"""Signing beats and stamps, and joining the replicas' signatures into beats."""

import asyncio
import logging
from collections.abc import Callable, Iterator
from pathlib import Path

import lmdb

from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.trust import signing
from keelmirror.trust.signing import SigningKey
from keelmirror.verify import beats
from keelmirror.verify.beats import Beat, Signature, Statement
from keelmirror.verify.leaves import Packed
from keelmirror.verify.roots import Root
from keelmirror.wire.messages import decode, encode

log = logging.getLogger(__name__)

PENDING = 256  # entries whose signatures are still being gathered
REPEAT_SECONDS = 0.5


class Signed(Packed, frozen=True):
    says: Statement
    signature: Signature


class Signer:
    def __init__(
        self,
        catalog_writer: CatalogWriter,
        broadcast: Callable[[bytes], None],
        outvoted: Callable[[Beat, Statement], None],
    ) -> None:
        self._catalog_writer, self._broadcast, self._outvoted = catalog_writer, broadcast, outvoted
        self._key: SigningKey | None = None
        self._own: dict[int, Statement] = {}  # what this replica's catalog says, by index
        self._heard: dict[Statement, dict[bytes, Signature]] = {}
        self._newest = b""
        self.shown = 0  # the index of a beat known to exist, which makes earlier ones useless
        self._to_keep: asyncio.Queue[Beat] = asyncio.Queue()

    def stored_keys(self) -> Iterator[SigningKey]:
        return (key for _, key in signing.stored_keys(Path(self._catalog_writer.config.keys)))

    def key(self, root: Root) -> SigningKey | None:
        """This replica's key under a root. Only one, so that no replica counts twice."""
        if self._key is None or self._key.public not in root.key_ids:
            self._key = next(
                (key for key in self.stored_keys() if key.public in root.key_ids), None
            )
        return self._key

    def applied(self, says: Statement, signable: bool) -> None:
        self._own[says.index] = says
        if len(self._own) > PENDING:
            del self._own[next(iter(self._own))]
        if (
            signable
            and says.index >= self.shown
            and (key := self.key(self._catalog_writer.root(says.keys)))
        ):
            signed = Signed(says, signing.sign_beat(says, key))
            self._newest = encode(signed)
            self._broadcast(self._newest)
            self._note(signed)
        for heard in [each for each in self._heard if each.index == says.index]:
            self._assemble(heard)

    def receive(self, data: bytes) -> None:
        signed = decode(data, Signed)
        beat = self._catalog_writer.beat
        if beat is None or signed.says.index > beat.says.index:
            self._note(signed)
            self._assemble(signed.says)

    def forget(self) -> None:
        """Drop all that rests on a catalog which is no longer trusted."""
        self._own, self._heard, self._newest = {}, {}, b""

    def _note(self, signed: Signed) -> None:
        self._heard.setdefault(signed.says, {})[signed.signature.key] = signed.signature
        if len(self._heard) > PENDING:
            del self._heard[next(iter(self._heard))]

    def _assemble(self, says: Statement) -> None:
        own, heard, catalog_writer = (
            self._own.get(says.index),
            self._heard.get(says, {}),
            self._catalog_writer,
        )
        if own is None or len(heard) < (root := catalog_writer.root(own.keys)).threshold:
            return
        good: list[Signature] = []
        for signature in list(heard.values()):
            if len(good) < root.threshold and beats.signers(
                Beat(says, [signature]), root, whole=True
            ):
                good.append(signature)
        if len(good) < root.threshold:
            return
        beat = Beat(says, good)
        if says != own:
            self._outvoted(beat, own)
            return
        self._heard = {each: got for each, got in self._heard.items() if each.index > says.index}
        if catalog_writer.beat is None or catalog_writer.beat.says.version < says.version:
            self._to_keep.put_nowait(beat)
        catalog_writer.announce(beat)

    async def keep_repeating(self) -> None:
        """A signature that a link dropped would otherwise cost a whole period."""
        while True:
            await asyncio.sleep(REPEAT_SECONDS)
            if self._newest:
                self._broadcast(self._newest)

    async def keep_storing(self) -> None:
        """Store the first beat of each version, at which a lagging follower can stop."""
        catalog_writer = self._catalog_writer
        while True:
            waiting = [await self._to_keep.get()]
            async with catalog_writer.writing:
                waiting += (self._to_keep.get_nowait() for _ in range(self._to_keep.qsize()))
                if new := [*filter(self._is_unkept, waiting)]:
                    try:
                        await catalog_writer.keep_beats(new)
                    except (lmdb.Error, OSError) as error:
                        log.warning("a beat could not be stored: %s", error)

    def _is_unkept(self, beat: Beat) -> bool:
        view, says = self._catalog_writer.view(), beat.says
        record = view.record_of(says.version)
        return bool(record and record.hash == says.record and not view.beat(says.version))
