"""Once a mirror reaches the authority again, an earlier failure to catch up excuses nothing."""

from keelmirror.wire import messages
from keelmirror.wire.messages import TimeAsk, decode
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.liar import lying_mirror
from tests.support.packages import wheel


def test_a_listing_after_the_heal_has_what_was_published_during_the_cut(make_cluster, tmp_path):
    async def opens_the_feed(liar, request, body):
        """Only for a client that tries to catch up, so that no push can do it first."""
        is_trying = request.path == messages.TIME and not decode(body, TimeAsk).nearby
        if is_trying and valve.holds == "news":
            valve.holds = None

    def lists(archive):
        answer = agent.get("/pypi/simple/lib/")
        assert answer.status == 200
        return archive.name.encode() in answer.body

    def lists_after_heal(major):
        valve.holds = None
        agent.publish(earlier := wheel(tmp_path, "lib", f"{major}.0"))
        eventually(lambda: lists(earlier))
        valve.holds = "all"
        cluster.publish(archive := wheel(tmp_path, "lib", f"{major}.1"))
        assert not lists(archive)
        valve.holds = "news"
        return lists(archive)

    cluster = make_cluster(mirrors=1, max_age=600)
    with valve_to(cluster.url("authority-0")) as valve, lying_mirror(cluster) as mirror:
        cluster.detour("mirror-0", {"authority-0": valve.url})
        agent = RunningAgent(cluster, tmp_path / "home", {"KEEL_MIRRORS": mirror.url})
        mirror.lie = opens_the_feed
        # The agent tries for only 2 s, which a busy machine may miss.
        assert any(map(lists_after_heal, range(1, 5)))
