"""A token's prefixes limit its revocations, holds and releases, by name and by digest."""

from hashlib import sha256

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.authority.rules import survey
from keelmirror.errors import Forbidden
from keelmirror.trust.policy import GroupRights, PeopleRule, SignInPolicy
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant, new_token, token_id
from keelmirror.verify.leaves import State
from keelmirror.wire.writes import Publish, Set
from tests.support.authority import publish, revoke, upload, write
from tests.support.holds import Holds
from tests.support.operating import token
from tests.support.plans import Offline, add, digest_of, hold, overrule, release

WEB = Grant("web", ("read", "publish", "revoke"), ("pypi/web-",))
ACTIONS = revoke, hold, release, overrule


@pytest.mark.parametrize("action", ACTIONS)
def test_another_teams_file_is_out_of_reach_by_every_name(tmp_path, action):
    offline = Offline(tmp_path)
    offline.write(theirs := add("pay"), hold("pkg:pypi/pay"))
    before, file = offline.version, f"pkg:pypi/pay@1.0?file_name={theirs.entry.filename}"
    for target in ("pkg:pypi/pay@1.0", "pkg:pypi/Web@1.0", "pkg:npm/web-a@1.0.0", file):
        assert offline.objection(action(target), grant=WEB).startswith("forbidden")
    assert "pypi/pay" in offline.objection(action(digest_of(theirs)), grant=WEB)
    assert offline.version == before


def test_its_own_files_are_within_reach(tmp_path):
    offline = Offline(tmp_path)
    offline.write(file := add("web-shop"), other := add("web-shop", "2.0"))
    for target in ("pkg:pypi/Web_Shop", "pkg:pypi/web-shop@1.0", digest_of(file)):
        offline.write(hold(target), grant=WEB)
        assert offline.state(file) is State.HELD
        offline.write(release(target), grant=WEB)
        assert offline.state(file) is State.ALLOWED
    offline.write(revoke(digest_of(file)), revoke("pkg:pypi/web-shop@2.0"), grant=WEB)
    assert offline.state(file) is offline.state(other) is State.REVOKED


def test_a_name_is_claimed_only_by_one_who_may_stop_it(tmp_path):
    offline, claim = Offline(tmp_path), replace(add("web-shop"), claim=True)
    assert "pypi/pay*" in offline.objection(claim, grant=replace(WEB, stops=("pypi/pay*",)))
    assert offline.write(claim, grant=WEB).changed == 1


def test_a_digest_that_no_file_has_may_be_anyones(tmp_path):
    offline = Offline(tmp_path)
    offline.write(add("web-shop"))
    assert "no listed file" in offline.objection(revoke(digest_of(add("pay"))), grant=WEB)


@pytest.mark.parametrize("part", ["file", "metadata"])
def test_a_copy_below_the_prefix_does_not_bring_others_bytes_within_reach(tmp_path, part):
    offline, copy = Offline(tmp_path), add("web-copy", seed="same")
    theirs = Publish(replace(add("pay").entry, metadata=copy.entry.blob))
    offline.write(add("pay", seed="same") if part == "file" else theirs, copy)
    for target in ("pkg:pypi/web-copy@1.0", digest_of(copy)):
        assert "pypi/pay" in offline.objection(revoke(target), grant=WEB)
    offline.write(hold("pkg:pypi/web-copy@1.0"), grant=WEB)
    assert offline.verdict("pkg:pypi/pay@1.0").state is State.ALLOWED


@pytest.mark.option("token issue --prefix")
def test_a_list_with_one_foreign_target_changes_nothing_however_long(make_cluster, tmp_path):
    holds, config = Holds(cluster := make_cluster(mirrors=1)), tmp_path / "web.toml"
    publish(cluster, items := [upload("web-shop"), upload("web-shop", "2.0"), upload("pay")])
    token(cluster, "issue", "web", "--scope", "revoke", "--prefix", "pypi/web-", "--out", config)
    own, theirs = "pkg:pypi/web-shop@1.0", f"sha256:{items[2].entry.digest.hex()}"
    many = [f"sha256:{sha256(b'%d' % it).hexdigest()}" for it in range(survey.FEWEST)]
    for targets in ([own, theirs], [own, "pkg:pypi/pay@1.0", *many]):
        (listed := tmp_path / "targets").write_text("\n".join(targets))
        words = "revoke", "--from", listed, "--reason", "malware", "--yes"
        assert "only pypi/web-*" in cluster.keel(*words, config=config, code=1).stderr
    assert holds.states(own, "pkg:pypi/pay@1.0") == ["allowed"] * 2
    words = "revoke", "pkg:pypi/web-shop", "--all-versions", "--reason", "malware", "--yes"
    cluster.keel(*words, config=config)
    assert holds.states(own, "pkg:pypi/pay@1.0") == ["revoked", "allowed"]


def test_no_token_with_a_prefix_changes_settings(make_cluster, tmp_path):
    cluster, secret = make_cluster(mirrors=1), new_token()
    options = "--scope", "admin", "--scope", "publish", "--prefix", "pypi/web-"
    token(cluster, "issue", "web", *options, "--out", tmp_path / "web.toml", code=2)
    grant = msgspec.json.encode(replace(WEB, scopes=(*WEB.scopes, "admin")))  # as 0.4.0 gave
    write(cluster, op := Set(TOKEN_SETTINGS, token_id(secret), grant))
    with pytest.raises(Forbidden, match="admin"):
        write(cluster, op, config=replace(cluster.admin_config, token=secret))


def test_each_group_limits_only_the_rights_that_it_gives():
    groups = {
        "security": GroupRights(("revoke",)),
        "web": GroupRights(("publish",), ("npm/@acme/web-*",)),
        "pay-on-call": GroupRights(("revoke",), ("npm/@acme/pay-*", "pypi/pay")),
        "nothing": GroupRights(("revoke",), ()),
    }
    rule = PeopleRule("https://id.example", "keel", groups)
    names = "npm/@acme/web-shop", "npm/@acme/pay-core", "pypi/pay", "pypi/payroll"

    def stoppable(*groups):
        grant = rule.grant({"email": "ana@example.com", "groups": [*groups]}, 0)
        assert SignInPolicy(rule).longest_life(grant)
        return [it for it in names if grant.may_stop(it)]

    assert stoppable("security", "web") == [*names]
    assert stoppable("pay-on-call", "web") == stoppable("pay-on-call") == [*names[1:3]]
    assert stoppable("nothing") == []
    narrow = SignInPolicy(replace(rule, groups={"a": groups["pay-on-call"]}))
    assert not narrow.longest_life(Grant("person:ana", ("read", "revoke"), ()))
