"""The options that commands share, and running a click command under our error handling."""

import math
import re
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from keelmirror.errors import UsageError

FILE = click.Path(dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)


class Seconds(click.FloatRange):
    name = "seconds"

    def convert(
        self, value: Any, param: click.Parameter | None, ctx: click.Context | None
    ) -> float:
        seconds = float(super().convert(value, param, ctx))
        if not math.isfinite(seconds):
            self.fail(f"{value} is not a number of seconds.", param, ctx)
        return seconds


class Ago(int):
    """A time that was given as so many `seconds` ago, and so rests on this machine's clock."""

    seconds: int


class TimeParameter(click.ParamType):  # type: ignore[type-arg]
    """Gives seconds since 1970."""

    name = "time"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> int:
        text = str(value).strip().upper()
        if ago := re.fullmatch(r"([0-9]{1,9}) ?([SMHD])", text):
            unit = {"S": 1, "M": 60, "H": 3600, "D": 86400}[ago[2]]
            then = Ago(max(int(time.time()) - int(ago[1]) * unit, 1))
            then.seconds = int(ago[1]) * unit
            return then
        try:
            moment = datetime.fromisoformat(text)
        except ValueError:
            self.fail(f"{value!r} is not like 90m, 12h, 7d or 2027-01-31T14:00.", param, ctx)
        return max(int(moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()), 1)


since_option = click.option(
    "--since",
    type=TimeParameter(),
    help="Such as 90m, 12h, 7d or 2027-01-31T14:00 (UTC by default).",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print one JSON object.")
timeout_option = click.option(
    "--timeout",
    type=Seconds(0, min_open=True),
    default=30,
    show_default=True,
    help="Give up after this long without progress.",
)
dir_option = click.option(
    "--dir", "folder", type=FOLDER, default=".keel", show_default=True, help="The cluster's folder."
)


def was_given(name: str) -> bool:
    """Whether the running command has this option from the user, and not by default."""
    return click.get_current_context().get_parameter_source(name) is ParameterSource.COMMANDLINE


def invoke(command: click.Command, name: str, arguments: list[str]) -> int:
    """Run a command, whose callback may return an exit code."""
    try:
        with command.make_context(
            f"keel {name}", arguments, help_option_names=["-h", "--help"], max_content_width=100
        ) as context:
            return int(command.invoke(context) or 0)
    except click.exceptions.Exit as stop:
        return stop.exit_code
    except click.Abort:
        raise KeyboardInterrupt from None
    except click.exceptions.NoArgsIsHelpError as error:
        raise UsageError(f"a subcommand is needed\n{error.format_message()}") from None
    except click.ClickException as error:
        raise UsageError(f"{error.format_message()}\nsee `keel {name} --help`") from None
