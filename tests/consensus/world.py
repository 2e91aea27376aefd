"""Real replicas on a simulated network, disks and clocks. The same calls give the same run."""

import heapq
from copy import deepcopy
from itertools import count
from random import Random

from keelmirror.consensus.clocks import Now
from keelmirror.consensus.log import Header
from keelmirror.consensus.marker import Disk, Marker
from keelmirror.consensus.messages import START
from keelmirror.consensus.replica import Replica, Role
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.consensus.state import ReplicaState
from tests.consensus.promises import Promises, Violation, require

EMPTY = (Header(), (), START)


class Node:
    """One machine: it does for a replica what the driver and the application do."""

    def __init__(self, world, settings):
        self.world, self.settings, self.me = world, settings, settings.me
        self.header, self.entries, self.catalog = EMPTY
        self.replica = self.saving = None
        self.bad_disk, self.marker = False, Marker()
        self.skew = self.paused_until = self.stalled_until = 0  # the last is of its disk
        self.sync_ms, self.apply_ms, self.snapshot_ms = 5, 1, 500

    @property
    def operational(self):
        return bool(self.replica) and self.replica.role is not Role.RECOVERING

    @property
    def leading(self):
        return bool(self.replica) and self.replica.role is Role.LEADER

    @property
    def state(self):
        return self.replica.state

    def now(self):
        now = Now(self.world.time - self.booted, self.world.time + self.skew)
        if self.replica and self.paused_until - self.booted >= self.state.missed_time.awake:
            self.state.missed_time.awake = now.steady  # its machine has run meanwhile
        return now

    def snapshot(self):
        """Of the whole machine. Take it while no save is under way."""
        return deepcopy(self.replica, self._shared()), self.backup(), self.marker, self.now()

    def roll_back(self, snapshot, *, timer_stood_still, wall_stood_still):
        replica, disk, self.marker, then = snapshot
        self.replica, self.saving = deepcopy(replica, self._shared()), None
        self.header, self.entries, self.catalog = disk
        self.bad_disk, self.paused_until = True, 0
        self.applying, self.checked_commit, self.checked_role = False, 0, None
        if timer_stood_still:
            self.booted = self.world.time - then.steady
        if wall_stood_still:
            self.skew = then.wall - self.world.time
        self._later(0, self._tick)

    def _shared(self):
        return {id(self.world.random): self.world.random}

    def backup(self):
        return self.header, self.entries, self.catalog

    def crash(self):
        if self.saving and self.world.random.random() < 0.5:
            self._store(self.saving)
        self.replica = self.saving = None
        self.paused_until = 0

    def lose_power(self):
        self.crash()
        self.marker = Marker()

    def start(self, disk=None):
        """Start or restart, on another disk if one is given."""
        self.crash()
        if disk:
            self.header, self.entries, self.catalog = disk
            self.bad_disk = True
        self.world.note(self.me, "starts", "on a bad disk" if disk else "")
        self.booted = self.world.time - self.world.random.randrange(10_000)
        self.applying, self.checked_commit, self.checked_role = False, 0, None
        last = self.entries[-1].position if self.entries else self.header.base
        self.marker = self.marker.found(self.header, last) if self.world.markers else Marker()
        current = self.marker.judge(self.header, last) is Disk.CURRENT
        state = ReplicaState(self.settings, self.header, self.entries, self.catalog, current)
        self.replica = self.world.replica_class(state, bytes, self.world.random, self.now())
        self._later(0, self._tick)

    def step(self, action, *arguments):
        replica = self.replica
        result = action(*arguments)
        self.world.promises.stepped(self)
        if replica.state.outbox:
            for peer, message in replica.take_messages(self.now()):
                self.world.send(peer, message)
            self.world.promises.stepped(self)
        if self.bad_disk and self.operational:
            self.bad_disk = False
        if save := replica.state.take_save():
            self.saving, self.marker = save, self.marker.before(save)
            self._later(self._disk_ms(self.sync_ms), self._saved)
        if not self.applying:
            self._start_applying()
        return result

    def propose(self, payload):
        """The position of a new entry, or None if this replica cannot append one now."""
        if self.replica and self.paused_until <= self.world.time:
            return self.step(self.replica.propose, payload, self.state.log.last, self.now())
        return None

    def vouch(self):
        self.step(self.replica.vouch, self.now())

    def receive(self, message):
        if self.paused_until > self.world.time:
            self.world.at(self.paused_until, self.receive, message)
        elif self.replica:
            self.world.note(self.me, "gets", message)
            self.step(self.replica.receive, message, self.now())

    def catalogs(self):
        return [node.catalog for node in self.world.nodes if node.replica]

    def _disk_ms(self, usual):
        return max(usual, self.stalled_until - self.world.time)

    def _later(self, delay, action, *arguments):
        self.world.at(self.world.time + delay, self._wake, self.replica, action, arguments)

    def _wake(self, replica, action, arguments):
        if replica is not self.replica:
            return
        if self.paused_until > self.world.time:
            self.world.at(self.paused_until, self._wake, replica, action, arguments)
        else:
            self.step(action, *arguments)

    def _tick(self):
        self.replica.tick(self.now())
        self._later(self.world.tick_ms, self._tick)

    def _store(self, save):
        kept = [e for e in self.entries if save.header.base.index < e.index < save.cut]
        self.header, self.entries = save.header, (*kept, *save.entries)
        self.world.promises.stored(self, save)

    def _saved(self):
        self._store(self.saving)
        self.saving, self.marker = None, self.marker.after(self.saving)
        self.replica.saved(self.now())

    def _start_applying(self):
        if batch := self.replica.next_to_apply():
            self.applying = True
            self.world.promises.applied(self, batch)
            entries = [it.entry for it in batch]
            writes = any(it.payload for it in entries)
            ms = self._disk_ms(self.apply_ms) if writes else min(self.apply_ms, 50)
            self._later(ms, self._all_applied, entries)
        elif needed := self.state.catalog_needed:
            self.applying = True
            offers = [it for it in self.catalogs() if it.index >= needed]
            catalog = self.world.random.choice(offers or [self.catalog])
            self._later(self.snapshot_ms, self._loaded, catalog)

    def _all_applied(self, entries):
        self.applying = False
        for entry in entries:
            self._applied(entry)
        self.state.entry_applied(entries[-1].index, self.catalog)

    def _applied(self, entry):
        if entry.payload:
            self.catalog = entry.position

    def _loaded(self, catalog):
        self.applying, self.catalog = False, catalog
        self.state.catalog_loaded(catalog)


class World:
    """`route(sender, receiver, message)` gives the delay of each copy that is to arrive.

    Without `markers`, every start follows a power cut.
    """

    def __init__(
        self,
        replicas,
        seed=0,
        tick_ms=25,
        replica_class=Replica,
        markers=False,
        node_class=Node,
        promises=None,
        **settings,
    ):
        self.random, self.markers = Random(seed), markers
        self.time, self.tick_ms, self.replica_class = 0, tick_ms, replica_class
        self.trace = False
        self.route = lambda sender, receiver, message: [1]
        self.nodes = [
            node_class(self, ReplicaSettings(me, replicas, **settings)) for me in range(replicas)
        ]
        self.settings = self.nodes[0].settings
        self.promises = promises() if promises else Promises(self)
        self._events, self._order = [], count()
        for node in self.nodes:
            node.start()

    def note(self, *what):
        if self.trace:
            print(f"{self.time:7}", *what)

    def at(self, time, action, *arguments):
        heapq.heappush(self._events, (time, next(self._order), action, arguments))

    def send(self, peer, message):
        for delay in self.route(message.sender, peer, message):
            self.at(self.time + delay, self.nodes[peer].receive, message)

    def run(self, ms, until=None):
        """Let time pass. True if `until` came to hold, which ends the wait."""
        end = self.time + ms
        while not (until and until()):
            if not self._events or self._events[0][0] > end:
                self.time = end
                return False
            self.time, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
        return True

    def wait(self, until, ms=20_000):
        if not self.run(ms, until):
            raise Violation(f"no progress in {ms} ms")

    def ready_leader(self):
        ready = [node for node in self.nodes if node.replica and node.replica.ready]
        return max(ready, key=lambda node: node.state.term, default=None)

    def write(self, ms=20_000):
        """Have one write committed, by whoever leads. Returns its position."""
        deadline = self.time + ms
        while True:
            self.wait(self.ready_leader, deadline - self.time)
            leader = self.ready_leader()
            if not (position := leader.propose(b"write")):
                self.run(self.tick_ms)
                continue
            self.wait(lambda n=leader: not n.leading or n.replica.ready, deadline - self.time)
            if position in self.promises.committed_in_own_term:
                return position

    def signed_write(self, ms):
        """A write is saved, and a majority signs a beat that has it."""
        deadline = self.time + ms
        index = self.write(ms).index
        while not any(entry.index >= index for entry in self.promises.signed()):
            require(self.time < deadline, "no beat gets signed")
            self.run(1000)
            if leader := self.ready_leader():
                leader.propose(b"")
        self.promises.check_dates()

    def converge(self, ms=20_000):
        """A write is saved and signed, and reaches every running replica's catalog."""
        position = self.write(ms)
        running = [node for node in self.nodes if node.replica]
        self.wait(lambda: all(n.operational and n.catalog >= position for n in running), ms)
        self.promises.check_dates()
        return position
