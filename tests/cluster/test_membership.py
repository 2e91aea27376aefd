"""After a replica is replaced, nodes whose node.toml still names the old machine."""

import time
from unittest.mock import Mock

import pytest

from keelmirror.authority.replication.links import LEARN_SECONDS
from keelmirror.cluster.operations import operating
from tests.support.authority import healthy, status, warnings
from tests.support.cluster import eventually
from tests.support.operating import admin, token, write_and_install
from tests.support.packages import wheel


def replaced_unannounced(cluster, name):
    files = [cluster.deployment.node_file(each) for each in cluster.names() if each != name]
    texts = {path: path.read_text() for path in files}
    admin(cluster, "replace-replica", name, "--url", cluster.spare_url())
    for path, text in texts.items():
        path.write_text(text)


def test_running_nodes_follow_replicas_that_have_all_moved(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1, workers=2)
    mirror = cluster.pid("mirror-0")
    for name in cluster.names("authority"):
        eventually(lambda: not cluster.status()["warnings"])
        replaced_unannounced(cluster, name)
    write_and_install(cluster)
    assert cluster.pid("mirror-0") == mirror
    cluster.restart("mirror-0")
    write_and_install(cluster)


def test_a_restore_ends_in_a_serving_cluster(make_cluster, tmp_path):
    cluster = make_cluster(authorities=5, mirrors=1)
    first, *others = names = cluster.names("authority")
    config = "--config", cluster.deployment.node_file(first)
    cluster.publish(wheel(tmp_path, "kept"))
    replaced_unannounced(cluster, others[0])
    eventually(
        lambda: not cluster.keel("backup", tmp_path / "backup", *config, code=None).returncode
    )
    cluster.wipe(*names)
    cluster.keel("restore", tmp_path / "backup", *config, *(f"--without={it}" for it in others))
    cluster.start(*names)
    for name in names:
        healthy(cluster, name)
    cluster.keel("fetch", "pkg:pypi/kept@1.0", "--to", "out")


def test_a_replica_that_no_peer_can_tell_names_the_outdated_file(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    stale, new, other = cluster.names("authority")
    text = cluster.deployment.node_file(stale).read_text()
    admin(cluster, "replace-replica", new)
    cluster.kill(other, "mirror-0")
    cluster.wipe(stale)
    cluster.deployment.node_file(stale).write_text(text)
    cluster.start(stale, wait=False)
    eventually(lambda: "is a node.toml out of date?" in warnings(cluster, stale))
    cluster.start(other, "mirror-0")
    healthy(cluster, stale)


def test_an_emptied_replica_finds_peers_that_have_all_been_replaced(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    first, *others = cluster.names("authority")
    text = cluster.deployment.node_file(first).read_text()
    for name in others:
        eventually(lambda: not cluster.status()["warnings"])
        admin(cluster, "replace-replica", name, "--url", cluster.spare_url())
    cluster.wipe(first)
    cluster.deployment.node_file(first).write_text(text)
    cluster.start(first, wait=False)
    healthy(cluster, first)


def restored_onto_first(cluster, folder, lost):
    """Leaves all the replicas stopped."""
    first, *others = cluster.names("authority")
    config = "--config", cluster.deployment.node_file(first)
    cluster.publish(wheel(folder, "kept"))
    eventually(lambda: not cluster.keel("backup", folder / "backup", *config, code=None).returncode)
    cluster.kill(first, *others)
    cluster.wipe(*lost)
    cluster.keel("restore", folder / "backup", *config, *(f"--without={it}" for it in others))


def test_a_restore_goes_on_without_a_machine_that_is_gone(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    *left, gone = names = cluster.names("authority")
    restored_onto_first(cluster, tmp_path, names)
    cluster.start(*left, wait=False)
    advice = f"go on from the restore, run `keel vouch {' '.join(left)}`"
    eventually(lambda: advice in cluster.keel("status", code=None).output)
    cluster.keel("vouch", *left)
    for name in left:
        healthy(cluster, name)
    admin(cluster, "replace-replica", gone, "--url", cluster.spare_url())
    healthy(cluster, gone)
    fetch = "fetch", "pkg:pypi/kept@1.0", "--to", "out"
    eventually(lambda: not cluster.keel(*fetch, code=None).returncode)


def test_empty_replicas_that_are_vouched_for_go_on_from_the_restore(make_cluster, tmp_path):
    """They are a majority even before anyone has vouched for the restored one."""
    cluster = make_cluster(authorities=5, mirrors=1, signers=0)
    restored, *empty, _ = names = cluster.names("authority")
    restored_onto_first(cluster, tmp_path, names)
    cluster.start(restored, *empty, wait=False)
    version = eventually(lambda: status(cluster, restored).get("version"))
    for name in empty:
        eventually(lambda name=name: not cluster.keel("vouch", name, code=None).returncode)
    for name in empty:
        healthy(cluster, name)
        assert status(cluster, name)["version"] >= version
    healthy(cluster, restored)
    fetch = "fetch", "pkg:pypi/kept@1.0", "--to", "out"
    eventually(lambda: not cluster.keel(*fetch, code=None).returncode)


def test_a_restore_that_was_set_aside_hides_no_later_replacement(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    first, second, third = cluster.names("authority")
    restored_onto_first(cluster, tmp_path, [first])
    cluster.start(first, second, wait=False)
    eventually(lambda: f"waiting to hear from {third}" in warnings(cluster, second))
    eventually(lambda: status(cluster, first))
    time.sleep(3 * LEARN_SECONDS)  # for the second to ask the first for the members
    cluster.start(third, wait=False)
    for name in (second, third):
        healthy(cluster, name)
    cluster.wipe(first)
    admin(cluster, "replace-replica", first, "--url", cluster.spare_url())
    healthy(cluster, first)


def test_an_issued_file_and_a_signer_follow_replicas_that_have_all_moved(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1, signers=1, max_age=10)
    token(cluster, "issue", "on-call", "--scope", "revoke", "--out", file := tmp_path / "file.toml")
    for number, name in enumerate(cluster.names("authority")):
        eventually(lambda: not cluster.status()["warnings"], 120)
        if number == 2:  # the file's last address is of no use either
            cluster.stop(name)
            cluster.revoke(f"sha256:{'1' * 64}", "--timeout", "120", config=file)
        replaced_unannounced(cluster, name)
    cluster.revoke(f"sha256:{'2' * 64}", "--timeout", "120", config=file)
    old = cluster.token
    token(cluster, "withdraw", "client", "-y")
    eventually(lambda: cluster.get("signer-0", "/v1/status")[0] == 200, 120)
    eventually(lambda: cluster.get("signer-0", "/v1/status", old)[0] == 401, 120)


def test_an_interrupted_replacement_is_dropped_if_it_would_end_the_majority(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    eventually(lambda: not cluster.status()["warnings"], 120)
    with pytest.raises(KeyboardInterrupt), operating(cluster.folder, None, 60) as operator:
        operator.finish = Mock(side_effect=KeyboardInterrupt)  # once the change is stored
        operator.replace_replica("authority-0")
    cluster.kill("authority-1")
    assert "is dropped" in admin(cluster, "renew-root", "--timeout", "60", code=1).stderr
    write_and_install(cluster)
    admin(cluster, "renew-root", "--timeout", "60")


def test_the_only_replicas_token_can_be_replaced(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    cluster.publish(wheel(tmp_path, "kept"))
    old = cluster.node_config("authority-0").token
    token(cluster, "withdraw", "node:authority-0", "-y")
    cluster.restart("authority-0")
    eventually(lambda: cluster.get("mirror-0", "/v1/status", old)[0] == 401)
    write_and_install(cluster)
    cluster.keel("fetch", "pkg:pypi/kept@1.0", "--to", "out")
