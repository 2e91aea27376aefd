"""The order in which mirrors ask each other."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from keelmirror.config import NodeConfig, Peer
from keelmirror.mirror.owners import SHARDS, Owners, owners
from keelmirror.mirror.sync.following import PROBED_PEERS

REPLICAS = tuple(Peer(f"replica-{n}", f"authority-{n}", "r0") for n in range(3))


def fleet(count, regions):
    return tuple(Peer(f"url-{n}", f"mirror-{n}", f"r{n % regions}") for n in range(count))


def ranks_of(me, mirrors, **options):
    base = 1, me.name, me.url, "", "", "", "", {}
    return Owners(NodeConfig(*base, REPLICAS, mirrors, region=me.region, **options))


@settings(derandomize=True, deadline=None, max_examples=20)
@given(st.integers(1, 12), st.integers(1, 4), st.binary(min_size=32, max_size=32))
def test_a_miss_never_comes_back_and_can_always_reach_a_replica(count, regions, digest):
    mirrors = fleet(count, regions)
    ranks = {me.url: ranks_of(me, mirrors) for me in mirrors}

    def climb(url, direct, below):
        assert (url, direct) not in below
        route = ranks[url].route(digest, direct)
        assert {replica.url for replica in REPLICAS} <= {source.url for source in route}
        for source in route:
            if source.url in ranks:
                climb(*source, {*below, (url, direct)})

    for url in ranks:
        climb(url, False, set())


def test_one_mirror_in_the_fleet_asks_the_replicas_first_for_each_blob():
    mirrors = fleet(18, 6)
    ranks = [ranks_of(me, mirrors) for me in mirrors]
    for shard in range(SHARDS):
        firsts = [each.route(bytes([shard]), False)[0].url for each in ranks]
        assert sum(url.startswith("replica") for url in firsts) == 1


def test_removing_a_mirror_moves_only_its_own_shards():
    mirrors = fleet(10, 1)
    for shard in range(SHARDS):
        before = owners(mirrors, shard)
        assert set(before) - {"url-9"} <= set(owners(mirrors[:9], shard))


@pytest.mark.parametrize("regions", [2, 6])
def test_every_search_soon_leaves_a_large_region(regions):
    mirrors = tuple(sorted(fleet(20 * regions, regions), key=lambda it: it.region))
    firsts = set()
    for me in mirrors[:20]:
        ranks, far = ranks_of(me, mirrors), {it.url for it in mirrors if it.region != me.region}
        assert far & set(ranks.feeds[1][:3]) and far & set(ranks.peers[:PROBED_PEERS])
        for shard in range(SHARDS):
            assert far & {source.url for source in ranks.route(bytes([shard]), False)}
        firsts.add(next(url for url in ranks.peers if url in far))
    assert len(firsts) > 5


def test_beyond_its_region_a_mirror_asks_the_nearest_first():
    ranks = ranks_of((mirrors := fleet(2, 2))[1], mirrors)

    def order(**round_trips):
        ranks.note_round_trips({url.replace("_", "-"): it for url, it in round_trips.items()})
        return [source.url for source in ranks.route(bytes(32), False)]

    far = order(url_0=0.2, replica_0=0.2, replica_1=0.1, replica_2=0.03)
    assert far == ["replica-2", "replica-1", "url-0", "replica-0"]
    assert order(url_0=0.035)[0] == "url-0", "which spares the replicas, and is hardly further"


def test_the_relays_of_a_region_without_a_replica_follow_the_two_nearest():
    mirrors = fleet(8, 2)
    relays = [it for it in (ranks_of(me, mirrors) for me in mirrors[1::2]) if not it.relays]

    def followed(*round_trips):
        for ranks, error in zip(relays, (0.001, -0.001), strict=True):
            measured = {f"replica-{n}": it + n * error for n, it in enumerate(round_trips) if it}
            ranks.note_round_trips(measured)
        return {ranks.feeds[0][0] for ranks in relays}

    assert followed(None, 0.2, 0.1) == {"replica-1", "replica-2"}
    assert followed(0.03, 0.07, 0.2) == {"replica-0", "replica-1"}
    assert followed(0.03, 0.2, 0.07) == {"replica-0", "replica-2"}
    assert followed(0.2, 0.03, 0.03) == {"replica-1", "replica-2"}  # though they measure otherwise
