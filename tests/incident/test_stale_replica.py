"""One replica's word is given as such, and decides nothing."""

import asyncio

import pytest

from keelmirror.client.writer import Writer
from keelmirror.errors import Rejected
from keelmirror.wire.writes import Advise, Stop
from tests.support.holds import Holds

TARGET = "pkg:pypi/sound@1.0"


def test_without_a_majority_review_and_log_state_a_doubt_and_nothing_is_decided(make_cluster):
    holds = Holds(cluster := make_cluster(authorities=3, mirrors=1))
    holds.admit("sound", "1.0")
    holds.advise("sound", "MAL-1", "1.0")
    cluster.kill("authority-0", "authority-1")
    for command in ("review", "log"):
        assert "may be out of date" in cluster.keel(command, TARGET).stderr
    said = cluster.keel("review", "--revoke", "--yes", "--timeout", "3", code=1).stderr
    assert "nothing was changed" in said


@pytest.mark.parametrize("end", ["overruled", "withdrawn"])
def test_the_leader_revokes_on_an_advisorys_word_only_while_it_holds(make_cluster, end):
    holds = Holds(cluster := make_cluster(mirrors=1))
    holds.admit("sound", "1.0")
    holds.advise("sound", "MAL-1", "1.0")
    seen = cluster.keel("review", "--json").json["version"]
    if end == "overruled":
        cluster.keel("review", TARGET, "--release", "--yes")
    else:
        holds.write(Advise("pypi", "sound", "MAL-1"))

    async def revoke():
        async with Writer(cluster.admin_config) as writer:
            await writer.write([Stop("revoke", TARGET, "malware", seen=seen, advised=True)])

    with pytest.raises(Rejected, match="no advisory holds"):
        asyncio.run(revoke())
    cluster.keel("fetch", TARGET, "--to", "out")
