"""Backups and restores beside damage, revocations and changes of members."""

import os
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from keelmirror.authority.rules.lost_files import is_lost
from keelmirror.catalog.store import Catalog
from keelmirror.node import blob_integrity
from tests.cluster.test_restores import BAD, GOOD, A, M, on_replica, revoke_bad
from tests.support.authority import blob, copy_disk, healthy, publish, status, stored, upload
from tests.support.cluster import KEEL, eventually
from tests.support.operating import admin, token
from tests.support.packages import npm_tarball, wheel
from tests.support.taps import stranger_at, whole
from tests.support.upstream import running_upstream


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


def test_an_update_shows_no_token_where_a_replica_was_at_the_last_backup(make_cluster, backup):
    cluster = make_cluster(authorities=3, mirrors=1)
    first, stand_in = cluster.url(A), cluster.spare_url()

    def move(url):
        eventually(lambda: not cluster.status()["warnings"], 120)
        admin(cluster, "replace-replica", A, "--url", url, "--timeout", "120")

    move(stand_in)
    on_replica(cluster, "backup", backup)
    move(first)
    cluster.restart(*cluster.names())  # so that none still looks for it at the stand-in
    with stranger_at(stand_in) as tokens:
        on_replica(cluster, "backup", backup)
    assert not whole(tokens)


def test_a_flipped_length_costs_a_restore_one_file_which_it_names(make_cluster, backup):
    cluster = make_cluster(mirrors=1)
    publish(cluster, items := [upload(f"p{number}", size=1019) for number in range(40)])
    on_replica(cluster, "backup", backup)
    content = (pack := backup / "blobs/1.pack").read_bytes()
    hit = min(items, key=lambda it: content.index(it.content))
    place = content.index(hit.content) - 2
    # Each record takes 1 KiB, so this one now ends just where a later one does.
    pack.write_bytes(content[:place] + bytes([content[place] ^ 64]) + content[place + 1 :])
    cluster.wipe(A, M)
    said = on_replica(cluster, "restore", backup, "--without", M).stdout
    with stored(cluster, A) as store:
        assert store.missing(it.entry.digest for it in items) == [hit.entry.digest]
    assert "lacks the bytes of 1 file," in said and f"pkg:pypi/p{items.index(hit)}@1.0" in said


@pytest.mark.parametrize("listed_by", ["node.toml", "another mirror"])
def test_a_restore_asks_a_mirror_that_was_removed_and_added_again(make_cluster, backup, listed_by):
    cluster, again = make_cluster(mirrors=2), "mirror-1"
    publish(cluster, [GOOD, BAD])
    url, first_text = cluster.url(again), (node_file := cluster.deployment.node_file(A)).read_text()
    admin(cluster, "remove-mirror", again)
    on_replica(cluster, "backup", backup)
    admin(cluster, "add-mirror", again, "--url", url)
    cluster.up()
    healthy(cluster, M, status(cluster, A)["version"])
    cluster.kill(M)
    revoke_bad(cluster, again)
    cluster.wipe(A)
    if listed_by == "node.toml":
        cluster.wipe(M)
        on_replica(cluster, "restore", backup, "--without", M)
        cluster.start(A)
        assert blob(cluster, A, BAD)[0] == 410
    else:
        node_file.write_text(first_text)
        cluster.kill(again)
        cluster.start(M, wait=False)
        eventually(lambda: status(cluster, M))
        assert f"{again}: " in on_replica(cluster, "restore", backup, code=1).stderr


def test_files_that_are_revoked_while_they_are_copied_leave_a_backup_whole(make_cluster, backup):
    """In every round, a file is published before the catalog is copied, and revoked after that."""
    cluster = make_cluster(mirrors=1)
    program = f"""if True:
        import asyncio, itertools, runpy, sys, types
        sys.path.insert(0, {str(Path(__file__).parents[2])!r})
        from keelmirror.authority.recovery import backup
        from keelmirror.config import load_client_config
        from tests.support.authority import publish, revoke, upload, write
        load, numbers = backup.load_catalog, itertools.count()
        cluster = types.SimpleNamespace(admin_config=load_client_config(to="write"))
        async def beside_writes(*arguments, **options):
            name = f"p{{next(numbers)}}"
            await asyncio.to_thread(publish, cluster, [upload(name)])
            await load(*arguments, **options)
            await asyncio.to_thread(write, cluster, revoke(f"pkg:pypi/{{name}}@1.0"))
        backup.load_catalog = beside_writes
        runpy.run_module("keelmirror", run_name="__main__")
    """
    cluster.program = KEEL[0], "-c", program
    on_replica(cluster, "backup", backup)
    cluster.program = KEEL


def test_large_files_that_have_rotted_unnoticed_keep_no_others_from_a_backup(make_cluster, backup):
    cluster = make_cluster(mirrors=1)
    items = [upload(f"p{number}", size=2 << 20) for number in range(12)]
    healthy(cluster, A, publish(cluster, items).version)
    for item in items[::2]:
        (path,) = (cluster.data(A) / "blobs/large").rglob(item.entry.digest.hex())
        with path.open("r+b", buffering=0) as file:
            file.write(b"rot")
            blob_integrity.mark(file.fileno())
    assert "of 6 of its files" in on_replica(cluster, "backup", backup, code=1).stderr


def test_a_file_that_a_restore_lost_does_not_bar_replacing_a_dead_replica(make_cluster, backup):
    cluster = make_cluster(authorities=3, mirrors=1)
    _, second, dead = cluster.names("authority")
    publish(cluster, [GOOD])
    on_replica(cluster, "backup", backup)
    healthy(cluster, M, publish(cluster, [upload("later")]).version)
    cluster.wipe(A, second, dead)
    on_replica(cluster, "restore", backup, "--without", second, "--without", dead)
    cluster.start(A, second, wait=False)
    eventually(lambda: not cluster.keel("vouch", A, second, code=None).returncode, 120)

    eventually(lambda: all(status(cluster, it).get("shortfall") for it in (A, second)), 120)

    def replaced():
        result = admin(cluster, "replace-replica", dead, "--timeout", "120", code=None)
        assert not result.returncode or "all their data" in result.stderr
        return not result.returncode

    eventually(replaced, 120)


def test_the_restored_replica_is_replaced_although_its_restore_lost_a_file(make_cluster, backup):
    cluster = make_cluster(authorities=3, mirrors=1)
    _, *others = names = cluster.names("authority")
    on_replica(cluster, "backup", backup)
    healthy(cluster, M, publish(cluster, [upload("later")]).version)
    cluster.wipe(*names)
    on_replica(cluster, "restore", backup, *(f"--without={it}" for it in others))
    cluster.start(*names, wait=False)
    eventually(lambda: all(status(cluster, it).get("shortfall") for it in names), 120)
    cluster.kill(A)
    admin(cluster, "replace-replica", A, "--timeout", "120")


def test_a_file_that_is_back_and_then_missing_again_bars_a_replacement(make_cluster, backup):
    """That loss is one of bad disks, which the replica to be replaced might make good."""
    cluster, later = make_cluster(authorities=3, mirrors=1), upload("later")
    _, second, dead = names = cluster.names("authority")
    on_replica(cluster, "backup", backup)
    healthy(cluster, M, publish(cluster, [later]).version)
    cluster.wipe(*names)
    on_replica(cluster, "restore", backup, "--without", second, "--without", dead)
    cluster.start(*names, wait=False)
    eventually(lambda: status(cluster, A).get("shortfall", {}).get("unrestored"), 120)
    publish(cluster, [later])
    for name in names:
        healthy(cluster, name)

    def is_marked():
        with closing(Catalog(cluster.data(A) / "catalog")) as catalog:
            return is_lost(catalog.view(), later.entry.digest)

    eventually(lambda: not is_marked())
    cluster.kill(*names)
    cluster.wipe(M)
    for name in (A, second):
        with stored(cluster, name) as store:
            store.erase([later.entry.digest])
    cluster.start(A, second, wait=False)
    eventually(lambda: all(status(cluster, it).get("shortfall") for it in (A, second)), 120)
    assert "all their data" in admin(cluster, "replace-replica", dead, code=1).stderr


def flip_a_name(backup):
    data = bytearray((path := backup / "catalog/current/data.mdb").read_bytes())
    data[data.index(BAD.entry.filename.encode())] ^= 1
    path.write_bytes(data)


def test_a_mirrors_catalog_stands_in_for_a_backups_damaged_one(make_cluster, backup):
    cluster = make_cluster(mirrors=1)
    healthy(cluster, M, publish(cluster, [GOOD, BAD]).version)
    on_replica(cluster, "backup", backup)
    flip_a_name(backup)
    cluster.wipe(A)
    assert "is damaged" in on_replica(cluster, "restore", backup, "--without", M, code=1).stderr
    said = on_replica(cluster, "restore", backup).stderr
    assert "is damaged" in said
    with stored(cluster, A) as store:
        assert not store.missing([GOOD.entry.digest, BAD.entry.digest])


def test_an_older_catalog_does_not_stand_in_for_a_damaged_one(make_cluster, backup):
    cluster = make_cluster(mirrors=1)
    healthy(cluster, M, publish(cluster, [GOOD, BAD]).version)
    cluster.stop(M)
    publish(cluster, [upload("unseen")])
    on_replica(cluster, "backup", backup)
    flip_a_name(backup)
    cluster.wipe(A)
    cluster.start(M, wait=False)
    eventually(lambda: status(cluster, M).get("version"))
    assert "or a later one" in on_replica(cluster, "restore", backup, code=1).stderr


@pytest.mark.parametrize("parted_by", ["a restore", "an old disk"])
def test_a_catalog_of_another_history_does_not_stand_in(make_cluster, backup, tmp_path, parted_by):
    cluster = make_cluster(mirrors=1)
    publish(cluster, [GOOD, BAD])
    on_replica(cluster, "backup", older := tmp_path / "older")
    cluster.kill(A, M)
    put_back = copy_disk(cluster, A)
    cluster.start(A)
    version = cluster.revoke("pkg:pypi/good@1.0")["version"]
    on_replica(cluster, "backup", backup)
    flip_a_name(backup)
    cluster.cut_power(A)
    if parted_by == "a restore":
        cluster.wipe(A)
        on_replica(cluster, "restore", older, "--without", M)
    else:
        put_back()
    cluster.up()
    while publish(cluster, [upload(f"p{status(cluster, A)['version']}")]).version <= version:
        pass
    healthy(cluster, M, status(cluster, A)["version"])
    cluster.wipe(A)
    assert "revocations could be lost" in on_replica(cluster, "restore", backup, code=1).stderr


def test_a_catalog_that_was_restored_from_a_backup_stands_in_for_it(make_cluster, backup):
    cluster = make_cluster(mirrors=1)
    publish(cluster, [GOOD, BAD])
    revoke_bad(cluster)
    on_replica(cluster, "backup", backup)
    cluster.wipe(A, M)
    on_replica(cluster, "restore", backup, "--without", M)
    cluster.up()
    healthy(cluster, M, status(cluster, A)["version"])
    flip_a_name(backup)
    cluster.wipe(A)
    assert "is used instead" in on_replica(cluster, "restore", backup).stderr
    cluster.start(A)
    assert [blob(cluster, A, it)[0] for it in (GOOD, BAD)] == [200, 410]


def test_a_backup_may_have_a_volume_to_itself(make_cluster, backup):
    (backup / "lost+found").mkdir(parents=True)
    (backup / "notes").touch()
    cluster = make_cluster(mirrors=1)
    assert "nor empty" in on_replica(cluster, "backup", backup, code=1).stderr
    (backup / "notes").unlink()
    on_replica(cluster, "backup", backup)


def test_resend_says_how_a_restored_replica_learns_of_a_new_admin_token(make_cluster, backup):
    cluster = make_cluster(mirrors=1)
    on_replica(cluster, "backup", backup)
    first_text = (node_file := cluster.deployment.node_file(A)).read_text()
    token(cluster, "withdraw", "admin", "--yes")
    cluster.wipe(A, M)
    new_text = node_file.read_text()
    node_file.write_text(first_text)
    on_replica(cluster, "restore", backup, "--without", M)
    cluster.start(A, wait=False)
    assert "node.toml" in admin(cluster, "resend", "--timeout", "120", code=1).stderr
    cluster.stop(A)
    node_file.write_text(new_text)
    cluster.start(A, M)
    admin(cluster, "resend")


@pytest.mark.parametrize("source", ["folder", "registry"])
def test_an_import_brings_back_the_files_that_a_restore_lost(
    make_cluster, backup, tmp_path, source
):
    cluster = make_cluster(mirrors=1)
    with running_upstream(tmp_path / "old") as old:

        def add(*versions):
            for version in versions:
                npm_tarball(tmp_path / "packages", "lib", version)
                old.add_npm("lib", version)

        def imported():
            (names := tmp_path / "names").write_text("lib")
            where = tmp_path / "packages" if source == "folder" else f"npm={old.url}/npm"
            report = cluster.keel("import", "--json", where, "--names", names).json
            return report["imported"], report["present"]

        add("1.0.0")
        assert imported() == (1, 0)
        on_replica(cluster, "backup", backup)
        add("1.1.0", "1.2.0", "1.3.0")
        assert imported() == (3, 1)
        cluster.keel("hold", "pkg:npm/lib@1.2.0", "--reason", "for a test", "--yes")
        cluster.revoke("pkg:npm/lib@1.3.0")
        healthy(cluster, M, status(cluster, A)["version"])
        cluster.wipe(A)
        on_replica(cluster, "restore", backup)
        cluster.up()
        healthy(cluster, M, status(cluster, A)["version"])
        assert imported() == (2, 2)
        assert imported() == (0, 4)
    cluster.keel("fetch", "pkg:npm/lib@1.1.0", "--to", "out")
    cluster.keel("fetch", "pkg:npm/lib@1.2.0", "--to", "out", code=3)


def test_an_import_goes_on_past_files_that_its_token_may_not_publish(
    make_cluster, backup, tmp_path
):
    cluster, folder, config = make_cluster(mirrors=1), tmp_path / "packages", tmp_path / "ours.toml"
    token(cluster, "issue", "ours", "--scope=publish", "--prefix=pypi/ours-", "--out", config)
    on_replica(cluster, "backup", backup)
    healthy(cluster, M, cluster.publish(wheel(folder, "theirs"))["version"])
    eventually(lambda: status(cluster, A).get("whole"))
    wheel(folder, "ours-first")
    report = cluster.keel("import", "--json", folder, config=config).json
    assert (report["imported"], report["present"]) == (1, 1)

    healthy(cluster, M, status(cluster, A)["version"])
    cluster.wipe(A)
    on_replica(cluster, "restore", backup)
    cluster.up()
    healthy(cluster, M, status(cluster, A)["version"])
    report = cluster.keel("import", "--json", folder, config=config, code=1).json
    assert report["imported"] == 1
    assert ["may not publish" in it for it in report["problems"]] == [True]


@pytest.mark.parametrize("where", ["in the folder", "elsewhere"])
def test_a_token_withdrawn_without_the_folder_stays_so_after_a_restore(
    make_cluster, backup, tmp_path, where
):
    def names():
        return [it["name"] for it in token(cluster, "list", "--json").json["tokens"]]

    cluster, config = make_cluster(mirrors=1), None
    token(cluster, "issue", "leaked", "--scope=publish", "--out", tmp_path / "leaked.toml")
    on_replica(cluster, "backup", backup)
    if where == "elsewhere":
        config = shutil.copy(cluster.deployment.admin_file, tmp_path / "copy.toml")
    (empty := tmp_path / "laptop").mkdir()
    laptop = {"config": config or cluster.deployment.admin_file, "home": "laptop", "cwd": empty}
    cluster.keel("token", "withdraw", "leaked", "--yes", **laptop)
    cluster.wipe(A, M)
    on_replica(cluster, "restore", backup, "--without", M)
    cluster.up()
    assert "leaked" in names()
    if where == "elsewhere":
        assert "leaked" in cluster.keel("admin", "resend", **laptop).stdout
    admin(cluster, "resend")
    assert "leaked" not in names()


def test_a_replaced_replicas_disk_gives_back_what_a_restore_lost(make_cluster, backup):
    cluster, later = make_cluster(authorities=3, mirrors=1), upload("later")
    _, second, away = names = cluster.names("authority")
    on_replica(cluster, "backup", backup)
    version = publish(cluster, [later]).version
    eventually(lambda: status(cluster, away).get("whole", 0) >= version)
    healthy(cluster, M, version)
    cluster.stop(away)
    cluster.wipe(A, second)
    on_replica(cluster, "restore", backup, "--without", second, "--without", away)
    cluster.start(A, second, wait=False)
    eventually(lambda: not cluster.keel("vouch", A, second, code=None).returncode, 120)
    eventually(lambda: all(status(cluster, it).get("shortfall") for it in names[:2]), 120)
    words = "replace-replica", away, "--timeout", "120"
    assert "Keep the old disk" in eventually(lambda: admin(cluster, *words, code=None).stdout, 120)

    cluster.stop(away)
    shutil.rmtree(data := cluster.data(away))
    next(data.parent.glob(f"{data.name}.before-root-*")).rename(data)
    cluster.start(away, wait=False)
    words = "fetch", "pkg:pypi/later@1.0", "--to", "out"
    eventually(lambda: not cluster.keel(*words, code=None).returncode, 120)


def test_what_root_writes_belongs_to_the_replicas_user(make_cluster, backup):
    def owners(folder):
        return {it.lstat().st_uid for it in (folder, *folder.rglob("*"))}

    cluster = make_cluster(mirrors=1)
    publish(cluster, [GOOD])
    user = os.geteuid() or 4321
    os.chown(cluster.data(A), user, -1)
    on_replica(cluster, "backup", backup)
    assert owners(backup) == {user}
    (wrong := backup.with_name("keys")).mkdir()
    (wrong / "catalog").touch()
    on_replica(cluster, "backup", wrong, code=1)
    assert owners(wrong) == {os.geteuid()}
    cluster.stop(A)
    for path in cluster.data(A).rglob("*"):
        os.chown(path, user, -1, follow_symlinks=False)
    on_replica(cluster, "repair")
    assert owners(cluster.data(A)) == {user}


def test_a_backup_counts_no_erased_bytes(make_cluster, backup):
    cluster = make_cluster(mirrors=1)
    publish(cluster, [upload("good", size=30_000), upload("bad", size=50_000)])
    on_replica(cluster, "backup", backup)
    cluster.revoke("pkg:pypi/bad@1.0")
    assert " 30,000 bytes" in on_replica(cluster, "backup", backup).stdout
