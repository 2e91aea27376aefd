"""Which mirror a machine uses."""

import asyncio
import socket
from collections import Counter

from msgspec.structs import replace

from keelmirror.client.selection import regions
from keelmirror.client.selection.members import Members
from keelmirror.cluster.ports import free_ports
from keelmirror.config import Peer, load_client_config
from keelmirror.wire.mirror_pool import MirrorPool
from tests.support.signing import CONFIG

FLEET = tuple(Peer(f"https://m{n}.test", f"m{n}", f"region-{n % 3}") for n in range(30))


def usual(config, tmp_path, machine):
    return Members(config, tmp_path / "mirrors", f"machine-{machine}").places[0]


def test_machines_spread_evenly_over_their_region_and_stay_when_a_mirror_goes(tmp_path):
    config = replace(CONFIG, mirrors=FLEET, region="Region-1")
    before = [usual(config, tmp_path, n) for n in range(2000)]
    assert {place.region for place in before} == {"region-1"}
    counts = Counter(place.url for place in before)
    assert len(counts) == 10 and 150 < min(counts.values()) <= max(counts.values()) < 250
    fewer = replace(config, mirrors=FLEET[:1] + FLEET[2:])
    moved = {it.url for n, it in enumerate(before) if usual(fewer, tmp_path, n).url != it.url}
    assert moved == {FLEET[1].url}


async def test_a_machine_prefers_the_region_that_accepts_first(tmp_path, monkeypatch):
    async def from_afar(peer, *address):
        await asyncio.sleep(0 if peer.region != "far" else 0.2)
        return await call(peer, *address)

    call = regions._call
    monkeypatch.setattr(regions, "_call", from_afar)
    async with await asyncio.start_server(lambda _, it: it.close(), "127.0.0.1") as server:
        live, dead = server.sockets[0].getsockname()[1], free_ports(1)[0]
        ports = [("far", live), ("down", dead), ("near", dead), ("near", live)]
        peers = [Peer(f"http://127.0.0.1:{p}/{n}", "m", it) for n, (it, p) in enumerate(ports)]
        for machine in range(5):
            members = Members(replace(CONFIG, mirrors=tuple(peers)), tmp_path / "m", str(machine))
            (await members.locate())[1].close()
            assert members.places[0].region == "near"


async def test_where_no_region_is_near_further_dials_have_connected_meanwhile(monkeypatch):
    async def from_afar(*where):
        await asyncio.sleep(0.05)
        made.append(sock := await call(*where))
        ports.append(sock.getsockname()[1])
        return sock

    call, made, ports = regions._call, [], []
    monkeypatch.setattr(regions, "_call", from_afar)
    monkeypatch.setattr(regions, "PATIENCE", 60)
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = "http://{}:{}".format(*server.getsockname())
        _, sock, spares = await regions.nearest([Peer(url, "m", "far")], 3)
        (pool := MirrorPool("", lambda _: False)).adopt(url, sock, spares)
        pool.connect_ahead(url, 3)
        taken = await asyncio.gather(*(pool.connect(url) for _ in range(3)))
        assert {it.transport.get_extra_info("sockname")[1] for it in taken} <= {*ports}
        for connection in taken:
            connection.close()
        while any(it.fileno() >= 0 for it in made):  # the unused one too
            await asyncio.sleep(0.01)


def test_variables_name_the_region_or_the_whole_order(make_cluster, tmp_path, capsys):
    cluster = make_cluster(mirrors=4, regions=2)
    path, mirrors = cluster.deployment.client_file, cluster.client_config.mirrors

    def used(**env):
        config = load_client_config(path, env)
        return {usual(config, tmp_path, n).url for n in range(64)}

    assert used(KEEL_REGION=f" {mirrors[1].region.upper()}") == {it.url for it in mirrors[1::2]}
    order = ",".join(it.url for it in reversed(mirrors))
    assert used(KEEL_MIRRORS=order, KEEL_REGION=mirrors[0].region) == {mirrors[-1].url}
    assert len(used(KEEL_REGION="atlantis")) == 4
    assert "no mirror is in atlantis" in capsys.readouterr().err
