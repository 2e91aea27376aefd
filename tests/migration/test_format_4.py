"""Data, backups and running clusters of the last code with a catalog of format 4."""

import pytest

from tests.migration import history
from tests.migration.history import PEOPLES
from tests.migration.upgrading import (
    WITHOUT_MIRRORS,
    answer,
    answers,
    assert_states,
    events,
    old_cluster,
    on_replica,
)
from tests.support.authority import healthy, leader
from tests.support.cluster import KEEL, eventually, run
from tests.support.operating import write_and_install
from tests.support.packages import wheel
from tests.support.released import FORMAT_4, released_keel
from tests.support.upstream import advisory


@pytest.fixture(scope="module")
def program(releases):
    return released_keel(releases, FORMAT_4)


def test_its_data_and_its_backup_open_whole(tmp_path_factory, tmp_path, program):
    with old_cluster(tmp_path_factory, program) as site:
        new = site.new
        history.make_peoples_history(site)
        on_replica(site.old, "backup", tmp_path / "backup")
        before, log = answers(site.old, list(PEOPLES)), events(site.old)
        assert {"allowed", "held", "revoked"} <= {it.state for it in before.values()}

        site.upgrade()
        assert answers(new, list(PEOPLES)) == before and events(new) == log

        new.wipe(*new.names())
        on_replica(new, "restore", tmp_path / "backup", *WITHOUT_MIRRORS)
        new.up()
        site.wait_migrated()
        assert answers(new, list(PEOPLES)) == before and events(new)[1:] == log
        write_and_install(new)


def test_an_election_during_its_upgrade_shuts_no_replica_out(tmp_path_factory, program):
    with old_cluster(tmp_path_factory, program, intake=True, authorities=3) as site:
        new = site.new
        site.old.publish(*(wheel(site.dist, name) for name in ("one", "two", "three")))
        first, second, last = new.names("authority")
        for serial, name in enumerate(("intake-0", *new.names("mirror"), first, second)):
            new.stop(name)
            new.start(name)
            if name in (first, second):
                healthy(new, name)
            site.upstream.advisories = [advisory(f"MAL-{serial}", "PyPI", "bad", [str(serial)])]
            eventually(lambda at=serial: answer(new, f"pkg:pypi/bad@{at}").state == "held", 120)

        new.stop(last)
        eventually(lambda: leader(new, [first, second]) in (first, second), 120)
        new.revoke("pkg:pypi/one@1.0")
        site.old.up()
        healthy(new, last)
        new.kill(first)
        new.revoke("pkg:pypi/two@1.0")  # which needs the old replica
        assert site.stage(second) is None

        new.start(first)
        new.stop(last)
        new.start(last)
        site.wait_migrated()
        states = {"one@1.0": "revoked", "two@1.0": "revoked", "three@1.0": "allowed"}
        states |= {f"bad@{at}": "held" for at in range(serial + 1)}
        assert_states(new, {f"pkg:pypi/{name}": state for name, state in states.items()})
        write_and_install(new)


def test_it_can_be_told_from_this_release(program):
    assert run([*program, "--version"]).stdout != run([*KEEL, "--version"]).stdout
