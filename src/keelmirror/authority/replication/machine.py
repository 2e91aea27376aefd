"""The catalog as the log sees it: committed entries go in, and statements to sign come out."""

import logging
import os
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial

import lmdb

from keelmirror.authority.replication.epochs import MERGING, Epochs, epoch_of, is_merging
from keelmirror.authority.replication.signer import Signer
from keelmirror.authority.rules.payload import Payload, position_of
from keelmirror.catalog.comparing import count_lacking
from keelmirror.catalog.tables import RESTRICTIONS
from keelmirror.catalog.view import FORMAT_SETTING, View
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.consensus.driver import LogStatus
from keelmirror.consensus.messages import Position
from keelmirror.consensus.replica import Committed
from keelmirror.errors import BadAnswer, Damaged, HistoryLost, KeelError
from keelmirror.node.feed import load_catalog
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.trust.policy import SIGN_IN_SETTING
from keelmirror.verify import beats
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import setting_key, settings_prefix
from keelmirror.verify.roots import TUF_SETTINGS
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.writes import PROMPT_SECONDS

log = logging.getLogger(__name__)

PATIENCE = 10
SIGNED_BEHIND = 8  # an entry further behind the commit index is not worth a signature
# The leaves that decide what a statement says besides its record, and whether it may be signed.
_SIGNING_KEYS = (
    settings_prefix(TUF_SETTINGS),
    setting_key(*FORMAT_SETTING),
    setting_key(*MERGING),
    setting_key(*RESTRICTIONS),
    setting_key(CLUSTER_SETTINGS, SIGN_IN_SETTING),
)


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

    async def apply(self, batch: Sequence[Committed]) -> None:
        """In as few commits as can be, or a replica on a slow disk would never catch up."""
        oldest_signed = self._status().commit - SIGNED_BEHIND
        part: list[tuple[Committed, Payload]] = []
        for committed in batch:
            payload = decode(committed.entry.payload, Payload)
            if part and any(key in payload.delta for key in _SIGNING_KEYS):
                await self._commit(part, oldest_signed)
                part = []
            part.append((committed, payload))
        await self._commit(part, oldest_signed)

    async def _commit(self, part: Sequence[tuple[Committed, Payload]], oldest_signed: int) -> None:
        """Only the first entry may change any of _SIGNING_KEYS, so they are the same for all."""
        catalog_writer = self._catalog_writer
        writes = [(it.entry.position, payload.delta) for it, payload in part if payload.delta]
        with catalog_trouble():
            # A catalog that is still to be merged may have a revocation.
            has_former = bool(self._epochs.former.names())
            if writes:
                async with catalog_writer.writing:
                    last, first = writes[-1][0], catalog_writer.view().version + 1
                    for version in range(first, first + len(writes)):
                        self._note_version(version)
                    await catalog_writer.apply([delta for _, delta in writes], mark=encode(last))
                if position_of(catalog_writer.view()) != last:
                    # Whatever it signed or planned next would lack these entries.
                    log.critical("a commit does not show: LMDB's count of transactions is damaged")
                    os.abort()
            view, keys = catalog_writer.view(), catalog_writer.root().version
            may_sign = not (has_former or is_merging(view) or self._epochs.former.names())
            while not catalog_writer.tuf_file("root", keys):  # a catalog that is being rebuilt
                keys -= 1
            self.applied, version = part[-1][0].entry.index, view.version - len(writes)
            statements = []
            for (entry, signable), payload in part:
                version += bool(payload.delta)
                record = view.record if version == view.version else view.record_of(version)
                if record and entry.index >= oldest_signed:
                    when = entry.index, entry.dated_ms, payload.lifetime
                    rules = keys, view.format, view.access_hash
                    says = Statement(*when, version, record.root, record.hash, *rules)
                    statements.append((says, signable and may_sign))
        for says, signable in statements:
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
