"""How severe an OSV record says that its flaw is."""

from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache

from keelmirror.wire.policy import Severity

_FLOORS: dict[Severity, float] = {"critical": 9, "high": 7, "medium": 4, "low": 0}
_BASE_4 = "CVSS", "AV", "AC", "AT", "PR", "UI", "VC", "VI", "VA", "SC", "SI", "SA"
_WORDS = {"moderate": 4, **{str(name): floor for name, floor in _FLOORS.items()}}


def severity_of(scores: object, word: object = None) -> Severity | None:
    """By the highest of its CVSS scores, or else by its database's word for it."""
    highest = max(_scores(scores), default=_WORDS.get(str(word).strip().lower(), -1))
    return next((name for name, floor in _FLOORS.items() if highest >= floor), None)


def _scores(listed: object) -> Iterator[float]:
    for each in listed[:10] if isinstance(listed, list) else ():
        if isinstance(each, dict) and 0 <= (score := _score(str(each.get("score"))[:300])) <= 10:
            yield score


@lru_cache(4096)
def _score(text: str) -> float:
    from cvss import CVSS2, CVSS3, CVSS4, CVSSError  # type: ignore[import-untyped]  # it has none

    vector = text.strip().strip("/()")
    with suppress(CVSSError, ValueError, LookupError):
        if ":" not in vector:
            return _WORDS[vector.lower()] if vector.isalpha() else float(vector)
        if vector.startswith("CVSS:4"):  # whose score the library lowers by any further metric
            vector = "/".join(it for it in vector.split("/") if it.partition(":")[0] in _BASE_4)
        kind = {"CVSS:4": CVSS4, "CVSS:3": CVSS3}.get(vector[:6], CVSS2)
        return float(kind(vector.removeprefix("CVSS:2.0/")).base_score)
    return -1
