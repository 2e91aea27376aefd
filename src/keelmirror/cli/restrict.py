"""`keel restrict`."""

from collections.abc import Sequence
from typing import Any

import click

from keelmirror.cli.options import dir_option, timeout_option
from keelmirror.cli.report import say
from keelmirror.cli.token import normal_prefix
from keelmirror.cluster.operations import operating


@click.command()
@click.argument("prefixes", metavar="[PREFIX]...", nargs=-1)
@click.option("--lift", is_flag=True, help="Open these prefixes to every token again.")
@dir_option
@timeout_option
def restrict(prefixes: Sequence[str], lift: bool, **where: Any) -> None:
    """Let only chosen tokens read the names below a PREFIX, such as npm/@acme/pay-.

    `keel token issue --read` gives that right. It ends by listing the restricted prefixes.
    """
    named = set(map(normal_prefix, prefixes))
    with operating(offline=None, **where) as operator:
        restricted = operator.restrict(named, lift=lift)
    say(*[f"{it} is restricted." for it in restricted] or ["Nothing is restricted."])
