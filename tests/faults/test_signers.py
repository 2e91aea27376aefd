"""Time signers: a fresh machine needs no replica, and no fault of theirs costs more than time."""

import asyncio
import json
import time
import urllib.request
from itertools import count

import pytest

from keelmirror.client.client import Client
from keelmirror.client.selection.endpoints import in_order
from keelmirror.ecosystems.targets import parse_target
from keelmirror.verify.roots import Root
from keelmirror.wire import messages
from keelmirror.wire.messages import Time, TimeAsk, decode, encode
from tests.options.test_operating import admin_options
from tests.support.cluster import eventually
from tests.support.faults import HOUR, WrongClock
from tests.support.packages import npm_tarball

TARGET = "pkg:npm/good@1.0.0"
_homes = count()


def fetch_afresh(cluster, code=0, target=TARGET, mirrors=()):
    """On a new machine whose clock nobody vouches for."""
    WrongClock(cluster, home := f"fresh-{next(_homes)}", -16 * HOUR)
    env = {"KEEL_MIRRORS": ",".join(map(cluster.url, mirrors))}
    arguments = "fetch", target, "--to", cluster.base / home / "out"
    return cluster.keel(*arguments, home=home, env=env, code=code)


def stamping_keys(cluster, mirror="mirror-0", *, nearby=True):
    ask = encode(TimeAsk(bytes(32), 1, nearby=nearby))
    headers = {"Authorization": f"Bearer {cluster.token}"}
    request = urllib.request.Request(cluster.url(mirror) + messages.TIME, ask, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return {stamp.key.hex() for stamp in decode(answer.read(), Time).stamps}


def answered_by(cluster, names, mirror="mirror-0"):
    keys = {cluster.deployment.record.signer_keys[name] for name in names}
    eventually(lambda: stamping_keys(cluster, mirror) <= keys, what=f"stamps of {names}")


def test_up_starts_and_lists_signers_in_each_region(make_cluster):
    cluster = make_cluster(regions=2, tls=True)
    nodes = json.loads((cluster.folder / "cluster.json").read_text())["nodes"]
    signers = [node for node in nodes if node["role"] == "signer"]
    assert [node["region"] for node in signers] == ["region-0", "region-1"]
    for name in (node["name"] for node in signers):
        assert cluster.get(name, "/healthz", token="")[0] == 200
        assert cluster.get(name, "/metrics")[0] == 200
        assert {cluster.get(name, "/metrics", token=it)[0] for it in ("", "keel_wrong")} == {401}
    status = cluster.status()
    assert [node["state"] for node in status["nodes"] if node["role"] == "signer"] == 2 * [
        "serving"
    ]
    assert not status["warnings"]
    cluster.kill("signer-1")
    assert "signer-1 gives no status" in cluster.status()["warnings"][0]


@pytest.mark.parametrize("outage", ["kill", "pause"])
def test_fresh_machines_install_through_an_outage_with_a_signer_down(
    make_cluster, tmp_path, outage
):
    cluster = make_cluster(authorities=3, max_age=600, workers=2)
    cluster.publish(npm_tarball(tmp_path, "good", "1.0.0"))
    for mirror in cluster.names("mirror"):
        fetch_afresh(cluster, mirrors=[mirror])
    getattr(cluster, outage)(*cluster.names("authority"), "signer-1")
    for mirror in cluster.names("mirror"):
        fetch_afresh(cluster, mirrors=[mirror])
    # Only replicas can say that nothing newer exists.
    fetch_afresh(cluster, 4, "pkg:npm/unknown@1.0.0")


def test_the_replicas_tell_the_time_where_too_few_signers_do(make_cluster, tmp_path):
    cluster = make_cluster(authorities=3, mirrors=1)
    cluster.publish(npm_tarball(tmp_path, "good", "1.0.0"))
    replicas = set(cluster.deployment.record.replica_keys.values())
    answered_by(cluster, cluster.names("signer"))
    assert stamping_keys(cluster, nearby=False) <= replicas
    cluster.pause("signer-0")
    cluster.wipe("signer-1")
    assert stamping_keys(cluster) <= replicas
    fetch_afresh(cluster)
    cluster.start("signer-1")
    answered_by(cluster, ["signer-1", "signer-2"])


def test_a_signer_that_starts_during_an_outage_signs_nothing(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1, max_age=600)
    cluster.publish(npm_tarball(tmp_path, "good", "1.0.0"))
    fetch_afresh(cluster)
    cluster.kill("authority-0")
    cluster.restart("signer-0", wait=False)
    eventually(lambda: any("no recent answer" in line for line in cluster.status()["warnings"]))
    fetch_afresh(cluster, 4)
    cluster.start("authority-0")
    cluster.wait("signer-0")
    fetch_afresh(cluster)


@pytest.mark.option("up --signers", "admin remove-signer --dir", "admin remove-signer --offline")
@admin_options("add-signer", "--region", "--url", "--listen", "--data")
def test_a_running_cluster_gains_rotates_and_loses_signers(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1, signers=0, max_age=20)
    cluster.publish(npm_tarball(tmp_path, "good", "1.0.0"))
    (first_config := tmp_path / "client.toml").write_text(cluster.client_file.read_text())

    def admin(*words):
        cluster.keel("admin", *words, "--dir", cluster.folder, "--offline", vault)

    def listed():
        root = Root(cluster.deployment.record.newest_root.encode())
        return {key.hex() for region in root.signers for key in region}

    assert "keel up --signers 1" in cluster.keel("up", "--dir", cluster.folder).stderr
    assert not cluster.keel("up", "--dir", cluster.folder, "--signers", 1).stderr
    answered_by(cluster, ["signer-0"])
    before, vault = listed(), (cluster.folder / "offline").rename(tmp_path / "vault")
    admin("rotate-key", "signer-0")
    assert listed().isdisjoint(before)
    assert len(list(cluster.deployment.node_folder("signer-0").glob("keys/*.key"))) == 1
    answered_by(cluster, ["signer-0"])

    url, data = cluster.spare_url(), tmp_path / "data"
    where = "--url", url, "--listen", url.removeprefix("http://"), "--data", data
    admin("add-signer", "spare", "--region", "region-0", *where)
    admin("remove-signer", "signer-0")
    assert cluster.names("signer") == ["spare"] and len(listed()) == 1 and data.is_dir()
    answered_by(cluster, ["spare"])
    admin("add-mirror", "later")  # whose token the signer has not been given
    answered_by(cluster, ["spare"], "later")
    WrongClock(cluster, "old", -HOUR)
    cluster.keel("fetch", TARGET, "--to", tmp_path / "out", home="old", config=first_config)


@pytest.mark.parametrize("fault", ["cut off", "paused"])
async def test_a_new_client_passes_over_an_ailing_mirror(make_cluster, valve, tmp_path, fault):
    cluster = make_cluster(mirrors=2)
    cluster.publish(npm_tarball(tmp_path, "good", "1.0.0"))
    links = {name: valve(cluster.url(name)) for name in ("authority-0", "mirror-1", "signer-0")}
    if fault == "paused":
        cluster.pause("mirror-0")
    else:
        config = cluster.node_config("mirror-0")
        cluster.configure(
            "mirror-0", signers=[{"url": links["signer-0"].url, "region": "region-0"}]
        )
        cluster.detour("mirror-0", {name: link.url for name, link in links.items()})
        assert cluster.node_config("mirror-0").signers != config.signers
        for link in links.values():
            link.holds = "all"

    async def starts_elsewhere(home):
        """None for a machine whose usual mirror is the good one."""
        client = Client(cluster.client_config, home)
        usual = client._link.mirrors[0]
        async with client:
            if usual.url != cluster.url("mirror-0"):
                return None
            passed_over = usual.suspect_until > 0
            await client.fetch([parse_target(TARGET)])
            return passed_over and not usual.delivered

    deadline = time.monotonic() + 60
    while not await starts_elsewhere(tmp_path / f"home-{next(_homes)}"):
        assert time.monotonic() < deadline


async def test_a_client_leaves_a_mirror_that_ails_only_after_its_start(
    make_cluster, tmp_path, monkeypatch
):
    cluster = make_cluster(mirrors=2)
    cluster.publish(npm_tarball(tmp_path, "good", "1.0.0"))
    monkeypatch.setattr(
        "keelmirror.client.selection.estimates.GRACE", 600
    )  # silence alone never moves it on
    monkeypatch.setattr("keelmirror.client.selection.hints.UNANSWERED", 30)  # for a loaded machine
    config = cluster.client_config
    async with Client(config, tmp_path / "home", timeout=600) as client:
        first = in_order(client._link.mirrors)[0]
        cluster.pause(*(peer.name for peer in config.mirrors if peer.url == first.url))
        async with asyncio.timeout(60):
            await client.fetch([parse_target(TARGET)])


def test_an_install_waits_for_the_time_only_while_its_beat_is_fresh(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1, signers=0, max_age=12)
    cluster.publish(npm_tarball(tmp_path, "good", "1.0.0"))
    fetch = "fetch", TARGET, "--to", tmp_path / "out", "--timeout", "3600"
    cluster.keel(*fetch)
    cluster.kill("authority-0")
    assert "the newest beat is" in cluster.keel(*fetch, code=4).stderr
