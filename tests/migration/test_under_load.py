"""The changelog's upgrade from 0.5.0, while installs and writes go on."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count

import pytest

from keelmirror import __version__
from keelmirror.agent.base import control
from tests.migration.upgrading import answer, assert_states, on_replica
from tests.support.authority import healthy, leader
from tests.support.cluster import eventually
from tests.support.packages import wheel
from tests.support.tools import VENV

UV = VENV / "bin/uv", "pip", "install", "--python", VENV / "bin/python"


class Load:
    """Each kind of work runs again and again with `keel`, and fails the test if it ever fails."""

    def __init__(self, keel):
        self.keel, self.states = keel, {}
        self._rounds, self._ended, self._serial = {}, threading.Event(), count()

    def install(self, keel, number):
        target = keel.base / f"site-{number}"
        laptop = {"home": "laptop", "env": {"KEEL_MACHINE": "laptop"}}
        keel.keel("run", "--", *UV, "--target", target, "steady", **laptop)
        assert (target / "steady").exists()

    def write(self, keel, number):
        target = f"pkg:pypi/written{number}@1.0"
        keel.publish(wheel(keel.base / "dist", f"written{number}"), "--timeout=120")
        if revoked := len(self.states) % 2:
            keel.revoke(target, "--timeout=120")
        self.states[target] = state = "revoked" if revoked else "allowed"
        assert answer(keel, target, env={"KEEL_MACHINE": "builder"}).state == state

    def _repeat(self, work):
        while not self._ended.is_set():
            work(self.keel, next(self._serial))
            self._rounds[work] += 1

    def carry_on(self):
        """Until each kind of work has begun and ended once more."""
        before = dict(self._rounds)

        def done():
            for lane in self._lanes:
                assert not lane.done(), lane.result()
            return all(self._rounds[work] > rounds + 1 for work, rounds in before.items())

        eventually(done, 180)

    @contextmanager
    def running(self):
        self._rounds = {self.install: 0, self.write: 0}
        with ThreadPoolExecutor(2) as pool:
            self._lanes = [pool.submit(self._repeat, work) for work in self._rounds]
            try:
                self.carry_on()
                yield
                self.carry_on()
            finally:
                self._ended.set()
        for lane in self._lanes:
            lane.result()


def software(cluster, role):
    return {node["software"] for node in cluster.status()["nodes"] if node["role"] == role}


@pytest.mark.parametrize("replicas", [3, 5])
def test_no_install_fails_and_no_write_is_lost(make_previous, replicas, tmp_path):
    site, earlier = make_previous(intake=True, authorities=replicas), "0.5.0"
    old, new, backup = site.old, site.new, tmp_path / "backup"
    site.upstream.add_python("public", "1.0")
    old.publish(wheel(site.dist, "steady"))
    load, agent = Load(old), control.Folder(new.base / "laptop")
    with load.running():
        on_replica(old, "backup", backup)
        new.restart("intake-0")
        load.carry_on()
        old_agent, load.keel = agent.holder(), new
        load.carry_on()
        assert agent.holder() not in (old_agent, None)

        for name in (*new.names("mirror"), *new.names("signer")):
            new.restart(name)
        load.carry_on()
        assert software(new, "mirror") == {__version__}
        assert software(new, "authority") == {earlier}
        # A machine that was forgotten shows before the step that would shut it out.
        forgotten = {"KEEL_MACHINE": "forgotten"}
        upgraded = new.status()["machines"].get(earlier, 0)
        assert answer(old, "pkg:pypi/steady@1.0", env=forgotten).state == "allowed"
        machines = new.status()["machines"]
        assert machines[earlier] == upgraded + 1 and machines[__version__] >= 1
        assert answer(new, "pkg:pypi/steady@1.0", env=forgotten).state == "allowed"
        after = new.status()  # another user of that host may still have the old one
        assert after["machines"][earlier] == upgraded + 1
        assert after["last_fetched"][earlier] <= after["last_fetched"][__version__]

        last = leader(new)
        for name in sorted(new.names("authority"), key=lambda name: name == last):
            new.restart(name)
            healthy(new, name)
            load.carry_on()
        assert answer(old, "pkg:pypi/steady@1.0", env=forgotten).state == "allowed"
        assert "forgotten" in site.finish(code=2).stdout
        site.finish_anyway()
        load.carry_on()
        on_replica(new, "backup", backup)
    assert {node["software"] for node in new.status()["nodes"]} == {__version__}
    assert_states(new, load.states | {"pkg:pypi/public@1.0": "allowed"})
    assert "too old" in answer(old, "pkg:pypi/steady@1.0", "--timeout", "2").reason
