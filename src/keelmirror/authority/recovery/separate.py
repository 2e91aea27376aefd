"""A restored cluster that shares no node with the backup's, which may still run beside it."""

from collections.abc import Collection

import msgspec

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
from keelmirror.wire.joining import JOINED_SETTING


def is_separate(config: NodeConfig, plan: Overlay, replicas: Collection[str]) -> bool:
    """`replicas` are the addresses that the backup was made from, if it says."""
    moves = msgspec.json.decode(plan.setting(CLUSTER_SETTINGS, MOVES_SETTING) or b"{}", type=Moves)
    listed = plan.setting(CLUSTER_SETTINGS, MIRRORS_SETTING) or b"[]"
    theirs = {*replicas, *(url for urls in moves.values() for url in urls[-1:])}
    theirs.update(it.url for it in msgspec.json.decode(listed, type=list[Peer]))
    own = (it.url for it in (*config.authorities, *config.mirrors))
    return bool(replicas) and theirs.isdisjoint(own)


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
