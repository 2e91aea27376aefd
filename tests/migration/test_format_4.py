"""Data and backups of the last code with a catalog of format 4."""

import pytest

from tests.migration import history
from tests.migration.history import PEOPLES
from tests.migration.upgrading import (
    WITHOUT_MIRRORS,
    answers,
    events,
    old_cluster,
    on_replica,
)
from tests.support.cluster import KEEL, run
from tests.support.operating import write_and_install
from tests.support.released import FORMAT_4, released_keel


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


def test_it_can_be_told_from_this_release(program):
    assert run([*program, "--version"]).stdout != run([*KEEL, "--version"]).stdout
