"""`keel who` on a running cluster."""

import asyncio
import os
import random
import re
import shutil
import signal
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from keelmirror.client.writer import Writer
from keelmirror.disk import locked
from keelmirror.errors import Forbidden
from keelmirror.mirror.access.log import FLUSH_SECONDS
from keelmirror.trust.tokens import auditing_token, reading_token
from keelmirror.wire import incidents, writes
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import Who
from tests.support.cluster import eventually
from tests.support.mirrors import LARGE, File, probing
from tests.support.operating import admin, token
from tests.support.packages import npm_tarball, wheel


def fetch(cluster, machine, target, mirror="mirror-0", **options):
    env = {"KEEL_MACHINE": machine, "KEEL_MIRRORS": cluster.url(mirror)}
    home = f"home-{random.getrandbits(64)}"
    words = "fetch", target, "--to", cluster.base / f"{home}-out"
    cluster.keel(*words, home=home, config=cluster.client_file, env=env, **options)


def who(cluster, *words, **options):
    return cluster.keel("who", "--json", *words, **options).json


def machines(answer):
    return {row["machine"]: row["times"] for row in answer["fetches"]}


async def test_it_names_those_who_got_the_bytes_and_nobody_else(make_cluster):
    cluster = make_cluster(workers=3)
    small, large, other = File("small"), File("large", LARGE), File("other")
    async with probing(cluster) as probe:
        await probe.publish([small, large, other], seen_by=cluster.names("mirror"))
        for _ in range(30):  # each on its own connection, so that all workers take part
            await probe.fetch("mirror-1", [small, other], machine="runner")
    fetch(cluster, "laptop é", large.target)
    fetch(cluster, "laptop é", large.target, "mirror-1")
    fetch(cluster, "sly\x1b[2J", small.target)
    fetch(cluster, "bystander", other.target)
    cluster.revoke(small.target, large.target)
    fetch(cluster, "refused", small.target, code=3)
    fetch(cluster, "refused", large.target, code=3)

    assert machines(who(cluster, small.target)) == {"runner": 30, "sly\x1b[2J": 1}
    answer = who(cluster, f"sha256:{large.digest.hex()}")
    (row,) = answer["fetches"]
    assert (row["machine"], row["token"], row["address"]) == ("laptop é", "client", "127.0.0.1")
    assert row["mirrors"] == ["mirror-0", "mirror-1"] and answer["lacking"] == []
    assert len(machines(who(cluster, "pkg:npm/small", "pkg:npm/large", "--since", "1h"))) == 3
    assert who(cluster, small.target, "--since", "2999-01-01")["fetches"] == []
    shown = cluster.keel("who", small.target).stdout
    assert "2 machines" in shown and "sly\\x1b[2J" in shown
    assert who(cluster, "pkg:npm/smal@1.0.0", code=5)["package"] == "pkg:npm/smal@1.0.0"


def test_an_unlisted_target_costs_the_others_nothing(cluster, tmp_path):
    target = cluster.publish(wheel(tmp_path, "traced"))["files"][0]["package"]
    fetch(cluster, "laptop", target)
    pulled = "pkg:pypi/traced@2.0"
    answer = who(cluster, pulled, target, code=5)
    assert (answer["error"], answer["unlisted"]) == ("unlisted", [pulled])
    assert machines(answer) == {"laptop": 1} and answer["complete"]
    shown = cluster.keel("who", pulled, target, code=5).stdout
    assert "laptop" in shown and f"UNLISTED {pulled}" in shown
    assert "No fetch" not in cluster.keel("who", pulled, code=5).stdout


def test_it_outlasts_restarts_and_says_what_it_lacks(cluster, tmp_path):
    token(cluster, "issue", "responder", "--scope", "audit", "--out", tmp_path / "early.toml")
    admin(cluster, "add-mirror", "late")
    target = cluster.publish(wheel(tmp_path, "traced"))["files"][0]["package"]
    for mirror in cluster.names("mirror"):
        fetch(cluster, f"of-{mirror}", target, mirror)
    before = who(cluster, target, config=tmp_path / "early.toml")
    assert set(machines(before)) == {"of-mirror-0", "of-mirror-1", "of-late"}

    cluster.restart("mirror-0")
    cluster.wipe("mirror-1")
    cluster.start("mirror-1")
    cluster.kill("late")
    after = who(cluster, target)

    assert set(machines(after)) == {"of-mirror-0"} and not after["complete"]
    assert after["lacking"] == ["mirror-0", "mirror-1", "late"]
    then, now = ({m["name"]: m["since"] for m in each["mirrors"]} for each in (before, after))
    assert now["mirror-0"] == then["mirror-0"] and now["mirror-1"] > then["mirror-1"]
    assert "LACKING late" in cluster.keel("who", target).stdout


def gaps(answer):
    assert answer["complete"] == (not answer["lacking"])
    return "\n".join(gap for mirror in answer["mirrors"] for gap in mirror["gaps"])


def publish(cluster, folder, name):
    return cluster.publish(wheel(folder, name))["files"][0]["package"]


async def test_an_orderly_restart_loses_nothing_and_a_crash_bears_only_on_earlier_files(start):
    cluster, probe = await start(workers=3)
    await probe.publish([early := File("early")], ["mirror-0"])
    for _ in range(20):
        await probe.fetch("mirror-0", [early], machine="runner")
    cluster.stop("mirror-0")
    cluster.start("mirror-0")
    assert machines(answer := who(cluster, early.target)) == {"runner": 20} and not gaps(answer)

    cluster.restart("mirror-0")
    await probe.publish([late := File("late")], cluster.names("mirror"))
    for _ in range(2):  # and it is remembered
        assert "it crashed" in gaps(who(cluster, early.target, late.target))
        assert not gaps(who(cluster, late.target))
        cluster.stop("mirror-0")
        cluster.start("mirror-0")
    assert not gaps(who(cluster, early.target, "--since", "2999-01-01"))


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_copy_of_a_stopped_disk_that_is_put_back_is_a_gap(cluster, tmp_path, end):
    target = publish(cluster, tmp_path, "traced")
    cluster.stop("mirror-0")
    shutil.copytree(cluster.data("mirror-0"), tmp_path / "copy", symlinks=True)
    cluster.start("mirror-0")
    fetch(cluster, "forgotten", target)
    getattr(cluster, end)("mirror-0")
    shutil.rmtree(cluster.data("mirror-0"))
    shutil.copytree(tmp_path / "copy", cluster.data("mirror-0"), symlinks=True)
    cluster.start("mirror-0")
    assert "may be older" in gaps(who(cluster, target))
    assert "This answer is incomplete" in cluster.keel("who", target).stdout


def test_a_removed_mirror_is_lacking(cluster, tmp_path):
    target = publish(cluster, tmp_path, "traced")
    fetch(cluster, "forgotten", target, "mirror-1")
    admin(cluster, "remove-mirror", "mirror-1")
    assert (answer := who(cluster, target))["lacking"] == ["mirror-1"] and "removed" in gaps(answer)


async def test_records_that_were_deleted_for_room_are_a_gap(start):
    cluster, probe = await start(mirrors=1)
    cluster.configure("mirror-0", trail_bytes=1 << 16)
    cluster.stop("mirror-0")
    cluster.start("mirror-0")
    await probe.publish([first := File("first"), other := File("other")], ["mirror-0"])
    await probe.fetch("mirror-0", [first], machine="forgotten")
    async with asyncio.timeout(120):
        while (answer := who(cluster, first.target))["fetches"]:
            for _ in range(300):
                await probe.fetch("mirror-0", [other], machine="x" * 200)
    assert "deleted" in gaps(answer)


async def test_what_a_killed_worker_had_not_written_is_a_gap(start):
    cluster, probe = await start(mirrors=1, workers=2)
    await probe.publish([file := File("traced")], ["mirror-0"])
    listener = f":{urlsplit(cluster.url('mirror-0')).port:04X} 00000000:0000 0A"
    eventually(lambda: Path("/proc/net/tcp").read_text().count(listener) == 2)
    worker = cluster.local.running(["mirror-0"])["mirror-0"][1]
    with locked(cluster.data("mirror-0") / "trail" / "lock"):  # so that nothing is written
        for _ in range(100):
            await probe.fetch("mirror-0", [file], machine="runner")
        os.kill(worker.pid, signal.SIGKILL)
        eventually(lambda: "a worker ended" in cluster.log("mirror-0"))
    answer = who(cluster, file.target)
    lost = 100 - machines(answer)["runner"]
    assert lost and f"could not record {lost} downloads" in gaps(answer)


async def test_downloads_that_wait_for_a_stalled_disk_are_never_left_out_in_silence(start):
    cluster, probe = await start(mirrors=1, workers=1)
    await probe.publish([file := File("traced")], ["mirror-0"])
    pid, search = cluster.local.running(["mirror-0"])["mirror-0"][0].pid, "access.search"

    def searches():
        children = " ".join(it.read_text() for it in Path(f"/proc/{pid}").glob("task/*/children"))
        with suppress(FileNotFoundError, ProcessLookupError):  # another child has just ended
            lines = {int(it): Path(f"/proc/{it}/cmdline").read_text() for it in children.split()}
            return [pid for pid, line in lines.items() if search in line]

    with locked(cluster.data("mirror-0") / "trail" / "lock"):
        await probe.fetch("mirror-0", [file], machine="first")
        await asyncio.sleep(2 * FLUSH_SECONDS)  # its write has begun, so the next one waits for it
        await probe.fetch("mirror-0", [file], machine="second")
        asking = asyncio.create_task(asyncio.to_thread(who, cluster, file.target))
        (searching,) = await asyncio.to_thread(eventually, searches)
        eventually(lambda: re.search(rf"-> FLOCK .* {searching} ", Path("/proc/locks").read_text()))
        # At a lower priority it would starve on a busy mirror.
        assert os.getpriority(os.PRIO_PROCESS, searching) == os.getpriority(os.PRIO_PROCESS, pid)
    assert "not in its access log yet" in gaps(await asking)
    answer = who(cluster, file.target)
    assert answer["complete"] and machines(answer) == {"first": 1, "second": 1}


def test_a_machine_that_got_a_bundled_copy_is_named_with_the_tarball(cluster, tmp_path):
    inner, outer = "pkg:npm/inner@1.0.0", "pkg:npm/outer@1.0.0"
    published = cluster.publish(
        npm_tarball(tmp_path, "inner"),
        npm_tarball(tmp_path, "outer", bundled={"inner": "1.0.0"}),
        npm_tarball(tmp_path, "sound", bundled={"inner": "2.0.0"}),
    )
    digest = next("sha256:" + it["sha256"] for it in published["files"] if it["package"] == inner)
    fetch(cluster, "victim", outer)
    fetch(cluster, "bystander", "pkg:npm/sound@1.0.0")
    cluster.revoke(inner)
    for target in (inner, digest):
        answer = who(cluster, target)
        assert machines(answer) == {"victim": 1} and answer["bundled_in"] == {target: [outer]}
        assert answer["complete"]
    assert f"{inner} is bundled in {outer}" in cluster.keel("who", inner).stdout
    assert set(machines(who(cluster, "pkg:npm/inner"))) == {"victim", "bystander"}

    cluster.kill("authority-0")
    assert "could not look" in who(cluster, inner, "--timeout", "5")["bundles_unread"][0]


def test_it_names_the_mirrors_that_it_did_not_ask_and_says_when_there_may_be_more(
    make_cluster, tmp_path
):
    cluster = make_cluster(authorities=3)
    early = shutil.copy(cluster.admin_file, tmp_path / "early.toml")
    admin(cluster, "add-mirror", "late")
    target = cluster.publish(wheel(tmp_path, "traced"))["files"][0]["package"]
    fetch(cluster, "of-late", target, "late")
    assert who(cluster, target, config=early)["complete"]

    one = {"KEEL_MIRRORS": cluster.url("mirror-0")}
    answer = who(cluster, target, env=one)
    assert answer["lacking"] == ["mirror-1", "late"] and not answer["complete"]
    assert "1 of 3 mirrors answered" in cluster.keel("who", target, env=one).stdout

    cluster.kill("authority-0", "authority-1")
    assert machines(answer := who(cluster, target, config=early)) == {"of-late": 1}
    assert not answer["complete"]

    cluster.kill("authority-2")
    answer = who(cluster, target, config=early)
    assert answer["lacking"] == ["late"] and not answer["fetches"]
    assert "3 mirrors answered, and there may be others" in cluster.keel("who", target).stdout


def test_installs_go_on_when_the_access_log_cannot_be_written(cluster, tmp_path):
    target = cluster.publish(wheel(tmp_path, "unseen"))["files"][0]["package"]
    blocker = cluster.data("mirror-0") / "trail" / ("9" * 12)
    blocker.mkdir()
    fetch(cluster, "unseen", target)
    eventually(lambda: b"unrecorded_total 1" in cluster.get("mirror-0", "/metrics")[1])
    blocker.rmdir()
    assert "mirror-0: it could not record 1 download" in cluster.keel("who", target).stdout


async def test_a_read_token_may_not_ask_and_what_a_mirror_is_shown_cannot_write(cluster):
    target, config = f"sha256:{'0' * 64}", cluster.admin_config
    assert "audit" in who(cluster, target, config=cluster.client_file, code=1)["message"]
    for weak in (reading_token(config.token), auditing_token(cluster.token)):
        caller = Caller(weak)
        with pytest.raises(HttpError, match="403"):
            await caller.read(cluster.url("mirror-0"), incidents.WHO, Who([target]), patience=60)
        await caller.close()

    shown = await tokens_shown(cluster, "who", target)
    assert shown == {auditing_token(config.token)}
    async with Writer(msgspec.structs.replace(config, token=shown.pop())) as writer:
        with pytest.raises(Forbidden):
            await writer.write([writes.Stop("revoke", target, "no")])


async def tokens_shown(cluster, *words):
    shown = set()

    async def listen(request):
        shown.add(request.headers["Authorization"].removeprefix("Bearer "))
        return web.Response(status=503)

    async with RawTestServer(listen) as mirror:
        env = {"KEEL_MIRRORS": str(mirror.make_url(""))}
        await asyncio.to_thread(cluster.keel, *words, env=env, code=6)
    return shown


def test_a_removed_signer_is_not_lacking(make_cluster, tmp_path):
    cluster = make_cluster(signers=1)
    target = publish(cluster, tmp_path, "traced")
    admin(cluster, "remove-signer", "signer-0")
    publish(cluster, tmp_path, "later")
    assert not who(cluster, target)["lacking"]
    admin(cluster, "remove-mirror", "mirror-1")
    assert who(cluster, target)["lacking"] == ["mirror-1"]


@pytest.mark.parametrize("harm", ["deleted", "emptied", "emptied while stopped"])
def test_a_log_that_was_deleted_or_emptied_is_a_gap(make_cluster, tmp_path, harm):
    cluster = make_cluster(mirrors=1, workers=2)
    target, trail = publish(cluster, tmp_path, "traced"), cluster.data("mirror-0") / "trail"
    fetch(cluster, "forgotten", target)
    assert machines(answer := who(cluster, target)) == {"forgotten": 1} and not gaps(answer)
    if "stopped" in harm:
        cluster.stop("mirror-0")
    for segment in trail.glob("[0-9]*"):
        segment.unlink() if harm == "deleted" else os.truncate(segment, 0)
    if "stopped" in harm:
        cluster.start("mirror-0")
    eventually(lambda: "cut short" in gaps(who(cluster, target)))
    fetch(cluster, "later", target)
    cluster.stop("mirror-0")
    cluster.start("mirror-0")
    assert machines(answer := who(cluster, target)) == {"later": 1} and "cut short" in gaps(answer)
    assert not gaps(who(cluster, publish(cluster, tmp_path, "later")))
