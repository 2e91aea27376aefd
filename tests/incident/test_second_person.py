"""A stolen token can stop anything, but revoke little."""

import asyncio
from hashlib import sha256
from unittest.mock import Mock

import pytest

from keelmirror.authority.rules import survey
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.second_person import DAY, SecondPersonRule
from keelmirror.authority.rules.steps import step_of
from keelmirror.client.writer import Writer
from keelmirror.errors import Rejected
from keelmirror.trust.policy import GroupRights, PeopleRule
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import Stop
from tests.support.authority import publish, upload
from tests.support.operating import admin, token
from tests.support.packages import wheel
from tests.support.plans import ADMIN, NOW, ROOT, Offline


@pytest.fixture
def ana(cluster, tmp_path):
    """Her configuration, in a cluster with five versions and a limit of two."""
    token(cluster, "issue", "ana", "--scope", "revoke", "--out", tmp_path / "ana.toml")
    cluster.publish(*(wheel(tmp_path, "lib", f"{number}.0") for number in range(5)))
    admin(cluster, "second-person", "2")
    return tmp_path / "ana.toml"


def states(cluster, numbers=range(5)):
    def state(number):
        fetch = "fetch", f"pkg:pypi/lib@{number}.0", "--to", "out", "--json"
        return cluster.keel(*fetch, code=None).json.get("error", "ok")

    return [state(number) for number in numbers]


def versions(*numbers):
    return [f"pkg:pypi/lib@{number}.0" for number in numbers]


@pytest.mark.option("admin second-person", "admin second-person --dir")
def test_a_large_revocation_is_a_hold_until_someone_else_asks_too(cluster, ana, tmp_path):
    admin(cluster, "second-person", "2")
    asked = "revoke", "pkg:pypi/lib", "--all-versions", "--reason", "a worm"
    assert "would wait under a hold" in cluster.keel(*asked, "--dry-run", config=ana).stdout
    for _ in range(2):  # she is not her own second person
        said = cluster.keel(*asked, "--yes", config=ana).stdout
        assert "Stopped 5 files" in said and "Someone else must" in said
    assert states(cluster) == ["held"] * 5
    assert "a worm (a revocation that awaits" in cluster.keel("log", "--by", "ana").stdout

    cluster.keel("hold", *versions(1), "--reason", "I wonder too")
    cluster.keel("release", *versions(0))
    assert cluster.revoke(*versions(1, 2, 3))["awaiting"] == []
    assert states(cluster) == ["ok", "revoked", "revoked", "revoked", "held"]
    review = cluster.keel("review", "--json").json
    assert [hold["target"] for hold in review["holds"]] == versions(4)


def test_an_ordinary_hold_or_an_ended_proposal_is_no_second_person(cluster, ana):
    cluster.revoke(*versions(0, 1, 2))
    cluster.keel("release", *versions(0, 1, 2))
    cluster.keel("hold", *versions(3), "--reason", "x (a revocation that awaits a second person)")
    for targets in versions(0, 1, 2), versions(2, 3, 4):
        said = cluster.revoke(*targets, config=ana)
        assert said["awaiting"] == targets and set(said["results"].values()) == {"awaiting"}
    assert states(cluster) == ["held"] * 5


@pytest.mark.option("admin second-person --off", "admin second-person --timeout")
def test_small_revocations_add_up_also_across_a_restart(cluster, ana):
    for _ in range(2):  # what is revoked already does not count
        assert cluster.revoke(*versions(0), config=ana)["awaiting"] == []
    assert cluster.revoke(*versions(1), config=ana)["awaiting"] == []
    cluster.restart("authority-0")
    file = "pkg:pypi/lib@2.0?file_name=lib-2.0-py3-none-any.whl"
    assert cluster.revoke(file, config=ana)["awaiting"] == [file]
    assert states(cluster, range(3)) == ["revoked", "revoked", "held"]
    admin(cluster, "second-person", "--off", "--timeout", "60")
    cluster.revoke(*versions(2, 3, 4), config=ana)
    assert states(cluster) == ["revoked"] * 5


def test_bytes_that_have_yet_to_arrive_wait_too(cluster, ana, tmp_path):
    files = [wheel(tmp_path, "late", f"{number}.0") for number in range(3)]
    digests = [f"sha256:{sha256(it.read_bytes()).hexdigest()}" for it in files]
    assert cluster.revoke(*digests, config=ana)["awaiting"] == digests
    assert "held" in cluster.keel("publish", files[0], code=1).stderr
    cluster.keel("release", digests[0])
    cluster.publish(files[0])
    assert cluster.revoke(*digests[1:])["awaiting"] == []
    assert "revoked" in cluster.keel("publish", files[1], code=1).stderr


def test_no_way_of_writing_gets_past_the_limit(cluster, ana):
    digests = [f"sha256:{number:064x}" for number in range(survey.FEWEST + 40)]

    async def attempt():
        async with Writer(cluster.admin_config, 120) as writer:
            at_once = [writer.write([Stop("revoke", it, "x")]) for it in digests[:40]]
            assert sum(not it.awaiting for it in await asyncio.gather(*at_once)) == 2
            many = await writer.write([Stop("revoke", it, "x") for it in digests[40:]])
            assert len(many.awaiting) == survey.FEWEST
            with pytest.raises(Rejected, match="only the leader"):
                await writer.write([Stop("hold", *versions(0), "x", proposer="someone else")])

    asyncio.run(attempt())
    assert cluster.keel("log", "--action", "revoke").stdout.count("sha256:") == 2


def test_a_tokens_count_starts_again_after_a_day():
    def used(now):
        return SecondPersonRule("ana", 2)._used(Mock(now=now, setting=lambda *_: encode((50, 2))))

    assert (used(49 + DAY), used(50 + DAY)) == ((50, 2), (50 + DAY, 0))


def test_a_waiting_revocation_ends_only_when_it_is_named(cluster, ana):
    file = "pkg:pypi/lib@0.0?file_name=lib-0.0-py3-none-any.whl"
    cluster.keel("hold", "pkg:pypi/lib", "--reason", "looks odd")
    assert cluster.revoke(*versions(0, 1, 2), config=ana)["awaiting"]
    cluster.keel("release", file, code=3)
    assert "awaits a second person" in cluster.keel("release", "pkg:pypi/lib").stdout
    cluster.keel("release", *versions(2))
    assert states(cluster) == ["held", "held", "ok", "ok", "ok"]


def test_the_preview_of_a_waiting_revocation_names_the_copy(cluster, ana, tmp_path):
    publish(cluster, [upload(name, seed="same") for name in ("bad", "copy")])
    asked = "revoke", "pkg:pypi/bad@1.0", "--reason", "a worm", "--dry-run", "--json"
    assert cluster.keel(*asked, config=ana).json["same_bytes"]
    admin(cluster, "second-person", "0")
    said = cluster.keel(*asked, config=ana).json
    assert said["awaiting"] and said["file_count"] == 2
    assert [it["package"] for it in said["same_bytes"]] == ["pkg:pypi/copy@1.0"]


def test_no_24_hours_have_more_revocations_than_the_limit(tmp_path):
    def is_revoked(now):
        step = step_of(Stop("revoke", f"sha256:{now:064x}", "x"), ADMIN, ())
        plan = DeltaPlan(offline.catalog.view(), ROOT, now)
        permitted = SecondPersonRule("ana", 2).permitted(plan, step)
        plan.take(permitted)
        offline.put(plan.changes)
        return permitted == step

    offline, times = Offline(tmp_path), [0, DAY - 2, DAY + 1, DAY + 2, 2 * DAY]
    assert [is_revoked(NOW + it) for it in times] == [True, True, False, False, True]


def test_an_account_is_one_person_under_any_address(tmp_path):
    def is_revoked(subject, address, number):
        grant = rule.grant({"sub": subject, "email": address}, NOW)
        step = step_of(Stop("revoke", f"sha256:{number:064x}", "x"), grant, ())
        plan = DeltaPlan(offline.catalog.view(), ROOT, NOW)
        permitted = SecondPersonRule(grant.name, 1, grant.account).permitted(plan, step)
        plan.take(permitted)
        if plan.changes:
            offline.put(plan.changes)
        return permitted == step

    offline = Offline(tmp_path)
    rule = PeopleRule("https://id", "keel", {"*": GroupRights(("revoke",))})
    assert is_revoked("1", "ana@example.com", 1)
    for address in ("Ana@example.com", "ana@example.com", "ana+keel@example.com"):
        assert not is_revoked("1", address, 2)
    assert is_revoked("2", "bo@example.com", 3) and is_revoked("2", "bo@example.com", 2)
