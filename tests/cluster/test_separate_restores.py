"""A restore whose nodes have other addresses than those of the backup's cluster."""

import asyncio
import re
import shutil
import subprocess
from contextlib import closing, contextmanager
from urllib.request import Request, urlopen

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.catalog.store import Catalog
from keelmirror.client.writer import Writer
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.ports import free_ports
from keelmirror.config import CLUSTER_SETTINGS, MIRRORS_SETTING
from keelmirror.webhooks.settings import WEBHOOKS_SETTING, Webhook, new_secret, seal
from keelmirror.wire.messages import STATUS
from keelmirror.wire.writes import Set, Stop
from tests.cluster.test_restores import on_replica
from tests.incident.test_webhook import connect, digest, receiving
from tests.support.authority import warnings
from tests.support.cluster import KEEL, clean_environment, eventually
from tests.support.operating import admin

NAME = "authority-0"


@pytest.mark.parametrize("has_own_mirrors", [True, False])
def test_it_lists_the_backups_mirrors_only_if_it_shares_one(
    make_cluster, tmp_path, has_own_mirrors
):
    cluster = make_cluster(mirrors=1)
    admin(cluster, "add-mirror", "extra")
    config, file = cluster.node_config(NAME), cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", "--config", file)
    original, url, folder = file.read_text(), cluster.spare_url(), tmp_path / "trial"
    own = replace(config.mirrors[0], url=cluster.spare_url())
    try:
        cluster.configure(
            NAME,
            dir=str(folder),
            url=url,
            authorities=(replace(config.authorities[0], url=url),),
            mirrors=(own,) if has_own_mirrors else config.mirrors[:1],
        )
        without = "--without=mirror-0", "--without=extra"
        words = "restore", tmp_path / "backup", "--config", file, *without
        cluster.keel(*words, *["--take-over-stores"] * has_own_mirrors)
    finally:
        file.write_text(original)
    with closing(Catalog(folder / "catalog")) as catalog:
        listed = msgspec.json.decode(catalog.view().setting(CLUSTER_SETTINGS, MIRRORS_SETTING))
    expected = [own] if has_own_mirrors else config.mirrors
    assert [it["url"] for it in listed] == [it.url for it in expected]


def test_a_copy_with_the_originals_keys_at_other_addresses_is_refused(make_cluster):
    """A machine that had used it would refuse the original."""
    cluster, trial = make_cluster(mirrors=1), make_cluster(start=False)
    on_replica(cluster, "backup", backup := trial.base / "backup")
    ours = [cluster.url(name).rpartition(":")[2] for name in cluster.names()]
    ports = dict(zip(ours, map(str, free_ports(len(ours))), strict=True))
    shutil.copytree(cluster.folder, trial.folder, ignore=shutil.ignore_patterns("data", "logs"))
    for file in (*trial.folder.rglob("*.toml"), *trial.folder.glob("*.json")):
        text = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda it: ports[it[0]], file.read_text())
        file.write_text(text)
    words = "restore", backup, "--without=mirror-0"
    assert "--trial" in on_replica(trial, *words, code=1).stderr
    on_replica(trial, *words, "--take-over-stores")
    trial.start(*trial.names())


@contextmanager
def trial_of(cluster, tmp_path, *, beside=True, is_separate=False):
    """A copy that names one of the original's mirrors, or else has no fixed one.

    Yields its replica's URL and log.
    """
    config, file = cluster.node_config(NAME), cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", "--config", file)
    original, url = file.read_text(), cluster.spare_url()
    peers = (replace(config.authorities[0], url=url),)
    own = {"dir": str(tmp_path / "trial"), "marker_dir": str(tmp_path)}
    mirrors = () if is_separate else config.mirrors[:1]
    cluster.configure(NAME, url=url, authorities=peers, mirrors=mirrors, signers=(), **own)
    copy = file.rename(file.with_name("trial.toml"))
    file.write_text(original)
    if not beside:
        cluster.stop(NAME)
    without = (f"--without={it}" for it in ("mirror-0", "extra"))
    told = ["--take-over-stores"] * is_separate
    cluster.keel("restore", tmp_path / "backup", "--config", copy, *without, *told)
    command = *KEEL, "authority", "--config", copy
    with (
        (log := tmp_path / "trial.log").open("w") as out,
        subprocess.Popen(command, env=clean_environment(), stderr=out) as process,
    ):
        try:
            yield url, log
        finally:
            process.kill()


def test_one_without_fixed_mirrors_lists_none_of_the_originals(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    admin(cluster, "add-mirror", "extra")
    with trial_of(cluster, tmp_path, is_separate=True):
        pass
    with closing(Catalog(tmp_path / "trial" / "catalog")) as catalog:
        assert catalog.view().setting(CLUSTER_SETTINGS, MIRRORS_SETTING) == b"[]"


async def revoke_at(cluster, url, own):
    """In the copy, after giving it a receiver of its own."""
    record = Deployment(cluster.folder).record
    config = cluster.deployment.client_config(admin=True)
    peers = (replace(config.authorities[0], url=url),)
    async with Writer(replace(config, authorities=peers, mirrors=()), 180) as writer:
        hook = Webhook(own.url, new_secret(), (await writer.write([])).version)
        sealed = seal(record.webhooks | {"own": hook}, record.replica_keys.values())
        await writer.write([Set(CLUSTER_SETTINGS, WEBHOOKS_SETTING, sealed)])
        await writer.write([Stop("revoke", digest(1), "a drill", even_unknown=True)])


def posts_to_the_originals_webhook(cluster, tmp_path, *, beside):
    admin(cluster, "add-mirror", "extra")
    with receiving() as receiver, receiving() as own:
        connect(cluster, receiver)
        with trial_of(cluster, tmp_path, beside=beside) as (url, log):
            asyncio.run(revoke_at(cluster, url, own))
            own.hears("revoke")

            def has_posted():
                return url in str(receiver.messages())

            eventually(lambda: has_posted() or "leaves the webhook team" in log.read_text(), 300)
            login = {"Authorization": f"Bearer {cluster.admin_config.token}"}
            said = urlopen(Request(url + STATUS, headers=login), timeout=120).read().decode()
            assert has_posted() or "as a trial it leaves the webhook team" in said
            return has_posted()


@pytest.mark.parametrize("beside", [True, False], ids=["beside the original", "cut off from it"])
def test_a_trial_leaves_the_originals_webhooks_alone(make_cluster, tmp_path, beside):
    cluster = make_cluster(mirrors=1, max_age=300)
    assert not posts_to_the_originals_webhook(cluster, tmp_path, beside=beside)


@pytest.mark.option("admin take-over", "admin take-over --dir")
def test_one_at_the_same_addresses_posts_what_it_owes_once_it_takes_over(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    with receiving() as receiver:
        connect(cluster, receiver)
        on_replica(cluster, "backup", tmp_path / "backup")
        cluster.wipe(NAME)
        assert "keel admin take-over`" in on_replica(cluster, "restore", tmp_path / "backup").stdout
        cluster.start(NAME)
        admin(cluster, "resend")
        cluster.revoke(digest(1))
        eventually(lambda: "keel admin take-over`" in warnings(cluster, NAME))
        assert digest(1) not in str(receiver.messages())
        admin(cluster, "take-over")
        receiver.hears("revoke")
        eventually(lambda: "take-over" not in warnings(cluster, NAME))
