"""The membership, timeouts and limits of one replica."""

from dataclasses import dataclass


@dataclass(frozen=True)
class ReplicaSettings:
    """Replicas are numbered from 0, in the same order everywhere. Times are in milliseconds."""

    me: int
    replicas: int
    allowance_ms: int = 500  # how far two clocks may differ and still agree
    epoch: int = 0  # where the log begins, after a restore

    heartbeat_ms: int = 100
    loyalty_ms: int = 700  # no pre-vote is granted this soon after hearing a leader
    election_ms: int = 1000  # and up to 40% more, at random
    courtesy_ms: int = 500  # how long a replica holds back for one that it gave a pre-vote
    resend_ms: int = 700
    # Above two slow syncs, a stalled event loop and a long round trip together.
    quorum_ms: int = 2500
    # Each leader that was replaced within `churn_ms`, and has not restarted, adds `slack_ms` to
    # `loyalty_ms`, `election_ms` and the time for which a leader stays without a majority.
    churn_ms: int = 60_000
    slack_ms: int = 1500
    most_slack_ms: int = 4500
    lag_ms: int = 4000  # a leader resigns once it is this far behind a majority of the others
    stalled_ms: int = 15_000  # a follower whose save takes longer no longer keeps a leader in place
    most_stalled_ms: int = 60_000  # to which that grows on a disk whose last save was slow too
    max_backoff: int = (
        8  # the most by which failures multiply an election's or a recovery's timeout
    )
    missed_ms: int = 900  # a machine that has missed more time may have been rolled back

    unapplied_entries: int = 6  # how far a leader runs ahead of what a majority has applied
    # The most that is applied in one write to the disk, plus at most one entry for the bytes.
    apply_entries: int = 128
    apply_bytes: int = 256 << 10

    stretch_bytes: int = 2 << 20  # a message holds this much, plus at most one entry
    keep_entries: int = 10_000  # applied entries kept for replicas that lag
    keep_bytes: int = 64 << 20

    @property
    def majority(self) -> int:
        return self.replicas // 2 + 1

    @property
    def peers(self) -> list[int]:
        return [replica for replica in range(self.replicas) if replica != self.me]
