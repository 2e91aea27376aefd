"""`keel policy` and `keel waive`."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import click
import msgspec
import tomli_w
import uvloop
from msgspec.structs import replace

from keelmirror.cli.connecting import run_with_client
from keelmirror.cli.options import FILE, json_option, timeout_option
from keelmirror.cli.progress import progress
from keelmirror.cli.report import count, finish, note, table
from keelmirror.cli.stop import checked_reason, confirm
from keelmirror.cli.targets import SHOWN, from_option, gather, targets_argument, with_builds
from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.config import ClientConfig, load_client_config
from keelmirror.ecosystems.documents import parse_toml
from keelmirror.ecosystems.spdx import canonical
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, KeelError, Refusal, UnknownFate, UsageError, inert
from keelmirror.incident.installed import find_installs
from keelmirror.node.health import ask_all
from keelmirror.wire.incidents import utc
from keelmirror.wire.messages import Status, encode
from keelmirror.wire.policy import (
    MAX_SECONDS,
    POLICY,
    PREVIEW,
    Policy,
    PolicyState,
    PreviewAsk,
    PreviewPage,
)
from keelmirror.wire.writes import ApplyPolicy, Outcome, Waive

RECENT_DAYS = 30
MOST_TRACED = 100_000  # versions whose installs a dry run looks for
MOST_DATED = 1000  # projects
MAX_FILE_BYTES = 1 << 20
LOOK_SECONDS = 0.25
LOOKING_SECONDS = 10  # for what a waiver asks of mirrors and upstreams

Report = tuple[dict[str, object], list[str]]  # as JSON, and as text


@click.group()
def policy() -> None:
    """Stop packages by their age, the severity of their advisories, or their licence."""


@policy.command()
@click.argument("file", type=FILE)
@click.option("--dry-run", is_flag=True, help="Only show what it would stop, and for whom.")
@click.option("--yes", "-y", is_flag=True, help="Do not show that and ask first.")
@json_option
@timeout_option
def apply(file: Path, dry_run: bool, yes: bool, as_json: bool, timeout: float) -> None:
    """Replace the policy, and wait until every file is judged. It takes the scope admin.

    FILE is TOML, with any of min-age (seconds), deny-severity (low, medium, high or critical),
    deny-licenses (SPDX ids) and grace (the seconds for which a later advisory only warns about a
    version in use; a week by default). An empty file stops nothing.
    """
    new, config = _read(file), load_client_config(to="write")

    async def try_out() -> None:
        async with Writer(config, timeout=timeout) as writer:
            await writer.write([ApplyPolicy(new)], preview=True)

    uvloop.run(try_out())  # so that a wrong token or an unfinished upgrade is said first
    unrated = 0
    if new.deny_severity:
        with progress("Waiting for the feeds' severities"):
            unrated = uvloop.run(_await_severities(config, timeout))
    if new.min_age:
        with progress("Checking the dates of young releases"):
            _check_dates(new.min_age, timeout)
    if dry_run or not yes:
        with progress("Judging the catalog"):
            fields, lines = uvloop.run(_preview(new, unrated, timeout))
        if dry_run:
            return finish(as_json, {"dry_run": True, "policy": _table(new)} | fields, *lines)
        note(*lines)
        confirm("Apply this policy?", "the policy is unchanged")

    async def save() -> PolicyState:
        async with Writer(config, timeout=timeout) as writer:
            await writer.write([ApplyPolicy(new)])
            try:
                while (state := await writer.ask_leader(POLICY, PolicyState)).judged < 1:
                    await asyncio.sleep(LOOK_SECONDS)
            except (KeelError, asyncio.CancelledError):
                note("keel: the policy is saved: `keel policy show` says how far it is applied")
                raise
            await writer.spread(Outcome(state.version, state.index))
            return state

    with progress("Applying the policy"):
        state = uvloop.run(save())
    if state.policy != new:
        raise KeelError("someone has applied another policy meanwhile: see `keel policy show`")
    fields, lines = _described(state)
    if yes:  # or it has been said
        with progress("Counting the files that state no licence"):
            judged = uvloop.run(_judged(new, timeout)) if new.deny_licenses else PreviewPage()
        passing = _passing(judged.unlicensed, unrated)
        fields, lines = fields | passing[0], lines + passing[1]
    return finish(as_json, fields, f"The policy is in force, in version {state.version}.", *lines)


@policy.command()
@json_option
@timeout_option
def show(as_json: bool, timeout: float) -> None:
    """Print the policy as TOML, with its waivers. It takes the scope admin, audit or revoke."""

    async def ask() -> PolicyState:
        async with Writer(load_client_config(to="inspect"), timeout=timeout) as writer:
            try:
                return await writer.ask_leader(POLICY, PolicyState)
            except UnknownFate:
                lacks = f"no replica can show the policy: no leader has answered in {timeout:g} s"
                raise KeelError(f"{lacks}\nnext: look at `keel status`") from None

    fields, lines = _described(uvloop.run(ask()))
    finish(as_json, fields, *lines)


@click.command()
@targets_argument
@from_option
@click.option(
    "--for",
    "seconds",
    required=True,
    metavar="SECONDS",
    type=click.IntRange(0, MAX_SECONDS),
    help="It replaces an earlier waiver of the same target, and 0 ends that.",
)
@click.option("--reason", required=True, callback=checked_reason, help="For `keel log`.")
@json_option
@timeout_option
def waive(
    texts: Sequence[str],
    lists: Sequence[Path],
    seconds: int,
    reason: str,
    as_json: bool,
    timeout: float,
) -> None:
    """Exempt a project, a version or a file for a while from the objections that the policy has to
    it now. It takes the scope revoke. It never ends a revocation, or a hold by anyone else.
    """
    targets, config = with_builds(gather(texts, lists), timeout), load_client_config(to="write")

    async def look(client: Client, _: Path) -> list[Refusal]:
        await client.locate()
        await client.refresh(current=True)
        return await client.verdicts(targets)

    async def bring(client: Client, _: Path) -> None:
        """An objection is known only to a file that is listed, and of a licence once admitted."""
        await client.locate()
        await client.list_upstream([*{it.whole for it in targets if it.project}], [])
        await client.prefetch(targets, large=False)

    async def save() -> Outcome:
        async with Writer(config, timeout=timeout) as writer:
            outcome = await writer.write([Waive(str(it), seconds, reason) for it in targets])
            await writer.spread(outcome)
            return outcome

    with suppress(KeelError):  # then it covers what the catalog has
        run_with_client(bring, min(timeout, LOOKING_SECONDS), releases=False)
    outcome, stopped = uvloop.run(save()), list[Refusal]()
    with suppress(KeelError):
        found = run_with_client(look, min(timeout, LOOKING_SECONDS), releases=False)
        stopped = [it for it in found if it.cause is Cause.REVOKED]
    what = targets[0] if len(targets) == 1 else count(len(targets), "target")
    done = f"Waived the policy for {what}, for {seconds:,} s" if seconds else f"Ended it for {what}"
    fields = {"version": outcome.version, "targets": [*map(str, targets)], "seconds": seconds}
    still = [{"target": it.package, "state": it.state, "reason": it.reason} for it in stopped]
    finish(
        as_json,
        fields | {"changed": outcome.changed, "still_stopped": still},
        f"{done} ({count(outcome.changed, 'file')} changed), in version {outcome.version}.",
        *_some([f"Still {it.state}: {it.package} ({it.reason})" for it in stopped]),
    )


def _read(file: Path) -> Policy:
    try:
        with file.open("rb") as source:
            if len(data := source.read(MAX_FILE_BYTES + 1)) > MAX_FILE_BYTES:
                raise ValueError(f"it is over {MAX_FILE_BYTES >> 20} MiB")
        said = msgspec.convert(parse_toml(data.decode("utf-8-sig")), Policy)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        advice = "`keel policy apply --help` lists the keys and values"
        raise UsageError(f"cannot read the policy {file}: {error}\n{advice}") from None
    names = {it: canonical(it.strip()) for it in said.deny_licenses}
    for given, name in names.items():
        if not name or " " in name or "(" in name:
            raise UsageError(f"{file}: {given[:100]!r} is no SPDX id, such as AGPL-3.0-only")
    return replace(said, deny_licenses=tuple(dict.fromkeys(names.values())))


def _table(rules: Policy) -> dict[str, object]:
    return {key: it for key, it in msgspec.to_builtins(rules).items() if it is not None}


def _described(state: PolicyState) -> Report:
    waivers = [msgspec.structs.asdict(it) | {"until": utc(it.until)} for it in state.waivers]
    lines = tomli_w.dumps(rules := _table(state.policy)).splitlines()
    lines = lines if state.policy.has_rules else ["# Nothing is stopped by policy."]
    if state.judged < 1:
        lines.append(f"# It is being applied: {int(100 * state.judged)}% of the catalog is judged.")
    if state.unread:
        lines.append(f"# Held until their licence can be read: {count(state.unread, 'file')}")
    lines += [f"# Waived until {it['until']}: {it['target']} ({it['reason']})" for it in waivers]
    fields = {"policy": rules, "waivers": waivers, "judged": state.judged, "unread": state.unread}
    return {"version": state.version, **fields}, lines


async def _await_severities(config: ClientConfig, timeout: float) -> int:
    """Until intake has saved all that its feeds say, or old advisories would get the grace of new
    ones. Gives the number of advisories that state no severity.
    """
    deadline, urls = time.monotonic() + timeout, [it.url for it in config.intakes]
    while True:
        said = [it for it in await ask_all(config, urls, min(timeout, 5)) if isinstance(it, Status)]
        states = {it.severities for it in said}
        if "saved" in states or "reading" not in states:
            break
        if time.monotonic() > deadline:
            raise KeelError(
                "the policy is unchanged: intake has yet to save the feeds' severities"
                "\nnext: look at `keel status`, and try again with a longer --timeout"
            )
        await asyncio.sleep(LOOK_SECONDS)
    if "saved" not in states:
        async with Writer(config, timeout=timeout) as writer:
            has_read = (await writer.ask_leader(POLICY, PolicyState)).has_read_feed
        if states == {"no feed"} or not has_read:
            raise KeelError(
                "the policy is unchanged: without a feed, `deny-severity` would refuse nothing"
                "\nnext: give intake one with --feed, or leave that rule out"
            )
        note("keel: no intake node says that it has saved all severities: see `keel status`")
    return max((it.unrated for it in said), default=0)


def _passing(unlicensed: int, unrated: int) -> Report:
    lines = [f"Passing for want of a known licence: {count(unlicensed, 'file')}"] * bool(unlicensed)
    lines += [f"Advisories that refuse nothing for want of a severity: {unrated:,}"] * bool(unrated)
    return {"unlicensed_files": unlicensed, "unrated_advisories": unrated}, lines


def _check_dates(min_age: int, timeout: float) -> None:
    """With no minimum age, intake dates npm's files by their admission until it sees a listing."""

    async def find() -> list[str]:
        async with Writer(load_client_config(to="write"), timeout=timeout) as writer:
            had_one = (await writer.ask_leader(POLICY, PolicyState)).policy.min_age
        return [] if had_one else [*(await _judged(Policy(min_age), timeout)).stopped]

    young = {parse_target(it).whole for it in uvloop.run(find()) if it.startswith("pkg:npm/")}
    projects = list(young)[:MOST_DATED]

    async def look(client: Client, _: Path) -> None:
        await client.locate()
        await client.list_upstream(projects, projects)

    if projects:
        with suppress(KeelError):  # intake also looks by itself, once they are held
            run_with_client(look, timeout, releases=False)


async def _judged(new: Policy, timeout: float) -> PreviewPage:
    whole = PreviewPage()
    async with Writer(load_client_config(to="write"), timeout=timeout) as writer:
        while True:
            ask = encode(PreviewAsk(new, whole.rest))
            page = await writer.ask_leader(PREVIEW, PreviewPage, ask)
            whole.stopped |= page.stopped
            whole.listed, whole.freed = whole.listed + page.listed, whole.freed + page.freed
            whole.unlicensed += page.unlicensed
            if not page.rest:
                return whole
            whole.rest = page.rest


async def _preview(new: Policy, unrated: int, timeout: float) -> Report:
    whole = await _judged(new, timeout)
    stopped = sorted(whole.stopped.items())
    fields: dict[str, object] = {
        "stopped": [{"package": name, "reason": why} for name, why in stopped],
        "listed_files": whole.listed,
        "freed_files": whole.freed,
    }
    lines = [
        f"This policy would stop {count(len(stopped), 'admitted or published version')}.",
        *_some([f"  {name}  {why}" for name, why in stopped]),
    ]
    if whole.listed:
        lines.append(f"It would keep out {count(whole.listed, 'file')} that upstreams list.")
    if whole.freed:
        lines.append(f"It would free {count(whole.freed, 'file')} that the policy stops now.")
    more_fields, more_lines = await _recent_installs([name for name, _ in stopped], timeout)
    counts, passing = _passing(whole.unlicensed, unrated)
    return fields | counts | more_fields, lines + passing + more_lines


async def _recent_installs(names: list[str], timeout: float) -> Report:
    if not names:
        return {"installs": [], "installs_complete": True}, []
    config, since = load_client_config(to="write"), int(time.time()) - RECENT_DAYS * 86400
    try:
        if len(names) > MOST_TRACED:
            raise KeelError(f"it stops more than {MOST_TRACED:,} versions")
        found = await find_installs(config, list(map(parse_target, names)), since, timeout)
    except KeelError as error:
        unknown = f"Which recent installs would have failed is not known: {error}"
        return {"installs": [], "installs_complete": False}, [unknown]
    cells = [
        [
            "",
            *(inert(it[key] or "-")[:200] for key in ("machine", "folder", "job", "last")),
            ", ".join(it["packages"][:3]) + " and more" * (len(it["packages"]) > 3),
        ]
        for it in found.installs
    ]
    lines = [
        f"In the last {RECENT_DAYS} days, {count(len(cells), 'folder')} installed some of them."
    ]
    lines += _some(table(cells)) if cells else []
    lines += ["There may be more:", *_some(gaps)] if (gaps := found.gaps()) else []
    return {"installs": found.installs, "installs_complete": not gaps}, lines


def _some(lines: list[str]) -> list[str]:
    return lines[:SHOWN] + [f"  and {len(lines) - SHOWN:,} more: see --json"] * (len(lines) > SHOWN)
