"""`keel run`. It reads its own arguments, since every install waits for what it imports."""

from keelmirror.cli.report import say
from keelmirror.errors import UsageError
from keelmirror.run import launcher

USAGE = "Usage: keel run [--isolate] -- COMMAND..."
HELP = """\
Run an installer, or a script that calls installers, through the agent.

Options:
  --isolate  Run it in namespaces, where the agent is its only way to the
             network and your own caches of packages are hidden."""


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
    how = "isolate" if arguments[:1] == ["--isolate"] else "run"
    arguments = arguments[1:] if how == "isolate" else arguments
    command = arguments[1:] if arguments[:1] == ["--"] else arguments
    if not command or command[0].startswith("-"):
        raise UsageError(f"a command is needed\n{USAGE}")
    return launcher.run(command, how, start_agent)


def start_agent() -> None:
    from keelmirror.agent import control
    from keelmirror.config import config_path, home_path, load_client_config

    control.ensure(load_client_config(config_path()), home_path(), control.asked_port())
