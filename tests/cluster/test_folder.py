"""The operator's folder records a change whole, and overwrites nothing that is later."""

import json
import shutil

import pytest
from msgspec.structs import replace

from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.operations import operating
from keelmirror.cluster.resending import dated, due
from keelmirror.config import CLUSTER_SETTINGS, IntakeConfig
from keelmirror.wire.incidents import WHOAMI
from keelmirror.wire.writes import Set
from tests.incident.test_webhook import receiving
from tests.support.cluster import eventually, listens
from tests.support.operating import admin, token, write_and_install


def works(cluster, secret):
    return cluster.get("authority-0", WHOAMI, secret)[0] == 200


def names_listed(cluster):
    return [line.split()[0] for line in token(cluster, "list").stdout.splitlines()]


@pytest.mark.parametrize("name", ["admin", "client"])
def test_up_and_resume_finish_an_interrupted_withdrawal(make_cluster, name):
    cluster = make_cluster(mirrors=1)
    old = cluster.deployment.record.tokens[name]
    cluster.down()
    assert "resume" in token(cluster, "withdraw", name, "-y", "--timeout", "1", code=1).stderr
    cluster.up()
    admin(cluster, "resume")
    assert not works(cluster, old) and names_listed(cluster).count(name) == 1
    write_and_install(cluster)


def test_a_token_is_listed_until_its_withdrawal_is_saved(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    token(cluster, "issue", "leaked", "--out", tmp_path / "leaked.toml")
    cluster.stop("authority-0")
    token(cluster, "withdraw", "leaked", "-y", "--timeout", "1", code=1)
    assert "leaked" in names_listed(cluster) and "resume" in token(cluster, "list").stderr


@pytest.mark.parametrize("change", ["stores", "intake"])
def test_a_change_that_began_earlier_keeps_a_withdrawal(make_cluster, change):
    cluster = make_cluster(mirrors=1, upstream="npm=http://127.0.0.1:9")
    old, waiting = cluster.token, Deployment(cluster.folder)
    token(cluster, "withdraw", "client", "-y")
    if change == "stores":
        waiting.set_stores(())
    else:
        waiting.set_intake("intake-0", replace(waiting.topology.intake, reserved=("npm/@acme/",)))
    assert cluster.token != old and cluster.client_config.token == cluster.token
    assert names_listed(cluster).count("client") == 1
    admin(cluster, "resend")
    assert not works(cluster, old)


def test_resend_from_an_older_folder_keeps_later_settings(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=3)
    admin(cluster, "second-person", "1")
    admin(cluster, "second-person", "1000")
    admin(cluster, "remove-mirror", "mirror-2")
    older = shutil.copy(record := cluster.folder / "deployment.json", tmp_path)
    stolen = cluster.url("mirror-1")
    admin(cluster, "second-person", "1")  # a value that the older folder has sent too
    admin(cluster, "remove-mirror", "mirror-1")
    assert "every setting" in admin(cluster, "resend").stdout
    newer = record.read_bytes()
    shutil.copy(older, record)
    said = admin(cluster, "resend", code=None)
    record.write_bytes(newer)
    assert stolen.encode() not in cluster.get("authority-0", "/v1/mirrors")[1]
    assert said.returncode == 1 and "second-person, mirrors" in said.stderr


def test_a_change_from_an_older_folder_keeps_later_mirrors(make_cluster):
    cluster = make_cluster(mirrors=3)
    older = (record := cluster.folder / "deployment.json").read_bytes()
    admin(cluster, "remove-mirror", "mirror-2")
    admin(cluster, "add-mirror", "later")
    url = cluster.url("later")
    cluster.stop("later")
    record.write_bytes(older)

    def listed():
        return [it["name"] for it in cluster.status()["nodes"] if it["role"] == "mirror"]

    assert "named later" in admin(cluster, "add-mirror", "later", code=1).stderr
    assert f"later at {url}" in admin(cluster, "add-mirror", "twin", "--url", url, code=1).stderr
    admin(cluster, "add-mirror", "added")
    assert listed() == ["mirror-0", "mirror-1", "later", "added"]
    admin(cluster, "remove-mirror", "mirror-1")
    admin(cluster, "resend")
    assert listed() == ["mirror-0", "later", "added"]


def test_a_change_from_an_older_folder_keeps_later_webhooks(make_cluster):
    cluster = make_cluster(mirrors=1)
    record = cluster.folder / "deployment.json"

    def webhook(*words, code=0):
        return cluster.keel("webhook", *words, "--dir", cluster.folder, code=code)

    with receiving() as leaked, receiving() as later, receiving() as added:
        webhook("add", "leaked", leaked.url)
        older = record.read_bytes()
        webhook("remove", "leaked")
        webhook("add", "later", later.url)
        record.write_bytes(older)
        assert "named later" in webhook("add", "later", added.url, code=1).stderr
        webhook("add", "added", added.url)
        assert webhook("list").stdout.split()[2::2] == ["later", "added"]
        cluster.revoke("sha256:" + "5" * 64)
        eventually(lambda: all("5" * 64 in str(it.accepted) for it in (later, added)))
        assert "5" * 64 not in str(leaked.accepted)

        admin(cluster, "rotate-key", "authority-0")  # which the older copy would seal for
        record.write_bytes(older)
        assert "newest copy" in webhook("add", "other", added.url, code=1).stderr


def test_only_a_later_date_overwrites_another_value():
    op = Set(CLUSTER_SETTINGS, "limit", b"1")
    first = dated([op], [])
    second = dated([replace(op, value=b"2")], first)

    def saved(ops):
        return {it.name: it.value for it in ops}

    assert due(second, saved(first)) == due(second, saved([op])) == (second, [])
    assert due(first, saved(second)) == ([], ["limit"])
    assert due([op], {"limit": b"2"}) == ([], ["limit"])  # both from 0.3.0
    assert due([op], {}) == due([op], saved([op])) == ([op], [])


def test_resume_also_writes_files_and_starts_and_stops_nodes(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=2)

    def interrupted(change):
        def after_saving(ops, send):
            send(ops)
            raise KeyboardInterrupt

        with pytest.raises(KeyboardInterrupt), operating(cluster.folder, None, 60) as operator:
            operator._send = lambda ops, send=operator._send: after_saving(ops, send)
            change(operator)
        admin(cluster, "resume")

    port = cluster.deployment.topology.node("mirror-1").port
    interrupted(lambda it: it.remove_node("mirror-1", "mirror"))
    assert not listens(port)
    eventually(lambda: not cluster.status()["warnings"])
    old = cluster.pid("authority-2")
    interrupted(lambda it: it.replace_replica("authority-2"))
    assert cluster.pid("authority-2") != old
    eventually(lambda: not cluster.status()["warnings"])

    cluster.pause(*cluster.names("authority"))
    token(cluster, "issue", "ci", "--out", tmp_path / "ci.toml", "--timeout", "1", code=1)
    cluster.resume(*cluster.names("authority"))
    admin(cluster, "resume")
    cluster.keel("status", config=tmp_path / "ci.toml")


def test_up_leaves_a_restored_replica_running_for_resend(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    config = "--config", cluster.deployment.node_file("authority-0")
    write_and_install(cluster)
    cluster.keel("backup", tmp_path / "backup", *config)
    admin(cluster, "rotate-key", "authority-0")
    cluster.wipe(*cluster.names())
    cluster.keel("restore", tmp_path / "backup", *config, "--without", "mirror-0")
    assert "resend" in cluster.keel("up", "--dir", cluster.folder, "--timeout", "2", code=1).stderr
    admin(cluster, "resend", "--timeout", "120")
    cluster.up()
    write_and_install(cluster)


def test_a_change_keeps_the_files_upstreams_unless_it_is_of_intake(make_cluster):
    cluster = make_cluster(mirrors=1, upstream="npm=http://127.0.0.1:9")
    cluster.client_file.write_text(cluster.client_file.read_text().replace('"npm"', '"npm", "go"'))
    token(cluster, "withdraw", "client", "-y")
    assert cluster.client_config.upstreams == ("npm", "go")
    assert json.loads((cluster.folder / "cluster.json").read_text())["token"] == cluster.token
    cluster.deployment.set_intake("intake-0", IntakeConfig({"pypi": "http://127.0.0.1:9"}))
    assert cluster.client_config.upstreams == ("pypi",)


def test_a_replica_that_has_been_shut_out_counts_for_no_majority(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    eventually(lambda: not cluster.status()["warnings"])
    first, second = set(cluster.names("authority")) - {cluster.leader()}
    (cluster.folder / "cluster.json").unlink()  # as in a deployment, the old machine runs on
    shutil.copytree(keys := cluster.deployment.node_folder(first) / "keys", keys.with_name("old"))
    cluster.stop(first)
    cluster.configure(first, keys="old")
    cluster.start(first)
    eventually(lambda: not cluster.status()["warnings"])
    admin(cluster, "replace-replica", first)
    assert "must be serving" in admin(cluster, "replace-replica", second, code=1).stderr


def test_a_later_restriction_needs_no_later_folder():
    def saved(value, earlier):
        return dated([Set(CLUSTER_SETTINGS, "restricted", value)], earlier)

    sent = saved(b'{"npm/a": []}', [])
    theirs = {it.name: it.value for it in saved(b'{"npm/b": []}', sent)}
    assert due(sent, theirs) == ([], [])
