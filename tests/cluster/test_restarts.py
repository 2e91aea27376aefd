"""Replicas that crash or lose power, and what `keel status` says meanwhile."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest

from keelmirror.errors import KeelError
from tests.support.authority import blob, copy_disk, publish, status, upload, warnings
from tests.support.cluster import eventually
from tests.support.operating import write_and_install
from tests.support.packages import wheel


@pytest.mark.parametrize(("dead", "restarted"), [(1, 4), (2, 1)])
def test_a_majority_that_crashed_goes_on_by_itself(make_cluster, tmp_path, dead, restarted):
    cluster = make_cluster(authorities=5, mirrors=1)
    names = cluster.names("authority")
    cluster.publish(wheel(tmp_path, "bad"))
    cluster.revoke("pkg:pypi/bad@1.0")
    cluster.kill(*names[: dead + restarted])
    cluster.start(*names[dead : dead + restarted])
    write_and_install(cluster)
    cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)


def test_an_older_copy_waits_for_the_replica_that_has_its_lost_write(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    a, b, c = cluster.names("authority")
    cluster.publish(wheel(tmp_path, "bad"))
    put_back = copy_disk(cluster, b)
    cluster.start(b)
    cluster.kill(c, "mirror-0")
    cluster.revoke("pkg:pypi/bad@1.0")
    cluster.kill(a, b)
    put_back()
    cluster.start(b, c, wait=False)
    eventually(lambda: [status(cluster, name).get("disk") for name in (b, c)] == ["old", "current"])
    assert cluster.publish(wheel(tmp_path, "early"), "--timeout=4", code=1)["error"] == "unknown"
    said = cluster.keel("status").stdout
    assert f"{b}'s disk is an older copy" in said
    assert f"{c}: it is waiting to hear from {a}" in said
    assert "vouch" not in said
    assert "older copy" in cluster.keel("vouch", b, code=1).stderr
    cluster.start(a, "mirror-0")
    cluster.keel("fetch", "pkg:pypi/bad@1.0", "--to", "out", code=3)


def test_a_recovering_replica_gives_the_bytes_that_it_has_and_denies_none(replicas_of_three):
    cluster, items = replicas_of_three, [upload("small"), upload("large", size=2 << 20)]
    version = publish(cluster, items).version
    name, *others = cluster.names("authority")
    eventually(lambda: status(cluster, name).get("whole", 0) >= version)
    cluster.cut_power(name, *others)
    cluster.start(name, wait=False)

    def has_looked_at_its_disk():
        said = status(cluster, name)
        assert not said or {blob(cluster, name, item)[0] for item in items} <= {200, 503}
        return said.get("disk")

    eventually(has_looked_at_its_disk)
    assert [blob(cluster, name, item) for item in items] == [(200, it.content) for it in items]
    assert blob(cluster, name, upload("unknown"))[0] == 503


@pytest.fixture
def replicas_of_three(make_cluster):
    return make_cluster(authorities=3, mirrors=1)


@pytest.mark.parametrize("reboots", [False, True])
def test_a_lone_replica_on_an_older_disk_signs_nothing_and_says_so(make_cluster, tmp_path, reboots):
    cluster, name = make_cluster(mirrors=1), "authority-0"
    cluster.kill("mirror-0")
    put_back = copy_disk(cluster, name)
    cluster.start(name)
    assert "older" not in warnings(cluster, name)
    cluster.publish(wheel(tmp_path, "lost"))
    if reboots:
        cluster.cut_power(name, keeps_lasting=True)
    put_back()
    cluster.start(name, wait=False)
    eventually(lambda: "it is on an older disk" in warnings(cluster, name))
    assert "ALARM" in warnings(cluster, name) and cluster.get(name, "/healthz")[0] == 503


def test_a_lone_replica_goes_on_after_a_reboot_and_says_if_it_could_miss_an_older_disk(
    make_cluster,
):
    cluster, name = make_cluster(mirrors=1), "authority-0"
    cluster.cut_power(name, keeps_lasting=True)
    cluster.start(name)
    write_and_install(cluster)
    assert "older disk" not in warnings(cluster, name)
    cluster.prefixes[name] = "env", "XDG_STATE_HOME=/dev/null"
    cluster.restart(name)
    assert "would not notice an older disk" in warnings(cluster, name)


def test_keel_up_names_an_alarm_that_only_a_repair_can_end(make_cluster, tmp_path):
    cluster, name = make_cluster(mirrors=1), "authority-0"
    put_back = copy_disk(cluster, name)
    cluster.start(name)
    cluster.publish(wheel(tmp_path, "lost"))
    put_back()
    with pytest.raises(KeelError, match=r"^authority-0: ALARM: .*`keel repair`.*older disk"):
        cluster.start(name)


def test_a_replica_that_cannot_keep_a_marker_runs_and_says_so(replicas_of_three, tmp_path):
    cluster, name = replicas_of_three, "authority-0"
    cluster.configure(name, marker_dir=str(tmp_path / "absent"))
    cluster.restart(name)
    assert "cannot keep its marker" in warnings(cluster, name)


def processes_with(variable):
    for path in Path("/proc").glob("[0-9]*/environ"):
        with suppress(OSError):
            if variable.encode() in path.read_bytes().split(b"\0"):
                yield int(path.parent.name)


def test_a_stopped_replica_goes_on_and_one_whose_machine_was_paused_recovers(
    make_cluster, tmp_path
):
    cluster = make_cluster(authorities=3, mirrors=1)
    _, paused, dead = cluster.names("authority")
    cluster.prefixes[paused] = "env", (machine := f"MACHINE={tmp_path}")
    cluster.restart(paused)
    cluster.kill(dead)
    cluster.pause(paused)
    time.sleep(2)
    cluster.resume(paused)
    cluster.publish(wheel(tmp_path, "after-a-stop"))

    pids = list(processes_with(machine))
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for pid in pids:
            os.kill(pid, number)
        time.sleep(2)
    eventually(lambda: f"`keel vouch {paused}`" in cluster.keel("status", code=None).stdout)
    assert cluster.publish(wheel(tmp_path, "early"), "--timeout=3", code=1)["error"] == "unknown"
    cluster.keel("vouch", paused)
    cluster.publish(wheel(tmp_path, "after-a-pause"))
    cluster.kill(paused)
    eventually(lambda: not list(processes_with(machine)))
