"""A restored copy beside the cluster that it was made of."""

import json

import pytest
from msgspec.structs import replace

from tests.support.authority import publish, revoke, upload, warnings, write
from tests.support.cluster import eventually
from tests.support.operating import admin
from tests.support.origin import arrives, buckets_on, leaves, settled

NAME = "authority-0"


def test_a_copy_may_not_share_the_stores_of_a_running_cluster(server, cluster_with, tmp_path):
    cluster = cluster_with(buckets_on([server] * 2))
    publish(cluster, [upload("kept")])
    config, file = cluster.node_config(NAME), cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", "--config", file)
    original, url = file.read_text(), cluster.spare_url()
    peer = replace(config.authorities[0], url=url)
    restore = "restore", tmp_path / "backup", "--config", file, "--without", "mirror-0"
    try:
        cluster.configure(NAME, dir=str(tmp_path / "trial"), url=url, authorities=(peer,))
        assert "would erase its files" in cluster.keel(*restore, code=1).stderr
        cluster.configure(NAME, stores=())
        cluster.keel(*restore)
    finally:
        file.write_text(original)


@pytest.mark.option("restore --take-over-stores")
@pytest.mark.parametrize("backup_knows", ["the buckets", "other buckets", "nothing", "nonsense"])
def test_a_copy_takes_the_stores_of_a_silent_cluster_only_when_told(
    server, cluster_with, tmp_path, backup_knows
):
    cluster = cluster_with(buckets := buckets_on([server] * 2))
    publish(cluster, [kept := upload("kept")])
    for bucket in buckets:
        arrives(bucket, kept)
    config, file = cluster.node_config(NAME), cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", "--config", file)
    if backup_knows == "other buckets":
        origin = tmp_path / "backup/origin.json"
        origin.write_text(json.dumps(json.loads(origin.read_text()) | {"buckets": ["earlier"]}))
    elif backup_knows == "nothing":
        (tmp_path / "backup/origin.json").unlink()
    elif backup_knows == "nonsense":
        (tmp_path / "backup/origin.json").write_text("{")
    cluster.kill(NAME)
    original, url = file.read_text(), cluster.spare_url()
    peer = replace(config.authorities[0], url=url)
    restore = "restore", tmp_path / "backup", "--config", file, "--without", "mirror-0"
    try:
        cluster.configure(NAME, dir=str(tmp_path / "trial"), url=url, authorities=(peer,))
        assert "would erase its files" in cluster.keel(*restore, code=1).stderr
        cluster.keel(*restore, "--take-over-stores")
    finally:
        file.write_text(original)


def test_nor_may_a_repair_with_a_backup(server, cluster_with, tmp_path):
    cluster = cluster_with(buckets_on([server] * 2))
    publish(cluster, [upload("kept")])
    config, file = cluster.node_config(NAME), cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", "--config", file)
    original, url = file.read_text(), cluster.spare_url()
    peer = replace(config.authorities[0], url=url)
    repair = "repair", "--backup", tmp_path / "backup", "--config", file, "--without", "mirror-0"
    try:
        cluster.configure(NAME, dir=str(tmp_path / "trial"), url=url, authorities=(peer,))
        assert "would erase its files" in cluster.keel(*repair, code=1).stderr
    finally:
        file.write_text(original)


@pytest.mark.option("admin take-over-stores", "admin take-over-stores --dir")
@pytest.mark.parametrize("command", [["restore"], ["repair", "--backup"]])
def test_a_new_cluster_erases_nothing_in_the_stores_until_it_is_told_to(
    server, cluster_with, tmp_path, command
):
    cluster = cluster_with(buckets := buckets_on([server] * 2))
    settled(cluster, publish(cluster, [tried := upload("tried")]).version)
    replica = "--config", cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", *replica)
    cluster.wipe(NAME)
    assert "take-over-stores" in cluster.keel(*command, tmp_path / "backup", *replica).stdout
    cluster.start(NAME)
    admin(cluster, "resend")
    write(cluster, revoke("pkg:pypi/tried@1.0"))
    eventually(lambda: "take-over-stores" in warnings(cluster, NAME))
    assert [it.read(tried.entry.digest) for it in buckets] == [tried.content] * 2
    admin(cluster, "take-over-stores")
    for bucket in buckets:
        leaves(bucket, tried.entry.digest)
    settled(cluster)
