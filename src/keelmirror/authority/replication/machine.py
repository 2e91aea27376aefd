"""The catalog as the log sees it: committed entries go in, and statements to sign come out."""

import logging
import os
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

import lmdb

from keelmirror.authority.replication.epochs import Epochs, epoch_of, is_merging
from keelmirror.authority.replication.signer import Signer
from keelmirror.authority.rules.payload import Payload, position_of
from keelmirror.catalog.comparing import count_lacking
from keelmirror.catalog.view import View
from keelmirror.consensus.driver import LogStatus
from keelmirror.consensus.messages import LogEntry, Position
from keelmirror.errors import BadAnswer, Damaged, HistoryLost, KeelError
from keelmirror.node.feed import load_catalog
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.verify import beats
from keelmirror.verify.beats import Statement
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.writes import PROMPT_SECONDS

log = logging.getLogger(__name__)

PATIENCE = 10
SIGNED_BEHIND = 8  # an entry further behind the commit index is not worth a signature


class CatalogTrouble(Exception):
    """The catalog could not be read or written. An audit tells a full disk from damage."""


@contextmanager
def catalog_trouble() -> Iterator[None]:
    try:
        yield
    except (Damaged, lmdb.Error, OSError) as error:
        raise CatalogTrouble(error) from error


def _require_successor(epoch: int, needed: int, old: View, new: View) -> None:
    if epoch_of(new) != epoch:
        raise BadAnswer("its catalog is of another epoch")
    if lacking := count_lacking(old, new):
        why = f"the catalog of version {new.version} lacks {lacking:,} leaves that a replica has"
        index = position_of(new).index
        raise HistoryLost(index, why) if index >= needed else BadAnswer(why)


class Machine:
    def __init__(
        self,
        catalog_writer: CatalogWriter,
        signer: Signer,
        caller: Caller,
        epochs: Epochs,
        status: Callable[[], LogStatus],
    ) -> None:
        self._catalog_writer, self._signer, self._caller = catalog_writer, signer, caller
        self._epochs, self._status = epochs, status
        self.applied = 0  # the last index, even once the log has stopped
        self._recent: deque[tuple[int, float]] = deque()  # versions, and when each was applied

    def recent_versions(self) -> list[tuple[int, float]]:
        """Those of the last PROMPT_SECONDS, with their ages."""
        now = time.monotonic()
        while self._recent and self._recent[0][1] < now - PROMPT_SECONDS:
            self._recent.popleft()
        return [(version, now - applied) for version, applied in self._recent]

    def _note_version(self, version: int) -> None:
        self.recent_versions()
        self._recent.append((version, time.monotonic()))

    def position(self) -> Position:
        with catalog_trouble():
            return position_of(self._catalog_writer.view())

    def opening(self) -> bytes:
        """In the first format, which replicas that are not upgraded yet can read too."""
        return encode(Payload(1, beats.lifetime_ms(self._catalog_writer.config.max_age)))

    async def apply(self, entry: LogEntry, signable: bool) -> None:
        catalog_writer, payload = self._catalog_writer, decode(entry.payload, Payload)
        with catalog_trouble():
            if payload.delta:
                async with catalog_writer.writing:
                    self._note_version(catalog_writer.view().version + 1)
                    await catalog_writer.apply([payload.delta], mark=encode(entry.position))
                if position_of(catalog_writer.view()) != entry.position:
                    # Whatever it signed or planned next would lack this entry.
                    log.critical("a commit does not show: LMDB's count of transactions is damaged")
                    os.abort()
            record, keys = catalog_writer.view().record, catalog_writer.root().version
            format = catalog_writer.view().format
            # A catalog that is still to be merged may have a revocation.
            signable &= not (is_merging(catalog_writer.view()) or self._epochs.former.names())
            while not catalog_writer.tuf_file("root", keys):  # a catalog that is being rebuilt
                keys -= 1
        self.applied = entry.index
        if entry.index + SIGNED_BEHIND >= self._status().commit:
            when = entry.index, entry.dated_ms, payload.lifetime
            says = Statement(*when, record.version, record.root, record.hash, keys, format)
            self._signer.applied(says, signable)

    async def load_snapshot(self, at_least: int) -> None:
        catalog_writer, leader, failures = self._catalog_writer, self._status().leader, []
        for peer in sorted(self._epochs.settings.peers, key=lambda peer: peer != leader):
            other = catalog_writer.config.authorities[peer]
            try:
                async with catalog_writer.writing:
                    first = catalog_writer.catalog.view().version + 1
                    await load_catalog(
                        catalog_writer,
                        self._caller,
                        other.url,
                        PATIENCE,
                        signed=False,
                        compare=partial(_require_successor, self._epochs.settings.epoch, at_least),
                    )
                    self._note_version(first)
            except NODE_FAILURES as error:
                failures.append(f"{other.name}: {describe(error)}")
            except HistoryLost:
                raise
            except (Damaged, lmdb.Error, OSError) as error:
                raise CatalogTrouble(error) from error
            if self.position().index >= at_least:
                return
        raise KeelError("; ".join(failures) or "the other replicas are behind")
