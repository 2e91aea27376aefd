"""Open bugs of the replicas and the client."""

from contextlib import ExitStack, contextmanager

import pytest

from keelmirror.cluster.operations import operating
from tests.client import test_slow_sources as sources
from tests.support.authority import healthy, leader
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel
from tests.support.taps import stranger_at, whole

simulate = sources.simulate


@pytest.mark.known_bug("client-many-busy-mirrors-hide-working-one")
def test_eleven_busy_mirrors_that_stall_hide_no_other(simulate):
    fleet = [*[sources.STALLED] * 11, sources.PROMPT]
    assert simulate(sources.Transfer(*fleet).run())[0] == [True]
    job = sources.Transfer(*fleet, busy=True)
    expect_fixed(simulate(job.run())[0] == [True], f"{len(job.asked)} of 12 mirrors were asked")


@pytest.mark.known_bug("access-one-of-three-misses-move-shows-its-token")
def test_one_of_three_that_is_cut_off_as_a_move_begins_shows_no_whole_token(make_cluster):
    """It and the old address are a majority, so it cannot wait for a third's word."""
    cluster = make_cluster(authorities=3, mirrors=1)
    eventually(lambda: not cluster.status()["warnings"])
    old, late = sorted(set(cluster.names("authority")) - {cluster.leader()})
    url = cluster.url(old)
    with operating(cluster.folder, None, 120) as operator:
        check = operator._check_expendable
        operator._check_expendable = lambda node: (check(node), cluster.pause(late))
        operator.replace_replica(old, cluster.spare_url())
    cluster.kill(*set(cluster.names()) - {late})
    with stranger_at(url) as shown:
        cluster.resume(late)
        eventually(lambda: shown)
        expect_fixed(not whole(shown), "the old address was shown a whole token")


@contextmanager
def ring(cluster):
    """Meanwhile each of five replicas reaches only its two neighbours."""
    names = cluster.names("authority")
    with ExitStack() as stack:
        valves = {name: stack.enter_context(valve_to(cluster.url(name))) for name in names}
        for at, name in enumerate(names):
            cluster.detour(name, {far: valves[far].url for far in (names[at - 2], names[at - 3])})
            healthy(cluster, name)
        for valve in valves.values():
            valve.holds = "all"
        yield valves.values()


@pytest.mark.known_bug("authority-partial-split-stops-writes")
@pytest.mark.parametrize("fault", ["kill", "restart"])
def test_writes_go_on_in_a_ring_after_a_fault_of_the_leader(make_cluster, tmp_path, fault):
    """Without it, no leader is elected. Once it is back, it follows but takes no bytes."""
    cluster = make_cluster(authorities=5, mirrors=1)
    with ring(cluster) as valves:
        cluster.publish(wheel(tmp_path, "before"))
        cluster.kill(old := leader(cluster))
        if fault == "restart":
            cluster.start(old, wait=False)
        result = cluster.keel("publish", wheel(tmp_path, "after"), "--timeout", "30", code=None)
        assert result.returncode == 0 or "no progress" in result.output, result.output
        for valve in valves:
            valve.holds = None
        cluster.publish(wheel(tmp_path, "mended"))
        expect_fixed(result.returncode == 0, result.output)
