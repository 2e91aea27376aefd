"""`keel agent`: the loopback registry, in the foreground."""

import os
from contextlib import suppress

import click

from keelmirror.agent.base import control
from keelmirror.cli.report import say
from keelmirror.config import home_path, load_client_config
from keelmirror.errors import KeelError


@click.command()
@click.option("--stop", is_flag=True, help="Stop the agent of this KEEL_HOME instead.")
def agent(stop: bool) -> None:
    """Serve verified packages to this user's installers, on the port KEEL_AGENT_PORT (7337)."""
    if stop:
        _stop()
        return
    from keelmirror.agent.main import main
    from keelmirror.ecosystems import ECOSYSTEMS
    from keelmirror.node.process import run_until_signal

    def started(agent: control.Agent) -> None:
        say(
            "serving "
            + ", ".join(f"{agent.url}/{it.name}/{it.index}" for it in ECOSYSTEMS.values())
        )

    config, port = load_client_config(), control.asked_port()
    if (running := control.find(home_path())) and running.dormant:
        control.stop(home_path())
    run_until_signal(
        main(config, home_path(), control.DEFAULT_PORT if port is None else port, started)
    )


def _stop() -> None:
    """A shell from `keel setup` has no other way to the network than the agent's port."""
    from keelmirror.gate import outside
    from keelmirror.run.launcher import COMMAND, PROXY

    # What it leaves on that port becomes the agent, which must not be below the shell's gate.
    if (code := outside.run_keel(["agent", "--stop"], dict(os.environ))) is not None:
        raise SystemExit(code)
    running, config = control.find(home_path()), None
    if running and os.environ.get(PROXY) == running.url and COMMAND not in os.environ:
        with suppress(KeelError):  # the stop matters more
            config = load_client_config()
    say("stopped the agent" if control.stop(home_path(), config) else "no agent was running")
    if config:
        say("This shell's proxy stays open. The next connection to it starts the agent again.")
