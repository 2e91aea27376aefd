"""What a backup, a restore or a repair must not lose, and whose data a node may use."""

import os
import shutil
import subprocess
from contextlib import closing

import msgspec
import pytest

from keelmirror.authority.replication.alarm import Alarm
from keelmirror.authority.replication.log_tail import log_path
from keelmirror.authority.replication.member import marker_path
from keelmirror.consensus.log import Save
from keelmirror.consensus.store import LogStore
from keelmirror.wire.writes import Describe, Stop
from tests.support.authority import (
    blob,
    copy_disk,
    healthy,
    publish,
    revoke,
    status,
    stored,
    upload,
    warnings,
    write,
)
from tests.support.cluster import KEEL, eventually, run, running_cluster
from tests.support.holds import Holds
from tests.support.operating import admin
from tests.support.upstream import running_upstream

A, M = "authority-0", "mirror-0"
GOOD, BAD, LATER = upload("good"), upload("bad"), upload("later")


def on_replica(cluster, *words, **options):
    return cluster.keel(*words, "--config", cluster.deployment.node_file(A), **options)


def fetch(cluster, name, code=0):
    words = "fetch", f"pkg:pypi/{name}@1.0", "--to", "out"
    eventually(lambda: cluster.keel(*words, code=None).returncode == code, what=f"{name}: {code}")


def revoke_bad(cluster, *followers):
    version = write(cluster, revoke("pkg:pypi/bad@1.0")).version
    eventually(lambda: all(status(cluster, it).get("version", 0) >= version for it in followers))


def alarmed(cluster):
    names = cluster.names("authority")
    eventually(lambda: all("ALARM" in warnings(cluster, name) for name in names), what="alarms")


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


@pytest.fixture
def backed_up(make_cluster, backup):
    def start(**options):
        cluster = make_cluster(**{"mirrors": 1} | options)
        publish(cluster, [GOOD, BAD])
        on_replica(cluster, "backup", backup)
        return cluster

    return start


@pytest.mark.parametrize("writes", [0, 3])
def test_a_backup_is_not_replaced_by_one_of_an_emptied_cluster(backed_up, backup, writes):
    cluster = backed_up()
    cluster.cut_power(A)
    cluster.wipe(A, M)
    cluster.up()
    for number in range(writes):  # which take it past the backup's version
        publish(cluster, [upload(f"new{number}")])
    assert "left as it is" in on_replica(cluster, "backup", backup, code=1).stderr
    cluster.wipe(A, M)
    on_replica(cluster, "restore", backup, "--without", M)
    cluster.up()
    fetch(cluster, "good")


def test_a_backup_keeps_what_it_can_get_and_names_the_rest(backed_up, backup):
    cluster = backed_up()
    healthy(cluster, M, publish(cluster, [LATER]).version)
    cluster.wipe(A)
    on_replica(cluster, "restore", backup)  # which has the later file's entry, and not its bytes
    cluster.up()
    revoke_bad(cluster)
    assert "pkg:pypi/later@1.0" in on_replica(cluster, "backup", backup, code=1).stderr
    cluster.wipe(A, M)
    on_replica(cluster, "restore", backup, "--without", M)
    cluster.up()
    fetch(cluster, "bad", code=3)


def test_a_backup_counts_more_missing_files_than_a_replica_remembers(make_cluster, backup):
    """The bytes are out of reach for the first pass, which may remember just one."""
    cluster = make_cluster(mirrors=1)
    items = [upload(f"p{number}") for number in range(2500)]
    publish(cluster, items)
    program = """if True:
        from keelmirror.authority.serving import inventory
        import runpy
        inventory.MOST_REMEMBERED, copy, calls = 1, inventory.copy_blobs, []
        async def late(*arguments):
            calls.append(None)
            if len(calls) == 1:
                raise ConnectionError
            await copy(*arguments)
        inventory.copy_blobs = late
        runpy.run_module("keelmirror", run_name="__main__")
    """
    cluster.program = KEEL[0], "-c", program
    on_replica(cluster, "backup", backup)
    cluster.program = KEEL
    cluster.wipe(A)
    on_replica(cluster, "restore", backup)
    with stored(cluster, A) as store:
        assert not store.missing([item.entry.digest for item in items])


def test_a_backup_needs_no_page_of_an_upstream(backed_up, backup):
    cluster, page = backed_up(), upload("page")
    describe = Describe("pypi", "public", tags={}, document=page.entry.blob)
    Holds(cluster).write(describe, contents={page.entry.blob: page.content})
    cluster.kill(A, M)
    with stored(cluster, A) as store:
        store.erase([page.entry.digest])
    cluster.start(A)
    on_replica(cluster, "backup", backup)


@pytest.mark.mounts
def test_a_backup_may_be_copied_without_its_links_and_made_read_only(backed_up, backup, tmp_path):
    cluster = backed_up()
    moved = shutil.copytree(backup, tmp_path / "moved")
    publish(cluster, [LATER])
    on_replica(cluster, "backup", moved)
    cluster.wipe(A, M)
    subprocess.run(["chmod", "-R", "a-w", moved], check=True)
    cluster.prefixes["ordinary"] = cluster.prefixes[A] = "unshare", "--map-user=4321"
    on_replica(cluster, "restore", moved, "--without", M, home="ordinary")
    subprocess.run(["chmod", "-R", "u+w", moved], check=True)
    cluster.start(A, M)
    fetch(cluster, "later")
    publish(cluster, [upload("new")])


def test_a_backup_whose_link_was_skipped_is_restored_and_never_replaced_by_less(
    backed_up, backup, tmp_path
):
    cluster = backed_up()
    revoke_bad(cluster)
    on_replica(cluster, "backup", newer := tmp_path / "newer")
    (newer / "catalog/current").unlink()
    restore_without_mirrors(cluster, backup)
    healthy(cluster, A)
    assert "left as it is" in on_replica(cluster, "backup", newer, code=1).stderr

    (newer / "catalog/current").unlink(missing_ok=True)
    stale = shutil.copytree(backup / "catalog/current", newer / "catalog/generation-stale")
    cluster.wipe(A, M)
    assert "ln -s" in on_replica(cluster, "restore", newer, "--without", M, code=1).stderr
    (own,) = {*newer.glob("catalog/generation-*")} - {stale}
    aside, link = own.rename(tmp_path / "aside"), newer / "catalog/current"
    assert "partly copied" in on_replica(cluster, "restore", newer, "--without", M, code=1).stderr
    link.symlink_to(own.name)
    assert "never finished" in on_replica(cluster, "restore", newer, "--without", M, code=1).stderr
    link.unlink()
    aside.rename(own)
    shutil.rmtree(stale)
    on_replica(cluster, "restore", newer, "--without", M)
    cluster.start(A, M)
    fetch(cluster, "bad", code=3)


def test_a_replicas_folder_whose_link_was_skipped_keeps_its_catalog(backed_up):
    cluster = backed_up()
    cluster.kill(A)
    generation = (link := cluster.data(A) / "catalog/current").resolve()
    link.unlink()
    cluster.start(A)
    healthy(cluster, A)
    assert link.resolve() == generation
    cluster.kill(M)
    shutil.copytree(link := cluster.data(M) / "catalog/current", link.with_name("generation-old"))
    link.unlink()
    cluster.start(M)
    fetch(cluster, "good")


def test_a_lone_replica_keeps_a_damaged_catalog_whose_link_was_skipped(backed_up):
    cluster = backed_up()
    revoke_bad(cluster, M)
    cluster.kill(A)
    data = (link := cluster.data(A) / "catalog/current").resolve() / "data.mdb"
    link.unlink()
    os.truncate(data, 8192)
    assert "is damaged: run `keel repair`" in on_replica(cluster, "authority", code=None).stderr
    assert link.resolve() == data.parent
    on_replica(cluster, "repair")
    cluster.start(A)
    fetch(cluster, "bad", code=3)
    fetch(cluster, "good")


def test_a_half_copied_backup_is_not_replaced_by_less(backed_up, backup, tmp_path):
    cluster = backed_up()
    revoke_bad(cluster)
    on_replica(cluster, "backup", newer := tmp_path / "newer")
    generation = (link := newer / "catalog/current").resolve()
    link.unlink()
    link.symlink_to("generation-next")  # as far as a second rsync came
    restore_without_mirrors(cluster, backup)
    healthy(cluster, A)
    assert "partly copied" in on_replica(cluster, "backup", newer, code=1).stderr
    assert (generation / "data.mdb").exists()


def restore_without_mirrors(cluster, backup):
    names = cluster.names("authority")
    cluster.kill(*cluster.names("mirror"))
    cluster.wipe(*names)
    on_replica(cluster, "restore", backup, *(f"--without={n}" for n in cluster.names() if n != A))
    cluster.start(*names)


def test_a_mirror_keeps_its_revocation_until_all_its_signers_are_replaced(backed_up, backup):
    cluster = backed_up(authorities=3, mirrors=2)
    _, second, third = cluster.names("authority")
    cluster.kill("mirror-1", third)  # so the other two sign
    revoke_bad(cluster, M)
    restore_without_mirrors(cluster, backup)
    cluster.start("mirror-1")
    admin(cluster, "rotate-key", A)
    cluster.start(M, wait=False)
    eventually(lambda: "Revoke these again" in warnings(cluster, M))
    assert blob(cluster, M, BAD)[0] != 200
    assert blob(cluster, A, BAD)[0] == 200  # no majority of its signers is trusted any more
    admin(cluster, "rotate-key", second)
    healthy(cluster, M, status(cluster, A)["version"])


def test_what_a_left_out_mirror_knows_outlasts_all_the_keys_that_signed_it(backed_up, backup):
    cluster = backed_up(mirrors=2)
    cluster.kill("mirror-1")
    revoke_bad(cluster, M)
    healthy(cluster, M, write(cluster, Stop("hold", "pkg:pypi/good@1.0", "suspect")).version)
    restore_without_mirrors(cluster, backup)
    cluster.start("mirror-1")
    admin(cluster, "rotate-key", A)
    cluster.start(M, wait=False)
    fetch(cluster, "bad", code=3)
    eventually(lambda: "may not have been confirmed" in warnings(cluster, A))
    eventually(lambda: "hold pkg:pypi/good@1.0" in warnings(cluster, M))
    write(cluster, Stop("hold", "pkg:pypi/good@1.0", "suspect"))
    healthy(cluster, M, status(cluster, A)["version"])
    assert blob(cluster, M, BAD)[0] != 200


def test_a_mirror_that_cannot_be_merged_is_satisfied_by_what_it_names(backed_up, backup):
    """One of them is a version that the restore has never heard of."""
    cluster = backed_up(authorities=3, mirrors=2)
    cluster.kill("mirror-1", cluster.names("authority")[2])  # so the other two sign
    publish(cluster, [LATER])
    write(cluster, revoke("pkg:pypi/later@1.0"))
    revoke_bad(cluster, M)
    restore_without_mirrors(cluster, backup)
    cluster.start("mirror-1")
    admin(cluster, "rotate-key", A)
    cluster.start(M, wait=False)
    eventually(lambda: "Revoke these again" in warnings(cluster, M))
    cluster.revoke(*warnings(cluster, M).partition("again: ")[2].split())
    healthy(cluster, M, status(cluster, A)["version"])
    fetch(cluster, "good")
    fetch(cluster, "bad", code=3)
    assert blob(cluster, M, LATER)[0] != 200


def test_a_lagging_replica_does_not_take_a_restore_that_the_majority_passes_over(backed_up, backup):
    cluster = backed_up(authorities=3)
    _, current, lagging = cluster.names("authority")
    healthy(cluster, lagging, status(cluster, cluster.leader())["version"])
    cluster.kill(lagging)
    filler = cluster.base / "filler"  # more than the log keeps
    filler.write_text("".join(f"sha256:{os.urandom(32).hex()}\n" for _ in range(70_000)))
    cluster.revoke("--from", filler, "--timeout", 240, reason="x" * 990)
    revoke_bad(cluster, current)
    cluster.kill(current)
    cluster.wipe(A, M)
    on_replica(cluster, "restore", backup, *(f"--without={it}" for it in (current, lagging, M)))
    cluster.start(A, wait=False)
    eventually(lambda: status(cluster, A))
    cluster.start(current, lagging, M, wait=False)
    healthy(cluster, lagging)
    fetch(cluster, "bad", code=3)


@pytest.mark.parametrize("rebooted", [0, 2])
def test_replicas_whose_markers_prove_a_loss_sign_nothing(make_cluster, rebooted):
    cluster = make_cluster(authorities=3, mirrors=1)
    names = cluster.names("authority")
    publish(cluster, [BAD])
    cluster.kill(*names, M)
    disks = [copy_disk(cluster, name) for name in names]
    cluster.start(*names)
    revoke_bad(cluster, *(names[rebooted:] if rebooted else ()))
    cluster.kill(*names[rebooted:])
    cluster.cut_power(*names[:rebooted])
    for put_back in disks:
        put_back()
    cluster.start(*names, wait=False)
    alarmed(cluster)


def test_an_unconfirmed_write_that_is_lost_with_its_leaders_disk_raises_no_alarm(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    names = cluster.names("authority")
    publish(cluster, [BAD])
    leader = cluster.leader()
    cluster.cut_power(*(followers := [name for name in names if name != leader]))
    cluster.kill(leader)
    # What it logs of a write that comes between those two steps.
    config = cluster.node_config(leader)
    with closing(LogStore(log_path(config), marker_path(config))) as log:
        header, (*_, last) = log.load(len(names))
        entry = msgspec.structs.replace(last, index=last.index + 1)
        log.write(Save(header, entry.index, [entry], last=entry.position, intact=True))
    cluster.wipe(leader)
    cluster.start(*followers, wait=False)
    eventually(lambda: all(status(cluster, name) for name in followers))
    cluster.start(leader, wait=False)
    publish(cluster, [LATER])
    fetch(cluster, "later")
    assert not any("ALARM" in warnings(cluster, name) for name in names)


def test_versions_rise_through_restores_in_quick_succession(backed_up, backup):
    cluster, versions = backed_up(), []
    for lost in ((), (), (M,)):
        cluster.cut_power(A)
        cluster.wipe(A, *lost)
        on_replica(cluster, "restore", backup, *(f"--without={name}" for name in lost))
        cluster.up()
        versions.append(publish(cluster, [upload("next", f"1.{len(versions)}")]).version)
        healthy(cluster, M, versions[-1])
        assert versions == sorted(versions)
        fetch(cluster, "good")


def test_a_renewed_root_hides_no_mirrors_revocation(backed_up):
    cluster = backed_up()
    put_back = copy_disk(cluster, A)
    cluster.start(A)
    revoke_bad(cluster, M)
    cluster.kill(M)
    cluster.cut_power(A)
    put_back()
    cluster.start(A)
    admin(cluster, "renew-root")
    cluster.start(M, wait=False)
    alarmed(cluster)
    cluster.stop(A)
    on_replica(cluster, "repair")
    cluster.up()
    fetch(cluster, "bad", code=3)


@pytest.mark.parametrize("listed_by", ["the backup", "another mirror"])
def test_a_restore_asks_a_mirror_that_node_toml_lacks(backed_up, backup, listed_by):
    cluster = backed_up()
    first_text = (node_file := cluster.deployment.node_file(A)).read_text()
    admin(cluster, "add-mirror", "added")
    cluster.up()
    healthy(cluster, M, status(cluster, A)["version"])
    if listed_by == "the backup":
        on_replica(cluster, "backup", backup)
    cluster.kill(M)
    revoke_bad(cluster, "added")
    cluster.kill("added")
    cluster.wipe(A)
    node_file.write_text(first_text)
    words = "restore", backup, "--without", M
    if listed_by == "another mirror":
        words = words[:2]
        cluster.start(M, wait=False)
        eventually(lambda: status(cluster, M))
    assert "added: " in on_replica(cluster, *words, code=1).stderr
    cluster.kill(M)
    cluster.start("added", *[M] * (len(words) == 2), wait=False)
    eventually(lambda: status(cluster, "added") and (len(words) > 2 or status(cluster, M)))
    on_replica(cluster, *words)
    cluster.up()
    fetch(cluster, "bad", code=3)


def test_a_restore_needs_no_answer_from_a_mirror_that_was_removed(backed_up, backup):
    cluster = backed_up()
    admin(cluster, "add-mirror", "added")
    on_replica(cluster, "backup", backup)
    admin(cluster, "remove-mirror", "added")
    healthy(cluster, M, status(cluster, A)["version"])
    cluster.wipe(A)
    on_replica(cluster, "restore", backup)


def test_a_restore_merges_intakes_catalog_or_says_that_it_did_not(backed_up, backup, tmp_path):
    with running_upstream(tmp_path / "upstream") as upstream:
        cluster = backed_up(**upstream.options)
        [intake] = cluster.names("intake")
        revoke_bad(cluster, intake)
        cluster.wipe(A, M)
        on_replica(cluster, "restore", backup, "--without", M)
        cluster.up()
        fetch(cluster, "bad", code=3)
        cluster.wipe(A, intake)
        assert f"not merged: {intake}" in on_replica(cluster, "restore", backup).stdout


def test_many_revocations_and_then_a_restore_hang_no_node(backed_up, backup):
    """The look for a flood of revocations, from a version before the restore."""
    cluster = backed_up()
    cluster.wipe(A)
    on_replica(cluster, "restore", backup)
    program = """if True:
        import sys, types, pathlib
        from keelmirror.catalog.store import Catalog
        from keelmirror.node.guarded_blobs import GuardedBlobStore
        store = types.SimpleNamespace(signed_catalog=Catalog(pathlib.Path(sys.argv[1])))
        assert not GuardedBlobStore._is_flood(store, 2, begun=True)
    """
    run([KEEL[0], "-c", program, cluster.data(A) / "catalog"], timeout=60)


def break_off_a_restore(cluster, backup, *without):
    """It fails at a folder in the place of one of the backup's files."""
    (unreadable := backup / "blobs/large/00" / ("0" * 64)).mkdir(parents=True)
    words = "restore", backup, *(f"--without={name}" for name in without)
    on_replica(cluster, *words, code=1)
    unreadable.rmdir()


def test_a_restore_that_was_broken_off_is_finished_by_a_restore_only(backed_up, backup):
    cluster = backed_up()
    cluster.wipe(A)
    break_off_a_restore(cluster, backup)
    assert "`keel restore` again" in on_replica(cluster, "repair", code=1).stderr
    cluster.start(A, wait=False)
    eventually(lambda: "until `keel restore`" in warnings(cluster, A))
    cluster.stop(A)
    on_replica(cluster, "restore", backup)
    cluster.up()
    fetch(cluster, "good")


def test_a_restore_that_was_broken_off_does_not_stop_the_other_replicas(backed_up, backup):
    cluster = backed_up(authorities=3)
    _, *others = names = cluster.names("authority")
    cluster.kill(*names)
    cluster.wipe(A)
    break_off_a_restore(cluster, backup, *others)
    cluster.start(*names, wait=False)
    eventually(lambda: "ALARM" in warnings(cluster, A))
    index = write(cluster).index
    eventually(lambda: all(status(cluster, name)["index"] > index + 3 for name in others))


def test_an_alarm_that_release_0_3_passed_on_erases_no_replica(backed_up, backup):
    cluster = backed_up(authorities=3)
    names, version = cluster.names("authority"), publish(cluster, [LATER]).version
    for name in names:
        healthy(cluster, name, version)
    cluster.kill(*names)
    for name in names:  # as a peer's unfinished restore left them
        Alarm(cluster.node_config(name)).guard(0, "a restore has not been finished")
    assert "not empty" in on_replica(cluster, "restore", backup, code=1).stderr
    cluster.start(*names[1:], wait=False)
    eventually(lambda: all("until `keel repair`" in warnings(cluster, it) for it in names[1:]))
    on_replica(cluster, "repair")
    cluster.start(A)
    fetch(cluster, "later")


@pytest.mark.parametrize("labelled", [True, False])
def test_no_node_starts_on_another_clusters_data(backed_up, tmp_path, labelled):
    old = backed_up()
    healthy(old, M, status(old, A)["version"])
    old.down()
    with running_cluster(tmp_path / "new", mirrors=1) as new:
        new.wipe(A, M)
        marker_path(new.node_config(A)).unlink()
        for name in (A, M):
            shutil.copytree(old.data(name), new.data(name), symlinks=True)
            if not labelled:  # as 0.3 left it
                (new.data(name) / "cluster").unlink(missing_ok=True)
            new.start(name, wait=False)
            eventually(lambda name=name: "data of another cluster" in new.log(name), 30)
        assert "another cluster" in on_replica(new, "repair", "--without", M, code=1).stderr
