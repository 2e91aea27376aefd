"""Format 6 begins with `keel admin finish-upgrade`, and with nothing else."""

import pytest

from keelmirror.config import ClientConfig, read_toml
from keelmirror.errors import Forbidden, Rejected
from keelmirror.verify.leaves import FORMAT, PREVIOUS_FORMAT
from keelmirror.wire.writes import NO_UPGRADED_MAJORITY, FinishUpgrade
from tests.migration.upgrading import answer, assert_states, events, on_replica
from tests.support.authority import healthy, leader, others, write
from tests.support.cluster import eventually
from tests.support.operating import admin, token, write_and_install
from tests.support.packages import wheel
from tests.support.registry_gateway import running_gateway

LIB = "pkg:pypi/lib@1.0"
STEP = "keel admin finish-upgrade"


def test_a_new_cluster_has_nothing_to_finish(make_cluster):
    write_and_install(cluster := make_cluster(mirrors=1))
    assert {it["format"] for it in cluster.status()["nodes"]} == {FORMAT}
    assert STEP not in cluster.keel("status").stdout
    assert "finished already" in admin(cluster, "finish-upgrade").stdout


@pytest.mark.parametrize("is_empty", [False, True])
def test_an_election_shuts_out_no_replica_and_no_machine(make_previous, is_empty):
    site = make_previous(authorities=3, mirrors=1, signers=0)
    old, new = site.old, site.new
    if not is_empty:
        old.publish(wheel(site.dist, "first"))
    followers = others(new, last := leader(new))
    for name in ("mirror-0", *followers):
        new.restart(name)
        healthy(new, name)
    new.pause(last)
    new.publish(wheel(site.dist, "lib"), wheel(site.dist, "bad"), "--timeout=120")
    new.resume(last)
    healthy(new, last)
    new.kill(followers[0])
    new.revoke("pkg:pypi/bad@1.0", "--timeout=120")  # which needs the old replica
    assert_states(old, {LIB: "allowed", "pkg:pypi/bad@1.0": "revoked"})

    said = site.finish("--yes", "--timeout=60", code=1)
    assert NO_UPGRADED_MAJORITY in said.stderr
    assert last in said.stdout and followers[0] in said.stdout
    with pytest.raises(Rejected):  # by the leader too, whatever a command has seen
        write(new, FinishUpgrade(FORMAT))
    assert site.format(followers[1]) == PREVIOUS_FORMAT


@pytest.mark.option(*(f"admin finish-upgrade --{it}" for it in ("dry-run", "yes", "dir")))
def test_it_names_what_is_too_old_and_asks(make_previous):
    site = make_previous(signers=0)
    old, new = site.old, site.new
    old.publish(wheel(site.dist, "lib"))
    for machine in ("forgotten", "renewed"):
        env = {"KEEL_MACHINE": machine, "KEEL_MIRRORS": old.url("mirror-0")}
        assert answer(old, LIB, env=env).state == "allowed"
    eventually(lambda: "renewed" in old.keel("who", LIB, code=None).stdout)
    eventually(lambda: old.status()["machines"] == {"0.5.0": 2})
    assert "authority-0" in site.finish("--yes", code=1).stderr
    new.restart("mirror-0", "authority-0")
    assert answer(new, LIB, env={"KEEL_MACHINE": "renewed"}).state == "allowed"
    assert answer(new, LIB, env={"KEEL_MACHINE": "fresh"}).state == "allowed"
    assert STEP in new.keel("status").stdout

    rows = {it.split()[0]: it for it in site.finish("--dry-run").stdout.splitlines() if it}
    assert "0.5.0" in rows["mirror-1"] and not {"mirror-0", "authority-0", "fresh"} & set(rows)
    assert "since" in rows["renewed"] and "since" not in rows["forgotten"]
    assert "--yes" in site.finish(code=2).stderr
    token(new, "issue", "reviser", "--scope", "revoke", "--out", new.base / "reviser.toml")
    reviser = read_toml(new.base / "reviser.toml", ClientConfig)
    with pytest.raises(Forbidden):
        write(new, FinishUpgrade(FORMAT), config=reviser)
    assert answer(old, LIB).state == "allowed"

    new.restart("mirror-1")
    site.finish_anyway()
    assert events(new)[0]["who"] == "admin"
    assert STEP not in new.keel("status").stdout
    assert "too old" in answer(old, LIB, "--timeout", "2").reason
    assert answer(new, LIB).state == "allowed"


def test_a_new_feature_says_what_it_needs(make_previous):
    site = make_previous(intake=True, mirrors=1, signers=0)
    new, words = site.new, ("publish", "--beside-upstream", wheel(site.dist, "lib", "1.0+ours"))
    site.upstream.add_python("lib", "1.0")
    new.restart("intake-0", "mirror-0")
    assert STEP in new.keel(*words, code=1).stderr  # under the previous release's leader
    new.restart("authority-0")
    assert STEP in new.keel(*words, code=1).stderr
    site.finish()  # with nothing left to ask about
    new.keel(*words)
    assert_states(new, {LIB: "allowed", "pkg:pypi/lib@1.0%2Bours": "allowed"})


def test_until_then_every_node_and_a_backup_can_go_back(make_previous, tmp_path):
    site = make_previous(intake=True, authorities=3, mirrors=1)
    old, new = site.old, site.new
    site.upstream.add_python("public", "1.0")
    old.publish(wheel(site.dist, "lib"))
    site.upgrade()
    new.publish(wheel(site.dist, "later"))
    new.revoke(LIB)
    states = {LIB: "revoked", "pkg:pypi/later@1.0": "allowed", "pkg:pypi/public@1.0": "allowed"}
    assert_states(new, states)
    on_replica(new, "backup", tmp_path / "backup")
    new.down()
    site.start_old()
    assert_states(old, states)

    new.wipe(*(gone := new.names()))
    without = [f"--without={it}" for it in gone[1:] if not it.startswith("signer")]
    on_replica(old, "restore", tmp_path / "backup", *without)
    site.start_old()
    assert_states(old, states)


def test_a_restore_from_before_it_keeps_the_format_that_a_mirror_has(make_previous, tmp_path):
    site = make_previous(mirrors=1, signers=0)
    new = site.new
    site.old.publish(wheel(site.dist, "lib"))
    on_replica(site.old, "backup", tmp_path / "backup")
    site.upgrade()
    site.finish_anyway()
    new.stop("mirror-0")
    new.wipe("authority-0")
    on_replica(new, "restore", tmp_path / "backup", "--without=mirror-0")
    assert site.format("authority-0") == PREVIOUS_FORMAT
    new.up()
    eventually(lambda: site.format("authority-0") == FORMAT, 120)
    assert answer(new, LIB).state == "allowed"


def test_it_names_an_idle_gateway_of_the_earlier_release(make_previous):
    site = make_previous(mirrors=1, signers=0)
    site.new.restart("mirror-0", "authority-0")
    with running_gateway(site.old):
        said = "Agents or gateways of an earlier release that follow mirror-0"
        eventually(lambda: said in site.finish("--dry-run").stdout)


def test_resend_withdraws_tokens_in_a_backup_from_before_it(make_previous, tmp_path):
    site = make_previous(mirrors=1, signers=0)
    new = site.new
    token(site.old, "issue", "leaver", "--out", tmp_path / "leaver.toml")
    on_replica(site.old, "backup", tmp_path / "backup")
    new.restart("mirror-0", "authority-0")
    site.finish("--yes")
    token(new, "issue", "pay", "--read", "pypi/pay-", "--out", tmp_path / "pay.toml")
    token(new, "withdraw", "leaver", "--yes")
    new.wipe("mirror-0", "authority-0")
    on_replica(new, "restore", tmp_path / "backup", "--without=mirror-0")
    new.start("mirror-0", "authority-0")
    assert "resend` again" in admin(new, "resend", code=1).stderr
    assert "leaver" not in token(new, "list").stdout
