"""P1. A client installs only bytes whose digest appears, not revoked, in a snapshot it has
verified. It never accepts metadata older than any version it has already seen.
"""

import asyncio
import json
import shutil
import tempfile
import time
import tomllib
from pathlib import Path
from unittest.mock import Mock

import pytest
import tomli_w

from keelmirror.client.client import Client
from keelmirror.client.freshness.trusted import Trusted
from keelmirror.errors import BadAnswer, Cause, KeelError, Refused
from keelmirror.install import pipeline
from keelmirror.install.store import Store
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.trust.clock import SYSTEM
from keelmirror.trust.tuf_files import make_root
from keelmirror.wire import messages
from tests.support import liar as lies
from tests.support.agent import RunningAgent
from tests.support.authority import newest_beat
from tests.support.blobs import blob
from tests.support.cluster import running_cluster
from tests.support.fetching import TARGETS, fetch, files_in, publish
from tests.support.installing import is_untouched, keel_install, lock, lock_published
from tests.support.liar import LIES, Forges, lying_mirror
from tests.support.packages import npm_tarball
from tests.support.signing import (
    CONFIG,
    KEYS,
    OFFLINE,
    ROOT,
    STRANGER,
    TRUSTING,
    HandClock,
    head,
    show,
    statement,
)
from tests.support.tools import js_path

A0, A1, A2 = "authority-0", "authority-1", "authority-2"
BAD, GOOD, OTHER = (f"pkg:npm/{name}@1.0.0" for name in ("bad", "good", "other"))
HUGE = 1 << 44


# Only bytes whose digest appears, not revoked, in a snapshot it has verified.


@pytest.mark.parametrize("lie", LIES)
@pytest.mark.parametrize("target", [TARGETS[0], TARGETS[2]])
def test_a_client_installs_nothing_that_it_has_not_verified(
    shared_cluster, published, liar, tmp_path, lie, target
):
    liar.lie = lie
    result = fetch(shared_cluster, [liar.url], [target, TARGETS[1]], tmp_path, code=None, timeout=2)
    assert result.returncode in (Cause.STALE, Cause.UNAVAILABLE)
    assert files_in(tmp_path) == {}
    assert "\\u001b" not in result.output


@pytest.mark.parametrize("lie", LIES)
def test_keel_install_lays_out_nothing_that_it_has_not_verified(
    shared_cluster, published, liar, tmp_path, lie
):
    liar.lie = lie
    for name in ("small-1.0.0.tgz", "large-1.0.0.tgz"):
        project = lock_published(tmp_path / name / "project", published, name)
        result = keel_install(
            shared_cluster, project, "--timeout", 2, mirrors=[liar.url], code=None
        )
        assert result.returncode in (Cause.STALE, Cause.UNAVAILABLE) and is_untouched(project)


async def test_keel_install_lays_out_nothing_that_is_revoked_while_it_unpacks(
    shared_cluster, tmp_path, monkeypatch
):
    (target,) = publish(shared_cluster, tmp_path, "slow-to-unpack")
    project, add = lock(tmp_path / "project", *tmp_path.glob("*.tgz")), Store.add_all

    def add_slowly(*arguments):
        shared_cluster.revoke(str(target))
        time.sleep(1.1)
        return add(*arguments)

    monkeypatch.setattr(Store, "add_all", add_slowly)
    async with Client(shared_cluster.client_config, home := tmp_path / "home") as client:
        with pytest.raises(Refused, match="revoked"):
            await pipeline.install(client, InstallRequest(project, {}, home), Mock(), Mock())
    assert is_untouched(project)


async def test_a_client_installs_only_cached_bytes_that_still_have_the_digest(
    shared_cluster, tmp_path
):
    targets = publish(shared_cluster, tmp_path, "rehashed")
    content = (tmp_path / "rehashed-1.0.0.tgz").read_bytes()
    async with Client(shared_cluster.client_config, tmp_path / "home") as client:
        await client.fetch(targets)
        files = (path for path in (tmp_path / "home").rglob("*") if path.is_file())
        (pack,) = (path for path in files if content in path.read_bytes())
        with pack.open("r+b") as file:
            file.seek(pack.read_bytes().index(content))
            file.write(b"?")
        delivery = await client.fetch(targets)
        assert delivery.content(delivery.files[0][0]) == content


@pytest.mark.parametrize("size", [10, 2_500_000], ids=["small", "large"])
def test_a_client_installs_no_revoked_bytes_even_from_its_cache(shared_cluster, tmp_path, size):
    name, mirrors = f"cached-{size}", [shared_cluster.url("mirror-0")]
    (target,) = publish(shared_cluster, tmp_path, name, files={"noise": blob(name, size)[1]})
    fetch(shared_cluster, mirrors, [target], tmp_path)
    shutil.rmtree(tmp_path / "out")
    shared_cluster.revoke(target, reason="steals keys")
    assert (
        fetch(shared_cluster, mirrors, [target], tmp_path, code=3).json["reason"] == "steals keys"
    )
    assert files_in(tmp_path) == {}


async def test_a_client_installs_nothing_that_is_revoked_while_it_copies(shared_cluster, tmp_path):
    targets = publish(shared_cluster, tmp_path, "slow-disk-a", "slow-disk-b")
    async with Client(shared_cluster.client_config, tmp_path / "home") as client:
        delivery = await client.fetch(targets)
        shared_cluster.revoke(str(targets[1]))
        await asyncio.sleep(1.1)
        with pytest.raises(Refused):
            await delivery.save(tmp_path / "out")
    assert list((tmp_path / "out").iterdir()) == []


def test_a_client_takes_no_proof_from_another_snapshot(shared_cluster, liar, tmp_path):
    shared_cluster.publish(npm_tarball(tmp_path, "mixed", "1.0.0"))
    target, liar.lie = ["pkg:npm/mixed@1.0.0"], lies.MixesVersions()
    fetch(shared_cluster, [liar.url], target, tmp_path / "before")
    liar.lie.frozen = True
    shared_cluster.revoke(*target)
    fetch(shared_cluster, [liar.url], target, tmp_path, code=6, timeout=2)
    fetch(shared_cluster, [liar.url, shared_cluster.url("mirror-1")], target, tmp_path, code=3)
    assert files_in(tmp_path) == {}


@pytest.mark.parametrize("forged", [messages.FETCH, messages.TIME])
def test_only_a_majority_of_replicas_vouches_for_a_snapshot(make_cluster, tmp_path, forged):
    """To be called unlisted, a package takes both a beat and word that the beat is current."""
    cluster = make_cluster(authorities=3, mirrors=1)
    forges = Forges(cluster, [A0, A0])
    forges.keys.append(STRANGER)
    forges.index_ahead = 0

    async def lie(liar, request, body):
        return await forges(liar, request, body) if request.path == forged else None

    with lying_mirror(cluster) as liar:
        liar.lie = lie
        fetch(cluster, [liar.url], [OTHER], tmp_path, code=4, timeout=2)
        forges.keys += Forges(cluster, [A1]).keys
        fetch(cluster, [liar.url], [OTHER], tmp_path, code=5)


def _with_another_first(signature):
    return signature | {"sig": f"{int(signature['sig'][0], 16) ^ 1:x}{signature['sig'][1:]}"}


SPOILT = {
    "missing": lambda signatures: [],
    "wrong": lambda signatures: [*map(_with_another_first, signatures)],
    "too few": lambda signatures: signatures[:1],
    "one repeated": lambda signatures: signatures[:1] * 3,
}


@pytest.mark.parametrize("signatures", SPOILT)
def test_nothing_is_verified_by_a_configured_root_that_lacks_its_signatures(
    shared_cluster, published, tmp_path, signatures
):
    def fetch_with(change, code):
        config = tomllib.loads(shared_cluster.client_file.read_text())
        root = json.loads(config["root"])
        root["signatures"] = change(root["signatures"])
        (path := tmp_path / "client.toml").write_text(
            tomli_w.dumps(config | {"root": json.dumps(root)})
        )
        command = "fetch", TARGETS[0], "--to", tmp_path / "out"
        return shared_cluster.keel(*command, config=path, home=tmp_path / "home", code=code)

    assert "lacks the signatures" in fetch_with(SPOILT[signatures], 1).stderr
    assert files_in(tmp_path) == {}
    fetch_with(lambda signatures: signatures[:2], 0)


# Never metadata older than any version it has already seen.


def test_a_client_never_accepts_metadata_older_than_it_has_seen(shared_cluster, liar, tmp_path):
    shared_cluster.publish(*(npm_tarball(tmp_path, name, "1.0.0") for name in ("bad", "good")))
    bad, good, liar.lie = ["pkg:npm/bad@1.0.0"], ["pkg:npm/good@1.0.0"], lies.Replays()
    for target in (bad, good):
        fetch(shared_cluster, [liar.url], target, tmp_path / "before")
    liar.lie.frozen = True
    version = shared_cluster.revoke(*bad)["version"]
    fetch(shared_cluster, [shared_cluster.url("mirror-1")], bad, tmp_path, code=3)
    fetch(shared_cluster, [liar.url], bad, tmp_path, code=4, timeout=2)
    assert files_in(tmp_path) == {}
    # The same lagging mirror still serves what the revocation did not touch.
    assert fetch(shared_cluster, [liar.url], good, tmp_path).json["version"] == version


async def test_what_a_client_has_seen_is_on_disk_before_it_installs_anything(
    shared_cluster, tmp_path
):
    targets, config = publish(shared_cluster, tmp_path, "synced"), shared_cluster.client_config
    async with Client(config, tmp_path / "home") as client:
        delivery = await client.fetch(targets)
        saved = Trusted(config, tmp_path / "home", SYSTEM)
        assert saved.head.index >= delivery.head.index
    blocked = tmp_path / "blocked" / saved.folder.name / "lock"
    blocked.mkdir(parents=True)
    async with Client(config, tmp_path / "blocked") as client:
        with pytest.raises(KeelError, match="cannot save"):
            await client.fetch(targets)


@pytest.fixture(scope="module")
def forgery(tmp_path_factory):
    """A thief's own catalog, in which `bad` is allowed and `other` has other bytes."""
    with running_cluster(tmp_path_factory.mktemp("thief"), mirrors=1) as cluster:
        publish(cluster, cluster.base, "bad", "other", files={"forged": ""})
        yield cluster


class Theft:
    """A cluster in which `bad` is revoked, and a mirror with the keys of two of its replicas."""

    def __init__(self, cluster, liar, folder):
        self.cluster, self.liar, self.folder = cluster, liar, folder
        self.honest, self.thief = [cluster.url("mirror-0")], [liar.url]
        # `keel admin` puts each new root in client.toml, which most machines get much later.
        self.first_config = shutil.copy(cluster.client_file, folder)
        publish(cluster, folder, "bad", "good", "other")
        cluster.revoke(BAD)
        liar.lie = self.forges = Forges(cluster, [A0, A1])

    def name_the_true_record(self):
        """So that the true records after it would carry the forged proofs forward."""
        says = newest_beat(self.cluster, self.cluster.leader()).says
        self.forges.says = {"version": says.version, "record": says.record}

    def fetch(self, mirrors, target, *, config=None, **options):
        config = config or self.first_config
        return fetch(self.cluster, mirrors, [target], self.folder, config=config, **options)

    def admin(self, *words):
        self.cluster.keel("admin", *words, "--dir", self.cluster.folder)


@pytest.fixture
def theft(make_cluster, forgery, tmp_path):
    with lying_mirror(forgery) as liar:
        yield Theft(make_cluster(authorities=3, mirrors=1), liar, tmp_path)


@pytest.mark.parametrize("days", [0, 300], ids=["dated now", "dated far ahead"])
def test_a_version_counts_as_seen_until_a_root_retires_the_keys_that_signed_it(theft, days):
    homes = {"first root": theft.first_config, "newest root": theft.cluster.client_file}
    theft.forges.says, theft.forges.seconds_ahead = {"version": HUGE}, days * 86_400
    for home in homes:
        assert theft.fetch(theft.thief, BAD, home=home).json["version"] == HUGE

    for step in (["renew-root"], ["rotate-key", A2], ["rotate-key", A0]):
        for home, config in homes.items():
            refused = theft.fetch(
                theft.honest, GOOD, home=home, config=config, code=None, timeout=2
            )
            assert refused.returncode in (Cause.STALE, Cause.UNAVAILABLE)
        theft.admin(*step)

    for home, config in homes.items():
        assert theft.fetch(theft.honest, GOOD, home=home, config=config).json["version"] < HUGE
        theft.fetch(theft.honest, BAD, home=home, config=config, code=3)
        theft.fetch(theft.thief, OTHER, home=home, config=config, code=6, timeout=2)


def test_what_retired_keys_proved_is_forgotten_by_every_process_of_a_home(theft):
    theft.name_the_true_record()
    for home in ("alone", "shared"):
        theft.fetch(theft.thief, BAD, home=home)
    agent = RunningAgent(theft.cluster, theft.folder / "shared")
    assert agent.get("/npm/bad/-/bad-1.0.0.tgz").status == 200

    theft.admin("rotate-key", A0)
    for home in ("alone", "shared"):
        theft.fetch(theft.honest, GOOD, home=home)
        theft.fetch(theft.honest, BAD, home=home, code=3)
    assert agent.get("/npm/bad/-/bad-1.0.0.tgz").status == 403
    assert agent.get("/npm/good/-/good-1.0.0.tgz").status == 200


@pytest.mark.parametrize("name", ["bad", "other"], ids=["revoked", "forged"])
def test_what_retired_keys_proved_leaves_the_installers_caches(theft, name):
    cluster, liar = theft.cluster, theft.liar
    env = {
        "PATH": js_path(theft.folder / "js"),
        "HOME": str(theft.folder),
        "KEEL_MIRRORS": liar.url,
    }

    def install(*options):
        """Whether the thief's file arrived."""
        app = Path(tempfile.mkdtemp(dir=theft.folder))
        (app / "package.json").write_text("{}")
        command = "run", "--", "npm", "install", name, *options
        cluster.keel(*command, config=theft.first_config, env=env, cwd=app, code=None)
        return (app / "node_modules" / name / "forged").exists()

    theft.name_the_true_record()
    assert install() and install("--offline")
    theft.admin("rotate-key", A0)
    liar.lie, liar.upstream, liar.token = None, theft.honest[0], cluster.token
    assert not install("--offline")


def test_the_time_that_retired_keys_told_is_forgotten(make_cluster, tmp_path):
    """It is nine seconds slow, and would keep a beat of the new keys fresh for that much longer."""
    cluster = make_cluster(mirrors=1, max_age=10)
    publish(cluster, tmp_path, "bad")
    first_config = shutil.copy(cluster.client_file, tmp_path)
    homes = {"first root": first_config, "newest root": cluster.client_file}
    with lying_mirror(cluster) as liar:
        liar.lie = forges = Forges(cluster, [A0])
        forges.seconds_ahead = -9
        for home in homes:
            fetch(cluster, [liar.url], [OTHER], tmp_path, home=home, code=5)
        cluster.keel("admin", "rotate-key", A0, "--dir", cluster.folder)

        liar.lie = lies.Replays()
        fetch(cluster, [liar.url], [BAD], tmp_path / "rehearsal", config=first_config)
        liar.lie.frozen = True
        cluster.revoke(BAD)
        time.sleep(10)
        for home, config in homes.items():
            fetch(cluster, [liar.url], [BAD], tmp_path, home=home, config=config, code=4, timeout=2)


RETIRING_THE_FIRST = [
    (2, make_root(ROOT, [OFFLINE], [key.public for key in (STRANGER, *KEYS[1:])])[0])
]


async def test_forgetting_a_beat_does_not_bring_an_older_one_back(tmp_path):
    """Two processes share a home, and only the newer beat has a signature by the retired key."""
    idle, busy = (Trusted(TRUSTING, tmp_path, HandClock()) for _ in range(2))
    show(idle, head(statement(90, 1), KEYS[1:]))
    show(busy, head(statement(100, 2), KEYS[:2]))
    await busy.sync()
    show(idle, head(statement(90, 1), KEYS[1:], RETIRING_THE_FIRST))
    idle.reload()
    assert idle.staleness(idle.head) == "no mirror has sent a beat under root 2"


async def test_a_root_counts_as_seen_even_if_no_beat_came_with_it(tmp_path):
    trusted = Trusted(CONFIG, tmp_path, HandClock())
    show(trusted, head(statement(90), KEYS[:2]))
    await trusted.sync()
    with pytest.raises(BadAnswer):
        show(trusted, head(statement(91), KEYS[:2], RETIRING_THE_FIRST))
    await trusted.sync()
    with pytest.raises(BadAnswer):
        show(Trusted(CONFIG, tmp_path, HandClock()), head(statement(92), KEYS[:2]))
