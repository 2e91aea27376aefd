"""`keel token`: issuing, listing and withdrawing tokens."""

import asyncio
import math
import re
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import click

from keelmirror.cli.listing import read_prefix
from keelmirror.cli.options import FILE, Seconds, dir_option, json_option, timeout_option, was_given
from keelmirror.cli.report import count, finish, note, say, table
from keelmirror.cli.stop import confirm
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.operations import operating
from keelmirror.cluster.tokens import Tokens, in_force
from keelmirror.config import ClientConfig, config_path, read_toml
from keelmirror.ecosystems.reserving import normal_prefix
from keelmirror.errors import KeelError, UsageError
from keelmirror.incident.token_use import MOST_CHANGES, TokenUse, last_days_use
from keelmirror.trust.policy import LOGIN_KINDS
from keelmirror.trust.tokens import Grant, Scope
from keelmirror.wire.census import SAMPLE
from keelmirror.wire.incidents import utc

LIST_SECONDS = 10


@click.group()
def token() -> None:
    """Issue, list and withdraw tokens.

    They use the cluster's folder. Without one, KEEL_CONFIG must have a token with the scope admin.
    """


def admin_config(folder: Path) -> ClientConfig | None:
    """None if the folder is meant."""
    if was_given("folder") or Deployment.exists(folder) or not config_path().exists():
        return None
    return read_toml(config_path(), ClientConfig, token="")  # without this shell's overrides


@token.command()
@click.argument("name")
@click.option(
    "--scope",
    "scopes",
    type=click.Choice(
        ["read", "audit", "publish", "revoke", "delete", "admin"], case_sensitive=False
    ),
    multiple=True,
    help="What it may do. Every token may read.",
)
@click.option(
    "--prefix",
    "prefixes",
    multiple=True,
    help="What it may publish, delete and stop: pypi/acme-, npm/@acme/.",
)
@click.option(
    "--read",
    "reads",
    metavar="PREFIX",
    multiple=True,
    help="Restricted names that it may read: see `keel restrict`.",
)
@click.option("--for", "seconds", type=Seconds(1, 1e9), help="Let it expire after so many seconds.")
@click.option("--out", type=FILE, required=True, help="A new configuration file, to hold it.")
@dir_option
@timeout_option
def issue(
    name: str,
    scopes: Sequence[Scope],
    prefixes: Sequence[str],
    reads: Sequence[str],
    seconds: float | None,
    out: Path,
    folder: Path,
    timeout: float,
) -> None:
    """Make a token, and a configuration file for its holder. It is never shown."""
    check_name(name, "token")
    if prefixes and {"publish", "revoke", "delete"}.isdisjoint(scopes):
        raise UsageError(
            "--prefix limits writes, so it needs --scope publish or --scope revoke, or delete"
        )
    if prefixes and "admin" in scopes:
        raise UsageError("--prefix cannot limit --scope admin, which can issue any token")
    if out.exists() or not out.parent.is_dir():
        raise UsageError(f"--out must be a new file in an existing folder, and {out} is not")
    granted: tuple[Scope, ...] = ("read", *sorted(set(scopes) - {"read"}))
    ends = math.ceil(time.time() + seconds) if seconds else 0
    starts = tuple(normal_prefix(it.strip().removesuffix("*")) for it in prefixes)
    opened = tuple(sorted({*map(read_prefix, reads)}))
    grant = Grant(name, granted, starts or ("",), expires=ends, reads=opened)
    if admin := admin_config(folder):
        Tokens(admin, timeout).issue_token(grant, out)
    else:
        with operating(folder, None, timeout) as operator:
            operator.issue_token(grant, out)
    rights = ", ".join([*granted, *(f"read below {it}" for it in opened)]) + (
        f", until {utc(ends)}" if ends else ""
    )
    say(f"The token {name} may {rights}. Its holder sets KEEL_CONFIG to {out}.")


@token.command()
@click.argument("name")
@click.option("--yes", "-y", is_flag=True, help="Do not count or ask.")
@dir_option
@timeout_option
def withdraw(name: str, yes: bool, folder: Path, timeout: float) -> None:
    """Make a token useless. It says who has used it lately, and on a terminal it asks.

    Those of client, admin and intake are replaced in their files. A NAME such as
    person:ana@example.com ends what `keel login` gave that person.
    """
    admin = admin_config(folder)
    known = Tokens(admin, timeout).grants() if admin else Deployment(folder).record.grants
    is_known = any(it.name == name and it.scopes for it in known.values())
    on_terminal = sys.stdin and sys.stdin.isatty()  # the authority may know more names
    if not yes and (on_terminal or is_known or name.startswith(LOGIN_KINDS)):
        use = last_days_use(admin or Deployment(folder).client_config(admin=True), name, timeout)
        note(_told(name, asyncio.run(use)))
        if on_terminal:
            confirm("Withdraw it?", "nothing was withdrawn")
    if admin:
        Tokens(admin, timeout).withdraw_token(name)
    else:
        with operating(folder, None, timeout) as operator:
            operator.withdraw_token(name)
    say(f"The token {name} is withdrawn.")
    if name.startswith("job:"):
        say("Its identity can still read, for as long as the rules for sign-in admit it.")
    elif (node := name.removeprefix("node:")) != name:
        say(f"{operator.deployment.node_file(node)} has a new one: restart {node} with it.")
    elif not admin and name in operator.record.tokens:
        say(f"{folder / name}.toml has a new one.")


def _told(name: str, use: TokenUse) -> str:
    about = "about " * (use.machines >= SAMPLE)
    if name.startswith("job:") and not use.machines:  # see `Grant.counted_as`
        text = f"Downloads by {name} are not counted (`keel who` lists them by package)"
    else:
        text = f"In the last day, {about}{count(use.machines, 'machine')} fetched with {name}"
        if use.silent_mirrors:
            text += f" (not counting {count(use.silent_mirrors, 'mirror')} that gave no answer)"
    if use.changes is None:
        return f"{text}. The log of changes cannot be read."
    more = " or more" * (use.changes >= MOST_CHANGES)
    return f"{text}, and it made {count(use.changes, 'change')}{more}."


@token.command("list")
@dir_option
@json_option
def list_tokens(folder: Path, as_json: bool) -> None:
    """Show the tokens in force."""
    doubts = []
    if admin := admin_config(folder):
        grants = Tokens(admin, LIST_SECONDS).grants()
    else:
        record = (deployment := Deployment(folder)).record
        grants = record.grants | deployment.confirmed.grants  # the unconfirmed may be either way
        try:
            grants |= Tokens(deployment.client_config(admin=True), LIST_SECONDS).grants()
        except KeelError as error:
            doubts.append(
                f"this is only what the folder knows, as the authority does not tell: {error}"
            )
        if record.unsent or record.replaced_tokens():
            doubts.append("a change is unfinished: `keel admin resume` ends it")
    live = in_force(grants.values())
    rows = [
        [
            it.name,
            ",".join([*it.scopes, *(f"read:{each}" for each in it.reads)]),
            ",".join(it.prefixes),
            utc(it.expires) if it.expires else "",
        ]
        for it in live
    ]
    tokens = [
        {"name": it.name, "scopes": it.scopes, "prefixes": [*filter(None, it.prefixes)]}
        | {"expires": it.expires or None}
        | ({"reads": it.reads} if it.reads else {})
        for it in live
    ]
    lines = table([["NAME", "SCOPES", "PREFIXES", "EXPIRES" * any(it[3] for it in rows)], *rows])
    finish(as_json, {"tokens": tokens, "complete": not doubts}, *lines)
    for doubt in doubts:
        note(f"keel: {doubt}")


def check_name(name: str, noun: str) -> None:
    if not re.fullmatch(r"[\w.@+-]{1,100}", name):
        raise UsageError(f"{name!r} cannot name a {noun}: use letters, digits and . @ + - _")
