"""`keel admin sign-in` and `second-person`: who gets a token, and what one may do alone."""

import json
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace
from yarl import URL

from keelmirror.cli.listing import read_prefix
from keelmirror.cli.options import FILE, dir_option, timeout_option
from keelmirror.cli.report import count, say
from keelmirror.cluster.operations import operating
from keelmirror.config import base_url, read_toml
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.reserving import normal_prefix
from keelmirror.errors import KeelError, UsageError
from keelmirror.trust.policy import NO_OWNER, JobRule, PeopleRule, SignInPolicy
from keelmirror.wire.calls import is_loopback, tls_context


# Replaces lasting tokens by short-lived, named ones; not measured. Off since it needs the company's
# provider. Set it wherever there is one. See journal/short-lived-tokens.md.
@click.command("sign-in")
@click.argument("file", type=FILE, required=False)
@click.option("--off", is_flag=True, help="Let nobody sign in.")
@dir_option
@timeout_option
def sign_in(file: Path | None, off: bool, **where: Any) -> None:
    """Set the OpenID Connect providers and rules of a TOML file. Everyone signs in again."""
    if off == bool(file):
        raise UsageError("give either a file or --off")
    policy = _checked(read_toml(file, SignInPolicy)) if file else SignInPolicy()
    with operating(offline=None, **where) as operator:
        operator.set_sign_in(policy)
        issuers = {name: issuer for issuer, name in policy.read_providers.items()}
        lacking = operator.await_provider_keys({*issuers}) if policy.read_issuers else ()
        keyless = [issuers[it] for it in lacking]
    groups = count(len(policy.people.groups) if policy.people else 0, "group")
    say(f"Sign-in has {groups} of people and {count(len(policy.jobs), 'rule')} for jobs.")
    if keyless:
        raise KeelError(
            f"the jobs of {', '.join(sorted(keyless))} cannot read until the leader has its keys"
            "\nnext: `keel status` says why it has none. If it cannot reach them, give `keys`"
        )
    if policy.read_issuers:
        say(f"Give {operator.deployment.public_file} to the jobs that read.")


# Bounds what one stolen or mistaken token can revoke for good; not measured. Off since a lone
# operator has nobody to confirm, and large revocations get slower. Set it once two people can
# revoke. See journal/short-lived-tokens.md.
@click.command("second-person")
@click.argument("limit", type=click.IntRange(0, 1 << 32), required=False)
@click.option("--off", is_flag=True, help="Let one token revoke anything.")
@dir_option
@timeout_option
def second_person(limit: int | None, off: bool, **where: Any) -> None:
    """Let a token revoke only LIMIT versions, files or digests a day by itself.

    A revocation beyond that is a hold, until a token of another name revokes the same.
    Deletions have the same limit, and are counted apart.
    """
    if off == (limit is not None):
        raise UsageError("give either a limit or --off")
    with operating(offline=None, **where) as operator:
        operator.set_second_person(limit)
    amount = "anything" if limit is None else f"{count(limit, 'target')} a day"
    say(f"A token may revoke {amount} by itself.")


@click.command("keep-deleted")
@click.argument("seconds", type=click.IntRange(0, 1 << 32))
@dir_option
@timeout_option
def keep_deleted(seconds: int, **where: Any) -> None:
    """Free the bytes of deleted files after so many SECONDS. The default is a week.

    It also applies to what is deleted already. Freed bytes are gone for good.
    """
    with operating(offline=None, **where) as operator:
        operator.set_keep_deleted(seconds)
    say(f"The bytes of deleted files are freed after {seconds:,} s.")


def _checked(policy: SignInPolicy) -> SignInPolicy:
    if not any(rules := [*policy.jobs, policy.people]):
        raise KeelError("the file has no [people] and no [[job]]: to let nobody sign in, use --off")
    for issuer in [rule.issuer for rule in rules if isinstance(rule, JobRule | PeopleRule)]:
        url = URL(base_url(issuer, "issuer"))
        if url.scheme != "https" and not is_loopback(url.host or ""):
            raise KeelError(f"the issuer {issuer} must use https")
    for number, job in enumerate(policy.jobs, 1):
        if not job.names_owner:
            raise KeelError(f"[[job]] number {number} is too wide: {NO_OWNER}")
        if job.reads and job.audience in policy.write_audiences:
            raise KeelError(
                f"[[job]] number {number} needs an audience that no rule for writing has,"
                " since mirrors are shown its tokens"
            )
        if job.keys:
            from keelmirror.signin.provider import public_keys  # slow to import

            public_keys(job.keys)
            if any("d" in it or "k" in it for it in json.loads(job.keys)["keys"]):
                raise KeelError("`keys` has a private key, and any token could read these rules")
    try:
        tls_context(policy.ca)
    except (OSError, TypeError):
        raise KeelError("`ca` must be the text of PEM certificates") from None
    if people := policy.people:
        if "openid" not in people.scope.split():
            raise KeelError("`scope` must include openid")
        groups = {
            name: replace(it, names=_normal(it.names), read=_starts(it.read))
            for name, it in people.groups.items()
        }
        people = replace(people, groups=groups)
    jobs = tuple(replace(it, names=_normal(it.names), read=_starts(it.read)) for it in policy.jobs)
    return replace(policy, people=people, jobs=jobs)


def _starts(prefixes: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(map(read_prefix, prefixes))


def _normal(names: tuple[str, ...]) -> tuple[str, ...]:
    def normal(text: str) -> str:
        if text.endswith("*"):
            return f"{text[:-1] and normal_prefix(text[:-1])}*"
        kind, _, name = text.removeprefix("pkg:").partition("/")
        if "*" in name:
            normal_prefix(text)  # which refuses it
        return f"{kind.lower()}/{ecosystem(kind.lower()).normalize(name)}"

    return tuple(normal(text.strip()) for text in names)
