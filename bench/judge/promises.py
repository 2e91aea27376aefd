"""Checking a recorded run against the five promises.

Every rule holds for any correct system whatever the timing, so a violation is never bad luck.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple, get_args

from bench.history import Final, InstallOutcome, Line, Run, Served, WriteOutcome, install_sum
from bench.judge.outages import Outages
from bench.judge.writes import Floor, Writes
from bench.workload import Fault, Install, Publish, Workload

CLOCK_SLACK = 1 / 18  # of the deadline: how far ahead of the true time a beat may be dated
OUTCOMES = {
    "install": get_args(InstallOutcome),
    "publish": get_args(WriteOutcome),
    "revoke": get_args(WriteOutcome),
}


class Violation(NamedTuple):
    promise: str  # P1 to P5, or "history" if the record itself is at fault
    event: int | None
    text: str

    def __str__(self) -> str:
        return f"{self.promise}: {'' if self.event is None else f'event {self.event}: '}{self.text}"


def malformed(workload: Workload, run: Run) -> Iterator[Violation]:
    counts = Counter(line.event for line in run.lines)
    for number in sorted(counts.keys() | workload.events.keys()):
        if counts[number] != (number in workload.events):
            yield Violation("history", number, f"has {counts[number]} lines")
    for line in run.lines:
        if (event := workload.events.get(line.event)) is None:
            continue
        if line.op != event.op or abs(line.at - event.at) > 0.001 or line.end < line.at - 0.001:
            yield Violation("history", line.event, "its op or times do not fit the event")
        elif not isinstance(event, Fault) and line.outcome not in OUTCOMES[line.op]:
            yield Violation("history", line.event, f"{line.op} cannot end as {line.outcome}")
        elif line.outcome in ("ok", "saved") and line.version is None:
            yield Violation("history", line.event, "has no version")
        elif line.outcome == "ok" and line.dated is None:
            yield Violation("history", line.event, "has no date")


class Judge:
    """Takes a history with one well-formed line for each event."""

    def __init__(self, workload: Workload, run: Run) -> None:
        self.workload, self.run = workload, run
        self.lines = {line.event: line for line in run.lines}
        self.installs = [(each, self.lines[n]) for n, each in workload.of_type(Install).items()]
        self.writes = Writes(workload, self.lines)
        self.outages = Outages(workload, run, self.lines)
        self.deadline = workload.manifest.deadline_seconds
        self._sums: dict[int, str] = {}

    def violations(self) -> Iterator[Violation]:
        for install, line in self.installs:
            if line.outcome == "ok":
                found = [*self._delivered(install, line), *self._dated(line)]
            else:
                found = list(self._refused(install, line))
            # One install is counted once for each promise, however many files it has.
            for promise, text in dict(reversed(found)).items():
                yield Violation(promise, line.event, text)
        yield from self._client_versions()
        yield from self._write_versions()
        yield from self._republished()
        for sighting in self.run.sightings:
            if isinstance(sighting, Served):
                yield from self._served(sighting)
            else:
                yield from self._final(sighting)

    def _delivered(self, install: Install, line: Line) -> Iterator[tuple[str, str]]:
        writes, files = self.writes, install.files
        if id(files) not in self._sums:
            self._sums[id(files)] = install_sum(writes.digests[file] for file in files)
        if line.sum != self._sums[id(files)]:
            yield "P1", "the delivered bytes are not the catalog's"
        for file in writes.changing(files):
            if file in writes.published and not writes.may_hold(writes.published[file], line):
                yield "P1", f"installed line {file}, which version {line.version} cannot list"
            if revoked := writes.revoked.get(file):
                if revoked.version <= (line.version or 0):
                    yield "P1", f"installed line {file}, which version {line.version} revokes"
                if (since := line.at - revoked.certain) >= self.deadline:
                    yield "P3", f"installed line {file} {since:.1f} s after its revocation"

    def _dated(self, line: Line) -> Iterator[tuple[str, str]]:
        if line.dated is None or any(
            span.touches(line, after=self.deadline) for span in self.outages.timeless
        ):
            return
        earliest = line.dated - self.deadline * CLOCK_SLACK
        if line.at - line.dated > self.deadline:
            yield "P3", f"judged by a beat that was {line.at - line.dated:.1f} s old"
        if earliest > line.end:
            yield "P3", f"judged by a beat dated {line.dated - line.end:.1f} s ahead"
        if (version := self.writes.revoked_floor.before(earliest)) > (line.version or 0):
            yield "P3", f"its beat is dated after the revocation in version {version}, and lacks it"
        elif (version := self.writes.saved_floor.before(earliest)) > (line.version or 0):
            yield "P2", f"its beat is dated after version {version} was saved, and lacks it"

    def _refused(self, install: Install, line: Line) -> Iterator[tuple[str, str]]:
        writes, blamed = self.writes, line.refused or []
        excused = self.outages.excuse(install.client, line)
        if line.outcome == "error":
            if not self.outages.client_down(install.client, line):
                yield "P5", f"failed with an error: {line.detail}"
        elif line.outcome in ("stale", "unavailable"):
            if writes.valid(install.files, line) and not excused:
                yield "P5", f"a valid install was refused as {line.outcome}: {line.detail}"
        elif not blamed or not set(blamed) <= set(install.files):
            yield "P5", f"refused as {line.outcome} without naming its own files"
        elif line.outcome == "revoked":
            for file in blamed:
                if not writes.may_hold(writes.revoked.get(file), line):
                    yield "P5", f"line {file} was refused as revoked, and was not"
        else:
            for file in blamed:
                published = writes.published.get(file)
                if published is None or published.version <= (line.version or 0):
                    yield "P2", f"version {line.version} does not list line {file}, which was saved"
                elif published.certain < line.at and not excused:
                    yield "P5", f"line {file} was refused as unlisted after it was published"

    def _client_versions(self) -> Iterator[Violation]:
        """A client's state lasts from one cold install, or loss of its disk, to the next."""
        lives: dict[tuple[int, int, int], list[Line]] = defaultdict(list)
        colds: Counter[int] = Counter()
        for install, line in self.installs:
            colds[install.client] += install.cold
            spans = self.outages.of_client.get(install.client, [])
            losses = [span for span in spans if span.kind in ("wipe", "restore-old")]
            if not any(span.touches(line, after=0) for span in losses):
                lost = sum(span.end < line.at for span in losses)
                lives[install.client, colds[install.client], lost].append(line)
        for (client, _, _), lines in lives.items():
            # A crash may lose a version on whose strength nothing was released.
            crashes = any(span.kind == "kill" for span in self.outages.of_client.get(client, []))
            seen = Floor(line for line in lines if line.outcome == "ok" or not crashes)
            for line in lines:
                if line.version and line.version < (before := seen.before(line.at)):
                    text = f"client {client} went back from version {before} to {line.version}"
                    yield Violation("P1", line.event, text)

    def _write_versions(self) -> Iterator[Violation]:
        """A write that alone made a change has a version above all that were seen before it."""
        seen = Floor(self.lines.values())
        changing = {
            write.event: write
            for change in (*self.writes.revoked.values(), *self.writes.published.values())
            for write in change.writes
            if write.outcome == "saved"
            and all(other is write or other.at > write.end for other in change.writes)
        }
        for write in changing.values():
            if (write.version or 0) <= (before := seen.before(write.at)):
                text = f"saved as version {write.version}, when {before} already existed"
                yield Violation("P2", write.event, text)

    def _republished(self) -> Iterator[Violation]:
        for number, publish in self.workload.of_type(Publish).items():
            write = self.lines[number]
            for file in self.writes.changing(publish.files) if write.outcome == "saved" else ():
                revoked, published = self.writes.revoked.get(file), self.writes.published.get(file)
                if revoked and published and revoked.certain < published.possible:
                    yield Violation("P2", number, f"line {file} was published after its revocation")

    def _served(self, served: Served) -> Iterator[Violation]:
        revoked = self.writes.revoked.get(served.line)
        if revoked and revoked.version <= served.version:
            text = (
                f"mirror {served.mirror} served line {served.line} ({served.way}) at "
                f"{served.at:.2f} s, having passed on version {served.version}, which revokes it"
            )
            yield Violation("P4", None, text)

    def _final(self, final: Final) -> Iterator[Violation]:
        node, writes = f"{final.role} {final.index}", self.writes
        if final.version is None:
            own = (it for it in self.outages.spans[final.role] if it.node == final.index)
            is_down = any(span.end > final.at + 1 for span in own)
            # An outage that ended during the wait is no excuse: signing may have stopped for good.
            waited = max(final.at + 1, final.gave_up)
            if not (is_down or any(span.end > waited for span in self.outages.general)):
                yield Violation("P2", None, f"{node} never caught up: {final.detail}")
            return
        if final.version < (saved := writes.saved_floor.before(final.at)):
            yield Violation("P2", None, f"{node} ended at version {final.version}, below {saved}")
        for what, lines, changes in (
            ("revocation", final.unrevoked, writes.revoked),
            ("publish", final.unlisted, writes.published),
        ):
            for line in lines:
                change = changes.get(line)
                if change.certain < final.at if change else what == "publish":
                    yield Violation("P2", None, f"{node} has lost the {what} of line {line}")
        for line in final.undelivered:
            yield Violation("P2", None, f"{node} cannot get the bytes of line {line}")


def check(workload: Workload, run: Run) -> list[Violation]:
    return list(malformed(workload, run)) or list(Judge(workload, run).violations())
