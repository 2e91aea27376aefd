"""Signing in and out after the folder, the configuration or the network has changed."""

import shutil
from contextlib import ExitStack

import pytest

from keelmirror.wire.signin import LOGIN
from tests.signin.test_clocks import becomes, saved_token
from tests.support.authority import status
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.operating import admin, token


@pytest.mark.parametrize("has_settings", [True, False])
def test_a_resend_ends_sign_ins_under_rules_that_the_folder_lacks(company, tmp_path, has_settings):
    cluster = company.cluster
    admin(cluster, "second-person", "100000")
    company.job()
    becomes(company, signed_in := saved_token(company), 200)
    older = cluster.deployment
    older.folder = tmp_path / "older"
    shutil.copytree(cluster.folder, older.folder, ignore=shutil.ignore_patterns("data", "*.sock"))
    older.record.sent = [it for it in older.record.sent if has_settings and "second" in it.name]
    older.store()
    cluster.keel("admin", "resend", "--dir", older.folder)
    becomes(company, signed_in, 401)


def test_a_logout_ends_a_token_that_was_saved_under_another_configuration(company):
    company.job()
    becomes(company, signed_in := saved_token(company), 200)
    token(company.cluster, "withdraw", "client", "-y")
    assert "Signed out" in company.keel("logout").stdout
    becomes(company, signed_in, 401)
    assert not [it for it in (company.home / "config").rglob("*") if it.is_file()]


def test_a_logout_names_the_token_of_another_cluster_and_leaves_it(company):
    company.job()
    (own,) = (company.home / "config").rglob("*.toml")
    text = own.read_text().replace("127.0.0.1", "127.0.0.2")
    (other := own.with_name("other.toml")).write_text(text)
    assert "127.0.0.2" in company.keel("logout").stderr
    assert other.exists() and not own.exists()


def test_the_token_of_another_cluster_makes_no_logout_need_a_mirror(company):
    cluster = company.cluster
    company.job()
    (own,) = (company.home / "config").rglob("*.toml")
    own.with_name("other.toml").write_text(own.read_text().replace("127.0.0.1", "127.0.0.2"))
    cluster.kill(*cluster.names("mirror"))
    try:
        assert "Signed out" in company.keel("logout").stdout
        assert "cannot tell" in company.keel("logout", "--timeout", "1", code=1).stderr
    finally:
        cluster.start(*cluster.names("mirror"))


def test_a_replica_that_is_cut_off_stops_no_sign_in_and_no_logout(company):
    cluster = company.cluster
    first, *others = cluster.names("authority")
    files = {it: it.read_text() for it in map(cluster.deployment.node_file, [first, *others])}
    with ExitStack() as stack:
        stack.callback(cluster.restart, first, *others)
        stack.callback(lambda: [path.write_text(text) for path, text in files.items()])
        valves = {it: stack.enter_context(valve_to(cluster.url(it))) for it in (first, *others)}
        cluster.detour(first, {it: valves[it].url for it in others})
        for name in others:
            cluster.detour(name, {first: valves[first].url})
        for valve in valves.values():
            valve.holds = "all"
        eventually(lambda: (it := status(cluster, first)) and not it.get("leader"))
        assert cluster.get(first, LOGIN)[0] == 503  # before a person's code would be used up
        job = company.provider.job_token(repository="acme/colors", ref="refs/tags/v1", sub="repo")
        words = "login", "--identity-token", "-", "--timeout", "120"
        company.keel(*words, input=job, config=cluster.admin_file)
        signed_in = saved_token(company)
        eventually(lambda: cluster.get(others[0], "/v1/whoami", signed_in)[0] == 200)
        company.keel("logout", "--timeout", "120", config=cluster.admin_file)
        eventually(lambda: cluster.get(others[0], "/v1/whoami", signed_in)[0] == 401)
