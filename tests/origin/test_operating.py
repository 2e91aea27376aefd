"""Setting stores up, moving a cluster to them, and backups."""

import shutil
import tomllib
from hashlib import sha256
from types import SimpleNamespace

import pytest
import tomli_w

from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.topology import read_stores
from keelmirror.errors import KeelError
from keelmirror.trust import certificates
from tests.support.authority import (
    blob,
    has_bytes,
    healthy,
    leader,
    others,
    publish,
    status,
    stored,
    under_load,
    upload,
    warnings,
)
from tests.support.cluster import KEEL, eventually, run
from tests.support.operating import admin, installing
from tests.support.origin import arrives, buckets_on, lose, offloaded, settled, spoil, stores_file
from tests.support.packages import wheel
from tests.support.seaweed import SeaweedBucket, seaweeds

NAME = "authority-0"
ITEMS = [upload("small"), upload("large", size=2 << 20)]
SECRET = "s3cr3t-of-the-store"


def tables(**changes):
    common = {"bucket": "keel", "access-key": "KEEL", "secret-key": SECRET}
    first, second = (
        {"name": it, "region": it, "url": f"https://{it}.example.com"} | common
        for it in ("eu", "us")
    )
    return [first, second | changes]


@pytest.mark.option("admin set-stores", "admin set-stores --dir")
def test_a_running_cluster_moves_to_stores_and_on_to_another(server, make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, regions=3, mirrors=1, max_age=18)
    publish(cluster, ITEMS)
    buckets = buckets_on([server] * 3)
    with installing(cluster):
        check = under_load(
            cluster, lambda: admin(cluster, "set-stores", stores_file(tmp_path, buckets[:2]))
        )
    offloaded(cluster, ITEMS)
    for name in cluster.names("authority"):
        check(name)

    strangers = stores_file(tmp_path, buckets_on([server] * 2))
    assert "keep one of them" in admin(cluster, "set-stores", strangers, code=1).stderr
    admin(cluster, "set-stores", stores_file(tmp_path, buckets[1:]))
    for item in ITEMS:
        arrives(buckets[2], item)
    admin(cluster, "renew-root")
    assert [it.name for it in cluster.node_config(NAME).stores] == ["region-1", "region-2"]


def test_the_last_store_with_the_files_stays_until_another_has_them(server, cluster_with, tmp_path):
    def set_stores(*buckets, code=0):
        return admin(cluster, "set-stores", stores_file(tmp_path, buckets), code=code)

    first, second, third, fourth = buckets_on([server] * 4)
    cluster = cluster_with([first, second])
    publish(cluster, ITEMS)
    offloaded(cluster, ITEMS)
    path = stores_file(tmp_path, [second, third])
    stores = tomllib.loads(path.read_text())
    stores["store"][1]["secret-key"] = "wrong"
    path.write_text(tomli_w.dumps(stores))
    admin(cluster, "set-stores", path)
    assert "has every file yet" in set_stores(third, fourth, code=1).stderr
    set_stores(second, third)
    eventually(lambda: set_stores(third, fourth, code=None).returncode == 0, 180)
    assert all(third.read(item.entry.digest) == item.content for item in ITEMS)


@pytest.mark.parametrize("had_stores", [False, True])
def test_an_older_folder_drops_no_stores_that_it_never_knew(
    server, make_cluster, tmp_path, had_stores
):
    def set_stores(*buckets, code=0):
        return admin(cluster, "set-stores", stores_file(tmp_path, buckets), code=code)

    first, second, third, fourth, fifth = buckets_on([server] * 5)
    cluster = make_cluster(mirrors=1, max_age=18)
    older = (record := cluster.folder / "deployment.json").read_bytes()
    if had_stores:
        set_stores(first, second)
        older = record.read_bytes()
        settled(cluster)
        set_stores(second, third)
        settled(cluster)
    set_stores(third, fourth)
    publish(cluster, ITEMS)
    offloaded(cluster, ITEMS)
    settled(cluster)
    record.write_bytes(older)
    (cluster.folder / "new-stores.json").unlink(missing_ok=True)
    assert "region-2, region-3" in set_stores(first, second, code=1).stderr
    set_stores(fourth, fifth)
    for item in ITEMS:
        arrives(fifth, item)


@pytest.mark.parametrize("is_local", [False, True])
def test_an_older_folder_drops_no_stores_while_the_replicas_are_down(
    server, make_cluster, tmp_path, is_local
):
    buckets = buckets_on([server] * 4)
    cluster = make_cluster(mirrors=1)
    older = shutil.copytree(
        cluster.folder, tmp_path / "older", ignore=shutil.ignore_patterns("data", "cluster.json")
    )
    admin(cluster, "set-stores", stores_file(tmp_path, buckets[:2]))
    cluster.down()
    path = stores_file(tmp_path, buckets[2:])
    if is_local:
        shutil.copy(older / "deployment.json", cluster.folder)
        for words in (("admin", "set-stores"), ("up", "--stores")):
            said = cluster.keel(*words, path, "--dir", cluster.folder, code=1)
            assert "region-0, region-1" in said.stderr
    else:
        said = cluster.keel("admin", "set-stores", path, "--dir", older, code=1)
        assert "no majority" in said.stderr
        assert not Deployment(older).node_config(NAME).stores


def test_a_first_store_that_has_missed_files_does_not_stay_alone(server, cluster_with, tmp_path):
    first, second, third, fourth = buckets_on([server] * 4)
    shut = SimpleNamespace(table=first.table | {"secret-key": "wrong"})
    cluster = cluster_with([shut, second, third])
    publish(cluster, ITEMS)
    offloaded(cluster, ITEMS)
    refused = admin(cluster, "set-stores", stores_file(tmp_path, [first, fourth]), code=1)
    assert "has every file yet" in refused.stderr
    admin(cluster, "set-stores", stores_file(tmp_path, [second, third]))


def test_a_replica_that_does_not_know_of_the_stores_yet_gets_every_file(server, cluster_with):
    cluster = cluster_with(buckets_on([server] * 2), 3)
    version = publish(cluster, ITEMS).version
    offloaded(cluster, ITEMS)
    cluster.kill(NAME)
    cluster.configure(NAME, stores=())
    cluster.start(NAME)
    healthy(cluster, NAME, version)
    assert all(has_bytes(cluster, NAME, item) for item in ITEMS)


def test_the_last_sound_copy_is_not_given_up_for_bad_ones(server, cluster_with):
    buckets = buckets_on([server] * 2)
    cluster = cluster_with(buckets, 3)
    version = publish(cluster, ITEMS).version
    offloaded(cluster, ITEMS)
    follower = others(cluster, leader(cluster))[0]
    stores = cluster.node_config(follower).stores
    cluster.configure(follower, stores=())
    cluster.restart(follower)
    healthy(cluster, follower, version)
    for bucket in buckets:
        for item in ITEMS:
            spoil(bucket, item)
    cluster.configure(follower, stores=stores)
    cluster.restart(follower)
    for bucket in buckets:
        for item in ITEMS:
            arrives(bucket, item)


def test_a_backup_has_the_stores_files_and_refills_them(server, cluster_with, tmp_path):
    buckets = buckets_on([server] * 2)
    cluster = cluster_with(buckets)
    publish(cluster, ITEMS)
    offloaded(cluster, ITEMS)
    config = "--config", cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", *config)
    cluster.wipe(NAME)
    for bucket in buckets:
        for key in bucket.keys().values():
            bucket.call("delete_object", Key=key)
    cluster.keel("restore", tmp_path / "backup", *config)
    cluster.start(NAME)
    for bucket in buckets:
        for item in ITEMS:
            arrives(bucket, item)
    offloaded(cluster, ITEMS)


NEVER_LEADING = """if True:
    import runpy, sys
    from keelmirror.authority.main import Authority
    del sys.argv[: sys.argv.index("keelmirror")]
    Authority._leads = lambda self: False
    runpy.run_module("keelmirror", run_name="__main__")
"""


@pytest.mark.parametrize("leads", [True, False])
def test_a_restore_copies_only_the_files_that_two_stores_do_not_have(
    server, cluster_with, tmp_path, leads
):
    near, far = buckets = buckets_on([server] * 2)
    cluster = cluster_with(buckets)
    kinds = "stored", "lost", "spoilt", "afar"
    items = {it: [upload(f"{it}{size}", size=size) for size in (100, 2 << 20)] for it in kinds}
    publish(cluster, every := [item for kind in kinds for item in items[kind]])
    offloaded(cluster, every)
    config = "--config", cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", *config)
    cluster.wipe(NAME)
    for lost, spoilt in zip(items["lost"], items["spoilt"], strict=True):
        lose(far, lost), spoil(near, spoilt), spoil(far, spoilt)
    for item in items["afar"]:
        spoil(far, item)

    cluster.keel("restore", tmp_path / "backup", *config)

    copied = [it for it in every if has_bytes(cluster, NAME, it)]
    assert copied == items["lost"] + items["spoilt"] + items["afar"]
    if not leads:  # as when it looks at its files before the election is over
        cluster.prefixes[NAME], every = (KEEL[0], "-c", NEVER_LEADING), items["afar"]
    cluster.start(NAME)
    for item in every:
        arrives(far, item)
        assert blob(cluster, NAME, item) == (200, item.content)


def test_a_mirrors_catalog_and_one_store_are_enough_without_a_backup(
    server, cluster_with, tmp_path
):
    near, far = buckets_on([server] * 2)
    cluster = cluster_with([near, far])
    file = wheel(tmp_path, "demo")
    version = cluster.publish(file)["version"]
    eventually(lambda: status(cluster, "mirror-0")["version"] >= version)
    cluster.wipe(NAME)
    for key in near.keys().values():
        near.call("delete_object", Key=key)
    cluster.keel("repair", "--config", cluster.deployment.node_file(NAME))
    cluster.start(NAME)
    settled(cluster, version)
    cluster.keel("fetch", "pkg:pypi/demo@1.0", "--to", "out")
    assert (cluster.base / "out" / file.name).read_bytes() == file.read_bytes()


def test_wrong_keys_are_reported_lose_nothing_and_are_never_shown(server, make_cluster, tmp_path):
    buckets = [SeaweedBucket(server, region) for region in ("eu", "us")]
    wrong = stores_file(tmp_path, buckets, **{"secret-key": SECRET})
    cluster = make_cluster(authorities=3, regions=3, mirrors=1, max_age=18, stores=wrong)
    version = publish(cluster, ITEMS).version
    eventually(lambda: status(cluster, NAME).get("whole", 0) >= version)
    eventually(lambda: "403 SignatureDoesNotMatch" in warnings(cluster, NAME))
    assert all(blob(cluster, NAME, item) == (200, item.content) for item in ITEMS)
    shown = cluster.keel("status").output + cluster.keel("status", "--json").output
    shown += cluster.get(NAME, "/metrics")[1].decode()
    shown += cluster.keel(
        "up", "--dir", cluster.folder, "--stores", stores_file(tmp_path, buckets)
    ).output
    offloaded(cluster, ITEMS)
    keys = [it.encode() for it in (SECRET, server.access_key, server.secret_key)]
    assert not any(key in shown.encode() for key in keys)
    cluster.down()
    files = (path for path in cluster.folder.rglob("*") if path.is_file())
    knowing = {path for path in files if any(key in path.read_bytes() for key in keys)}
    replicas = map(cluster.deployment.node_file, cluster.names("authority"))
    assert knowing == {cluster.folder / "deployment.json", *replicas}
    assert all(path.stat().st_mode & 0o077 == 0 for path in knowing)


def test_a_stores_certificate_is_checked(make_cluster, tmp_path):
    ca = certificates.new_ca()
    (pem := tmp_path / "tls.pem").write_bytes(certificates.issue(ca, "store", "127.0.0.1"))
    (trusted := tmp_path / "ca.pem").write_text(certificates.public_part(ca))
    with seaweeds(tmp_path, 1, pem) as (server,):
        buckets = buckets_on([server] * 2)
        stores = stores_file(tmp_path, buckets, url=server.tls_url)
        cluster = make_cluster(mirrors=1, stores=stores)
        eventually(lambda: "CERTIFICATE_VERIFY_FAILED" in warnings(cluster, NAME))
        stores_file(tmp_path, buckets, url=server.tls_url, **{"ca-file": str(trusted)})
        cluster.up()
        publish(cluster, ITEMS)
        offloaded(cluster, ITEMS)
        assert all(blob(cluster, NAME, item) == (200, item.content) for item in ITEMS)


@pytest.mark.parametrize(
    "with_stores",
    [pytest.param(False, marks=pytest.mark.option("admin set-stores --replicas-down")), True],
)
def test_deploy_gives_stores_to_replicas_or_says_what_a_region_would_cost(tmp_path, with_stores):
    nodes = [
        {"role": role, "name": role, "url": f"https://127.0.0.1:{port}", "region": region}
        for role, port, region in (("authority", 9, "eu"), ("mirror", 10, "us"))
    ]
    topology = tmp_path / "topology.toml"
    topology.write_text(tomli_w.dumps({"node": nodes, "store": tables() * with_stores}))
    where = "--dir", tmp_path / "prod", "--offline", tmp_path / "vault"
    said = run([*KEEL, "deploy", topology, *where])
    assert ("a majority of the replicas is in eu" in said.stderr) != with_stores
    if not with_stores:
        (path := tmp_path / "stores.toml").write_text(tomli_w.dumps({"store": tables()}))
        said = run([*KEEL, "admin", "set-stores", path, *where[:2], "--replicas-down"])
        assert "Copy node.toml to authority" in said.stdout
    for role, expected in (("authority", tables()), ("mirror", None)):
        config = tomllib.loads((tmp_path / "prod/nodes" / role / "node.toml").read_text())
        assert config.get("stores") == expected


@pytest.mark.parametrize(
    ("changes", "problem"),
    [
        ({"region": " EU"}, "at least two regions"),
        ({"name": "EU"}, "the same name"),
        ({"url": "HTTPS://eu.example.com/"}, "the same bucket"),
        ({"url": "http://us.example.com"}, "must use https"),
        ({"url": f"https://KEEL:{SECRET}@us.example.com"}, "url must be"),
        ({"access-key": ""}, "access-key is empty"),
        ({"ca-file": "ca.pem"}, "absolute path"),
        ({"secret": SECRET}, "unknown field `secret`"),
    ],
)
def test_stores_that_could_not_work_are_refused(tmp_path, changes, problem):
    (path := tmp_path / "stores.toml").write_text(tomli_w.dumps({"store": tables(**changes)}))
    with pytest.raises(KeelError, match=problem) as refused:
        read_stores(path)
    assert SECRET not in str(refused.value)


def test_a_second_import_uploads_nothing_while_a_store_is_down(servers, cluster_with, tmp_path):
    cluster = cluster_with(buckets_on(servers))
    content = wheel(folder := tmp_path / "packages", "lib").read_bytes()
    cluster.keel("import", folder)
    settled(cluster, status(cluster, NAME)["version"])

    def is_offloaded():
        with stored(cluster, NAME) as store:
            return store.missing([sha256(content).digest()])

    eventually(is_offloaded, 180)
    healthy(cluster, "mirror-0", status(cluster, NAME)["version"])
    servers[1].kill()
    report = cluster.keel("import", "--json", folder).json
    assert (report["imported"], report["present"]) == (0, 1)
