"""Backups, restores and repairs in a seeded order, among kills. No confirmed write may be lost."""

import shutil
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from keelmirror.authority.recovery import backup
from keelmirror.wire.writes import Stop
from tests.support.authority import copy_disk, healthy, publish, status, upload, write
from tests.support.cluster import eventually

MIRRORS = "mirror-0", "mirror-1"


class Run:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, Random(seed)
        self.replicas, self.folder = cluster.names("authority"), cluster.base / "backup"
        self.items, self.states, self.version = {}, {}, 0

    def on_replica(self, name, *words):
        self.cluster.keel(*words, "--config", self.cluster.deployment.node_file(name))

    def confirmed(self, outcome):
        assert outcome.version > self.version
        self.version = outcome.version

    def publish(self):
        item = upload(name := f"p{len(self.items)}", size=self.random.choice([100, 2 << 20]))
        self.confirmed(publish(self.cluster, [item]))
        target = f"pkg:pypi/{name}@1.0"
        self.items[target], self.states[target] = item, "allowed"

    def decide(self):
        """Bytes are not in a catalog, so after a backup there are only decisions."""
        for _ in range(3):
            live = [it for it, state in self.states.items() if state != "revoked"]
            target = self.random.choice(live)
            undo = "release" if self.states[target] == "held" else "hold"
            action = self.random.choice([undo, undo, "revoke"] if len(live) > 3 else [undo])
            self.confirmed(write(self.cluster, Stop(action, target, "a reason")))
            self.states[target] = {"release": "allowed", "hold": "held"}.get(action, "revoked")

    def with_a_node_killed(self, work):
        self.cluster.kill(victim := self.random.choice([*self.replicas, *MIRRORS]))
        work()
        self.cluster.start(victim)

    def back_up(self):
        self.cluster.leader()
        self.on_replica(self.replicas[0], "backup", self.folder)

    def leave_one_mirror_ahead(self):
        behind, ahead = self.random.sample(MIRRORS, 2)
        self.cluster.kill(behind)
        self.decide()
        eventually(lambda: status(self.cluster, ahead).get("version", 0) >= self.version)
        self.cluster.kill(ahead, *self.replicas)

    def recover(self, *words):
        self.cluster.start(*MIRRORS, wait=False)
        for mirror in MIRRORS:
            eventually(lambda mirror=mirror: status(self.cluster, mirror))
        chosen, *others = self.random.sample(self.replicas, len(self.replicas))
        for name in others:
            shutil.rmtree(self.cluster.data(name), ignore_errors=True)
        self.on_replica(chosen, *words, *(f"--without={it}" for it in others))
        self.cluster.up()

    def restore(self):
        self.with_a_node_killed(self.decide)
        self.leave_one_mirror_ahead()
        self.cluster.wipe(*self.replicas)
        self.recover("restore", self.folder)

    def repair(self):
        for name in self.replicas:
            healthy(self.cluster, name, self.version)
        self.cluster.kill(*self.replicas)
        disks = [copy_disk(self.cluster, name) for name in self.replicas]
        self.cluster.start(*self.replicas)
        self.leave_one_mirror_ahead()
        for put_back in disks:
            put_back()
        self.recover("repair")

    def check(self):
        self.publish()
        for name in (*self.replicas, *MIRRORS):  # the next kill may hit the one that was restored
            healthy(self.cluster, name, self.version)
        for target, state in self.states.items():
            out = self.cluster.base / f"out-{self.version}"
            said = self.cluster.keel("fetch", target, "--to", out, "--json", code=None).json
            assert said.get("error", "allowed") == state, target
            item = self.items[target]
            assert state != "allowed" or (out / item.entry.filename).read_bytes() == item.content


async def test_a_backup_waits_for_an_election():
    caller = Mock(read=AsyncMock(side_effect=[ConnectionError()] * 3 + [b""]))
    assert await backup._leader(caller, ["first", "second"]) == "second"


@pytest.mark.parametrize("seed", [1, 2])
def test_every_confirmed_write_outlasts_restores_and_repairs(make_cluster, seed):
    run = Run(make_cluster(authorities=3, mirrors=2, workers=1), seed)
    for _ in range(4):
        run.publish()
    for disaster in (run.restore, run.repair)[:: 1 if seed % 2 else -1]:
        run.with_a_node_killed(run.publish)
        run.decide()
        run.with_a_node_killed(run.back_up)
        disaster()
        run.check()
