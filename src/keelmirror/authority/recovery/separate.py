"""A restored cluster that shares no node with the backup's, which may still run beside it."""

import asyncio
from collections.abc import Collection
from contextlib import suppress

import msgspec

from keelmirror.authority.recovery.gathering import PATIENCE
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.config import (
    CLUSTER_SETTINGS,
    DATE_SUFFIX,
    INTAKES_SETTING,
    MIRRORS_SETTING,
    MOVES_SETTING,
    SIGNERS_SETTING,
    Moves,
    NodeConfig,
    Peer,
)
from keelmirror.errors import KeelError
from keelmirror.node.health import read_status
from keelmirror.wire.calls import NODE_FAILURES
from keelmirror.wire.http import Caller
from keelmirror.wire.joining import JOINED_SETTING
from keelmirror.wire.messages import STATUS


def is_separate(config: NodeConfig, plan: Overlay, replicas: Collection[str]) -> bool:
    """`replicas` are the addresses that the backup was made from, if it says."""
    moves = msgspec.json.decode(plan.setting(CLUSTER_SETTINGS, MOVES_SETTING) or b"{}", type=Moves)
    listed = plan.setting(CLUSTER_SETTINGS, MIRRORS_SETTING) or b"[]"
    theirs = {*replicas, *(url for urls in moves.values() for url in urls[-1:])}
    theirs.update(it.url for it in msgspec.json.decode(listed, type=list[Peer]))
    own = (it.url for it in (*config.authorities, *config.mirrors))
    return bool(replicas) and theirs.isdisjoint(own)


async def original_serves(caller: Caller, replicas: Collection[str]) -> bool:
    """Then this is a trial. Otherwise it may as well be a move, which needs the webhooks."""

    async def serves(url: str) -> bool:
        with suppress(*NODE_FAILURES, KeelError):
            return read_status(await caller.read(url, STATUS, patience=PATIENCE)).serving
        return False

    return any(await asyncio.gather(*map(serves, replicas)))


def list_own_members(config: NodeConfig, plan: Overlay) -> None:
    """They are undated, so that `keel admin resend` replaces them with its folder's."""
    own = {
        MIRRORS_SETTING: config.mirrors,
        INTAKES_SETTING: config.intakes,
        SIGNERS_SETTING: config.signers,
        MOVES_SETTING: {},
        JOINED_SETTING: {},
    }
    for name, value in own.items():
        if plan.setting(CLUSTER_SETTINGS, name):
            plan.put_setting(CLUSTER_SETTINGS, name, msgspec.json.encode(value))
        if plan.setting(CLUSTER_SETTINGS, name + DATE_SUFFIX):
            plan.put_setting(CLUSTER_SETTINGS, name + DATE_SUFFIX, b"0")
