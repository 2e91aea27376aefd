"""`keel setup`."""

import os
import shlex
import signal
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import click

from keelmirror.cli.options import FILE, FOLDER
from keelmirror.cli.report import say
from keelmirror.cli.run import start_agent
from keelmirror.config import config_path, home_path, load_client_config
from keelmirror.errors import KeelError, UsageError
from keelmirror.gate import below
from keelmirror.run import launcher, profiles, shell_script

PATIENCE = 15  # seconds, for which the agent may hold up a new shell
_CLOSED = (
    "Installs and downloads fail in this shell. Once that is put right, open another, or run"
    ' `eval "$(keel setup --env)"`.'
)


@click.command()
@click.option("--undo", is_flag=True, help="Take the lines out again.")
@click.option("--yes", is_flag=True, help="Do not ask.")
@click.option("--dry-run", is_flag=True, help="Only show what would change.")
@click.option("--file", "files", type=FILE, multiple=True, help="Instead of your shells' files.")
@click.option(
    "--env", "show_env", is_flag=True, help="Print a script for `eval`, which protects that shell."
)
# Lets a shell go on where there can be no gate. Off, since an installer that keel does not know
# can then take a stopped package from its own cache. See journal/shells-below-the-gate.md.
@click.option(
    "--no-gate",
    is_flag=True,
    help="Leave shells outside the gate. Only installers that keel recognises are then judged.",
)
@click.option(
    "--containers",
    type=FOLDER,
    metavar="DIR",
    help="Instead, write there the settings with which Docker, containerd and Podman pull only from"
    " the agent, and start no revoked or held image.",
)
# Gives starts the bound of installs. Off, since an outage of keel would then keep production from
# restarting. Use it where running a stopped image is worse. See journal/container-starts.md.
@click.option(
    "--strict",
    is_flag=True,
    help="With --containers: start nothing without a fresh verdict.",
)
# Lets folders and other programs' bundles run. Off, since they may be a revoked image's files. Use
# it where such containers are part of the work. See journal/identifying-images.md.
@click.option(
    "--allow-unknown-images",
    is_flag=True,
    help="With --containers: also start a container whose image cannot be identified.",
)
def setup(
    undo: bool,
    yes: bool,
    dry_run: bool,
    files: Sequence[Path],
    show_env: bool,
    no_gate: bool,
    containers: Path | None,
    strict: bool,
    allow_unknown_images: bool,
) -> None:
    """Give every new shell the protection of `keel run`, by a few lines in its start-up files."""
    if containers:
        if undo or dry_run or files or show_env or no_gate:
            raise UsageError("--containers takes no --undo, --dry-run, --file, --env or --no-gate")
        from keelmirror.cli.containers import set_up  # every new shell waits for this file

        set_up(containers, strict, allow_unknown_images)
        return
    if strict or allow_unknown_images:
        raise UsageError(f"--{'strict' if strict else 'allow-unknown-images'} needs --containers")
    if show_env:
        if undo or dry_run or files:
            raise UsageError("--env changes no file, so it takes no --undo, --dry-run or --file")
        _print_script(not no_gate and os.environ.get(below.NO_GATE) != "1")
        return
    command = None if undo else _command(not no_gate)
    paths = _distinct(files or profiles.usual_files())
    planned = [profiles.edit(path, command) for path in paths]
    for each in planned if undo else ():
        if profiles.CALL in (each.new or ""):
            say(f"{each.path} calls keel in a line that was edited. Take that one out yourself.")
    if not (edits := [each for each in planned if each.new != each.old]):
        say("Nothing to change.")
        return
    for each in edits:
        say(*each.diff(), "")
    if dry_run:
        return
    if not yes and not sys.stdin.isatty():
        raise UsageError("there is no terminal to ask: add --yes to make these changes")
    if not yes and not click.confirm("Make these changes?"):
        raise KeelError("nothing was changed")
    for each in edits:
        each.apply()
    if undo:
        say("Done. The lines that keel wrote are gone.")
        return
    named = "".join(f" --file {shlex.quote(str(file.absolute()))}" for file in files)
    say(
        f"Done. New shells that read {' or '.join(map(str, paths))} are protected.",
        "Others are not, such as fish, or `sh -c` from cron or Docker: use `keel run` there.",
        f"`keel setup --undo{named}` takes the lines out again.",
    )


def _distinct(paths: Sequence[Path]) -> list[Path]:
    """One start-up file is often a link to another."""

    def identity(path: Path) -> object:
        return (path.stat().st_dev, path.stat().st_ino) if path.exists() else path.resolve()

    return list({identity(path): path for path in paths}.values())


def _command(gated: bool) -> str:
    from keelmirror.run.without_agent import closing_script

    load_client_config()  # so that a missing one is reported now, and not by every shell
    variables = {"KEEL_CONFIG": str(config_path()), "KEEL_HOME": str(home_path())}
    variables |= {name: it for name in profiles.PASSED_ON if (it := os.environ.get(name))}
    return profiles.command(variables, closing_script(), gated)


class _OutOfTime(BaseException):
    """No Exception, so that nothing on its way tries again."""


def _print_script(gated: bool) -> None:
    """`eval` ignores this command's exit code, so a failure has to be in what it prints."""
    own, in_profile = dict(os.environ), profiles.CALL in " ".join(sys.orig_argv)
    if outer := below.join():
        outer.close()
    asked = {name: value for name, value in own.items() if name != launcher.GATED}
    try:
        answer = _from_agent(asked | ({launcher.GATED: "1"} if gated or outer else {}))
    except BaseException as error:
        from keelmirror.run.without_agent import closed

        script = shell_script.changes(own, closed(asked)) + shell_script.failure(1, in_profile)
        sys.stdout.buffer.write(os.fsencode(script))
        raise KeelError(f"{_cause(error)}\n{_CLOSED}") from None
    if gated and not outer:
        script = shell_script.joining(
            own, answer["env"], answer["closed"], answer["gate"], in_profile
        )
    else:
        script = shell_script.changes(own, answer["env"])
    sys.stdout.buffer.write(os.fsencode(script))


def _from_agent(own: Mapping[str, str]) -> dict[str, Any]:
    def give_up(*_: object) -> None:
        raise _OutOfTime(f"the agent has not answered in {PATIENCE} s; try `keel agent --stop`")

    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(PATIENCE)
    try:
        agent = launcher.Conversation({"how": "setup", "argv": []}, dict(own), start_agent)
    finally:
        signal.alarm(0)
    agent.close()
    return agent.answer


def _cause(error: BaseException) -> str:
    if isinstance(error, launcher.CommandRefused):
        return "\n".join(error.args[1]).removeprefix("keel: ")
    return str(error) or repr(error)
