"""P3. Any install that starts 90 seconds or more after a revocation is saved refuses that package,
whatever mirror or fallback path the client uses. A client that cannot get metadata fresher than 90
seconds refuses the install instead of guessing.

The clusters here have a shorter `max_age` in place of the 90 seconds.
"""

import time
from contextlib import suppress
from hashlib import sha256
from random import Random

import pytest
from msgspec.structs import replace

from keelmirror.client.freshness.trusted import Trusted
from keelmirror.errors import BadAnswer
from keelmirror.trust.signing import SigningKey, sign_stamp
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify.bounds import Moment
from tests.support import liar as lies
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.faults import HOUR, WrongClock, dated
from tests.support.fetching import fetch, files_in
from tests.support.installing import is_untouched, keel_install, lock
from tests.support.liar import lying_mirror
from tests.support.packages import npm_tarball, zip_bytes
from tests.support.signing import (
    CONFIG,
    KEYS,
    OFFLINE,
    ROOT,
    START,
    STRANGER,
    HandClock,
    head,
    show,
    statement,
)
from tests.support.upstream import advisory, running_upstream

M0, M1 = "mirror-0", "mirror-1"
TIME_SOURCES = pytest.mark.parametrize("signers", [0, False], ids=["replicas", "signers"])


# Any install that starts 90 seconds or more after a revocation refuses that package.


@TIME_SOURCES
@pytest.mark.parametrize("time_too", [True, False])
def test_a_late_install_is_refused_whatever_a_mirror_replays(
    make_cluster, tmp_path, time_too, signers
):
    cluster, replays = make_cluster(max_age=10, signers=signers), lies.Replays(time_too=time_too)
    cluster.publish(npm_tarball(tmp_path, "frozen", "1.0.0"))
    target = ["pkg:npm/frozen@1.0.0"]
    with lying_mirror(cluster) as liar:
        liar.lie = replays
        fetch(cluster, [liar.url], target, tmp_path / "warm")
        replays.frozen = True
        cluster.revoke(*target)
        time.sleep(10)
        for machine in (tmp_path / "warm", tmp_path / "cold"):
            fetch(cluster, [liar.url], target, machine, code=4, timeout=5)
            fetch(cluster, [liar.url, cluster.url("mirror-1")], target, machine, code=3)


@pytest.mark.parametrize("time_too", [True, False])  # if False, only the beat's age refuses it
def test_a_late_keel_install_is_refused_whatever_its_store_and_its_tree_have(
    make_cluster, tmp_path, time_too
):
    cluster, replays = make_cluster(max_age=10), lies.Replays(time_too=time_too)
    cluster.publish(tarball := npm_tarball(tmp_path, "frozen", "1.0.0"))
    old, new = (lock(tmp_path / name, tarball) for name in ("old", "new"))
    with lying_mirror(cluster) as liar:
        liar.lie = replays
        keel_install(cluster, old, "--no-agent", mirrors=[liar.url])
        replays.frozen = True
        cluster.revoke("pkg:npm/frozen@1.0.0")
        time.sleep(10)
        for project in (old, new):
            keel_install(cluster, project, "--timeout", 5, mirrors=[liar.url], code=4)
        for project in (old, new):
            keel_install(cluster, project, mirrors=[liar.url, cluster.url(M1)], code=3)
    assert is_untouched(new)


def test_a_late_install_is_refused_whatever_fallback_has_the_bytes(make_cluster, tmp_path):
    cluster, target = make_cluster(mirrors=1, max_age=10), "pkg:npm/bad@1.0.0"
    with running_upstream(tmp_path / "source") as source, lying_mirror(cluster) as liar:
        source.add_npm("bad")
        cluster.publish(npm_tarball(tmp_path, "bad"))

        def install(home, mirror, code):
            env = {"KEEL_MIRRORS": mirror, "KEEL_SOURCES": f"npm={source.url}/npm"}
            command = (
                "fetch",
                target,
                "--to",
                tmp_path / home / "out",
                "--timeout",
                30 if not code else 3,
            )
            cluster.keel(*command, home=home, env=env, code=code)
            return files_in(tmp_path / home)

        liar.lie = lies.withholds_bytes
        assert install("before", liar.url, 0)
        cluster.revoke(target)
        time.sleep(10)
        assert not install("with proofs", liar.url, 3)
        assert not install("with no mirror", cluster.spare_url(), 4)


@pytest.mark.parametrize("stop", ["revoked", "held"])
def test_an_advisory_stops_cached_files_and_twins_as_a_revocation_does(make_site, stop):
    site = make_site(feed="/feed.json", max_age=10)
    cluster, upstream = site.cluster, site.upstream
    # One zip may hold two projects, and is then a file of each.
    metadata = "Metadata-Version: 2.1\nName: {}\nVersion: 1.0\n".format
    data = zip_bytes({f"{it}-1.0.dist-info/METADATA": metadata(it) for it in ("named", "twin")})
    for name in ("named", "twin"):
        upstream.add_file(name, f"{name}-1.0-py3-none-any.whl", data)
    upstream.add_python("bystander")
    targets = ["pkg:pypi/named@1.0", "pkg:pypi/twin@1.0"]
    assert set(site.fetch(*targets).files.values()) == {data}
    path = "/pypi/files/twin/1.0/twin-1.0-py3-none-any.whl"
    assert site.agent.get(path).body == data
    (local := site.folder() / "twin-1.0-py3-none-any.whl").write_bytes(data)

    if stop == "revoked":
        cluster.revoke(targets[0])
    else:
        upstream.advisories = [advisory("MAL-1", "PyPI", "named", ["1.0"])]
        upstream.after("/feed.json", 2)
    time.sleep(10)

    assert site.agent.get(path).status == 403
    for target in targets:
        for home in (None, "fresh"):
            refused = site.fetch(target, home=home, code=3)
            assert (refused.json["error"], refused.files) == (stop, {})
    assert not any(site.python("pip", local, code=3).iterdir())
    assert cluster.get(M0, f"/blobs/sha256/{sha256(data).hexdigest()}")[0] == 410
    site.fetch("pkg:pypi/bystander@1.0")


# A client that cannot get fresh metadata refuses instead of guessing.


@TIME_SOURCES
@pytest.mark.parametrize("hours", [-16, 16])
def test_a_client_whose_clock_is_wrong_refuses_instead_of_guessing(
    make_cluster, valve, tmp_path, hours, signers
):
    cluster, max_age = make_cluster(mirrors=1, max_age=15, signers=signers), 15
    link = valve(cluster.url("authority-0"))
    cluster.detour(M0, {"authority-0": link.url})
    for home in ("used", "fresh", "agent"):
        WrongClock(cluster, home, hours * HOUR)
    cluster.publish(*(npm_tarball(tmp_path, name, "1.0.0") for name in ("bad", "good")))

    def fetch(name, home, code):
        cluster.keel(
            "fetch", f"pkg:npm/{name}@1.0.0", "--to", tmp_path / home, home=home, code=code
        )

    def from_agent(name):
        return agent.get(f"/npm/{name}/-/{name}-1.0.0.tgz")

    fetch("bad", "used", 0)
    agent = RunningAgent(cluster, "agent")
    assert (answer := from_agent("bad")).status == 200
    assert abs(dated(answer) - time.time() - hours * HOUR) < HOUR  # its clock really is wrong

    for held in ("news", "all"):  # nonces reach the replica, and then not even those
        link.holds = held
        if held == "news":
            cluster.revoke("pkg:npm/bad@1.0.0")
            time.sleep(max_age)
        assert cluster.get(M0, "/healthz")[0] == 200
        for home in ("used", "fresh"):
            fetch("bad", home, 4)
        assert from_agent("bad").status == 412

    link.holds = None
    eventually(lambda: from_agent("bad").status == 403)
    assert from_agent("good").status == 200
    for home in ("used", "fresh"):
        fetch("bad", home, 3)
        fetch("good", home, 0)


def test_signers_whose_clocks_are_all_behind_do_not_prolong_a_beat(make_cluster, tmp_path):
    cluster, max_age = make_cluster(mirrors=1, max_age=10), 10
    for name in ("signer-0", "fresh"):
        WrongClock(cluster, name, -16 * HOUR)
    cluster.restart("signer-0")
    cluster.publish(npm_tarball(tmp_path, "bad", "1.0.0"))
    target, replays = ["pkg:npm/bad@1.0.0"], lies.Replays(time_too=False)
    with lying_mirror(cluster) as liar:
        liar.lie = replays
        fetch(cluster, [liar.url], target, tmp_path / "warm")
        replays.frozen = True
        cluster.revoke(*target)
        time.sleep(max_age)
        arguments = "fetch", *target, "--to", tmp_path / "out", "--timeout", 5
        refused = cluster.keel(*arguments, home="fresh", env={"KEEL_MIRRORS": liar.url}, code=4)
    assert "the newest beat is" in refused.stderr


@pytest.mark.parametrize("replicas", [1, 3, 5])
def test_a_minority_of_stolen_keys_in_every_region_cannot_turn_the_time_back(tmp_path, replicas):
    """Whichever stamps a mirror picks, and however often it repeats them."""
    groups = [[SigningKey(bytes([g, n] * 16)) for n in range(replicas)] for g in range(4)]
    publics = [[key.public for key in group] for group in groups]
    root = make_root(None, [OFFLINE], publics[0], signers=publics[1:])[0].decode()
    nonce, rng, accepted = bytes(32), Random(replicas), 0
    offered = [
        sign_stamp(nonce, START if position >= replicas // 2 else 0, 0, key)
        for group in groups
        for position, key in enumerate(group)
    ]
    stolen = [stamp for stamp in offered if stamp.time == 0]
    for picked in (2 * stolen, *(rng.choices(offered, k=rng.randint(1, 16)) for _ in range(200))):
        trusted = Trusted(replace(CONFIG, root=root), tmp_path, HandClock())
        with suppress(BadAnswer):
            trusted.take_time(nonce, Moment("first", 0, START), [], picked, [], nearby=True)
            assert trusted.now() >= START
            accepted += 1
    assert accepted


def test_a_new_root_does_not_restore_trust_in_a_clock_that_is_behind(tmp_path):
    clock = HandClock(START - 16 * HOUR * 1000)
    trusted = Trusted(replace(CONFIG, trust_clock=True), tmp_path, clock)
    root, _ = make_root(ROOT, [OFFLINE], [key.public for key in (STRANGER, *KEYS[1:])])
    for roots in ([], [(2, root)]):
        show(trusted, head(statement(1), KEYS[1:], roots))
        assert trusted.staleness(trusted.head)
