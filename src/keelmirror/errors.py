"""The one family of errors that users see, each with its exit code."""

from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

TOO_OLD = "runs a release before 0.5.0, which cannot work with this one: upgrade through 0.5.0"
RESTRICTED = "restricted: this token may not read it"


class KeelError(Exception):
    """A failure whose message names the cause, fit to show to a user."""

    exit_code = 1


class UsageError(KeelError):
    """The command line or an argument is wrong."""

    exit_code = 2


class Rejected(KeelError):
    """The authority turned a write down."""


class Forbidden(Rejected):
    """It did so because of the token: unknown, or not for this write."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        if RESTRICTED in message:
            self.exit_code = int(Cause.REVOKED)


class UnknownFate(KeelError):
    """A write may or may not have been saved. Sending it again is safe."""


class BadAnswer(KeelError):
    """Another node sent something that does not verify."""


class Damaged(KeelError):
    """Stored data does not match its checksum or its signed root."""


class HistoryLost(Damaged):
    """The log has lost an entry that may have been confirmed, at this index or before."""

    def __init__(self, index: int, message: str) -> None:
        super().__init__(message)
        self.index = index


class Cause(IntEnum):
    """Why a file is refused. The value is the exit code, and the lowest wins."""

    REVOKED = 3  # or held
    STALE = 4
    UNLISTED = 5
    UNAVAILABLE = 6


class Refusal(NamedTuple):
    """One package that must not be installed."""

    package: str  # a package URL, or sha256:HEX
    cause: Cause
    state: str  # revoked, held, stale, unlisted or unavailable
    reason: str
    next_step: str
    position: int = -1  # in the caller's request, or -1 where it concerns them all
    is_restricted: bool = False  # nothing is known of the package, only of this caller's rights

    def step_or(self, repair: str) -> str:
        """The way to another version, if one is known and the name is not restricted."""
        return self.next_step if not repair or self.is_restricted else repair

    def __str__(self) -> str:
        return f"refused {self.package}: {self.state} ({self.reason})\nnext: {self.next_step}"


class Refused(KeelError):
    """A request was refused as a whole, because of these packages."""

    SHOWN = 20

    def __init__(self, refusals: Iterable[Refusal], version: int | None = None) -> None:
        self.refusals = sorted(refusals, key=lambda refusal: refusal.cause)
        self.cause = self.refusals[0].cause
        self.exit_code = int(self.cause)
        self.version = version
        lines = [str(refusal) for refusal in self.refusals[: self.SHOWN]]
        if len(self.refusals) > self.SHOWN:
            lines.append(f"and {len(self.refusals) - self.SHOWN} more")
        super().__init__("\n".join(lines))


def inert(text: object) -> str:
    """One line in which control characters are spelled out, so a terminal obeys none of them."""
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in str(text))


def error_lines(error: KeelError) -> list[str]:
    """An error as a terminal shows it."""
    text = f"keel: {error}"
    if isinstance(error, Refused):
        # A reason with a line break in it must not pass for further lines of ours.
        text = str(Refused(each._replace(reason=inert(each.reason)) for each in error.refusals))
    return [inert(line) for line in text.split("\n")]
