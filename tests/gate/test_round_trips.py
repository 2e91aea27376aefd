"""A process waits while the agent judges the packages around it, so each round trip counts."""

from pathlib import Path

from keelmirror.agent.check.judging import Judge
from keelmirror.agent.gate.ahead import packages_around
from keelmirror.client.client import Client
from keelmirror.client.freshness.link import Link
from keelmirror.client.transfer.fetcher import Fetcher
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.installer import Invocation
from keelmirror.toolchains.scan.unpacked import unpacked_in
from tests.support.packages import wheel


async def test_installed_packages_are_judged_in_two_round_trips(
    shared_cluster, tmp_path, monkeypatch
):
    def name(word):
        return f"in-use-{word}"

    async def stopped(judging, versions):
        pins = {it: Pin(Target("pypi", name(it), versions[it]), installed=True) for it in versions}
        async with Client(shared_cluster.client_config, tmp_path / judging.__name__) as client:
            await client.refresh(current=True)
            requests.clear()
            found = await judging(
                Judge(client), [Holding(Path(k), (it,)) for k, it in pins.items()]
            )
        return {it.holding.path.name for it in found}

    async def in_use(judge, holdings):
        return await judge.stopped_in_use(holdings)

    async def as_checked(judge, holdings):
        listed = await judge.with_listed_versions(holdings, from_upstream=False)
        return await judge.stopped(listed, every_digest=False)

    def counted(function):
        return lambda *given, **more: requests.append(function) or function(*given, **more)

    listed = "allowed", "revoked", "labelled", "newer"
    shared_cluster.publish(*(wheel(tmp_path, name(it)) for it in (*listed, "held")))
    shared_cluster.revoke(*(f"pkg:pypi/{name(it)}@1.0" for it in listed[1:]))
    shared_cluster.keel("hold", f"pkg:pypi/{name('held')}", "--reason", "for a test")
    requests = []
    monkeypatch.setattr(Fetcher, "_run", counted(Fetcher._run))
    monkeypatch.setattr(Link, "catch_up", counted(Link.catch_up))
    clear = {"allowed": "1.0", "newer": "2.0", "absent": "1.0"}
    assert not await stopped(in_use, clear) and len(requests) == 2
    stops = {"revoked": "1.0", "labelled": "1.0+cpu", "held": "3.0"}
    for judging in (in_use, as_checked):
        assert await stopped(judging, clear | stops) == {*stops}


async def test_what_surrounds_an_installer_is_proved_once_and_until_a_write(
    shared_cluster, tmp_path, monkeypatch
):
    name, site = "in_use_ahead", tmp_path / "tool/lib/python3/site-packages"
    (site / f"{name}-1.0+cpu.dist-info").mkdir(parents=True)
    holdings = [it.holding for it in unpacked_in("pypi", str(site), 1 << 63)]
    call = Invocation("uv", tmp_path / "tool/bin/uv", [], tmp_path, {"PATH": ""})
    async with Client(shared_cluster.client_config, tmp_path / "home") as client:
        await client.refresh(current=True)
        await (judge := Judge(client)).stopped_in_use([*packages_around("pypi", call)])
        with monkeypatch.context() as patch:
            patch.setattr(Fetcher, "prove", None)
            assert not await judge.stopped_in_use(holdings)
        shared_cluster.publish(wheel(tmp_path, name))
        shared_cluster.revoke(f"pkg:pypi/{name}@1.0")
        await client.refresh(current=True)
        assert await judge.stopped_in_use(holdings)
