"""What a command under `keel run` has installed or been refused, as far as the agent has seen.

The hot paths only hand over lists that they have anyway. These are read once the command has ended.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from keelmirror.client.reports import stopped_among
from keelmirror.ecosystems.pins import Pin
from keelmirror.errors import KeelError, Refused
from keelmirror.wire.installs import Package


@dataclass
class RunReport:
    judged: list[Collection[Pin]] = field(default_factory=list)  # in the trees of its installs
    # By path: what it has laid, and what its installers have looked at, such as their own parts.
    met: list[Iterable[tuple[object, Collection[Pin]]]] = field(default_factory=list)
    destinations: dict[str, str] = field(
        default_factory=dict
    )  # its installs' trees, and ecosystems
    taken: set[Pin] = field(default_factory=set)  # from a cache, or laid and perhaps gone again
    allowed: set[Pin] = field(default_factory=set)  # of those, which no later stop takes back
    unsure: set[Pin] = field(default_factory=set)  # cleared in a batch of all that a cache has
    stopped: set[Pin] = field(default_factory=set)  # among all those
    denied: set[Pin] = field(default_factory=set)  # that the gate did not let it take
    archives: list[str] = field(default_factory=list)  # the paths of those that it has opened
    refused: set[str] = field(default_factory=set)
    has_installer: bool = False  # the gate has seen an install start
    runs_tool: bool = False  # or the like of npx
    uses_daemon: bool = False  # or Gradle
    has_daemon: bool = False  # which has started one of its own
    begun: float = 0  # when the first install since its last report did, by the wall clock
    code: int | None = None  # its exit code
    sent: set[Package] = field(default_factory=set)  # for it, or for a command below it
    sent_refusals: set[str] = field(default_factory=set)

    def sizes(self) -> list[int]:
        return [*map(len, (self.judged, self.taken, self.unsure, self.archives))]

    def note_error(self, error: KeelError | None) -> None:
        self.refused.update(stopped_among(error.refusals) if isinstance(error, Refused) else ())

    def note_denied(self, lines: Iterable[str]) -> None:
        """As a launcher passes them on from its gate."""
        self.refused.update(
            it.removeprefix("refused ") for it in lines if it.startswith("refused ")
        )
