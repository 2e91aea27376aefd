"""What only a survivor, a mirror or a backup has is merged, whenever it turns up."""

import shutil
from contextlib import closing
from random import Random

import pytest
from msgspec.structs import replace

from keelmirror.authority.replication.former import name_of
from keelmirror.authority.replication.log_tail import log_path
from keelmirror.authority.replication.member import marker_path
from keelmirror.consensus.log import Save
from keelmirror.consensus.store import LogStore
from keelmirror.disk import seal
from keelmirror.verify.beats import Beat
from keelmirror.wire.messages import Head, encode
from keelmirror.wire.offers import OFFER, OfferState
from keelmirror.wire.writes import Stop
from tests.cluster.test_restores import (
    BAD,
    GOOD,
    LATER,
    A,
    M,
    backed_up,
    backup,
    fetch,
    on_replica,
    restore_without_mirrors,
    revoke_bad,
)
from tests.support.authority import (
    as_mirror,
    blob,
    copy_disk,
    healthy,
    newest_beat,
    publish,
    revoke,
    status,
    upload,
    warnings,
    write,
)
from tests.support.cluster import eventually
from tests.support.operating import admin, token

__all__ = ["backed_up", "backup"]


def everywhere(cluster, outcome, *names):
    for name in names or cluster.names("authority"):
        healthy(cluster, name, outcome.version)


def restore_alone(cluster, backup):
    on_replica(cluster, "restore", backup, *(f"--without={n}" for n in cluster.names() if n != A))


def vouch_as_advised(cluster):
    advice = eventually(lambda: cluster.keel("status").stdout.partition("`keel vouch ")[2], 120)
    cluster.keel("vouch", *advice.partition("`")[0].split())


def settled(cluster):
    for name in cluster.names("authority"):
        eventually(lambda name=name: not list(cluster.data(name).glob("former/*")), 120)
        healthy(cluster, name)


@pytest.mark.parametrize("replicas", [1, 3])
def test_a_mirror_that_was_left_out_has_all_its_writes_merged(backed_up, backup, replicas):
    cluster = backed_up(authorities=replicas)
    publish(cluster, [LATER, held := upload("held"), gone := upload("gone")])
    write(cluster, Stop("hold", "pkg:pypi/good@1.0", "suspect"), revoke("pkg:pypi/gone@1.0"))
    fetch(cluster, "later")  # so that the mirror has its bytes
    revoke_bad(cluster, M)
    restore_without_mirrors(cluster, backup)
    publish(cluster, [upload("new")])
    cluster.start(M, wait=False)
    eventually(lambda: status(cluster, M))
    assert blob(cluster, M, BAD)[0] != 200
    healthy(cluster, M, status(cluster, A)["version"])
    for name, code in {"bad": 3, "gone": 3, "good": 3, "later": 0, "new": 0}.items():
        fetch(cluster, name, code)
    assert blob(cluster, M, gone)[0] != 200
    # No node has the bytes of the other file, and a publish brings them back.
    eventually(lambda: status(cluster, A).get("shortfall", {}).get("unrestored"))
    publish(cluster, [held])
    fetch(cluster, "held")


def test_a_mirror_that_has_only_a_later_hold_keeps_it(backed_up, backup):
    cluster = backed_up()
    everywhere(cluster, write(cluster, Stop("hold", "pkg:pypi/bad@1.0", "suspect")), M)
    restore_without_mirrors(cluster, backup)
    cluster.start(M, wait=False)
    healthy(cluster, M, status(cluster, A)["version"])
    fetch(cluster, "good")
    fetch(cluster, "bad", code=3)


def test_a_repair_of_three_replicas_merges_a_mirror_that_a_restore_left_out(backed_up, backup):
    cluster = backed_up(authorities=3)
    _, *others = names = cluster.names("authority")
    revoke_bad(cluster, M)
    restore_without_mirrors(cluster, backup)
    everywhere(cluster, publish(cluster, [LATER]))
    cluster.stop(*names)
    cluster.start(M, wait=False)
    eventually(lambda: status(cluster, M))
    on_replica(cluster, "repair", *(f"--without={it}" for it in others))
    cluster.start(*names)
    assert blob(cluster, A, BAD)[0] == 410
    fetch(cluster, "later")
    fetch(cluster, "bad", code=3)


@pytest.mark.parametrize("rebooted", [False, True])
def test_a_majority_that_has_its_data_goes_on_and_the_restored_replica_follows(
    backed_up, backup, rebooted
):
    cluster = backed_up(authorities=3)
    names = cluster.names("authority")
    everywhere(cluster, saved := publish(cluster, [LATER]))
    (cluster.cut_power if rebooted else cluster.kill)(*names)
    cluster.wipe(A, M)
    restore_alone(cluster, backup)
    cluster.start(*names, M)
    settled(cluster)
    assert publish(cluster, [upload("next")]).version < saved.version + 20
    fetch(cluster, "later")
    on_replica(cluster, "backup", backup)


def test_a_backup_that_turns_up_later_is_merged_into_the_running_cluster(
    backed_up, backup, tmp_path
):
    cluster = backed_up(authorities=3)
    publish(cluster, [LATER])
    revoke_bad(cluster)
    on_replica(cluster, "backup", newer := tmp_path / "newer")
    cluster.wipe(M)
    restore_without_mirrors(cluster, backup)
    cluster.start(M)
    everywhere(cluster, saved := publish(cluster, [upload("new")]))
    cluster.wipe(A)
    restore_alone(cluster, newer)
    cluster.start(A)
    settled(cluster)
    assert status(cluster, A)["version"] < saved.version + 20
    for name, code in {"bad": 3, "later": 0, "new": 0}.items():
        fetch(cluster, name, code)


@pytest.mark.parametrize("survivor_was", ["stopped", "left running"])
def test_no_beat_of_a_restore_lacks_what_a_survivor_has(backed_up, backup, tmp_path, survivor_was):
    cluster = backed_up(authorities=3)
    _, emptied, survivor = cluster.names("authority")
    token(cluster, "issue", "leaver", "--out", leaver := tmp_path / "leaver.toml")
    on_replica(cluster, "backup", backup)
    token(cluster, "withdraw", "leaver")
    admin(cluster, "rotate-key", A)
    publish(cluster, [LATER])
    everywhere(cluster, write(cluster, revoke("pkg:pypi/bad@1.0")))
    cluster.kill(*[survivor] * (survivor_was == "stopped"))
    cluster.wipe(A, emptied, M)
    restore_alone(cluster, backup)
    cluster.start(A, emptied, M, *[survivor] * (survivor_was == "stopped"))
    assert [blob(cluster, name, BAD)[0] for name in (A, emptied, M)] == [410] * 3
    fetch(cluster, "later")
    assert cluster.keel("fetch", "pkg:pypi/good@1.0", config=leaver, code=None).returncode
    settled(cluster)


def test_a_survivor_that_turns_up_later_is_merged_and_undoes_no_later_decision(backed_up, backup):
    cluster = backed_up(authorities=3)
    _, emptied, survivor = cluster.names("authority")
    publish(cluster, [LATER])
    write(cluster, hold := Stop("hold", "pkg:pypi/good@1.0", "suspect"))
    everywhere(cluster, write(cluster, revoke("pkg:pypi/bad@1.0")))
    cluster.kill(survivor)
    cluster.wipe(A, emptied, M)
    restore_alone(cluster, backup)
    cluster.start(A, emptied, M, wait=False)
    eventually(lambda: status(cluster, A) and status(cluster, emptied))
    eventually(lambda: status(cluster, emptied).get("awaits_restore"))
    vouch_as_advised(cluster)
    fetch(cluster, "bad")
    write(cluster, hold)
    write(cluster, Stop("release", hold.target))
    cluster.start(survivor)
    settled(cluster)
    fetch(cluster, "bad", code=3)
    fetch(cluster, "later")
    fetch(cluster, "good")
    assert blob(cluster, survivor, GOOD)[0] == 200


def restore_beside_unapplied_writes(cluster, backup, *ops, log_ends_there):
    """Only the third replica's log still has them."""
    _, emptied, survivor = names = cluster.names("authority")
    healthy(cluster, survivor, status(cluster, cluster.leader())["version"])
    cluster.kill(survivor, M)
    catalog = cluster.data(survivor) / "catalog"
    earlier = shutil.copytree(catalog, cluster.base / "earlier", symlinks=True)
    cluster.start(survivor)
    written = write(cluster, *ops).index
    later = write(cluster).index
    eventually(lambda: status(cluster, survivor).get("index", 0) >= later)
    cluster.kill(*names)
    shutil.rmtree(catalog)
    earlier.rename(catalog)
    if log_ends_there:
        config = cluster.node_config(survivor)
        with closing(LogStore(log_path(config), marker_path(config))) as log:
            header, entries = log.load(len(names))
            [last] = (entry.position for entry in entries if entry.index == written)
            log.write(Save(header, written + 1, [], last=last, intact=True))
    cluster.wipe(A, emptied, M)
    restore_alone(cluster, backup)
    cluster.start(*names, M)


def state_of(cluster, target):
    return cluster.keel("fetch", target, "--to", "out", "--json", code=None).json.get("error")


def test_a_survivor_keeps_a_revocation_that_it_had_yet_to_apply(backed_up, backup):
    cluster = backed_up(authorities=3)
    op = revoke("pkg:pypi/bad@1.0")
    restore_beside_unapplied_writes(cluster, backup, op, log_ends_there=False)
    assert state_of(cluster, op.target) == "revoked"


@pytest.mark.parametrize(
    ("action", "target"),
    [
        ("revoke", "pkg:pypi/bad@1.0"),
        ("revoke", f"sha256:{BAD.entry.digest.hex()}"),
        ("hold", "pkg:pypi/bad"),
    ],
)
def test_a_stop_that_ends_a_survivors_log_becomes_a_hold_with_an_alert(
    backed_up, backup, action, target
):
    """Nothing tells that entry from one that was never confirmed."""
    cluster = backed_up(authorities=3)
    op = Stop(action, target, "malware")
    restore_beside_unapplied_writes(cluster, backup, op, log_ends_there=True)
    assert state_of(cluster, "pkg:pypi/bad@1.0") == "held"
    assert f"revoke or release {target}" in cluster.keel("status").stdout
    write(cluster, Stop("release", target))
    fetch(cluster, "bad")
    assert "revoke or release" not in warnings(cluster, cluster.leader())


def test_a_release_that_ends_a_survivors_log_is_listed_as_lost(backed_up, backup):
    cluster = backed_up(authorities=3)
    write(cluster, Stop("hold", target := "pkg:pypi/bad@1.0", "suspect"))
    restore_beside_unapplied_writes(cluster, backup, Stop("release", target), log_ends_there=True)
    assert state_of(cluster, target) == "held"
    assert f"may not have been confirmed: release {target}" in cluster.keel("log").stdout


def test_a_repair_marks_the_files_whose_bytes_went_with_a_newer_disk(backed_up):
    cluster = backed_up()
    put_back = copy_disk(cluster, A)
    cluster.start(A)
    everywhere(cluster, publish(cluster, [LATER]), M)
    cluster.kill(A)
    put_back()
    on_replica(cluster, "repair")
    cluster.start(A)
    eventually(lambda: status(cluster, A).get("shortfall", {}).get("unrestored"))


def test_two_restores_do_not_displace_a_majority_either(backed_up, backup):
    """The second copies the first one's catalog, whose version no log has reached."""
    cluster = backed_up(authorities=5)
    _, second, *kept = names = cluster.names("authority")
    everywhere(cluster, saved := publish(cluster, [LATER]))
    cluster.kill(*names)
    cluster.wipe(A, second)
    restore_alone(cluster, backup)
    cluster.start(A, wait=False)
    eventually(lambda: status(cluster, A))
    config = cluster.deployment.node_file(second)
    cluster.keel("restore", backup, "--config", config, *(f"--without={it}" for it in kept))
    cluster.start(second, *kept)
    settled(cluster)
    assert publish(cluster, [upload("next")]).version < saved.version + 30


def test_a_restore_ends_although_replicas_are_killed_at_any_step(backed_up, backup):
    cluster, chance = backed_up(authorities=3), Random(1)
    _, emptied, survivor = names = cluster.names("authority")
    publish(cluster, [LATER])
    everywhere(cluster, write(cluster, revoke("pkg:pypi/bad@1.0")))
    cluster.kill(survivor)
    cluster.wipe(A, emptied, M)
    restore_alone(cluster, backup)
    cluster.start(*names, wait=False)
    for step in ("starts again from", "following the other", "now follower", "merging a catalog"):
        counts = {name: cluster.log(name).count(step) * ("now" in step) for name in names}

        def reached(step=step, counts=counts):
            found = [it for it in names if cluster.log(it).count(step) > counts[it]]
            return found or (status(cluster, A).get("serving") and names)

        victims = {eventually(reached, 120)[0], chance.choice(names)}
        cluster.kill(*victims)
        cluster.start(*victims, wait=False)
    cluster.start(M)
    assert blob(cluster, M, BAD)[0] == 410
    fetch(cluster, "later")
    settled(cluster)


def test_a_mirror_whose_beat_is_forged_or_of_this_epoch_is_not_merged(backed_up, backup):
    cluster = backed_up()
    revoke_bad(cluster, M)
    old = newest_beat(cluster, A)
    restore_without_mirrors(cluster, backup)

    def offer(beat):
        head, url = Head(beat, [], []), cluster.url(A)
        return as_mirror(cluster, lambda it: it.call(url, OFFER, head, OfferState, patience=60))

    assert offer(newest_beat(cluster, A)).refused
    assert offer(Beat(replace(old.says, record=bytes(32)), old.signatures)).refused
    assert offer(old) == OfferState()


def test_a_mirror_is_merged_whose_root_is_later_than_the_backups(backed_up, backup):
    cluster = backed_up()
    admin(cluster, "rotate-key", A)
    revoke_bad(cluster, M)
    cluster.kill(M)
    cluster.wipe(A)
    restore_alone(cluster, backup)
    cluster.start(A, M, wait=False)
    admin(cluster, "resend", "--timeout", "120")
    healthy(cluster, M, status(cluster, A)["version"])
    fetch(cluster, "good")
    fetch(cluster, "bad", code=3)


def test_a_former_catalog_that_is_damaged_is_kept_and_named(backed_up, backup):
    cluster = backed_up(authorities=3)
    survivor = cluster.names("authority")[2]
    everywhere(cluster, publish(cluster, [LATER]))
    cluster.kill(survivor)
    former = cluster.data(survivor) / "former" / name_of(3, b"")
    shutil.copytree(cluster.data(survivor) / "catalog", former / "catalog", symlinks=True)
    (former / "tail").write_bytes(seal(1, encode([])))
    data = former / "catalog/current/data.mdb"
    data.write_bytes(data.read_bytes().replace(b"later-1.0", b"later-1.1"))
    cluster.start(survivor)
    eventually(lambda: "is damaged, and was not merged" in warnings(cluster, survivor))
    [kept] = cluster.data(survivor).glob("former/*")
    shutil.rmtree(kept)
    everywhere(cluster, publish(cluster, [upload("next")]))
