"""The leader checks each write by itself, and makes no delta that a reader refuses."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.authority.replication.sequencer import WriteJob, _take_part
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import step_of
from keelmirror.client.writer import Writer
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.errors import Rejected
from keelmirror.trust.policy import (
    SIGN_IN_SETTING,
    GroupRights,
    JobRule,
    PeopleRule,
    SignInPolicy,
    read_policy,
)
from keelmirror.trust.tokens import (
    LOGIN_SETTINGS,
    TOKEN_SETTINGS,
    Grant,
    new_token,
    read_logins,
    token_id,
)
from keelmirror.verify.records import encode_delta
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import WRITE, Advise, Describe, Set, SignIn, Stop, Take, Write
from tests.support.authority import revoke, write
from tests.support.plans import ADMIN, NOW, ROOT, add

HUGE, ID = "x" * (9 << 20), "0" * 64
REPLICA = Grant("node:authority-0", ("replica",))
RULES = SignInPolicy(
    PeopleRule("https://id", "keel", {"security": GroupRights(("revoke",))}, minutes=10),
    (JobRule("https://ci", "keel", {"repository": "acme/a"}, ("pypi/a",)),),
)
POLICY = read_policy(msgspec.json.encode(RULES))


@pytest.mark.parametrize(
    "make",
    [
        *(
            lambda field=field: replace(op := add("a"), entry=replace(op.entry, **{field: HUGE}))
            for field in ("origin", "filename", "version", "project")
        ),
        lambda: Take(add("a").entry, source=HUGE),
        lambda: Describe("pypi", "a", tags={"latest": HUGE}),
        lambda: Describe("pypi", "a", notices=dict.fromkeys(map(str, range(200_000)), "")),
        lambda: Advise("pypi", "a", "MAL-1", versions=(HUGE,)),
    ],
)
def test_an_op_that_is_too_large_is_rejected(offline, make):
    assert offline.objection(make()).startswith(("rejected", "usage"))
    assert not len(offline.catalog.view())


def test_many_large_changes_are_saved_in_parts(offline):
    ops = [Describe("pypi", f"p{n}", tags={"latest": "x" * (1 << 20)}) for n in range(40)]
    job = WriteJob([step_of(op, ADMIN, ops) for op in ops])
    _take_part(plan := DeltaPlan(offline.catalog.view(), ROOT, NOW), job)
    assert job.taken and len(encode_delta(plan.changes)) < 8 << 20


def granting(identity, *scopes):
    return Set(TOKEN_SETTINGS, identity, msgspec.json.encode(Grant("leaver", scopes)))


def test_a_withdrawal_is_final_and_voids_no_other_setting(offline):
    offline.write(granting(ID, "publish"))
    offline.write(withdrawn := granting(ID))
    offline.write(granting(ID, "publish"), other := granting("1" * 64, "read"))
    saved = offline.catalog.view().settings(TOKEN_SETTINGS)
    assert saved == {ID: withdrawn.value, other.name: other.value}


@pytest.mark.parametrize(
    "policy, grant",
    [
        (SignInPolicy(), Grant("person:ana", ("read",), (), expires=NOW + 60)),
        (POLICY, Grant("admin", ("read",), (), expires=NOW + 60)),
        (POLICY, Grant("person:ana", ("admin",), (), expires=NOW + 60)),
        (POLICY, Grant("person:ana", ("revoke",), ())),
        (POLICY, Grant("person:" + "a" * 300, ("revoke",), (), expires=NOW + 60)),
        (POLICY, Grant("job:a", ("revoke",), (), expires=NOW + 60)),
        (POLICY, Grant("job:a", ("publish",), expires=NOW + 60)),
        (POLICY, Grant("job:a", ("publish",), (), ("pypi/b",), expires=NOW + 60)),
    ],
)
def test_a_replica_gets_no_token_that_the_rules_could_not_give(offline, policy, grant):
    offline.write(Set(CLUSTER_SETTINGS, SIGN_IN_SETTING, msgspec.json.encode(policy)))
    assert "no rule" in offline.objection(SignIn(ID, grant, policy.digest), grant=REPLICA)


def test_a_sign_in_under_earlier_rules_is_refused(offline):
    offline.write(Set(CLUSTER_SETTINGS, SIGN_IN_SETTING, msgspec.json.encode(POLICY)))
    late = SignIn(ID, Grant("person:ana", ("revoke",), (), expires=NOW + 60), b"")
    assert "have just changed" in offline.objection(late, grant=REPLICA)


def test_a_token_lasts_no_longer_than_its_rule_says(offline):
    offline.write(Set(CLUSTER_SETTINGS, SIGN_IN_SETTING, msgspec.json.encode(POLICY)))
    grant = Grant("person:ana", ("revoke",), (), expires=1 << 40)
    offline.write(SignIn(ID, grant, POLICY.digest), grant=REPLICA)
    saved = read_logins(offline.catalog.view().setting(LOGIN_SETTINGS, ID[:3]))
    assert saved[ID].expires == NOW + 600


def test_a_write_whose_body_arrives_after_its_tokens_withdrawal_is_refused(replicas):
    async def attempt():
        body = encode(Write([revoke(f"sha256:{ID}")]))
        port = int(cluster.url("authority-0").rpartition(":")[2])
        answer, request = await asyncio.open_connection("127.0.0.1", port)
        head = f"POST {WRITE} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n"
        request.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body[:1])
        await asyncio.to_thread(write, cluster, granting(token_id(token)))
        request.write(body[1:])
        status = await answer.readline()
        request.close()
        return int(status.split()[1])

    cluster, token = replicas(1), new_token()
    write(cluster, granting(token_id(token), "revoke"))
    assert asyncio.run(attempt()) == 401


def test_a_malformed_revocation_fails_no_other_of_its_burst(replicas):
    async def burst():
        async with Writer(cluster.admin_config, 120) as writer:
            reasons = enumerate(["malware", "x" * 1001, "malware"])
            sent = (writer.write([Stop("revoke", f"sha256:{n:064x}", it)]) for n, it in reasons)
            return await asyncio.gather(*sent, return_exceptions=True)

    cluster = replicas(1)
    assert [isinstance(it, Rejected) for it in asyncio.run(burst())] == [False, True, False]
