"""`keel review`."""

import click
import msgspec
import uvloop

from keelmirror.cli.options import json_option, timeout_option
from keelmirror.cli.report import count, finish, note
from keelmirror.cli.stop import confirm, save
from keelmirror.cli.targets import SHOWN
from keelmirror.config import ClientConfig, load_client_config
from keelmirror.errors import KeelError, UsageError
from keelmirror.wire.http import NODE_FAILURES, Caller, describe
from keelmirror.wire.wants import REVIEW, Review
from keelmirror.wire.writes import MAX_OPS, Stop


@click.command()
@click.option("--revoke", "action", flag_value="revoke", help="Revoke those versions for good.")
@click.option("--release", "action", flag_value="release", help="The feed is wrong: release them.")
@click.option("--dismiss", is_flag=True, help="Show the alerts for the last time.")
@click.option("--yes", "-y", is_flag=True, help="Do not ask before revoking.")
@json_option
@timeout_option
def review(action: str | None, dismiss: bool, yes: bool, as_json: bool, timeout: float) -> None:
    """Show intake's alerts, and the versions that a feed named in too large or too hot a batch.

    They are held until you decide. `keel revoke` and `keel release` decide on single ones.
    """
    found = uvloop.run(_ask(load_client_config(to="write"), dismiss, timeout))
    doubts = found.doubts[:MAX_OPS] if action else found.doubts
    admitted = sum(doubt.admitted for doubt in doubts)
    lines = [
        f"In review: {count(len(doubts), 'version')}, {admitted:,} of them with admitted files.",
        *(f"  {it.target}{' (admitted)' * it.admitted}  {it.reason}" for it in doubts[:SHOWN]),
        *["  and more: --json lists them all"] * (len(doubts) > SHOWN),
    ]
    if not action or not doubts:
        fields = {name: list(map(_plain, getattr(found, name))) for name in ("doubts", "alerts")}
        return finish(as_json, {**fields}, *lines, *(f"alert: {text}" for text in found.alerts))
    if action == "release":
        return save(
            [Stop("release", it.target) for it in doubts], "Released", False, as_json, timeout
        )
    if not yes:
        note(*lines)
        confirm()
    return save(
        [Stop("revoke", it.target, it.reason) for it in doubts], "Revoked", False, as_json, timeout
    )


def _plain(item: msgspec.Struct | str) -> object:
    return item if isinstance(item, str) else msgspec.structs.asdict(item)


async def _ask(config: ClientConfig, dismiss: bool, timeout: float) -> Review:
    if not config.intakes:
        raise UsageError("this configuration names no intake node: reviewing needs admin.toml")
    caller, doubts, alerts = Caller(config.token, config.ca), {}, []
    try:
        for peer in config.intakes:
            try:
                body = b"" if dismiss else None
                said = await caller.call(
                    peer.url, REVIEW, body, Review, patience=timeout, limit=256 << 20
                )
            except NODE_FAILURES as error:
                raise KeelError(f"{peer.name} does not answer: {describe(error)}") from None
            doubts.update({doubt.target: doubt for doubt in said.doubts})
            alerts += said.alerts
    finally:
        await caller.close()
    return Review(list(doubts.values()), list(dict.fromkeys(alerts)))
