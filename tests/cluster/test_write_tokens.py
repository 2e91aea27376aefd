"""A token that can write is shown to the present replicas, and to nobody else."""

import asyncio
import os
import shutil
import sys
import time
from contextlib import ExitStack
from hashlib import sha256

import pytest
from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.client.writer.roster import current
from keelmirror.config import Peer
from keelmirror.trust.tokens import auditing_token
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.members import ROSTER, Roster, SignedRoster
from keelmirror.wire.messages import encode
from keelmirror.wire.wants import REVIEW, Permit
from keelmirror.wire.writes import LEADER, Lead
from tests.support.authority import healthy, leader, others, publish, revoke, status, upload, write
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.operating import admin, token
from tests.support.packages import wheel
from tests.support.taps import stranger_at, tapped, whole
from tests.support.upstream import running_upstream

DIGEST = "sha256:" + "5" * 64


def issued(cluster, path):
    token(cluster, "issue", path.stem, "--scope", "revoke", "--out", path)
    return path


def has_back(cluster, file):
    path = f"/blobs/sha256/{sha256(file.read_bytes()).hexdigest()}"
    return cluster.get("authority-0", path, cluster.node_config("authority-0").token)[0] == 200


def replace_follower(cluster):
    """Returns its name and its old address."""
    eventually(lambda: not cluster.status()["warnings"])
    name = max(set(cluster.names("authority")) - {cluster.leader()})
    url = cluster.url(name)
    admin(cluster, "replace-replica", name, "--url", cluster.spare_url())
    return name, url


def test_intake_is_shown_no_whole_token_by_any_command(make_cluster, tmp_path):
    with running_upstream(tmp_path) as upstream:
        cluster = make_cluster(mirrors=1, **upstream.options)
        for version in ("1.0.0", "2.0.0"):
            upstream.add_npm("public", version)
        revoker = issued(cluster, tmp_path / "revoker.toml")
        with tapped(cluster, "intake-0") as shown:
            cluster.keel("fetch", "pkg:npm/public@1.0.0", "--to", "out")
            for config in (None, revoker):
                words = "revoke", "pkg:npm/public@2.0.0", "--reason", "x", "--dry-run", "--json"
                assert cluster.keel(*words, config=config).json["files"][0]["sha256"]
                for more in ((), ("--dismiss",)):
                    said = cluster.keel("review", "--json", *more, config=config).json
                    assert not said["alerts_missing"]
                cluster.status(config=config)
            assert whole(shown) <= {
                cluster.token,
                cluster.node_config("mirror-0").token,
            }  # no writers

            async def dismiss_as_a_mirror_could():
                caller = Caller(auditing_token(cluster.admin_config.token))
                try:
                    await caller.read(
                        cluster.url("intake-0"), REVIEW, Permit(b"", b""), patience=60
                    )
                finally:
                    await caller.close()

            with pytest.raises(HttpError, match="403"):
                asyncio.run(dismiss_as_a_mirror_could())


def test_a_mirror_gives_back_a_catalog_and_files_without_seeing_a_whole_token(
    make_cluster, tmp_path
):
    cluster = make_cluster(mirrors=1)
    config = "--config", cluster.deployment.node_file("authority-0")
    with tapped(cluster, "mirror-0") as shown:
        cluster.keel("backup", tmp_path / "backup", *config)
        cluster.publish(file := wheel(tmp_path, "lost"))
        cluster.keel("fetch", "pkg:pypi/lost@1.0", "--to", "out")
        cluster.wipe("authority-0")
        cluster.keel("restore", tmp_path / "backup", *config)
        cluster.start("authority-0")
        eventually(lambda: has_back(cluster, file))
        assert auditing_token(cluster.node_config("authority-0").token) in shown
        assert whole(shown) <= {cluster.token}  # which only reads


def test_a_replica_asks_the_present_mirrors_for_a_lost_file(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    gone, stale = cluster.url("mirror-0"), cluster.node_config("authority-0").mirrors
    admin(cluster, "add-mirror", "added")
    admin(cluster, "remove-mirror", "mirror-0")
    cluster.publish(file := wheel(tmp_path, "lost"))
    cluster.keel("fetch", "pkg:pypi/lost@1.0", "--to", "out")
    cluster.stop("authority-0")
    cluster.configure("authority-0", mirrors=stale)
    shutil.rmtree(cluster.data("authority-0") / "blobs")
    with stranger_at(gone) as shown:
        cluster.start("authority-0")
        eventually(lambda: has_back(cluster, file))
        assert not shown


def test_a_replaced_replica_that_claims_to_lead_gets_no_whole_token(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    holder = issued(cluster, tmp_path / "holder.toml")
    name, url = replace_follower(cluster)
    with stranger_at(url, {LEADER: encode(Lead(1 << 40, 1.0))}, status=404) as shown:
        cluster.revoke(DIGEST, config=holder)
        assert cluster.keel("review", "--json", DIGEST, config=holder).json["doubt"] is None
        cluster.keel("vouch", name, config=holder, code=None)
        assert shown and not whole(shown)


def test_an_empty_replica_confirms_no_address(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    holder = issued(cluster, tmp_path / "holder.toml")
    name, url = replace_follower(cluster)
    empty = min(set(cluster.names("authority")) - {name})
    cluster.kill(*cluster.names("authority"), "mirror-0")
    cluster.wipe(empty)
    cluster.start(empty, wait=False)
    eventually(lambda: status(cluster, empty).get("disk") == "empty")
    with stranger_at(url, {LEADER: encode(Lead(1 << 40, 1.0))}, status=404) as shown:
        cluster.keel("hold", DIGEST, "--reason", "x", "--timeout", "3", config=holder, code=1)
        assert not whole(shown)


def test_an_outdated_file_still_writes_while_another_replica_is_down(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    holder = issued(cluster, tmp_path / "holder.toml")
    name, _ = replace_follower(cluster)
    eventually(lambda: not cluster.status()["warnings"])
    cluster.kill(min(set(cluster.names("authority")) - {name}))
    cluster.revoke(DIGEST, "--timeout", "120", config=holder)


def test_a_node_writes_to_a_leader_at_another_replicas_former_address(make_cluster):
    cluster = make_cluster(mirrors=1)
    (peer,), former, elsewhere = (
        cluster.admin_config.authorities,
        *(cluster.spare_url() for _ in "12"),
    )
    config = replace(cluster.admin_config, authorities=(replace(peer, url=former),))

    async def write():
        async with Writer(config, 120, {former: peer.url, peer.url: elsewhere}) as writer:
            await writer.write([], preview=True)
            assert writer.config.authorities == (peer,)

    asyncio.run(write())


def test_a_mirror_at_a_replicas_address_has_no_vote(make_cluster):
    cluster = make_cluster(mirrors=1)
    config = replace(cluster.admin_config, authorities=cluster.admin_config.mirrors)
    assert not asyncio.run(current(config, 60)).replicas


def test_a_signer_at_a_replicas_address_has_no_vote(make_cluster):
    cluster = make_cluster(mirrors=1, signers=1)
    config = replace(cluster.admin_config, authorities=cluster.admin_config.signers)
    assert config.authorities and not asyncio.run(current(config, 60)).replicas


def test_an_old_list_of_the_replicas_only_says_whom_to_ask_first(make_cluster):
    """A mirror can replay one to an agent, which then writes as this does."""
    cluster = make_cluster(authorities=3, mirrors=1)
    listed = tuple(Peer(it.url, it.name) for it in cluster.admin_config.authorities)
    _, url = replace_follower(cluster)

    async def write():
        async with Writer(replace(cluster.admin_config, authorities=listed), 120) as writer:
            await writer.write([], preview=True)

    with stranger_at(url, {LEADER: encode(Lead(1 << 40, 1.0))}) as shown:
        asyncio.run(write())
        assert not whole(shown)


@pytest.mark.parametrize("status", [400, 403])
def test_a_strangers_refusal_at_one_address_stops_no_write(make_cluster, status):
    cluster = make_cluster(authorities=3, mirrors=1)
    cluster.kill(dead := cluster.leader())
    with stranger_at(cluster.url(dead), status=status):
        cluster.revoke(DIGEST, "--timeout", "120")


def test_status_goes_by_the_catalogs_mirrors(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    holder = issued(cluster, tmp_path / "holder.toml")
    admin(cluster, "add-mirror", "added")
    admin(cluster, "remove-mirror", "mirror-0")
    nodes = cluster.status(config=holder)["nodes"]
    assert [it["name"] for it in nodes] == ["authority-0", "added"]


def test_a_file_that_names_no_intake_node_still_reaches_it(make_cluster, tmp_path):
    """As that of `keel login` does not."""
    cluster = make_cluster(mirrors=1)
    holder = issued(cluster, tmp_path / "holder.toml")
    with running_upstream(tmp_path) as upstream:
        cluster.keel("up", "--dir", cluster.folder, "--upstream", f"npm={upstream.url}")
        cluster.kill("intake-0")
        (missing,) = cluster.keel("review", "--json", config=holder).json["alerts_missing"]
        assert "intake-0" in missing


def test_a_signer_drops_a_withdrawn_token(make_cluster):
    cluster = make_cluster(mirrors=1, signers=1, max_age=10)
    old = cluster.token
    token(cluster, "withdraw", "client", "-y")
    eventually(lambda: cluster.get("signer-0", "/v1/status", old)[0] == 401)
    assert cluster.get("signer-0", "/v1/status")[0] == 200


def test_a_replica_without_peers_shows_a_mirror_no_whole_token(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    cluster.kill(*cluster.names())
    secret = cluster.node_config("authority-0").token
    with stranger_at(cluster.url("mirror-0")) as shown:
        cluster.start("authority-0", wait=False)
        eventually(lambda: shown & {secret, auditing_token(secret)})
        assert not whole(shown)


def test_a_replica_that_was_down_during_a_move_asks_a_mirror_first(make_cluster):
    cluster = make_cluster(authorities=5, mirrors=1)
    stale, url = cluster.node_config(late := "authority-4"), cluster.url("authority-0")
    cluster.stop(late)
    admin(cluster, "replace-replica", "authority-0", "--url", cluster.spare_url())
    version = status(cluster, cluster.leader())["version"]
    eventually(lambda: status(cluster, "mirror-0")["version"] >= version)
    cluster.configure(late, authorities=stale.authorities)
    patient = "from keelmirror.authority.replication import links"
    patient += "; links.START_SECONDS = links.PATIENCE = 120"
    run = "import runpy, sys; del sys.argv[:4]; runpy.run_module('keelmirror', None, '__main__')"
    cluster.prefixes[late] = [sys.executable, "-c", f"{patient}; {run}"]
    with stranger_at(url) as shown:
        cluster.start(late)
        assert not whole(shown)


def miss_a_move(cluster, late):
    """Replaces authority-0 while `late` is paused. Returns the old address."""
    eventually(lambda: not cluster.status()["warnings"])
    url = cluster.url("authority-0")
    cluster.pause(late)
    admin(cluster, "replace-replica", "authority-0", "--url", cluster.spare_url())
    version = status(cluster, cluster.leader())["version"]
    for name in set(cluster.names("authority")) - {late}:
        eventually(lambda name=name: status(cluster, name).get("version", 0) >= version)
    return url


def test_a_replica_that_was_cut_off_during_a_move_shows_the_old_address_no_whole_token(
    make_cluster,
):
    """The old address comes back in reach before any node does, and names a witness of its own."""
    cluster = make_cluster(authorities=5, mirrors=1)
    url = miss_a_move(cluster, late := "authority-4")
    cluster.pause(*(others := set(cluster.names()) - {late}))
    second, peers = cluster.spare_url(), cluster.node_config(late).authorities
    lie = Roster(
        1 << 40,
        {it.name: (it.url, at) for it, at in zip(peers[1:], (second, "://["), strict=False)},
    )
    answers = {ROSTER: encode(SignedRoster(lie, []))}
    with stranger_at(url, answers) as shown, stranger_at(second, answers):
        cluster.resume(late)
        eventually(lambda: shown)
        cluster.resume(*others)
        cluster.revoke(DIGEST, "--timeout", "120")
        version = status(cluster, cluster.leader())["version"]
        eventually(lambda: status(cluster, late).get("version", 0) >= version)
        assert not whole(shown)


def test_a_replica_that_missed_a_move_catches_up_while_the_new_one_leads(make_cluster):
    cluster = make_cluster(authorities=5, mirrors=1)
    miss_a_move(cluster, late := "authority-4")
    while (name := cluster.leader()) != "authority-0":
        cluster.restart(name)
    cluster.revoke(DIGEST, "--timeout", "120")
    version = status(cluster, "authority-0")["version"]
    cluster.resume(late)
    eventually(lambda: status(cluster, late).get("version", 0) >= version)


def test_a_replica_that_missed_a_move_makes_a_majority_with_the_new_one(make_cluster):
    cluster = make_cluster(authorities=5, mirrors=1)
    miss_a_move(cluster, late := "authority-4")
    cluster.kill("authority-1", "authority-2", "mirror-0")
    cluster.resume(late)
    publish(cluster, [upload("lib")])


def test_a_replica_that_missed_two_moves_makes_a_majority_with_the_new_ones(make_cluster):
    cluster = make_cluster(authorities=5, mirrors=1)
    miss_a_move(cluster, late := "authority-4")
    admin(cluster, "replace-replica", "authority-1", "--url", cluster.spare_url())
    version = status(cluster, cluster.leader())["version"]
    for name in ("authority-0", "authority-1", "mirror-0"):
        eventually(lambda name=name: status(cluster, name).get("version", 0) >= version)
    cluster.kill("authority-2", "authority-3")
    cluster.resume(late)
    publish(cluster, [upload("lib")])


def test_followers_that_reach_only_the_leader_make_a_majority(make_cluster):
    """Each large entry takes a new call from every follower."""
    cluster = make_cluster(authorities=5, mirrors=1)
    spokes = others(cluster, leader(cluster))
    with ExitStack() as stack:
        valves = {name: stack.enter_context(valve_to(cluster.url(name))) for name in spokes}
        for name in spokes:
            cluster.detour(name, {peer: it.url for peer, it in valves.items() if peer != name})
            healthy(cluster, name)
        for valve in valves.values():
            valve.holds = "all"
        for _ in range(3):
            write(cluster, *(revoke(f"sha256:{os.urandom(32).hex()}") for _ in range(1500)))
            time.sleep(1)
        publish(cluster, [upload("lib")])


def test_intake_that_missed_a_move_shows_the_old_address_no_whole_token(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1, upstream="npm=http://127.0.0.1:9")
    stale, url = cluster.node_config("intake-0"), cluster.url("authority-0")
    cluster.stop("intake-0")
    admin(cluster, "replace-replica", "authority-0", "--url", cluster.spare_url())
    cluster.configure("intake-0", authorities=stale.authorities)
    cluster.pause(*cluster.names("authority"))  # so that it cannot learn of the move first
    with stranger_at(url) as shown:
        cluster.start("intake-0", wait=False)
        eventually(lambda: shown & {stale.token, auditing_token(stale.token)})
        cluster.resume(*cluster.names("authority"))
        eventually(lambda: status(cluster, "intake-0"), what="it listens")
        eventually(lambda: cluster.get("intake-0", "/healthz")[0] == 200)
        assert not whole(shown)
