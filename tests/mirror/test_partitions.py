"""Regions that reach only some others."""

import os
from contextlib import ExitStack

from keelmirror.wire import messages
from keelmirror.wire.messages import TimeAsk
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.mirrors import File, contents

NOWHERE = "http://127.0.0.1:1"


async def test_bytes_and_the_time_go_as_far_as_beats(start):
    cluster, probe = await start(mirrors=4, regions=4, signers=0, workers=2)
    chain = ["authority-0", *cluster.names("mirror")]
    for at, name in enumerate(chain[1:], 1):
        cluster.detour(name, dict.fromkeys({*chain} - {*chain[at - 1 : at + 2]}, NOWHERE))
    small, large = File("small"), File("large", 3 << 20)
    await probe.publish([small, large], chain[1:])
    assert (await probe.fetch(chain[-1], [small])).blobs == contents([small])
    assert await probe.get(chain[-1], large.path) == large.data
    await probe.get(chain[-1], messages.TIME, body=TimeAsk(os.urandom(32), 1))


async def test_a_relay_whose_beat_is_overdue_finds_the_one_region_in_reach(start):
    cluster, _ = await start(mirrors=6, regions=6, signers=0, max_age=20)
    lonely, *silent, reached = cluster.names("mirror")
    with ExitStack() as stack:
        valves = {
            name: stack.enter_context(valve_to(cluster.url(name)))
            for name in ("authority-0", *silent)
        }
        cluster.detour(lonely, {name: each.url for name, each in valves.items()})
        for each in valves.values():
            each.holds = "all"
        line = f"following {cluster.url(reached)} too"
        eventually(lambda: line in cluster.log(lonely))
