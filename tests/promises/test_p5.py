"""P5. Installs of valid packages keep working from any reachable mirror. Only freshness failures
may cause refusals.
"""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import liar as lies
from tests.support.agent import RunningAgent
from tests.support.fetching import TARGETS, fetch, files_in, publish
from tests.support.installing import installed, keel_install, lock_published
from tests.support.liar import LIES
from tests.support.load import client_of, install, loaded
from tests.support.mirrors import LARGE, files
from tests.support.packages import npm_tarball, wheel

A, M0, M1 = "authority-0", "mirror-0", "mirror-1"


# Installs of valid packages keep working from any reachable mirror.


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_installs_keep_working_from_whichever_mirror_is_left(make_cluster, tmp_path, fault):
    cluster = make_cluster(mirrors=3)
    mirrors = cluster.names("mirror")
    for left in mirrors:
        publish(cluster, tmp_path, left)
        getattr(cluster, fault)(*(gone := [name for name in mirrors if name != left]))
        fetch(cluster, map(cluster.url, mirrors), [f"pkg:npm/{left}@1.0.0"], tmp_path, home=left)
        (cluster.start if fault == "kill" else cluster.resume)(*gone)
    assert files_in(tmp_path) == {path.name: path.read_bytes() for path in tmp_path.glob("*.tgz")}


@pytest.mark.parametrize("lie", LIES)
def test_installs_keep_working_from_one_mirror_whatever_another_says(
    shared_cluster, published, liar, tmp_path, lie
):
    liar.lie = lie
    fetch(shared_cluster, [liar.url, shared_cluster.url("mirror-1")], TARGETS, tmp_path)
    assert files_in(tmp_path) == published
    assert liar.lies


@pytest.mark.parametrize("lie", LIES)
def test_keel_install_keeps_working_from_one_mirror_whatever_another_says(
    shared_cluster, published, liar, tmp_path, lie
):
    liar.lie, mirrors = lie, [liar.url, shared_cluster.url(M1)]
    project = lock_published(tmp_path / "project", published, "small-1.0.0.tgz", "large-1.0.0.tgz")
    keel_install(shared_cluster, project, "--no-agent", mirrors=mirrors)
    assert installed(project) == {"small": "1.0.0", "large": "1.0.0"} and liar.lies


async def test_installs_keep_working_from_a_mirror_that_reaches_only_its_peers(
    start, valve, lockfile
):
    cluster, probe = await start(authorities=3, max_age=20)
    valves = {name: valve(cluster.url(name)) for name in cluster.names("authority")}
    cluster.detour(M0, {name: each.url for name, each in valves.items()})
    with loaded(cluster, lockfile, cluster.url(M0), writers=1):
        for each in valves.values():
            each.holds = "all"
        later = [*files("later", 50), *files("later-large", 4, LARGE)]
        await probe.publish(later, [M0])
        async with client_of(cluster, cluster.url(M0)) as client:
            await install(client, later)
        await probe.stop("revoke", later[:1], [M0])
        assert cluster.get(M0, later[0].path)[0] == 410
        await asyncio.sleep(20)  # every beat from before the cut has expired


def test_a_saved_publish_installs_past_a_mirror_that_has_not_heard_of_it(
    shared_cluster, liar, tmp_path
):
    target, liar.lie = ["pkg:npm/brand-new@1.0.0"], lies.Replays()
    mirrors = [liar.url, shared_cluster.url("mirror-1")]
    fetch(shared_cluster, mirrors, target, tmp_path, code=5, home="earlier")
    liar.lie.frozen = True
    shared_cluster.publish(npm_tarball(tmp_path, "brand-new", "1.0.0"))
    fetch(shared_cluster, mirrors, target, tmp_path)


# Only freshness failures may cause refusals.


def test_a_revocation_refuses_no_other_version(shared_cluster, tmp_path):
    mirrors, versions = [shared_cluster.url(M0)], ("1.0.0", "1.0.1", "2.0.0")
    shared_cluster.publish(*(npm_tarball(tmp_path, "sibling", version) for version in versions))
    before, bad, after = (f"pkg:npm/sibling@{version}" for version in versions)
    fetch(shared_cluster, mirrors, [before, bad, after], tmp_path, home="warm")
    shared_cluster.revoke(bad)
    for home in ("warm", "cold"):
        fetch(shared_cluster, mirrors, [before, after], tmp_path, home=home)


def test_a_saved_file_is_refused_only_as_stale_and_never_as_unlisted(make_cluster, valve, tmp_path):
    cluster = make_cluster(mirrors=1)
    link = valve(cluster.url(A))
    cluster.detour(M0, {A: link.url})
    agent = RunningAgent(cluster, "agent")
    agent.publish(wheel(tmp_path, "old"), npm_tarball(tmp_path, "old"))
    targets = ["pkg:pypi/old@2.0", "pkg:pypi/new@1.0"]
    paths = [
        "/pypi/simple/new/",
        "/pypi/files/old/2.0/old-2.0-py3-none-any.whl",
        "/pypi/files/old/2.0/old-2.0-py3-none-any.whl.metadata",
        "/npm/new",
        "/npm/new/-/new-1.0.0.tgz",
        "/npm/old/-/old-2.0.0.tgz",
        "/npm/old/2.0.0",
    ]

    def outcomes():
        def code(target):
            return fetch(cluster, [cluster.url(M0)], [target], tmp_path, code=None).returncode

        with ThreadPoolExecutor(len(targets) + len(paths)) as threads:
            codes, answers = threads.map(code, targets), threads.map(agent.get, paths)
            return set(codes), dict(zip(paths, (it.status for it in answers), strict=True))

    assert outcomes() == ({5}, dict.fromkeys(paths, 404))
    fetch(cluster, [cluster.url(M0)], ["pkg:pypi/old@1.0"], tmp_path)

    link.holds = "all"
    cluster.publish(
        *(wheel(tmp_path, *it) for it in (("old", "2.0"), ("new", "1.0"))),
        *(npm_tarball(tmp_path, *it) for it in (("old", "2.0.0"), ("new", "1.0.0"))),
    )
    assert outcomes() == ({4}, dict.fromkeys(paths, 412))
    fetch(cluster, [cluster.url(M0)], ["pkg:pypi/old@1.0"], tmp_path)  # the beat is still fresh

    link.holds = None
    agent.catch_up()
    assert outcomes() == ({0}, dict.fromkeys(paths, 200))


def test_a_saved_publish_is_served_by_an_agent_that_has_not_heard_of_it(
    shared_cluster, valve, tmp_path
):
    cluster, link = shared_cluster, valve(shared_cluster.url(M0))
    cluster.prefixes["deaf"] = "env", f"KEEL_MIRRORS={link.url}"
    agent = RunningAgent(cluster, "deaf")
    agent.publish(npm_tarball(tmp_path, "unheard"))
    for version, path in (("2.0.0", "2.0.0"), ("3.0.0", "-/unheard-3.0.0.tgz")):
        assert agent.get("/npm/unheard").status == 200
        link.holds = "news"
        cluster.publish(npm_tarball(tmp_path, "unheard", version))
        assert agent.get(f"/npm/unheard/{path}").status == 200
