"""A copy of the operator's folder from before later changes undoes none of them."""

import tomllib

from tests.incident.test_webhook import receiving
from tests.support.cluster import eventually
from tests.support.operating import admin, token


def test_it_withdraws_a_token_of_that_name_that_it_never_knew(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    token(cluster, "issue", "ci", "--scope", "revoke", "--out", tmp_path / "first.toml")
    older = (record := cluster.folder / "deployment.json").read_bytes()
    token(cluster, "withdraw", "ci")
    token(cluster, "issue", "ci", "--scope", "revoke", "--out", second := tmp_path / "second.toml")
    record.write_bytes(older)
    token(cluster, "withdraw", "ci")
    live = tomllib.loads(second.read_text())["token"]
    eventually(lambda: cluster.get("authority-0", "/v1/whoami", live)[0] == 401)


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
