"""How a command's result or failure reaches the user: as inert text, or as one JSON object."""

import io
import os
import sys
from collections.abc import Callable

from keelmirror.errors import (
    KeelError,
    Refusal,
    Refused,
    Rejected,
    UnknownFate,
    UsageError,
    error_lines,
    inert,
)

INTERRUPTED = 130


class Failure(KeelError):
    """An error that adds fields to the JSON object, and may have an exit code of its own."""

    def __init__(self, message: str, exit_code: int = 1, **fields: object) -> None:
        super().__init__(message)
        self.exit_code, self.fields = exit_code, fields


class ScriptFailure(Failure):
    """Its exit code is a script's own, and tells of no refusal."""


class Partial(Refused):
    """Some targets were refused. The fields say what was done for the others."""

    def __init__(
        self, refusals: list[Refusal], fields: dict[str, object], version: int | None = None
    ) -> None:
        super().__init__(refusals, version)
        self.fields = fields


def say(*lines: object) -> None:
    for line in lines:
        print(inert(line), flush=True)


def note(*lines: object) -> None:
    """Tell the user something that is not the command's result."""
    for line in lines:
        print(inert(line), file=sys.stderr, flush=True)


def finish(as_json: bool, fields: dict[str, object], *lines: object) -> None:
    """Print a command's result."""
    if as_json:
        _print_json({"ok": True, **fields})
    else:
        say(*lines)


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def table(rows: list[list[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]


def run_reporting(command: Callable[[list[str]], int], arguments: list[str]) -> int:
    """Run a command, and turn whatever stops it into a message and an exit code."""
    # Looked for here, since wrong usage must be reported as JSON too.
    own = arguments[: arguments.index("--")] if "--" in arguments else arguments
    as_json = "--json" in own and own[0] != "run"
    # With PYTHONUNBUFFERED, print drops the rest of a write that a pipe takes only in part.
    if isinstance(raw := getattr(sys.stdout, "buffer", None), io.FileIO):
        sys.stdout = io.TextIOWrapper(
            io.BufferedWriter(raw), sys.stdout.encoding, line_buffering=True
        )
    for stream in (sys.stdout, sys.stderr):
        if hasattr(stream, "reconfigure"):
            stream.reconfigure(errors="backslashreplace")
    try:
        return command(arguments)
    except KeelError as error:
        failure = error
    except KeyboardInterrupt:
        failure = Failure("interrupted", INTERRUPTED)
    except BrokenPipeError:  # as in `keel status | head -1`
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 1
    except OSError as error:
        failure = KeelError(f"{error.filename}: {error.strerror}" if error.filename else str(error))
    except Exception as error:
        if as_json:
            _print_json(_fields(KeelError(f"internal error: {error!r}")))
        raise
    if as_json:
        _print_json(_fields(failure))
    else:
        note(*error_lines(failure))
    return failure.exit_code


def _fields(error: KeelError) -> dict[str, object]:
    kinds = {UsageError: "usage", Rejected: "rejected", UnknownFate: "unknown"}
    kind = next((name for shape, name in kinds.items() if isinstance(error, shape)), "error")
    fields = {"ok": False, "error": kind, "message": str(error), "exit_code": error.exit_code}
    if isinstance(error, Refused):
        shown = ("package", "state", "reason", "next_step")
        refusals = [{name: getattr(each, name) for name in shown} for each in error.refusals]
        first = error.refusals[0]
        fields |= {"error": first.state, "package": first.package, "reason": first.reason}
        fields |= {"version": error.version, "refusals": refusals}
    return fields | error.fields if isinstance(error, Failure | Partial) else fields


def _print_json(fields: dict[str, object]) -> None:
    import json

    print(json.dumps(fields), flush=True)
