"""A restore can lose holds that the feed still asks for."""

from tests.migration.upgrading import WITHOUT_MIRRORS, answer, on_replica
from tests.support.cluster import eventually
from tests.support.upstream import advisory


def test_a_running_intake_holds_again_what_a_restore_has_lost(make_old, tmp_path):
    site, target = make_old(intake=True), "pkg:npm/late@1.0.0"
    site.upstream.add_npm("late")
    assert answer(site.old, target).state == "allowed"
    on_replica(site.old, "backup", tmp_path / "backup")
    site.upgrade()
    site.tell([advisory("MAL-late", "npm", "late", ["1.0.0"])])
    assert answer(site.new, target).state == "held"

    site.new.wipe("authority-0", "mirror-0", "mirror-1")
    on_replica(site.new, "restore", tmp_path / "backup", *WITHOUT_MIRRORS)
    site.new.up()

    eventually(lambda: answer(site.new, target).state == "held", 30, "it is held again")
