"""What has come of a job at each place, and how a refusal words that."""

from collections import Counter
from collections.abc import Sequence

from keelmirror.client.selection.endpoints import Endpoint
from keelmirror.client.selection.jobs import Attempt
from keelmirror.client.selection.survey import Survey
from keelmirror.errors import KeelError, inert
from keelmirror.trust.tokens import NO_TOKEN
from keelmirror.wire.calls import HttpError, describe
from keelmirror.wire.messages import CATCHING_UP

SILENCE = (TimeoutError, ConnectionError)


def retry_after(error: BaseException | None) -> float:
    return error.retry_after if isinstance(error, HttpError) else 0


class Outcomes:
    def __init__(self, places: Sequence[Endpoint], survey: Survey) -> None:
        self._places, self._survey = places, survey
        self.untried = list(places)  # the best first, and without the futile and the busy
        self.running: list[Attempt] = []
        self.results: dict[Endpoint, BaseException | None] = {}

    def answers(self) -> int:
        return sum(not isinstance(it, SILENCE) for it in self.results.values())

    def refused(self) -> int:
        return sum(isinstance(it, ConnectionError) for it in self.results.values())

    def queued_at(self) -> set[Endpoint]:
        held = (
            it
            for it, end in self.results.items()
            if retry_after(end) or isinstance(end, TimeoutError)
        )
        return {*held, *(it.place for it in self.running)}

    def asked_all(self) -> bool:
        return not self.untried and not self._survey.busy

    def is_turned_away(self) -> bool:
        """For its token or its release, so that asking again is of no use."""
        return self._rejected(401) or self._rejected(426)

    def is_catching_up(self) -> bool:
        """Whether that is what all the mirrors in reach have said."""
        results = (it for place, it in self.results.items() if not place.ecosystem)
        said = {getattr(it, "detail", "") for it in results if not isinstance(it, SILENCE)}
        return said == {CATCHING_UP}

    def token_rejected(self) -> bool:
        return self._rejected(401)

    def _rejected(self, status: int) -> bool:
        """By most mirrors, and by all that answer."""
        if self.untried:
            return False
        mirrors = [place for place in self._places if not place.ecosystem]
        results = (self.results[place] for place in mirrors if place in self.results)
        statuses = [getattr(each, "status", 0) for each in results if not isinstance(each, SILENCE)]
        return set(statuses) == {status} and 2 * len(statuses) > len(mirrors)

    def trouble(self) -> str:
        """What went wrong, for a refusal. Raises instead where the token is at fault."""
        if self.token_rejected():
            causes = Counter(getattr(it, "detail", "") for it in self.results.values())
            cause = max(causes, key=lambda it: bool(it) * causes[it])
            if cause in ("", NO_TOKEN):
                cause = "it is wrong, has expired, or was withdrawn"
                cause += "\nnext: if it is from `keel login`, run that again"
                raise KeelError(f"no mirror accepts the configured token: {cause}")
            raise KeelError(inert(f"cannot read from any mirror: {cause}"))
        errors = {place: error for place, error in self.results.items() if error}
        errors |= {a.place: TimeoutError() for a in self.running if a.place not in errors}
        lines = [f"{place}: {describe(error)[:200]}" for place, error in errors.items()]
        for some, why in (
            (self._survey.futile, "have nothing newer"),
            (self._survey.busy, "are busy"),
        ):
            if count := len(
                some - self.results.keys() - {it.place for it in self.running} - {*self.untried}
            ):
                lines.insert(1, f"{count} other mirrors {why}")
        text = "; ".join(lines[:3]) + (f"; and {len(lines) - 3} more" if len(lines) > 3 else "")
        return "".join(letter if letter.isprintable() else " " for letter in text)
