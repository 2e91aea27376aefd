"""What each earlier release has written opens whole: in place, and from its backup alone."""

import pytest

from tests.migration import history
from tests.migration.history import PEOPLES
from tests.migration.upgrading import (
    WITHOUT_MIRRORS,
    answer,
    answers,
    events,
    old_cluster,
    on_replica,
)
from tests.support.cluster import eventually
from tests.support.operating import write_and_install
from tests.support.packages import wheel
from tests.support.released import (
    FORMAT_2,
    FORMAT_4,
    RELEASE_0_3_0,
    RELEASE_0_4_0,
    RELEASE_0_5_0,
    released_keel,
)

# test_whole.py and test_backups.py have the first release, and test_format_4.py more of 666948e4.
WAYS = "in place", "backup", "updated backup"
COMMITS = FORMAT_2, RELEASE_0_3_0, RELEASE_0_4_0, RELEASE_0_5_0
CASES = [(commit, way) for commit in COMMITS for way in WAYS]
CASES.append((FORMAT_4, "updated backup"))


def versions(cluster):
    return {it.get("version") for it in cluster.status()["nodes"] if it["role"] != "signer"}


@pytest.mark.parametrize(("commit", "way"), CASES, ids=[f"{it[:7]}-{way}" for it, way in CASES])
def test_every_answer_the_log_and_the_tokens_survive(
    tmp_path_factory, tmp_path, releases, commit, way
):
    with old_cluster(tmp_path_factory, released_keel(releases, commit)) as site:
        old, new, backup = site.old, site.new, tmp_path / "backup"
        history.make_peoples_history(site)
        eventually(lambda: len(versions(old)) == 1, 120, "the mirrors have caught up")
        before, log = answers(old, list(PEOPLES)), events(old)
        assert {"allowed", "held", "revoked"} <= {it.state for it in before.values()}

        on_replica(old, "backup", backup)
        if way != "backup":
            site.upgrade()
        if way == "updated backup":
            site.finish_anyway()
            log = [events(new)[0], *log]
            on_replica(new, "backup", backup)
        if way != "in place":
            new.wipe(*new.names())
            on_replica(new, "restore", backup, *WITHOUT_MIRRORS)
            new.up()
            site.wait_migrated()
        if way != "updated backup":
            site.finish_anyway()
            log = [events(new)[0], *log]

        assert log[0]["detail"] == "the upgrade is finished: format 6"
        assert answers(new, list(PEOPLES)) == before
        assert [it for it in events(new) if it["action"] != "repair"] == log
        left = answer(new, "pkg:pypi/plain@1.0", config=new.base / "leaver.toml")
        assert not left.files and "withdrawn" in left.reason
        new.publish(wheel(site.dist, "team-tool"), config=new.base / "publisher.toml")
        write_and_install(new)
