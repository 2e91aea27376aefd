"""The simulated world with restores: the real rule for epochs, and catalogs as sets of writes."""

import pickle
from collections import Counter
from dataclasses import replace
from typing import NamedTuple

from keelmirror.consensus.epochs import EpochRule, Standing
from keelmirror.consensus.log import Log
from keelmirror.consensus.marker import Disk
from keelmirror.consensus.messages import START, Position
from tests.consensus.promises import require
from tests.consensus.world import EMPTY, Node, World

LOOK_MS = 250
JUMP = 10**6


class Contents(NamedTuple):
    writes: frozenset = frozenset()  # also the names of the catalogs that have been merged
    epoch: int = 0
    reached: int = 0
    merging: bool = False


class Member(Node):
    """Does what `authority/replication/epochs.py`, `former.py` and `merging.py` do."""

    def __init__(self, world, settings):
        super().__init__(world, settings)
        self.former, self.rule, self.passes_word = {}, None, False

    @property
    def contents(self):
        return self.world.contents[self.catalog]

    @property
    def proposes(self):
        return self.contents.epoch > self.settings.epoch

    def on_disk(self):
        """Every write here, applied or not."""
        logged = (pickle.loads(it.payload) for it in self.entries if it.payload)
        return self.contents.writes.union(*logged, *self.former.values()) - {"open"}

    def unmerged(self):
        return tuple(name for name in self.former if name not in self.contents.writes)

    def crash(self):
        super().crash()
        self.rule = None

    def wipe(self):
        self.crash()
        self.header, self.entries, self.catalog = EMPTY
        self.former, self.settings = {}, replace(self.settings, epoch=0)

    def restore(self, backup, repair=False):
        self.wipe()
        epoch = (self.world.time // 100 + 1) * JUMP + self.me
        self.catalog, known = Position(epoch, epoch), self.world.contents[backup]
        reached = epoch if repair else backup.index
        self.world.contents[self.catalog] = Contents(known.writes, epoch, reached, True)
        return epoch

    def start(self, disk=None):
        self._open_log()
        self.rule, self.passes_word = EpochRule(self.settings, self.world.time), False
        self._look(self.rule)

    def _open_log(self):
        rule = self.rule
        last = self.entries[-1].position if self.entries else self.header.base
        self.is_old = self.marker.judge(self.header, last) is Disk.OLD
        self.crash() if self.proposes else Node.start(self)
        self.rule = rule

    def standing(self):
        if self.proposes:
            return Standing(self.me, self.contents.epoch, proposes=True)
        log, epoch = self.state.log, self.settings.epoch
        sound = self.catalog.index >= log.floor and (self.operational or not self.is_old)
        kept = log.last.index if sound else 0
        return Standing(self.me, epoch, False, kept, log.last.index > epoch, self.unmerged())

    def vouch(self):
        """Only the word that a restore is to go on."""
        if self.leading and self.contents.merging:
            self.rule.vouched = self.settings.epoch
        elif epoch := self.rule.beginning(self.standing(), self.world.time):
            self.rule.vouched, self.passes_word = epoch, True

    def _hear(self, standing):
        if self.rule:
            self.rule.hear(standing, self.world.time)

    def _look(self, rule):
        if rule is not self.rule:
            return
        world, now = self.world, self.world.time
        world.at(now + LOOK_MS, self._look, rule)
        if self.paused_until > now:
            return
        self.former = {name: self.former[name] for name in self.unmerged()}
        told = rule.told(self.standing(), now)
        for peer in self.settings.peers:  # in order, as on a link
            if (self.me, peer) not in world.cut:
                world.at(now + 1 + world.slow[self.me], world.nodes[peer]._hear, told)
        if (epoch := rule.choose(self.standing(), self.contents.reached, now)) is not None:
            self._enter(epoch)
        elif self.passes_word and rule.vouched == self.settings.epoch:
            self.passes_word = False
            Node.vouch(self)
        elif self.replica and self.replica.ready:
            self._merge(rule, now)

    def _enter(self, epoch):
        Node.crash(self)
        if self.proposes and epoch == self.contents.epoch:
            self.world.founded.add(epoch)
        else:
            if writes := self.on_disk():
                self.former[f"{self.me} at {self.world.time}"] = writes
            self.header, self.entries, self.catalog = EMPTY
        self.settings = replace(self.settings, epoch=epoch)
        self._open_log()

    def _merge(self, rule, now):
        for said in (self.standing(), *rule.heard(now)):
            holder = self.world.nodes[said.sender]
            reachable = holder.rule and (said.sender, self.me) not in self.world.cut
            for name in said.former if reachable and said.epoch == self.settings.epoch else ():
                if name in holder.former and name not in self.contents.writes:
                    self.propose(pickle.dumps({name, *holder.former[name]}))
                    return
        if self.contents.merging and not rule.unmerged(self.standing(), now):
            self.propose(pickle.dumps({"open"}))

    def catalogs(self):
        offered = (it for it in self.world.nodes if it.rule)
        return [it.catalog for it in offered if it.contents.epoch == self.settings.epoch]

    def _applied(self, entry):
        if entry.payload:
            added, before = pickle.loads(entry.payload), self.contents
            merging = before.merging and "open" not in added
            after = before._replace(writes=before.writes | added - {"open"}, merging=merging)
            known = self.world.contents.setdefault(entry.position, after)
            require(known == after, "two catalogs at one position")
        super()._applied(entry)
        if not (self.contents.merging or self.unmerged()) and self.operational:
            self.world.signed(self, entry)


class Unjudged:
    def __getattr__(self, name):
        return lambda *_: None


class RestoringWorld(World):
    """`required` has what no beat of a later epoch than `required_after` may lack."""

    def __init__(self, replicas, seed=0, **options):
        self.contents, self.cut, self.slow = {START: Contents()}, set(), Counter()
        self.founded, self.signers, self.beats = set(), {}, []
        self.required, self.required_after = frozenset(), 0
        options = {"markers": True, "tick_ms": 125, "heartbeat_ms": 250} | options
        super().__init__(replicas, seed, node_class=Member, promises=Unjudged, **options)
        self.route = lambda a, b, _: [] if (a, b) in self.cut else [1 + self.slow[a]]

    def signed(self, node, entry):
        (signers := self.signers.setdefault(entry.position, set())).add(node.me)
        if len(signers) == self.settings.majority:
            if node.settings.epoch > self.required_after:
                require(self.required <= node.contents.writes, "a beat lacks a survivor's write")
            self.beats.append((node.settings.epoch, node.contents.writes))

    def isolate(self, node):
        self.cut |= {link for it in self.nodes for link in ((node.me, it.me), (it.me, node.me))}

    def signs(self, ms=60_000):
        """Has one new write signed. Returns the epoch and the writes of its beat, or None."""
        write, end = f"write at {self.time}", self.time + ms
        while self.time < end:
            if (leader := self.ready_leader()) and not leader.contents.merging:
                leader.propose(pickle.dumps({write}))
            self.run(LOOK_MS)
            if self.beats and write in self.beats[-1][1]:
                return self.beats[-1]
        return None


class StormWithRestores:
    """Some disks are lost, and one replica is restored or repaired. Then replicas crash and are
    cut off, and some stay away until the others have been vouched for.
    """

    def __init__(self, seed, trace=False):
        size, keep = (3, 5)[seed % 2], (4, 10_000)[seed // 2 % 2]
        self.world = RestoringWorld(size, seed, keep_entries=keep)
        self.world.trace, self.random, self.tally = trace, self.world.random, Counter()

    def run(self):
        backups = [START]
        for _ in range(2):
            for _ in range(self.random.randint(1, 4)):
                require(self.world.signs(), "no beat gets signed")
                backups.append(self.random.choice(self.world.nodes).catalog)
            self.disaster(self.random.choice(backups))
        return self.tally

    def disaster(self, backup):
        world, random = self.world, self.random
        world.wait(lambda: all(it.operational and not it.former for it in world.nodes), 90_000)
        before, majority = world.nodes[0].settings.epoch, world.settings.majority
        world.isolate(random.choice(world.nodes))
        if leader := world.ready_leader():
            leader.propose(pickle.dumps({f"in flight at {world.time}"}))
        world.run(random.choice([0, 2, 8, 3000]))
        world.cut = set()
        restored, *others = random.sample(world.nodes, len(world.nodes))
        survivors = others[: random.randint(0, len(others))]
        for node in others:
            if node not in survivors:
                node.wipe()
            elif random.random() < 0.7:
                random.choice([node.crash, node.lose_power])()
        epoch = restored.restore(backup, repair=(repair := random.random() < 0.2))
        absent = random.sample(others, random.randint(0, len(others) // 2) * random.randint(0, 1))
        for node in absent:
            node.crash()
        present = [it for it in survivors if it not in absent]
        self.tally["repairs" if repair else "restores"] += 1
        everything = frozenset().union(*(it.on_disk() for it in world.nodes))
        committed = (it.contents.writes for it in (restored, *present))
        world.required, world.required_after = frozenset().union(*committed), before
        ends = [Log(it.header, it.entries).last.index for it in present]
        must_stay = len(present) >= majority and max(ends) >= backup.index and not repair

        self.storm([it for it in world.nodes if it not in absent])
        if absent and not world.signs(5000):
            self.tally["vouchings"] += 1
            for node in (it for it in world.nodes if it.rule):
                node.vouch()
            world.signs()
        for node in absent:
            node.start()
        require(world.signs(120_000), "no beat gets signed")
        world.wait(lambda: not any(it.former or it.proposes for it in world.nodes), 120_000)
        now, writes = world.signs()
        require(not must_stay or now == before, "a restore displaced a majority that had its data")
        require(now in (before, epoch), "the cluster is in an unknown epoch")
        kept = {it for it in everything if "in flight" not in it}
        require(kept <= writes, "a write that a disk had is lost")
        epochs = [it for it, _ in world.beats]
        require(epochs == sorted(epochs), "versions went back")
        self.tally["restores that a majority passed over"] += now == before

    def storm(self, nodes):
        world, random = self.world, self.random
        for node in nodes:
            if not node.rule:
                world.at(world.time + random.randrange(3000), lambda it=node: it.rule or it.start())
        for _ in range(random.choice([0, 3, 10])):
            world.run(random.randrange(1500))
            node, world.cut = random.choice(nodes), set()
            random.choice([node.start, node.start, lambda it=node: world.isolate(it)])()
        world.cut = set()
        world.run(4000)
