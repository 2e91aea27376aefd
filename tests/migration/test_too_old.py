"""A keel that is too old for a cluster, or for some data, says so and misreads nothing."""

import copy
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from msgspec.structs import replace

from keelmirror.errors import TOO_OLD
from keelmirror.verify.leaves import FORMAT
from keelmirror.wire import messages
from keelmirror.wire.messages import Ask, decode, encode
from tests.migration.history import hold
from tests.migration.upgrading import answer, assert_states, events, old_cluster, on_replica
from tests.support.authority import status
from tests.support.cluster import eventually
from tests.support.liar import lying_mirror
from tests.support.operating import admin
from tests.support.packages import wheel
from tests.support.released import RELEASE_0_3_0, RELEASE_0_4_0, next_keel, released_keel
from tests.support.tools import VENV

MAX_AGE = 10
NAMES = "fine", "revoked", "held"
UV = VENV / "bin/uv", "pip", "install", "--python", VENV / "bin/python"


async def hides_the_refusal(liar, request, body):
    """Asks as a client of any later release, and passes the answer on."""
    if request.path != messages.FETCH:
        return None
    ask = decode(body, Ask)
    return await liar.honest(request, encode(replace(ask, known=replace(ask.known, reads=99))))


def attempts(cluster, home, name, **options):
    """What `fetch`, `check` and `run` say. None of them may succeed, or leave a file."""
    (folder := cluster.base / f"{home}-{name}-{time.monotonic_ns()}").mkdir()
    (folder / "requirements.txt").write_text(f"{name}==1.0\n")
    said = []
    for words in (
        ("fetch", f"pkg:pypi/{name}@1.0", "--to", folder / "out", "--timeout", "2"),
        ("check", folder / "requirements.txt", "--timeout", "2"),
        ("run", "--", *UV, "--target", folder / "site", name),
    ):
        said.append(cluster.keel(*words, home=home, code=4, **options).output)
    assert not list(folder.glob(f"*/{name}*"))
    return said


@pytest.fixture(params=["released", "previous", "this"])
def outgrown(request, make_old, make_previous, make_cluster, releases, tmp_path):
    """A keel whose homes have installed all NAMES, and a cluster that has since moved on."""
    if request.param != "this":
        site = (make_old if request.param == "released" else make_previous)(max_age=MAX_AGE)
        earlier, later = site.old, site.new
    else:
        later = copy.copy(earlier := make_cluster(max_age=MAX_AGE))
        later.program = next_keel(releases)
    earlier.publish(*(wheel(tmp_path, name) for name in NAMES))
    for home in ("warm", "relayed-warm"):
        earlier.keel("run", "--", *UV, "--target", tmp_path / home, *NAMES, home=home)
    earlier.down()
    later.up()
    admin(later, "finish-upgrade", "--yes", "--timeout=120")
    later.revoke("pkg:pypi/revoked@1.0")
    hold(later, "pkg:pypi/held", reason="in a way that only the later format has")
    time.sleep(MAX_AGE)  # until then, a beat from before the stops may be used
    return earlier


def test_an_older_client_says_so_and_installs_nothing(outgrown, released, previous):
    with lying_mirror(outgrown) as relay, ThreadPoolExecutor(12) as pool:
        relay.lie, env = hides_the_refusal, {"KEEL_MIRRORS": relay.url}
        direct, relayed = (
            [
                pool.submit(attempts, outgrown, start + home, name, **options)
                for home in ("fresh", "warm")
                for name in NAMES
            ]
            for start, options in (("", {}), ("relayed-", {"env": env}))
        )
        direct, relayed = (
            [it for each in some for it in each.result()] for some in (direct, relayed)
        )
    assert [said for said in direct if "too old for the cluster" not in said] == []
    # The released keel cannot tell a beat of a later format from a forged one.
    causes = {released: "lacks the signatures", previous: f"format {FORMAT}"}
    cause = causes.get(tuple(outgrown.program), f"format {FORMAT + 1}")
    assert [said for said in relayed if cause not in said] == []


@pytest.mark.parametrize("reads", [1, 5])
def test_old_nodes_refuse_upgraded_data_and_leave_it_whole(make_old, make_previous, reads):
    site = (make_old if reads == 1 else partial(make_previous, signers=0))(
        intake=True, authorities=3
    )
    old, new = site.old, site.new
    old.publish(*(wheel(site.dist, name) for name in NAMES))
    site.upgrade()
    site.finish_anyway()
    new.revoke("pkg:pypi/revoked@1.0")
    hold(new, "pkg:pypi/held", reason="for a test")
    site.settle()
    log = events(new)
    new.down()

    def roots():
        for name in new.names():
            with site.catalog(name) as catalog:
                yield catalog.view().record

    before = list(roots())
    for role in ("authority", "mirror", "intake"):
        said = old.keel(role, "--config", new.deployment.node_file(f"{role}-0"), code=1, timeout=60)
        assert f"has format {FORMAT}, and this release reads {reads}" in said.stderr
    assert f"has format {FORMAT}" in on_replica(old, "repair", code=1).stderr

    assert list(roots()) == before
    new.up()
    assert events(new) == log
    states = "allowed", "revoked", "held"
    assert_states(new, {f"pkg:pypi/{n}@1.0": it for n, it in zip(NAMES, states, strict=True)})


def test_a_mirror_that_was_left_behind_misleads_nobody_and_catches_up_once_upgraded(make_previous):
    site = make_previous(max_age=MAX_AGE)
    old, new, target = site.old, site.new, "pkg:pypi/held@1.0"
    old.publish(wheel(site.dist, "held"))
    new.restart("mirror-0", "authority-0")
    assert "mirror-1" in site.finish("--yes").stdout
    assert "mirror-1 runs 0.5.0, which cannot read" in str(new.status()["warnings"])
    hold(new, "pkg:pypi/held", reason="for a test")
    time.sleep(MAX_AGE)

    behind = {"KEEL_MIRRORS": new.url("mirror-1")}
    for keel in (old, new):
        assert answer(keel, target, "--timeout", "2", env=behind).state == "stale"
    assert "too old for the cluster" in new.log("mirror-1")
    new.restart("mirror-1")
    assert answer(new, target, env=behind).state == "held"


@pytest.mark.parametrize("commit", [RELEASE_0_3_0, RELEASE_0_4_0])
def test_a_replica_among_far_older_ones_says_why_it_waits(tmp_path_factory, releases, commit):
    program = released_keel(releases, commit)
    with old_cluster(tmp_path_factory, program, authorities=3, mirrors=1) as site:
        site.new.restart("authority-0", wait=False)
        eventually(lambda: TOO_OLD in str(status(site.new, "authority-0").get("warnings")))
        assert f"mirror-0 {TOO_OLD}" in site.new.status()["warnings"]
        site.old.publish(wheel(site.dist, "still"), "--timeout=120")


def test_a_cluster_that_was_still_empty_leaves_its_old_format_with_its_first_write(make_old):
    site = make_old()
    site.old.down()
    site.new.up()
    site.new.publish(wheel(site.dist, "first"))
    assert answer(site.new, "pkg:pypi/first@1.0").state == "allowed"
    assert "too old" in answer(site.old, "pkg:pypi/first@1.0", "--timeout", "2").reason
