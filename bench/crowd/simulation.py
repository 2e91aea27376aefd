"""Crowds too large for one machine: the product's tracker and picker on simulated links.

Time moves in steps of one chunk's time on a link. In each, a link is shared equally by its flows,
and what one of them cannot use goes to the others. There is no TCP, and no CPU time.
"""

import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from keelmirror.client.sharing.site import swarm
from keelmirror.client.sharing.site.picker import (
    FIRST_PARENTS,
    MOST_PARENTS,
    PARENTS,
    Parent,
    Picker,
    chunks_of,
    numbers,
)
from keelmirror.ecosystems.manifest import CHUNK
from keelmirror.mirror.serve.tracker import Tracker
from keelmirror.wire.site import Address, Announce, Introduction

SLOWED = 20
ARRIVAL_SECONDS = 0.1  # over which the machines start


class _Link:
    """One direction."""

    __slots__ = "level", "rate", "used"

    def __init__(self, rate: float) -> None:
        self.rate = self.level = rate  # chunks a step: in all, and at most for one flow
        self.used = 0.0


@dataclass(slots=True)
class _Flow:
    up: _Link
    down: _Link
    then: Callable[[], None]
    left: float = 1


class _Machine:
    """What `Swarm` does, without connections."""

    def __init__(self, world: "World", number: int) -> None:
        self.world, self.picker = world, Picker(world.chunks, world.draw)
        self.up, self.down, self.is_dead = _Link(1), _Link(1), False
        self.me = Announce("", bytes(32), Address("", 1024, number.to_bytes(32)), bytes(32), 60)
        self.parents: dict[_Machine, Parent] = {}
        self.lanes, self.has_fetched = 0, False
        self.asked = self.ended = 0.0
        self.pause = swarm.FIRST_PAUSE

    def start(self) -> None:
        self.ask(peers=FIRST_PARENTS)
        self.asked = self.world.now
        self.open_lane(False)
        self.tick()

    def ask(self, **fields: object) -> Introduction:
        known = [it.me.address.certificate for it in self.parents]
        answer = self.world.tracker.announce(
            replace(self.me, known=known, **fields), 0, self.world.now
        )
        self.world.announcements += 1
        if not self.has_fetched:
            self.picker.span_seconds = answer.usual
        for contact in answer.peers:
            other = self.world.machines[int.from_bytes(contact.address.certificate)]
            if not other.is_dead and max(len(self.parents), len(other.parents)) < MOST_PARENTS:
                for one, two in ((self, other), (other, self)):
                    one.parents[two] = Parent(self.world.all & ~two.picker.missing)
                    one.picker.parents.append(one.parents[two])
                    one.request(two)
        return answer

    def tick(self) -> None:
        if self.ended or self.is_dead:
            return
        now = self.world.now
        for other in self.parents:
            self.request(other)
        has_gap = self.picker.has_gap(now)
        wanted = max(PARENTS - len(self.picker.brisk(now)), 0)
        if now - self.asked >= (self.pause if has_gap or wanted else swarm.LONGEST_SILENCE):
            self.asked = now
            self.pause = self.world.draw.uniform(swarm.FIRST_PAUSE, swarm.LONGEST_PAUSE)
            self.open_lane(has_gap and self.picker.is_stuck(now), wanted)
        self.world.after(swarm.TICK, self.tick)

    def open_lane(self, is_stuck: bool, peers: int = 0) -> None:
        if self.lanes < swarm.LANES:
            self.lanes += 1
            self.world.after(0, partial(self.lane, is_stuck, peers, None))

    def lane(self, is_stuck: bool, peers: int, fetched: int | None) -> None:
        world, picker, began = self.world, self.picker, self.world.now
        if self.is_dead:
            return
        span = self.ask(
            peers=peers, lacks=picker.lacks(began), is_stuck=is_stuck, fetched=fetched
        ).span
        if span is None:
            self.lanes -= 1
            return
        picker.leased |= chunks_of(span)
        if fetched is None or len(self.parents) < FIRST_PARENTS:
            self.open_lane(is_stuck)

        def go_on(number: int | None) -> None:
            if number is not None:
                self.got(number)
            if (number := next(numbers(picker.missing & chunks_of(span)), None)) is not None:
                world.flows.append(_Flow(world.uplink, self.down, partial(go_on, number)))
                return
            picker.leased &= ~chunks_of(span)
            picker.span_seconds, self.has_fetched = world.now - began, True
            self.lane(is_stuck and picker.is_idle(world.now), 0, span)

        go_on(None)

    def got(self, number: int) -> None:
        self.picker.got(number)
        if not (self.picker.missing or self.ended):
            self.ended = self.world.now
        for other in self.parents:
            if parent := other.parents.get(self):
                parent.has |= 1 << number
                other.request(self)

    def request(self, other: "_Machine") -> None:
        is_idle = not (parent := self.parents[other]).asked
        while self.picker.pick(parent, self.world.now) is not None:
            pass
        if is_idle and parent.asked:
            self.receive(other)

    def receive(self, other: "_Machine") -> None:
        self.world.flows.append(_Flow(other.up, self.down, partial(self.delivered, other)))

    def delivered(self, other: "_Machine") -> None:
        if parent := self.parents.get(other):
            number = parent.asked[0]
            self.picker.delivered(parent, self.world.now)
            self.got(number)
            if parent.asked:
                self.receive(other)
            self.request(other)

    def fail(self, fault: str) -> None:
        self.is_dead = fault != "slow"
        self.up.rate = self.down.rate = 0 if self.is_dead else 1 / SLOWED
        for other in self.parents if fault == "kill" else ():
            if parent := other.parents.pop(self, None):
                other.picker.parents.remove(parent)


class World:
    def __init__(self, machines: int, size: int, mbit: float, uplink: float, seed: int) -> None:
        self.chunks, self.step = -(-size // CHUNK), CHUNK * 8 / mbit / 1e6
        self.all, self.alone = (1 << self.chunks) - 1, self.chunks * self.step / min(uplink, 1)
        self.draw, self.tracker, self.uplink = random.Random(seed), Tracker(seed), _Link(uplink)
        self.machines = [_Machine(self, number) for number in range(machines)]
        self.flows: list[_Flow] = []
        self.steps = self.announcements = 0
        self.now = self.copies = 0.0
        self._due: dict[int, list[Callable[[], None]]] = defaultdict(list)

    def after(self, seconds: float, then: Callable[[], None]) -> None:
        self._due[self.steps + 1 + int(seconds / self.step)].append(then)

    def run(self, fault: str = "") -> float:
        """The seconds until the last sound machine is done. The fault hits a tenth, halfway."""
        victims = self.draw.sample(self.machines, -(-len(self.machines) // 10)) if fault else []
        for machine in self.machines:
            self.after(self.draw.uniform(0, ARRIVAL_SECONDS), machine.start)
        for machine in victims:
            self.after(self.alone / 2, partial(machine.fail, fault))
        for machine in {*self.machines} - {*victims}:
            while not machine.ended:
                self._advance()
        return self.now

    def _advance(self) -> None:
        self.steps += 1
        self.now = self.steps * self.step
        for then in self._due.pop(self.steps, ()):
            then()
        flows, self.flows = [it for it in self.flows if it.up.rate and it.down.rate], []
        links = {link for it in flows for link in (it.up, it.down)}
        shares = [min(it.up.level, it.down.level) for it in flows]
        for flow, share in zip(flows, shares, strict=True):
            flow.up.used += share
            flow.down.used += share
        for flow, share in zip(flows, shares, strict=True):
            up, down = flow.up, flow.down
            sent = min(flow.left, share * min(up.rate / up.used, down.rate / down.used))
            self.copies += (up is self.uplink) * sent / self.chunks
            flow.left -= sent
            if flow.left > 1e-9:
                self.flows.append(flow)
            else:
                self.after(0, flow.then)
        for link in links:
            link.level, link.used = min(link.rate, link.level * link.rate / link.used), 0
