"""`keel restrict`."""

from collections.abc import Sequence
from contextlib import nullcontext
from pathlib import Path

import click

from keelmirror.cli.listing import PREFIXES, read_prefix
from keelmirror.cli.options import dir_option, json_option, timeout_option
from keelmirror.cli.report import finish, note, table
from keelmirror.cli.token import admin_config
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.operations import operating
from keelmirror.cluster.resending import later
from keelmirror.cluster.tokens import Tokens, in_force, name_unknown
from keelmirror.errors import KeelError, UsageError
from keelmirror.trust.policy import EVERYONE, SIGN_IN_SETTING, SignInPolicy, read_policy
from keelmirror.trust.restrictions import (
    RESTRICTED_SETTING,
    Restrictions,
    holder_of,
    loose,
    read_restrictions,
)
from keelmirror.trust.tokens import Grant

Holders = dict[str, Grant]  # the tokens in force, as Restrictions names them


@click.command(epilog=PREFIXES)
@click.argument("texts", metavar="[PREFIX]...", nargs=-1)
@click.option("--allow", metavar="NAME", multiple=True, help="Let this token read it.")
@click.option("--disallow", metavar="NAME", multiple=True, help="Take back an --allow.")
@click.option("--lift", is_flag=True, help="Open it to every token again.")
@dir_option
@json_option
@timeout_option
def restrict(
    texts: Sequence[str],
    allow: Sequence[str],
    disallow: Sequence[str],
    lift: bool,
    folder: Path,
    as_json: bool,
    timeout: float,
) -> None:
    """Let only chosen tokens read the names below a PREFIX. Alone, it lists those prefixes.

    A NAME is one of `keel token list`. `keel token issue --read` gives a new token the right.
    """
    prefixes = sorted({*map(read_prefix, texts)})
    if (allow or disallow or lift) and not prefixes:
        raise UsageError("name a prefix, such as npm/@acme/pay-")
    if (lift and (allow or disallow)) or {*allow} & {*disallow}:
        raise UsageError("--allow, --disallow and --lift contradict each other")
    admin = admin_config(folder)
    tokens = Tokens(admin or Deployment(folder).client_config(admin=True), timeout)
    with nullcontext() if admin or not prefixes else operating(folder, None, timeout) as operator:
        holders = {
            holder_of(it, each.name): each
            for it, each in tokens.grants().items()
            if in_force([each])
        }
        read = tokens.settings()
        sent = [] if admin else Deployment(folder).record.sent  # which a restore may have lost
        after = read_restrictions(later(sent, read).get(RESTRICTED_SETTING))
        if (lift or disallow) and (unknown := {*prefixes} - after.keys()):
            raise KeelError(f"{min(unknown)} is not among the prefixes that `keel restrict` lists")
        for prefix in prefixes:
            allowed = {*after.pop(prefix, ()), *_named(holders, allow)} & holders.keys()
            if not lift:
                after[prefix] = tuple(sorted(allowed - _named(holders, disallow)))
        _check_disallowed(prefixes, holders, disallow)
        if prefixes:  # also if nothing has changed, since an earlier try may not have spread
            saved = tokens.set_restrictions(after := dict(sorted(after.items())), read, sent)
            if operator:
                operator.note_sent(saved)
        elif after != (enforced := read_restrictions(read.get(RESTRICTED_SETTING))):
            after = enforced
            note("keel: a restore has lost later restrictions: run `keel admin resend`")
    _show(after, holders, read_policy(read.get(SIGN_IN_SETTING)), as_json)


def _named(holders: Holders, names: Sequence[str]) -> set[str]:
    if unknown := {*names} - {it.name for it in holders.values()}:
        raise name_unknown(min(unknown))
    return {holder for holder, grant in holders.items() if grant.name in names}


def _check_disallowed(prefixes: Sequence[str], holders: Holders, names: Sequence[str]) -> None:
    for grant in (holders[it] for it in _named(holders, names)):
        if (
            any(it.startswith(prefix) for it in grant.reads for prefix in prefixes)
            or grant.reads_all
        ):
            raise KeelError(
                f"nothing has changed: the token {grant.name} was issued with that right"
                f"\nnext: end it with `keel token withdraw {grant.name}`"
            )


def _show(restrictions: Restrictions, holders: Holders, rules: SignInPolicy, as_json: bool) -> None:
    rights = [(it.name, it.reads) for it in holders.values()]
    groups = rules.people.groups.items() if rules.people else ()
    rights += (
        ("everyone who signs in" if name == EVERYONE else f"group {name}", it.read)
        for name, it in groups
    )
    for job in rules.jobs:
        rights.append((" ".join(["jobs with", *map("=".join, job.claims.items())]), job.read))

    def readers(prefix: str) -> list[str]:
        names = [holders[it].name for it in restrictions[prefix] if it in holders]
        for name, reads in rights:
            for it in (it for it in reads if loose(it).startswith(loose(prefix))):
                within = (loose(each) for each in restrictions if loose(it).startswith(loose(each)))
                if max(within, key=len) == loose(prefix):
                    names.append(name if loose(it) == loose(prefix) else f"{name} (only {it})")
        return sorted({*names})

    found = {it: readers(it) for it in restrictions}
    rows = [[prefix, ", ".join(names) or "only admins"] for prefix, names in found.items()]
    lines = table([["RESTRICTED", "READ BY"], *rows]) if rows else ["Nothing is restricted."]
    fields = [{"prefix": prefix, "readers": names} for prefix, names in found.items()]
    finish(as_json, {"restricted": fields}, *lines)
