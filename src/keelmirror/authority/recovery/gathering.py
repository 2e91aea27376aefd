"""Finding and copying every catalog that is left, for a restore or a repair."""

import asyncio
import shutil
from collections.abc import Callable, Collection
from dataclasses import dataclass
from pathlib import Path

import msgspec

from keelmirror.catalog.view import View
from keelmirror.config import CLUSTER_SETTINGS, JOINED, MIRRORS_SETTING, NodeConfig, Peer
from keelmirror.errors import BadAnswer, KeelError, UsageError
from keelmirror.node.feed import load_catalog
from keelmirror.node.membership import Membership
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify import beats
from keelmirror.verify.beats import Beat
from keelmirror.verify.records import Record
from keelmirror.verify.roots import Root
from keelmirror.wire import frames, messages
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Dump, Status, decode

PATIENCE = 20

Say = Callable[[str], None]


@dataclass
class _Offer:
    """A node's catalog, before it is loaded."""

    peer: Peer
    record: Record
    root: Root
    beat: Beat | None = None  # verified, and naming the record


class Gathering:
    """Asks the nodes in node.toml, and then those that only their catalogs list."""

    def __init__(
        self, config: NodeConfig, caller: Caller, scratch: Path, without: Collection[str], say: Say
    ) -> None:
        self._config, self._caller, self._scratch, self._say = config, caller, scratch, say
        self._without = {config.name, *without}
        self._own: CatalogWriter | None = None
        self._copies: dict[Record, CatalogWriter] = {}
        self._known: set[Peer] = set()
        self._asked: set[Peer] = set()
        self._offers: list[_Offer] = []
        self._failures: dict[str, str] = {}  # by name

    async def run(self, own: CatalogWriter | None) -> list[CatalogWriter]:
        """Copies in the scratch folder, the highest version first."""
        config, self._own = self._config, own
        if own:
            self._copies[own.view().record] = own
        self._known = {*config.authorities, *config.mirrors, *config.intakes}
        while new := self._to_ask():
            self._asked |= new
            await asyncio.gather(*map(self._ask, new))
            offers = [offer for offer in self._usable() if offer.record not in self._copies]
            for record in {offer.record for offer in offers}:
                self._copies[record] = await self._load([o for o in offers if o.record == record])
        self._require_answers()
        records = {offer.record for offer in self._usable()}
        return [
            copy
            for record, copy in sorted(self._copies.items(), key=lambda row: -row[0].version)
            if record in records or copy is own
        ]

    def highest_index(self) -> int:
        return max((offer.beat.says.index for offer in self._usable() if offer.beat), default=0)

    def has_witness(self) -> bool:
        """Whether any of these nodes has followed the cluster before."""
        return any(it.record.version > 1 for it in self._offers)

    def silent(self) -> list[str]:
        """The members that have not said what they have."""
        heard = {self._config.name, *self._removed(), *(it.peer.name for it in self._offers)}
        return sorted({it.name for it in self._known} - heard)

    def unused(self) -> list[str]:
        """A line for each node that was not left out by name, and gave nothing to merge."""
        lines = self._failures | dict.fromkeys(self._removed(), "it has been removed")
        for offer in self._offers:
            lines.pop(offer.peer.name, None)
        usable = self._usable()
        for offer in self._offers:
            if offer.record.version > 1 and offer not in usable:
                lines[offer.peer.name] = "its catalog is signed by keys that have been replaced"
        return [f"{name}: {why}" for name, why in sorted(lines.items())]

    def close(self) -> None:
        for copy in self._copies.values():
            copy.catalog.close()

    def _views(self) -> list[View]:
        return [copy.view() for copy in self._copies.values()]

    def _is_replica(self, peer: Peer) -> bool:
        return any(peer.name == replica.name for replica in self._config.authorities)

    def _moved(self) -> set[Peer]:
        """The replicas, where the newest catalog has them."""
        membership = Membership(self._config)
        for view in self._newest():
            membership.follow(view)
        return {
            msgspec.structs.replace(peer, url=membership.moved.get(peer.url, peer.url))
            for peer in self._config.authorities
        }

    def _newest(self) -> list[View]:
        return sorted(self._views(), key=lambda view: view.version)[-1:]

    def _removed(self) -> set[str]:
        """Those of the known mirrors. One that was added again has a token of another id."""
        names: set[str] = set()
        for view in self._newest():
            saved = view.settings(TOKEN_SETTINGS).items()
            grants = {it: msgspec.json.decode(text, type=Grant) for it, text in saved}
            names = {grant.name for grant in grants.values() if not grant.scopes}
            names -= {it.name for it in (self._config.grants | grants).values() if it.scopes}
            names |= {f"node:{it.name}" for it in self._known if it.name.startswith(JOINED)}
            names -= {f"node:{it.name}" for it in _mirrors(view) or self._config.mirrors}
        others = {peer.name for peer in (*self._config.authorities, *self._config.intakes)}
        return {peer.name for peer in self._known if f"node:{peer.name}" in names} - others

    def _usable(self) -> list[_Offer]:
        """A replica's word is taken. Keys that have been replaced may have been stolen."""
        roots = [offer.root for offer in self._offers] + ([self._own.root()] if self._own else [])
        newest = max(roots, key=lambda root: root.version, default=None)
        return [
            offer
            for offer in self._offers
            if offer.record.version > 1
            and (
                self._is_replica(offer.peer)
                or (offer.beat and newest and beats.still_counts(offer.beat, newest))
            )
        ]

    def _require_answers(self) -> None:
        """Intake need not answer, since its catalog is never replaced by one that revokes less."""
        if unknown := self._without - {peer.name for peer in self._known}:
            raise UsageError(f"there is no node {', '.join(sorted(unknown))}")
        excused = {offer.peer.name for offer in self._offers} | self._removed()
        excused.update(peer.name for peer in self._config.intakes)
        if silent := sorted(self._failures.keys() - excused):
            raise KeelError(
                "".join(f"{name}: {self._failures[name]}\n" for name in silent)
                + "A node that does not answer may know of a revocation."
                " Start it, or leave it out with --without NAME"
            )

    def _to_ask(self) -> set[Peer]:
        """Each catalog that is copied may list more nodes, or list a removed one again."""
        self._known.update(self._moved(), *map(_mirrors, self._views()))
        left_out = self._without | self._removed()
        return {peer for peer in self._known - self._asked if peer.name not in left_out}

    async def _ask(self, peer: Peer) -> None:
        caller, replica = self._caller, self._is_replica(peer)
        try:
            said = await caller.read(peer.url, messages.STATUS, patience=PATIENCE)
            if replica and msgspec.json.decode(said, type=Status).serving:
                raise KeelError(
                    f"{peer.name} is serving, so writes could be lost meanwhile. If only"
                    f" {self._config.name} has lost its disk, start it empty:"
                    " it catches up by itself"
                )
            async with caller.open(peer.url, messages.CATALOG, b"", patience=PATIENCE) as response:
                first = await anext(frames.read_frames(response.content, PATIENCE))
            dump = decode(first[0][1], Dump)
            offer = _Offer(peer, dump.record, Root(self._config.root.encode()))
            if dump.head:
                offer.root = offer.root.follow(dump.head.roots)
                if beats.verify(dump.head.beat, offer.root, whole=False).record == dump.record.hash:
                    offer.beat = dump.head.beat
            if not (replica or offer.beat or dump.record.version == 1):
                raise BadAnswer("its catalog comes without a beat that names it")
            self._offers.append(offer)
        except (*NODE_FAILURES, msgspec.DecodeError, StopAsyncIteration) as error:
            self._failures[peer.name] = describe(error)
            if isinstance(error, HttpError) and error.status == 403:
                self._failures[peer.name] = "it runs 0.3.0 or an earlier release: upgrade it first"

    async def _load(self, holders: list[_Offer]) -> CatalogWriter:
        failures = []
        for offer in holders:
            self._say(f"copying version {offer.record.version} from {offer.peer.name}")
            folder = self._scratch / offer.record.hash.hex()
            shutil.rmtree(folder, ignore_errors=True)
            copy = await CatalogWriter.open(msgspec.structs.replace(self._config, dir=str(folder)))
            try:
                # The record has been verified, so the leaves need only match it.
                dump = await load_catalog(
                    copy, self._caller, offer.peer.url, PATIENCE, signed=False
                )
                if dump.record == offer.record:
                    return copy
                failures.append(f"{offer.peer.name}: its catalog has changed")
            except NODE_FAILURES as error:
                failures.append(f"{offer.peer.name}: {describe(error)}")
            copy.catalog.close()
        raise KeelError("\n".join(failures))


def _mirrors(view: View) -> list[Peer]:
    """None until a mirror has been added or removed."""
    listed = view.setting(CLUSTER_SETTINGS, MIRRORS_SETTING)
    return msgspec.json.decode(listed or b"[]", type=list[Peer])
