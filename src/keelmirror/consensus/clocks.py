"""Which peers have answered lately, with a wall clock that agrees with ours."""

from collections.abc import Iterator
from typing import NamedTuple

from keelmirror.consensus.settings import ReplicaSettings


class Now(NamedTuple):
    """Two clocks in milliseconds: one that never jumps, and the wall clock, which may lie."""

    steady: int
    wall: int


class _Reading(NamedTuple):
    sent: int
    received: int
    wall: int


class PeerClocks:
    """A peer read its clock between our question and its answer, so delay never looks like skew."""

    def __init__(self, settings: ReplicaSettings) -> None:
        self._settings = settings
        self._readings: dict[int, _Reading] = {}

    def record(self, peer: int, sent: int, wall: int, now: Now) -> None:
        if peer not in self._readings or sent >= self._readings[peer].sent:
            self._readings[peer] = _Reading(sent, now.steady, wall)

    def support(self, now: Now, slack_ms: int = 0) -> bool:
        """Whether a majority is in touch and agrees with our clock as it reads at this moment."""
        return 1 + sum(self._verdicts(now, slack_ms).values()) >= self._settings.majority

    def dissenters(self, now: Now) -> tuple[int, ...]:
        return tuple(peer for peer, agrees in self._verdicts(now).items() if not agrees)

    def _recent(self, now: Now) -> Iterator[tuple[int, _Reading]]:
        for peer, reading in self._readings.items():
            if now.steady - reading.sent > self._settings.quorum_ms:
                continue
            yield peer, reading

    def _verdicts(self, now: Now, slack_ms: int = 0) -> dict[int, bool]:
        verdicts = {}
        for peer, reading in self._recent(now._replace(steady=now.steady - slack_ms)):
            earliest = reading.wall + now.steady - reading.received - self._settings.allowance_ms
            latest = reading.wall + now.steady - reading.sent + self._settings.allowance_ms
            verdicts[peer] = earliest <= now.wall <= latest
        return verdicts
