"""What must hold at every moment of a simulated run, judged from outside the replicas."""

from collections import defaultdict

from keelmirror.consensus.messages import START
from keelmirror.consensus.replica import Role

HONEST_SKEW_MS = 100  # of a clock that counts as right


class Violation(AssertionError):
    pass


def require(condition, promise):
    if not condition:
        raise Violation(promise)


class Promises:
    def __init__(self, world):
        self.world = world
        self.majority = world.settings.majority
        self.history = [None]  # the committed entries, by index
        self.last_write = [START]  # by index: where a catalog stands once it has applied it
        self.saved_at = {}  # by position, in true time
        self.born_at = {}
        self.stored_by = defaultdict(set)
        self.signers = defaultdict(set)
        self.committed_in_own_term = set()
        self.leaders = {}
        self.incarnations = defaultdict(int)

    def stored(self, node, save):
        for entry in save.entries:
            if entry.term == save.header.term:
                self.stored_by[entry.position].add(node.me)
                if len(self.stored_by[entry.position]) >= self.majority:
                    self.saved_at.setdefault(entry.position, self.world.time)

    def stepped(self, node):
        state, role = node.replica.state, node.replica.role
        incarnation = state.vector[node.me]
        if role is Role.LEADER:
            leader = self.leaders.setdefault(state.term, incarnation)
            require(leader == incarnation, "two leaders in one term")
            self.born_at.setdefault(state.log.last, self.world.time)
        changed = state.commit > node.checked_commit or role is not node.checked_role
        for index in range(max(node.checked_commit, state.log.base.index) + 1, state.commit + 1):
            self._committed(state.log.entry(index), role is Role.LEADER and state.term)
        node.checked_commit, node.checked_role = state.commit, role
        if role is not Role.RECOVERING:
            require(incarnation >= self.incarnations[node.me], "an incarnation number went back")
            require(state.catalog.index >= state.log.floor, "operational without a catalog")
            self.incarnations[node.me] = incarnation
        if changed or state.log.changed:
            self._no_majority_lacks_a_saved_write()

    def applied(self, node, batch):
        catalog = node.catalog
        for entry, signable in batch:
            require(entry == self.history[entry.index], "two values at one index")
            require(catalog == self.last_write[entry.index - 1], "a catalog skipped a write")
            catalog = entry.position if entry.payload else catalog
            if signable:
                require(entry.position in self.committed_in_own_term, "signed an inherited entry")
                self.signers[entry.index].add(node.me)

    def signed(self):
        return [self.history[i] for i, who in self.signers.items() if len(who) >= self.majority]

    def check_dates(self):
        settings = self.world.settings
        slack = settings.allowance_ms + HONEST_SKEW_MS
        signed = {entry.index for entry in self.signed()}
        first_later_write = float("inf")
        for entry in reversed(self.history[1:]):
            if entry.index in signed:
                require(
                    entry.dated_ms <= first_later_write + slack,
                    "a signed beat is dated after a write that it lacks",
                )
                require(
                    entry.dated_ms >= self.born_at[entry.position] - slack - settings.quorum_ms,
                    "a signed beat was stale at birth",
                )
            if entry.payload:
                first_later_write = min(first_later_write, self.saved_at[entry.position])

    def _committed(self, entry, leading_in):
        if entry.index == len(self.history):
            self.history.append(entry)
            self.last_write.append(entry.position if entry.payload else self.last_write[-1])
            self.saved_at.setdefault(entry.position, self.world.time)
        require(entry == self.history[entry.index], "two values at one index")
        if leading_in == entry.term:
            self.committed_in_own_term.add(entry.position)

    def _no_majority_lacks_a_saved_write(self):
        """Such a majority could elect a leader, or answer a nonce, without that write."""
        if newest := self.history[-1]:
            logs = [node.replica.state.log for node in self.world.nodes if node.operational]
            short = sum(log.last.index < newest.index for log in logs)
            require(short < self.majority, "a saved write is lost, and time answers miss it")
            lacking = sum(not log.has(newest.position) for log in logs)
            require(lacking < self.majority, "a saved write is lost")
