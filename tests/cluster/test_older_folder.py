"""A copy of the operator's folder from before later changes undoes none of them."""

import tomllib

import pytest

from keelmirror.cluster.operations import operating
from keelmirror.webhooks.settings import Webhook
from tests.incident.test_webhook import receiving
from tests.support.cluster import eventually
from tests.support.operating import admin, token


def ends(cluster, file):
    live = tomllib.loads(file)["token"]
    eventually(lambda: cluster.get("authority-0", "/v1/whoami", live)[0] == 401)


def test_it_withdraws_a_token_of_that_name_that_it_never_knew(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    token(cluster, "issue", "ci", "--scope", "revoke", "--out", tmp_path / "first.toml")
    older = (record := cluster.folder / "deployment.json").read_bytes()
    token(cluster, "withdraw", "ci")
    token(cluster, "issue", "ci", "--scope", "revoke", "--out", second := tmp_path / "second.toml")
    record.write_bytes(older)
    token(cluster, "withdraw", "ci")
    ends(cluster, second.read_text())


def test_its_interrupted_change_undoes_no_later_one(make_cluster):
    cluster = make_cluster(mirrors=1)
    cluster.pause("authority-0")
    admin(cluster, "second-person", "1000", "--timeout", "1", code=1)
    cluster.resume("authority-0")
    older = (record := cluster.folder / "deployment.json").read_bytes()
    admin(cluster, "second-person", "1", "--timeout", "120")
    record.write_bytes(older)
    assert "later second-person" in admin(cluster, "resend", code=1).stderr
    assert cluster.keel("log", "--json").json["events"][0]["detail"].endswith("above: 1")


def test_its_new_key_opens_a_later_webhook(make_cluster):
    cluster = make_cluster(mirrors=1)
    older = (record := cluster.folder / "deployment.json").read_bytes()
    with receiving() as receiver:
        cluster.keel("webhook", "add", "chat", receiver.url, "--dir", cluster.folder)
        record.write_bytes(older)
        admin(cluster, "rotate-key", "authority-0")
        cluster.restart("authority-0")
        cluster.revoke(f"sha256:{'3' * 64}")
        eventually(lambda: "3" * 64 in str(receiver.messages()), 120)


def test_it_withdraws_a_token_whose_name_it_never_knew(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    older = (record := cluster.folder / "deployment.json").read_bytes()
    token(cluster, "issue", "ci", "--scope", "revoke", "--out", file := tmp_path / "ci.toml")
    record.write_bytes(older)
    token(cluster, "withdraw", "ci")
    ends(cluster, file.read_text())


def test_it_withdraws_the_token_of_a_mirror_that_was_added_again(make_cluster):
    cluster = make_cluster(mirrors=2)
    older = (record := cluster.folder / "deployment.json").read_bytes()
    admin(cluster, "remove-mirror", "mirror-1")
    admin(cluster, "add-mirror", "mirror-1")
    file = cluster.deployment.node_file("mirror-1").read_text()
    cluster.stop("mirror-1")
    record.write_bytes(older)
    admin(cluster, "remove-mirror", "mirror-1")
    ends(cluster, file)


def pending(cluster, change):
    """The record as a backup would have it, if made while a change was on its way."""
    seen = []
    with operating(cluster.folder, None, 120) as operator:
        finish = operator.finish

        def back_up_first(**options):
            seen.append((cluster.folder / "deployment.json").read_bytes())
            finish(**options)

        operator.finish = back_up_first
        change(operator)
    return seen[0]


@pytest.mark.parametrize("undone", [True, False])
def test_its_interrupted_addition_stands_unless_it_was_undone(make_cluster, undone):
    def add(name):
        hook = Webhook(cluster.spare_url(), "secret", since=0)
        return pending(cluster, lambda it: it.set_webhooks(it.record.webhooks | {name: hook}))

    cluster = make_cluster(mirrors=1)
    older = add("vendor")
    if undone:
        cluster.keel("webhook", "remove", "vendor", "--dir", cluster.folder)
    add("later")
    (cluster.folder / "deployment.json").write_bytes(older)
    said = admin(cluster, "resume", code=int(undone))
    assert ("the interrupted change is dropped" in said.stderr) == undone
    add("last")
    assert set(cluster.deployment.record.webhooks) == {"later", "last", *["vendor"] * (not undone)}


def test_its_interrupted_change_lists_no_removed_mirror_again(make_cluster):
    cluster = make_cluster(mirrors=1)
    cluster.pause("authority-0")
    admin(cluster, "add-mirror", "gone", "--timeout", "1", code=1)
    cluster.resume("authority-0")
    older = (record := cluster.folder / "deployment.json").read_bytes()
    admin(cluster, "remove-mirror", "gone", "--timeout", "120")
    record.write_bytes(older)
    assert "the interrupted change is dropped" in admin(cluster, "resume", code=1).stderr
    assert "gone" not in [it["name"] for it in cluster.status()["nodes"]]


def test_its_interrupted_change_drops_no_later_signer(make_cluster):
    cluster = make_cluster(mirrors=1, signers=1)
    cluster.pause("authority-0")
    admin(cluster, "add-signer", "first", "--timeout", "1", code=1)
    cluster.resume("authority-0")
    older = (record := cluster.folder / "deployment.json").read_bytes()
    admin(cluster, "add-signer", "later", "--timeout", "120")
    newest = record.read_bytes()
    record.write_bytes(older)
    try:
        assert "later signers" in admin(cluster, "resume", code=1).stderr
    finally:
        record.write_bytes(newest)


def test_it_lists_the_tokens_in_force_or_says_that_it_cannot(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    token(cluster, "issue", "old", "--out", tmp_path / "old.toml")
    older = (record := cluster.folder / "deployment.json").read_bytes()
    token(cluster, "withdraw", "old")
    token(cluster, "issue", "later", "--scope", "revoke", "--out", tmp_path / "later.toml")
    record.write_bytes(older)
    names = set(eventually(lambda: not (it := token(cluster, "list")).stderr and it).stdout.split())
    assert {"later", "client", "admin"} <= names and "old" not in names
    cluster.kill("authority-0")
    assert "only what the folder knows" in token(cluster, "list").stderr
