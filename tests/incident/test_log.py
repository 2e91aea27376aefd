"""`keel log` on a running cluster."""

from datetime import datetime
from time import time

import pytest

from keelmirror.client.writer import Writer
from keelmirror.trust.tokens import auditing_token, reading_token
from keelmirror.wire import incidents
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import LogAsk
from keelmirror.wire.writes import Notice, Tag
from tests.support.liar import lying_mirror
from tests.support.mirrors import files, probing
from tests.support.operating import token
from tests.support.packages import npm_tarball, wheel


def log(cluster, *words, **options):
    return cluster.keel("log", "--json", *words, **options).json


def told(answer):
    return [(event["who"], event["action"], event["detail"]) for event in answer["events"]]


async def test_it_tells_who_did_what_when_and_why(cluster, tmp_path):
    began, ana = int(time()), tmp_path / "ana.toml"
    token(cluster, "issue", "ana", "--scope", "publish", "--scope", "revoke", "--out", ana)
    one = cluster.publish(wheel(tmp_path, "story", "1"), config=ana)["files"][0]
    cluster.publish(wheel(tmp_path, "story", "2"), npm_tarball(tmp_path, "aside"))
    async with Writer(cluster.admin_config) as writer:
        await writer.write([Tag("npm", "aside", "next", "1.0.0")])
        await writer.write([Notice("npm", "aside", "1.0.0", "old")])
    cluster.keel("hold", "pkg:pypi/story", "--reason", "odd\x1b[2J", config=ana)
    cluster.keel("release", "pkg:pypi/story", "--reason", "seems fine")
    revoked = cluster.revoke(f"sha256:{one['sha256']}", reason="it was not")
    token(cluster, "withdraw", "ana")

    whole = log(cluster)
    assert told(whole)[::-1] == [
        ("admin", "set", "token ana may read, publish, revoke"),
        ("ana", "publish", ""),
        ("admin", "publish", ""),
        ("admin", "tag", "next = 1.0.0"),
        ("admin", "deprecate", "old"),
        ("ana", "hold", "odd\x1b[2J"),
        ("admin", "release", "seems fine"),
        ("admin", "revoke", "it was not"),
        ("admin", "set", "token ana withdrawn"),
    ]
    event = whole["events"][1]
    assert event["version"] == revoked["version"]
    assert event["subjects"] == [f"pkg:pypi/story@1?file_name={one['filename']}"]
    assert began <= datetime.fromisoformat(event["time"]).timestamp() <= time()

    def actions(*words):
        return [action for _, action, _ in told(log(cluster, *words))]

    story = ["revoke", "release", "hold", "publish"]
    assert actions("pkg:pypi/Story@1.0") == actions(f"sha256:{one['sha256']}") == story
    assert actions("pkg:pypi/story@2") == story[1:]
    assert actions("--by", "ana") == ["hold", "publish"]
    assert actions("--action", "hold", "--action", "REVOKE", "--since", "1d") == ["revoke", "hold"]
    assert actions("--until", "2001-01-01") == actions("--since", "2999-01-01") == []
    assert log(cluster, "-n", "8")["more"] and not log(cluster, "-n", "9")["more"]
    assert "hold: odd\\x1b[2J" in cluster.keel("log").stdout


async def test_only_a_token_that_may_audit_reads_it(cluster, tmp_path):
    for scope in ("audit", "revoke"):
        token(cluster, "issue", scope, "--scope", scope, "--out", tmp_path / f"{scope}.toml")
    assert len(log(cluster, config=tmp_path / "audit.toml")["events"]) == 2
    for config in (cluster.client_file, tmp_path / "revoke.toml"):
        assert "scope audit" in log(cluster, config=config, code=1)["message"]

    for weak in (cluster.token, reading_token(cluster.admin_config.token)):
        caller = Caller(weak)
        for name in cluster.names():
            with pytest.raises(HttpError, match="403: this token lacks the scope audit"):
                await caller.read(cluster.url(name), incidents.LOG, LogAsk(), patience=60)
        await caller.close()


def test_a_mirror_that_is_asked_for_it_gets_no_token_that_writes(cluster):
    cluster.kill("authority-0")
    with lying_mirror(cluster) as mirror:
        log(cluster, env={"KEEL_MIRRORS": mirror.url}, code=None)
    secret = cluster.admin_config.token
    assert mirror.tokens == {reading_token(secret), auditing_token(secret)}


def test_a_write_that_changes_nothing_leaves_no_line_and_no_version(cluster, tmp_path):
    file = wheel(tmp_path, "twice")
    cluster.publish(file)
    cluster.keel("hold", "pkg:pypi/twice", "--reason", "why")
    before = log(cluster)
    cluster.publish(file)
    cluster.keel("release", "pkg:pypi/typo", code=5)
    cluster.keel("revoke", "pkg:pypi/twice@1.0", "--reason", "why", "--dry-run")
    cluster.revoke("pkg:pypi/twice@2.0", "pkg:pypi/typo@1.0", code=5)
    assert log(cluster) == before
    cluster.keel("hold", "pkg:pypi/twice", "--reason", "why")  # which dates the hold anew
    newest, *earlier = log(cluster)["events"]
    assert (newest["action"], earlier) == ("hold", before["events"])


async def test_a_large_write_is_told_whole_and_can_be_searched(cluster):
    many = files("bulk", 2500, size=8)
    async with probing(cluster) as probe:
        await probe.publish(many)
    events = log(cluster)["events"]
    subjects = [subject.partition("?")[0] for event in events for subject in event["subjects"]]
    assert len(events) == 2 and sorted(subjects) == sorted(file.target for file in many)
    assert [event["count"] for event in log(cluster, many[777].target)["events"]] == [1]


def test_it_survives_wiped_disks_and_a_restore(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3)
    cluster.publish(wheel(tmp_path, "lasting"))
    cluster.revoke("pkg:pypi/lasting@1.0", reason="for the record")
    expected = log(cluster)["events"]
    assert len(expected) == 2

    for name in cluster.names("authority"):
        cluster.wipe(name)
        cluster.start(name)
    assert log(cluster)["events"] == expected

    replica = "--config", cluster.deployment.node_file("authority-0")
    cluster.keel("backup", tmp_path / "backup", *replica)
    cluster.publish(wheel(tmp_path, "later"))
    expected = log(cluster)["events"]
    cluster.wipe(*cluster.names("authority"))
    from_mirror = log(cluster)
    assert from_mirror["source"]["role"] == "mirror" and from_mirror["events"] == expected

    without = "--without=authority-1", "--without=authority-2"
    cluster.keel("restore", tmp_path / "backup", *replica, *without)
    cluster.up()
    restored = log(cluster)
    assert restored["source"]["role"] == "authority"
    assert restored["events"][0]["action"] == "repair" and restored["events"][1:] == expected
