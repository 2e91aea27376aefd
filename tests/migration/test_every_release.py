"""The data and the backups of every earlier release open whole."""

import pytest

from tests.migration.history import hold
from tests.migration.upgrading import WITHOUT_MIRRORS, answers, events, old_cluster, on_replica
from tests.support.operating import write_and_install
from tests.support.packages import wheel
from tests.support.released import FORMAT_2, RELEASE_0_3_0, RELEASE_0_4_0, RELEASED, released_keel

STATES = "allowed", "revoked", "held"


@pytest.mark.parametrize("release", [RELEASED, FORMAT_2, RELEASE_0_3_0, RELEASE_0_4_0])
def test_its_data_and_its_backup_give_the_same_answers(tmp_path_factory, releases, release):
    with old_cluster(tmp_path_factory, released_keel(releases, release)) as site:
        old, new = site.old, site.new
        old.publish(*(wheel(site.dist, name) for name in STATES))
        old.revoke("pkg:pypi/revoked@1.0")
        hold(old, "pkg:pypi/held", reason="for a test")
        targets = [f"pkg:pypi/{name}@1.0" for name in STATES]
        before, log = answers(old, targets), events(old)
        assert tuple(it.state for it in before.values()) == STATES
        on_replica(old, "backup", backup := old.base / "backup")

        site.upgrade()
        assert answers(new, targets) == before
        assert events(new) == log

        new.wipe(*new.names())
        on_replica(new, "restore", backup, *WITHOUT_MIRRORS)
        new.up()
        site.wait_migrated()
        assert answers(new, targets) == before
        repair, *earlier = events(new)
        assert repair["action"] == "repair" and earlier == log
        write_and_install(new)
