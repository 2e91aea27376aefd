"""More bad disks than the log can survive: the alarm, and repairs and backups."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from keelmirror.authority.recovery.backup import backup, restore
from keelmirror.authority.recovery.repair import repair
from keelmirror.cluster.keyfiles import read_keys
from keelmirror.errors import KeelError, UnknownFate
from keelmirror.trust import signing
from keelmirror.trust.signing import SigningKey
from keelmirror.verify.beats import Beat
from keelmirror.wire.writes import Stop
from tests.support.authority import (
    blob,
    copy_disk,
    healthy,
    leader,
    newest_beat,
    publish,
    revoke,
    show,
    stamp,
    status,
    upload,
    warnings,
    write,
)
from tests.support.cluster import eventually


def old_disks(cluster):
    """Returns what takes every replica back to this moment."""
    names = cluster.names("authority")
    cluster.kill(*names)
    disks = [copy_disk(cluster, name) for name in names]
    cluster.start(*names)

    def go_back(wait=True):
        cluster.cut_power(*names)  # or their markers would tell
        for put_back in disks:
            put_back()
        cluster.start(*names, wait=wait)

    return go_back


def alarmed(cluster):
    for name in cluster.names("authority"):
        eventually(lambda name=name: "ALARM" in warnings(cluster, name), what="the alarm")
        assert not status(cluster, name)["serving"]
        assert stamp(cluster, name) is None


def beat_of(cluster, version):
    name = leader(cluster)
    return eventually(lambda: (b := newest_beat(cluster, name)).says.version == version and b)


@pytest.mark.parametrize("proof", ["beyond the log", "another record", "a lost version"])
def test_a_beat_that_proves_lost_history_stops_all_signing_for_good(replicas, proof):
    cluster = replicas(3, max_age=600)
    go_back = old_disks(cluster)
    for _ in range(30):
        write(cluster)
    if proof != "beyond the log":
        write(cluster, revoke("sha256:" + "1" * 64))
    beat = beat_of(cluster, 1 if proof == "beyond the log" else 2)
    go_back()
    while proof != "beyond the log" and write(cluster).index <= beat.says.index + 1:
        pass
    if proof == "another record":
        write(cluster, revoke("sha256:" + "2" * 64))
    names = cluster.names("authority")
    show(cluster, next(name for name in names if name != leader(cluster)), beat)
    alarmed(cluster)
    cluster.restart(*names, wait=False)
    alarmed(cluster)
    with pytest.raises(UnknownFate, match="ALARM"):
        write(cluster, timeout=3)


def test_old_and_forged_beats_never_raise_the_alarm(replicas):
    cluster = replicas(3)
    shown = [beat_of(cluster, write(cluster, revoke(f"sha256:{n:064x}")).version) for n in range(3)]
    says = replace(shown[-1].says, index=10**6, record=bytes(32))
    [key] = read_keys(Path(cluster.node_config("authority-0").keys)).values()
    signatures = [signing.sign_beat(says, each) for each in (key, key, SigningKey(bytes(32)))]
    shown += [Beat(says, shown[-1].signatures), Beat(says, signatures)]
    cluster.wipe("authority-0")
    cluster.start("authority-0", wait=False)  # so that it is shown beats beyond its own log
    eventually(lambda: status(cluster, "authority-0"))
    for name in cluster.names("authority"):
        for beat in shown:
            show(cluster, name, beat)
    index = write(cluster).index
    for name in cluster.names("authority"):
        eventually(lambda name=name: status(cluster, name)["index"] > index + 1)
        healthy(cluster, name)


def fetch(cluster, name, code=0):
    arguments = "fetch", f"pkg:pypi/{name}@1.0", "--to", cluster.base / "out", "--json"
    return eventually(lambda: (r := cluster.keel(*arguments, code=None)).returncode == code and r)


def test_a_repair_keeps_what_mirrors_and_replicas_know_and_clients_carry_on(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=2)
    names, mirrors = cluster.names("authority"), cluster.names("mirror")
    publish(cluster, [upload("a"), upload("b"), upload("c"), upload("held")])
    go_back = old_disks(cluster)
    publish(cluster, [upload("late")])
    write(cluster, revoke("pkg:pypi/a@1.0"))
    write(cluster, revoke("sha256:" + upload("twin").entry.digest.hex()))
    seen = fetch(cluster, "late").json["version"]
    eventually(lambda: all(status(cluster, name)["version"] == 5 for name in mirrors))

    cluster.kill(*mirrors)  # so that the authority goes on for a while, unaware
    go_back()
    publish(cluster, [upload("twin"), upload("forked")])
    write(cluster, revoke("pkg:pypi/b@1.0"), Stop("hold", "pkg:pypi/held@1.0", "suspect"))
    cluster.start(mirrors[0], wait=False)
    alarmed(cluster)

    config = cluster.node_config(names[0])
    with pytest.raises(KeelError, match="stop it first"):
        asyncio.run(repair(config))
    cluster.stop(names[0])
    with pytest.raises(KeelError, match="mirror-1"):
        asyncio.run(repair(config))
    repaired = asyncio.run(repair(config, without=["mirror-1"]))
    assert repaired.held_again == ["pkg:pypi/held@1.0"]
    cluster.start(names[0], mirrors[1])
    for name in (*names, *mirrors):
        healthy(cluster, name, repaired.version)

    for name in ("c", "late", "forked"):
        assert fetch(cluster, name).json["version"] > seen
    for name in ("a", "b", "twin", "held"):
        fetch(cluster, name, code=3)
    version = write(cluster, revoke("pkg:pypi/c@1.0")).version
    # The versions in between only note that all is merged, and that lost bytes are back.
    events = cluster.keel("log", "--json").json["events"]
    assert [it["version"] for it in events[:2]] == [version, repaired.version]
    fetch(cluster, "c", code=3)


@pytest.mark.parametrize("number", [1, 3])
def test_a_backup_restores_an_authority_without_undoing_later_revocations(make_cluster, number):
    cluster = make_cluster(authorities=number, mirrors=1)
    names, folder = cluster.names("authority"), cluster.base / "backup"
    config = cluster.node_config(names[0])
    items = [upload("a"), upload("big", size=2 << 20), upload("held"), upload("early")]
    publish(cluster, items)
    assert asyncio.run(backup(config, folder)).blobs == 4
    saved = write(cluster, Stop("hold", "pkg:pypi/held", "suspect"), revoke("pkg:pypi/early@1.0"))
    assert asyncio.run(backup(config, folder))[:2] == (saved.version, 3)
    write(cluster, revoke("pkg:pypi/a@1.0"))
    fetch(cluster, "a", code=3)

    cluster.wipe(*names)
    with pytest.raises(KeelError, match="not a backup"):
        asyncio.run(restore(config, cluster.base))
    restored = asyncio.run(restore(config, folder, without=names[1:]))
    with pytest.raises(KeelError, match="not empty"):
        asyncio.run(restore(config, folder, without=names[1:]))
    cluster.start(*names)
    for name in names:
        healthy(cluster, name, restored.version)
        assert [blob(cluster, name, item)[0] for item in items] == [410, 200, 200, 410]
    healthy(cluster, "mirror-0", restored.version)
    fetch(cluster, "big")
    fetch(cluster, "a", code=3)


def test_no_repair_begins_while_other_replicas_take_writes(replicas):
    cluster = replicas(3)
    cluster.stop("authority-0")
    with pytest.raises(KeelError, match="is serving"):
        asyncio.run(repair(cluster.node_config("authority-0"), without=["mirror-0"]))
    cluster.start("authority-0")
