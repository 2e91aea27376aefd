"""Open bugs of restoring."""

import pytest

from tests.cluster.test_restores import (
    A,
    M,
    backed_up,
    backup,
    on_replica,
    restore_beside_an_unapplied_revocation,
    restore_without_mirrors,
    revoke_bad,
)
from tests.consensus.test_markers import restored_beside_a_slow_survivor
from tests.intake.conftest import JSON, make_site
from tests.support.agent import RunningAgent
from tests.support.authority import healthy, publish, status, upload, warnings
from tests.support.cluster import eventually
from tests.support.known_bugs import expect_fixed
from tests.support.operating import admin
from tests.support.packages import npm_tarball

__all__ = ["backed_up", "backup", "make_site"]


def restore(cluster, backup):
    healthy(cluster, M, status(cluster, A)["version"])
    cluster.wipe(A)
    on_replica(cluster, "restore", backup)
    cluster.start(A)
    version = status(cluster, A)["version"]
    eventually(lambda: status(cluster, M).get("version", 0) >= version)


@pytest.mark.known_bug("authority-restore-breaks-backed-up-npm-version")
def test_a_backed_up_version_is_listed_although_a_later_one_is_lost(make_cluster, tmp_path):
    """The listing waits for the lost version's manifest, and is refused."""
    cluster = make_cluster(mirrors=1)
    cluster.publish(npm_tarball(tmp_path, "lib", "1.0.0"))
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.publish(npm_tarball(tmp_path, "lib", "1.1.0"))
    restore(cluster, tmp_path / "backup")
    answer = (agent := RunningAgent(cluster)).get("/npm/lib")
    cluster.keel("hold", "pkg:npm/lib@1.1.0", "--reason", "lost", "--yes")
    agent.catch_up()
    assert "1.0.0" in agent.get("/npm/lib").json["versions"]
    expect_fixed(answer.status == 200, answer)


@pytest.mark.known_bug("authority-restore-loses-page-of-admitted-file")
def test_a_backed_up_file_is_listed_although_upstreams_later_page_is_lost(make_site, tmp_path):
    """The listing waits for the page, and is refused."""
    cluster = (site := make_site(mirrors=1)).cluster
    site.upstream.add_python("lib", "1.0")
    site.python("uv", "lib==1.0")
    on_replica(cluster, "backup", tmp_path / "backup")
    version = status(cluster, A)["version"]
    site.upstream.add_python("lib", "1.1")
    eventually(lambda: status(cluster, A)["version"] > version)
    cluster.kill(*cluster.names("intake"))  # as in an outage, nothing fetches the page again
    restore(cluster, tmp_path / "backup")
    site.fetch("pkg:pypi/lib@1.0")
    answer = RunningAgent(cluster, "fresh").get("/pypi/simple/lib/", Accept=JSON)
    expect_fixed(answer.status == 200, answer)


@pytest.mark.known_bug("authority-restored-replica-cannot-be-replaced")
def test_the_restored_replica_is_replaced_although_its_restore_lost_a_file(make_cluster, tmp_path):
    """Only that replica has the note of what the restore lost."""
    cluster = make_cluster(authorities=3, mirrors=1)
    _, *others = names = cluster.names("authority")
    on_replica(cluster, "backup", tmp_path / "backup")
    healthy(cluster, M, publish(cluster, [upload("later")]).version)
    cluster.wipe(*names)
    on_replica(cluster, "restore", tmp_path / "backup", *(f"--without={it}" for it in others))
    cluster.start(*names, wait=False)
    eventually(lambda: all(status(cluster, it).get("shortfall") for it in names), 120)
    cluster.kill(A)
    result = admin(cluster, "replace-replica", A, "--timeout", "120", code=None)
    assert not result.returncode or "all their data" in result.stderr
    expect_fixed(not result.returncode, result.stderr)


@pytest.mark.known_bug("authority-restore-drops-survivors-last-entry")
def test_a_survivor_keeps_a_revocation_that_ends_its_log(backed_up, backup):
    """It cannot tell that entry from one that was never confirmed."""
    cluster = backed_up(authorities=3)
    alarm = restore_beside_an_unapplied_revocation(cluster, backup, log_ends_there=True)
    expect_fixed(alarm, "the replicas serve without the revocation")


def restored_without_one_of_five():
    world, start = restored_beside_a_slow_survivor(5, "stopped")
    *vouched, gone, survivor = world.nodes
    gone.crash()
    world.wait(lambda: all(it.replica.recovery.awaited == (gone.me,) for it in vouched))
    return world, start, vouched, survivor


@pytest.mark.known_bug("authority-vouched-restore-drops-stalled-survivor")
def test_a_vouched_restore_waits_for_a_survivor_that_stalls_for_seconds():
    world, start, vouched, survivor = restored_without_one_of_five()
    world.route = lambda sender, *_: [8000 if sender == survivor.me else 1]
    for node in vouched:
        node.vouch()
    world.wait(lambda: survivor.catalog == start or any(it.operational for it in vouched), 90_000)
    expect_fixed(survivor.catalog == start, "the others go on before the survivor has compared")


@pytest.mark.known_bug("authority-vouch-for-empty-disk-is-forgotten")
def test_one_vouching_ends_a_restore_whose_survivor_has_just_fallen_silent():
    world, start, vouched, survivor = restored_without_one_of_five()
    survivor.crash()
    for node in vouched[:-1]:
        node.vouch()
    world.wait(lambda: not vouched[-1].replica.recovery.awaited)
    vouched[-1].vouch()
    world.run(90_000)
    at_once = all(it.state.log.last > start for it in vouched)
    if not at_once:
        vouched[-1].vouch()
        world.wait(lambda: all(it.state.log.last > start for it in vouched), 90_000)
    expect_fixed(at_once, "the last replica has to be vouched for again")


@pytest.mark.known_bug("authority-repair-for-mirror-is-passed-over")
def test_a_repair_merges_a_mirror_that_a_restore_of_three_replicas_left_out(backed_up, backup):
    cluster = backed_up(authorities=3)
    _, *others = names = cluster.names("authority")
    revoke_bad(cluster, M)
    restore_without_mirrors(cluster, backup)
    cluster.start(M, wait=False)
    eventually(lambda: "Revoke these again" in warnings(cluster, M))
    cluster.stop(*names)
    on_replica(cluster, "repair", *(f"--without={it}" for it in others))
    cluster.start(*names, wait=False)
    eventually(lambda: status(cluster, A).get("serving") or "went on" in warnings(cluster, A))
    expect_fixed(status(cluster, A).get("serving"), warnings(cluster, A))
