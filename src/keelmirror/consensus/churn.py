"""Longer timeouts while leaders keep being replaced, as on machines that are short of processor."""

from keelmirror.consensus.settings import ReplicaSettings


class Churn:
    """Work that stalled one leader past the timeouts would stall the next one too."""

    def __init__(self, settings: ReplicaSettings) -> None:
        self._settings = settings
        self._leader: int | None = None
        self._term = 0
        self._replaced: list[tuple[int, int]] = []  # each leader, and when

    def note_leader(self, leader: int, term: int, steady: int) -> None:
        if self._leader is not None and term > self._term:
            self._replaced = [*self._recent(steady), (self._leader, steady)]
        self._leader, self._term = leader, term

    def note_restart(self, peer: int) -> None:
        """So it was rightly replaced."""
        self._replaced = [it for it in self._replaced if it[0] != peer]
        if self._leader == peer:
            self._leader = None

    def slack_ms(self, steady: int) -> int:
        """How much longer than usual a leader and its followers wait for each other."""
        settings = self._settings
        return min(settings.slack_ms * len(self._recent(steady)), settings.most_slack_ms)

    def _recent(self, steady: int) -> list[tuple[int, int]]:
        return [it for it in self._replaced if steady - it[1] < self._settings.churn_ms]
