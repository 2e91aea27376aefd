"""Tokens are issued, listed and withdrawn with admin.toml alone."""

import shutil
import tomllib

import pytest

from tests.support.cluster import running_cluster
from tests.support.packages import wheel


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(base := tmp_path_factory.mktemp("keel")) as cluster:
        cluster.publish(wheel(base, "alpha"))
        yield cluster


@pytest.fixture
def token(cluster, tmp_path):
    admin = shutil.copy(cluster.folder / "admin.toml", tmp_path)
    return lambda *words, config=admin, **options: cluster.keel(
        "token", *words, config=config, cwd=tmp_path, **options
    )


def listed(token):
    return {it["name"]: it for it in token("list", "--json").json["tokens"]}


def fetch(cluster, config, **options):
    words = "fetch", "pkg:pypi/alpha@1.0", "--to", config.parent, "--timeout=3"
    return cluster.keel(*words, config=config, home=config.with_suffix(""), **options)


@pytest.mark.option("token list --json")
def test_a_token_lives_and_ends_without_the_folder(cluster, token, tmp_path):
    token("issue", "mac", "--out", reader := tmp_path / "mac.toml")
    token("issue", "web", "--scope=publish", "--prefix=pypi/web-", "--for=900", "--out=web.toml")
    fetch(cluster, reader)
    assert "authorities" not in tomllib.loads(reader.read_text())
    cluster.keel("publish", wheel(tmp_path, "web-app"), config=tmp_path / "web.toml")

    tokens = listed(token)
    assert {"client", "admin", "node:mirror-0"} <= tokens.keys()
    assert tokens["mac"] == {"name": "mac", "scopes": ["read"], "prefixes": [], "expires": None}
    assert tokens["web"]["prefixes"] == ["pypi/web-"] and tokens["web"]["expires"]
    assert "mac" in token("list", "--dir", cluster.folder).stdout

    assert "1 machine fetched with mac" in token("withdraw", "mac").stderr
    assert "was withdrawn" in fetch(cluster, reader, code=1).stderr and "mac" not in listed(token)
    token("issue", "mac", "--out", again := tmp_path / "again.toml")
    fetch(cluster, again)


@pytest.mark.parametrize(
    ("words", "said"),
    [
        (("issue", "client", "--out=new.toml"), "already named client"),
        (("withdraw", "-y", "admin"), "name it with --dir"),
        (("withdraw", "-y", "node:mirror-0"), "name it with --dir"),
        (("withdraw", "nobody"), "no token is named 'nobody'"),
    ],
)
def test_what_it_cannot_do_changes_nothing(token, tmp_path, words, said):
    before = listed(token)
    assert said in token(*words, code=1).stderr
    assert listed(token) == before and not (tmp_path / "new.toml").exists()


def test_it_takes_the_scope_admin(token, tmp_path):
    token("issue", "responder", "--scope=revoke", "--out", own := tmp_path / "own.toml")
    assert "admin" in token("issue", "more", "--out=more.toml", config=own, code=1).stderr
    assert not (tmp_path / "more.toml").exists()


def test_the_folder_and_the_file_see_each_others_tokens_and_no_node_lists_them(
    cluster, token, tmp_path
):
    node, folder = cluster.folder / "nodes/mirror-0/node.toml", ("--dir", cluster.folder)
    before = node.read_text()
    token("issue", "ana", "--out=first.toml", *folder)
    assert "already named" in token("issue", "ana", "--out=second.toml", code=1).stderr
    assert "already named" in token("issue", "ana", "--out=second.toml", *folder, code=1).stderr
    token("withdraw", "-y", "ana")
    token("issue", "ana", "--out=second.toml", *folder)
    cluster.keel("admin", "resend", *folder)
    fetch(cluster, tmp_path / "second.toml")
    assert "was withdrawn" in fetch(cluster, tmp_path / "first.toml", code=1).stderr
    assert node.read_text() == before
