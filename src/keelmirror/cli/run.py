"""`keel run`. It reads its own arguments, since every install waits for what it imports."""

from itertools import takewhile

from keelmirror.cli.report import say
from keelmirror.errors import KeelError, UsageError
from keelmirror.gate import outside
from keelmirror.home import ALLOW_UNKNOWN
from keelmirror.run import launcher

USAGE = "Usage: keel run [--isolate] [--no-gate] [--allow-unknown-files] -- COMMAND..."
HELP = """\
Run an installer, or a script that calls installers, through the agent.

Options:
  --isolate  Run it in namespaces, where the agent is its only way to the
             network and your own caches of packages are hidden.
  --no-gate  Do not judge the files that it opens, for a machine that cannot
             have the gate. A stopped package that is already here can run.
  --allow-unknown-files
             Let installers take a local archive that the catalog lacks and
             that was not built under keel, unless it is stopped."""


def run(arguments: list[str]) -> int:
    if arguments[:1] in (["-h"], ["--help"]):
        say(USAGE, "", *HELP.splitlines())
        return 0
    if arguments == ["--start"]:  # for the shims
        start_agent()
        return 0
    # Isolation also stops a script that clears its environment, for about 110 ms a command. Off
    # since it cuts off SSH, databases and sudo, and Docker forbids it by default. Use it for builds
    # that need only packages. See journal/one-mechanism-for-any-command.md.
    options = [
        *takewhile(("--isolate", "--no-gate", "--allow-unknown-files").__contains__, arguments)
    ]
    how = "isolate" if "--isolate" in options else "run"
    arguments = arguments[len(options) :]
    command = arguments[1:] if arguments[:1] == ["--"] else arguments
    if not command or command[0].startswith("-"):
        raise UsageError(f"a command is needed\n{USAGE}")
    more = {ALLOW_UNKNOWN: "1"} if "--allow-unknown-files" in options else {}
    return launcher.run(command, how, start_agent, gated="--no-gate" not in options, variables=more)


def start_agent() -> None:
    """Outside the gate, if there is one above, since the gate asks the agent and ends before it."""
    if (code := outside.start_agent()) is not None:
        if code:
            raise KeelError("the agent did not start")
        return
    from keelmirror.agent.base import control
    from keelmirror.config import config_path, home_path, load_client_config

    control.ensure(load_client_config(config_path()), home_path(), control.asked_port())
