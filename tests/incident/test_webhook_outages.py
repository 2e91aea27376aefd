"""What a webhook hears when it, or the replica that tells it, has been away."""

import shutil

from keelmirror.webhooks.messages import MAX_EVENTS
from keelmirror.wire.writes import Stop
from tests.incident.test_webhook import connect, digest, receiver
from tests.support.authority import publish, upload, write
from tests.support.cluster import eventually

__all__ = ["receiver"]


def test_the_death_of_an_intake_node_that_was_added_later_is_posted(make_cluster, receiver):
    connect(cluster := make_cluster(mirrors=1, max_age=10), receiver)
    cluster.keel("up", "--dir", cluster.folder, "--upstream", f"npm={cluster.spare_url()}")
    cluster.kill("intake-0")
    receiver.hears("alarm", "intake-0 gives no status")


def test_an_alarm_is_ended_after_a_restart(make_cluster, receiver):
    connect(cluster := make_cluster(max_age=10), receiver)
    cluster.kill("mirror-1")
    receiver.hears("alarm", "mirror-1 gives no status")
    cluster.revoke(digest(1))
    receiver.hears("revoke")  # so the replica knows that the alarm has arrived
    cluster.restart("authority-0", "mirror-1")
    receiver.hears("resolved", "mirror-1 gives no status")


def test_an_alarm_that_stands_after_a_restart_is_posted_again(make_cluster, receiver):
    connect(cluster := make_cluster(max_age=10), receiver)
    cluster.kill("mirror-1")
    receiver.hears("alarm", "mirror-1 gives no status")
    cluster.revoke(digest(1))
    receiver.hears("revoke")
    cluster.kill("authority-0")
    receiver.accepted.clear()
    cluster.start("authority-0")
    receiver.hears("alarm", "mirror-1 gives no status")


def test_an_empty_replica_is_not_left_to_raise_the_alarm(make_cluster, receiver):
    connect(cluster := make_cluster(authorities=3, mirrors=1, max_age=18), receiver)
    eventually(lambda: not any(it["lag"] for it in cluster.status()["nodes"]))
    cluster.pause("authority-2")
    cluster.kill("authority-0", "authority-1")
    shutil.rmtree(cluster.data("authority-0"))
    cluster.start("authority-0", wait=False)
    eventually(lambda: cluster.status()["nodes"][0]["state"] == "recovering")
    cluster.resume("authority-2")
    receiver.hears("alarm", "has no leader")


def test_a_failed_message_arrives_unchanged_and_a_revocation_is_named(make_cluster, receiver):
    connect(cluster := make_cluster(max_age=10), receiver)
    publish(cluster, [upload("held", str(n), size=8) for n in range(MAX_EVENTS)])
    receiver.status, attempts = 503, receiver.attempts
    cluster.kill("mirror-1")
    eventually(lambda: receiver.attempts > attempts)
    cluster.start("mirror-1")
    write(cluster, *(Stop("hold", f"pkg:pypi/held@{n}", f"why {n}") for n in range(MAX_EVENTS)))
    cluster.revoke(digest(1))
    eventually(lambda: receiver.attempts > attempts + 3)
    receiver.status = 200
    receiver.hears("revoke", digest(1))
    assert receiver.events("alarm", "mirror-1")
    (identity,) = set(receiver.ids[attempts : attempts + 4])
    assert identity in [headers["webhook-id"] for headers, _ in receiver.accepted]
