"""A reading token learns neither who has signed in nor who has asked for a revocation."""

from hashlib import sha256

import pytest

from keelmirror.authority.rules import deferral, logins, privacy
from keelmirror.authority.rules.marking import DEFERRALS
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.second_person import SecondPersonRule
from keelmirror.authority.rules.steps import step_of
from keelmirror.catalog.store import Catalog
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import AuditEvent, decode_leaves
from keelmirror.wire.writes import SignOut, Stop
from tests.stops.test_deferral import job_of, take_part
from tests.support.authority import publish, revoke, upload
from tests.support.operating import admin, token
from tests.support.plans import NOW, ROOT, Offline, add

ANA = Grant("person:ana@example.com", ("revoke",), expires=NOW + 60, account="a" * 32)
BO = Grant("person:bo@example.com", ("revoke",), account="b" * 32)


def gives_away(view, name):
    """Whether any leaf that a proof shows whole has the text, or its plain hash."""
    rows = (row for _, row in view.rows() if type(decode_leaves(row)[0]) is not AuditEvent)
    guesses = name.encode(), sha256(name.encode()).hexdigest()[:32].encode()
    return any(guess in bytes(row) for row in rows for guess in guesses)


def planned(offline, change):
    result = change(plan := DeltaPlan(offline.catalog.view(), ROOT, NOW))
    if plan.changes:
        offline.put(plan.changes)
    return result


def is_revoked(offline, grant, number, limit=0):
    def change(plan):
        step = step_of(Stop("revoke", f"sha256:{number:064x}", "x"), grant, ())
        permitted = SecondPersonRule(grant.name, limit, grant.account).permitted(plan, step)
        plan.take(permitted)
        return permitted == step

    return planned(offline, change)


@pytest.fixture
def offline(tmp_path):
    (offline := Offline(tmp_path)).write(add("a"))
    return offline


def test_only_the_log_names_those_who_signed_in_or_asked(company, tmp_path):
    cluster, ana = company.cluster, tmp_path / "ana.toml"
    token(cluster, "issue", "ana", "--scope", "revoke", "--out", ana)
    publish(cluster, [upload("doubtful")])
    admin(cluster, "second-person", "0")
    company.job()
    assert cluster.revoke("pkg:pypi/doubtful@1.0", config=ana)["awaiting"]
    admin(cluster, "second-person", "--off")
    catalog = Catalog(cluster.data(cluster.leader()) / "catalog")
    try:
        assert not gives_away(view := catalog.view(), "job:repo:colors")
        assert not gives_away(view, sha256(b"ana").hexdigest()[:32])
    finally:
        catalog.close()
    assert "job:repo:colors" in cluster.keel("log", "--action", "login").stdout
    token(cluster, "withdraw", "job:repo:colors", "--yes")


def test_earlier_sign_ins_are_sealed_and_can_still_be_ended_by_name(offline):
    planned(offline, lambda plan: logins._save(plan, "abc", {"abc" + "0" * 61: ANA}))
    assert gives_away(offline.catalog.view(), ANA.name)
    planned(offline, privacy.make_secret)
    assert not any(gives_away(offline.catalog.view(), it) for it in (ANA.name, ANA.account))
    planned(offline, lambda plan: logins.sign_out(plan, SignOut(name=ANA.name)))
    assert offline.catalog.view().setting("logins", "abc") == b"{}"


def test_a_proposal_and_a_count_name_nobody(offline):
    planned(offline, privacy.make_secret)
    assert [is_revoked(offline, ANA, number, limit=1) for number in (1, 2)] == [True, False]
    assert not any(gives_away(offline.catalog.view(), it) for it in (ANA.name, ANA.account))


@pytest.mark.parametrize("secrets_before", [0, 1])
def test_nobody_becomes_a_second_person_by_a_new_secret(offline, secrets_before):
    for _ in range(secrets_before):
        planned(offline, privacy.make_secret)
    assert [is_revoked(offline, ANA, number, limit=1) for number in (1, 2)] == [True, False]
    planned(offline, privacy.make_secret)
    renamed = Grant("person:Ana@example.com", ANA.scopes, account=ANA.account)
    for grant in (ANA, renamed, Grant(ANA.name, ANA.scopes)):
        assert not any(is_revoked(offline, grant, number, limit=1) for number in (2, 3))
    assert is_revoked(offline, BO, 2)


def test_a_large_revocation_under_way_names_nobody(offline):
    planned(offline, privacy.make_secret)
    (job := job_of(offline, [revoke("pkg:pypi/a@1.0")])).who = ANA.name
    take_part(offline, job)
    assert any((view := offline.catalog.view()).settings(DEFERRALS).values())
    assert not gives_away(view, ANA.name)
    assert [who for who, _ in deferral.interrupted(view)] == [ANA.name]
