"""`keel webhook`: adding, listing and removing receivers of revocations, holds and alarms."""

import sys
from pathlib import Path

import click

from keelmirror.cli.options import FILE, dir_option, timeout_option
from keelmirror.cli.report import say, table
from keelmirror.cli.token import check_name
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.operations import operating
from keelmirror.disk import replace_file
from keelmirror.errors import UsageError
from keelmirror.webhooks.settings import MAX_URL, checked_url, new_secret


@click.group()
def webhook() -> None:
    """Add, list and remove webhooks, from the folder that `keel deploy` or `keel up` wrote."""


# Tells people of stops and alarms without their looking; not measured. There is none by default,
# since only the operator has a receiver. Add one to any fleet. See journal/webhooks.md.
@webhook.command()
@click.argument("name")
@click.argument("url")
@click.option("--out", type=FILE, help="A new file, for the secret that signs the messages.")
@dir_option
@timeout_option
def add(name: str, url: str, out: Path | None, folder: Path, timeout: float) -> None:
    """Post revocations, holds, releases and alarms to a URL. With - it is read from stdin.

    Neither the URL nor the secret is ever shown.
    """
    check_name(name, "webhook")
    if url == "-":
        url = sys.stdin.buffer.read(2 * MAX_URL).decode(errors="replace")
    url, secret = checked_url(url), new_secret()
    if out and (out.exists() or not out.parent.is_dir()):
        raise UsageError(f"--out must be a new file in an existing folder, and {out} is not")
    with operating(folder, None, timeout) as operator:
        hook = operator.new_webhook(name, url, secret)
        if out:  # first, since an interrupted change can be resumed
            replace_file(out, f"{secret}\n".encode())
        operator.set_webhooks(operator.record.webhooks | {name: hook})
    say(f"The webhook {name} is added. {hook.host} gets a first message in a few seconds.")


@webhook.command()
@click.argument("name")
@dir_option
@timeout_option
def remove(name: str, folder: Path, timeout: float) -> None:
    """Stop posting to a webhook."""
    with operating(folder, None, timeout) as operator:
        hooks = dict(operator.record.webhooks)
        if not hooks.pop(name, None):
            raise UsageError(f"no webhook is named {name!r}: see `keel webhook list`")
        operator.set_webhooks(hooks)
    say(f"The webhook {name} is removed.")


@webhook.command("list")
@dir_option
def list_webhooks(folder: Path) -> None:
    """Show the webhooks, each with its host. `keel status` warns of one that fails."""
    hooks = Deployment(folder).record.webhooks
    say(*table([["NAME", "HOST"], *([name, hook.host] for name, hook in hooks.items())]))
