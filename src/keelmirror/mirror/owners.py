"""Who owns a blob, and the order in which a mirror asks others for one that it lacks.

Each blob has one chain: its two owners in the asker's region, its two in the home region, and the
replicas. A mirror asks only nodes further up that chain, so no request comes back to it. Beyond
its own region, it asks the nearest first.
Last comes the peer that brought its newest beat. That one had the beat earlier, so such steps form
no circle either, and they end at a mirror that reaches a replica.
"""

import logging
import math
from collections.abc import Mapping, Sequence
from hashlib import sha256
from itertools import chain, zip_longest
from typing import NamedTuple

import msgspec

from keelmirror.catalog.view import View
from keelmirror.config import CLUSTER_SETTINGS, MIRRORS_SETTING, NodeConfig, Peer

log = logging.getLogger(__name__)

SHARDS = 256  # by a digest's first byte, so that a shard is also a range of keys
OWNERS = 2
RELAY_SHARD = -1  # no blob's: its owners are the region's relays
LAST_RESORTS = 4
MEASURED_AT_HOME = 3  # mirrors, by which the distance to the home region is known
NEARER_SECONDS = 0.01  # a smaller difference of round trips changes no order


class Source(NamedTuple):
    url: str
    direct: bool = False  # outside the chain: it may ask only the replicas and its `feeder`


def owners(mirrors: Sequence[Peer], shard: int) -> list[str]:
    """Rendezvous hashing: a change in the list moves only the shards that it must."""
    return _ranked(mirrors, shard)[:OWNERS]


def _ranked(mirrors: Sequence[Peer], shard: int) -> list[str]:
    return [it.url for it in sorted(mirrors, key=lambda it: _score(shard, it.name or it.url))]


def _score(seed: object, name: str) -> bytes:
    return sha256(f"{seed} {name}".encode()).digest()


def _regions_in_turn(others: Sequence[Peer], me: Peer) -> list[str]:
    """One of each region, its own first, and so on: a whole region may be cut off together."""
    regions: dict[str, list[Peer]] = {me.region: []}
    for peer in others:
        regions.setdefault(peer.region, []).append(peer)
    near, *far = regions.values()
    # Or all of a region would turn to the same mirror of another.
    spread = [sorted(peers, key=lambda it: _score(me.url, it.url)) for peers in far]
    return [peer.url for turn in zip_longest(near, *spread) for peer in turn if peer]


class Owners:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._setting: bytes | None = None
        self.feeder = ""  # the peer that brought the newest beat, while cut off
        self.may_be_echo = False  # it had that beat before its start, so the peer may follow it
        self._measured: dict[str, float] = {}
        self._arrange(config.mirrors)

    def follow(self, view: View) -> None:
        """Take the list of mirrors from the catalog, if it has one."""
        setting = view.setting(CLUSTER_SETTINGS, MIRRORS_SETTING)
        if setting and setting != self._setting:
            self._setting = setting
            try:
                self._arrange(msgspec.json.decode(setting, type=tuple[Peer, ...]))
            except msgspec.DecodeError as error:
                log.error("ignoring the catalog's list of mirrors: %s", error)

    def _arrange(self, known: Sequence[Peer]) -> None:
        config = self._config
        listed = (peer for peer in known if config.name == peer.name or config.url == peer.url)
        me = next(listed, Peer(config.url, config.name, config.region))
        mirrors = list(dict.fromkeys([*known, me]))
        position = mirrors.index(me)
        others = mirrors[position + 1 :] + mirrors[:position]
        # Each mirror starts with another replica and another peer, which spreads the load.
        first = position % len(config.authorities)
        replicas = config.authorities[first:] + config.authorities[:first]
        self.replicas = [peer.url for peer in replicas]
        self.peers = _regions_in_turn(others, me)
        self.near = {p.url for p in (*replicas, *others) if p.region == me.region}

        regions = {peer.region for peer in mirrors}
        self.regions = len(regions)
        home = next(p.region for p in (*config.authorities, *mirrors) if p.region in regions)
        self._me = me.url
        self._local = [peer for peer in mirrors if peer.region == me.region]
        self._home = [peer for peer in mirrors if peer.region == home != me.region]
        relays = owners(self._local, RELAY_SHARD)
        self.relays = [] if self._me in relays else relays
        self.has_followers = not self.relays and len(self._local) > OWNERS
        self.informants = set(self.relays) or self._informants_of_relay(mirrors)
        self._owners = [owners(self._local, shard) for shard in range(SHARDS)]
        self._home_owners = [owners(self._home, shard) for shard in range(SHARDS)]
        self.partners = self._partners()
        beyond = [*(peer.url for peer in self._home[:MEASURED_AT_HOME]), *self.replicas]
        self.distant = [] if self.near.issuperset(beyond) else beyond  # worth measuring
        self.note_round_trips({})

    def note_round_trips(self, measured: Mapping[str, float]) -> None:
        known = self._measured = self._measured | dict(measured)
        to_home = min((known[it.url] for it in self._home if it.url in known), default=0)
        self._round_trips = known | {peer.url: to_home for peer in self._home}
        self._routes: dict[int, list[Source]] = {}
        self._origin = [Source(url) for url in self._nearest_first(self.replicas)]
        self._choose_feeds()

    def round_trip(self, url: str) -> float:
        """In seconds. It is 0 within the region, and where it is not known."""
        return self._round_trips.get(url, 0)

    def _nearest_first(self, urls: list[str]) -> list[str]:
        near = min(map(self.round_trip, urls)) + NEARER_SECONDS
        return sorted(urls, key=lambda url: max(near, self.round_trip(url)))

    def rank(self, digest: bytes) -> int:
        """This mirror's place among a blob's owners in its region, from 0, or else OWNERS."""
        local = self._owners[digest[0]]
        return local.index(self._me) if self._me in local else OWNERS

    def other_owners(self, digest: bytes) -> list[str]:
        return [url for url in self._owners[digest[0]] if url != self._me]

    def owners_above(self, digest: bytes) -> list[str]:
        return self._owners[digest[0]][: self.rank(digest)]

    def _informants_of_relay(self, mirrors: Sequence[Peer]) -> set[str]:
        """Whose lists of popular blobs it reads: its region's, and its like's in each other one."""
        turn, urls = (
            owners(self._local, RELAY_SHARD).index(self._me),
            {it.url for it in self._local},
        )
        for region in {peer.region for peer in mirrors}:
            relays = owners([peer for peer in mirrors if peer.region == region], RELAY_SHARD)
            urls.add(relays[turn % len(relays)])
        return urls - {self._me}

    def _choose_feeds(self) -> None:
        """The sources of each of two feeds, in order."""
        relays, replicas = owners(self._local, RELAY_SHARD), self.replicas
        peers = sorted(self.peers, key=lambda url: url not in relays) or replicas[1:]
        if self.relays:
            self.feeds = [relays[0], *replicas], [relays[1], *peers[OWNERS:]]
            return
        if self.has_followers or not self.near.issuperset(replicas):
            # One takes the nearest replica, and never both the same.
            ranked = sorted(replicas, key=lambda url: _score(relays[0], url))
            ranked = self._by_distance(ranked)
            turn = relays.index(self._me) % len(ranked)
            replicas = ranked[turn:] + ranked[:turn]
        self.feeds = replicas, peers

    def _by_distance(self, replicas: list[str]) -> list[str]:
        """Those that are about equally far keep their order, so that both relays agree on it."""
        far = {it: self._measured.get(it, math.inf) for it in replicas if it not in self.near}
        ranked = [it for it in replicas if it in self.near]
        while far:
            limit = min(far.values()) + NEARER_SECONDS
            ranked += (it for it, seconds in far.items() if seconds <= limit)
            far = {it: seconds for it, seconds in far.items() if seconds > limit}
        return ranked

    def _route(self, shard: int) -> list[Source]:
        above = self.owners_above(bytes([shard]))
        above += self._nearest_first([*self._home_owners[shard], *self.replicas])
        # A peer may hold the only copy in reach, or reach a replica that this mirror cannot.
        rest = chain(self._owners[shard], self.peers[: LAST_RESORTS + 2 * OWNERS])
        resorts = [url for url in dict.fromkeys(rest) if url not in above and url != self._me]
        return [*map(Source, above), *(Source(url, direct=True) for url in resorts[:LAST_RESORTS])]

    def route(self, digest: bytes, direct: bool) -> list[Source]:
        if (shard := digest[0]) not in self._routes:
            self._routes[shard] = self._route(shard)
        route = self._origin if direct else self._routes[shard]
        if self.feeder and all(source.url != self.feeder for source in route):
            return [*route, Source(self.feeder, direct=True)]
        return route

    def _partners(self) -> dict[str, set[int]]:
        """The peers to compare holdings with, and the shards that both should have."""
        shared: dict[str, set[int]] = {}
        for shard, local in enumerate(self._owners):
            if self._me in local:
                for url in [url for url in local if url != self._me] or self.peers[:1]:
                    shared.setdefault(url, set()).add(shard)
        return shared
