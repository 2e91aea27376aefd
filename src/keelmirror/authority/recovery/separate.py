"""A restored cluster that shares no node with the backup's, which may still run beside it."""

from collections.abc import Collection, Mapping

import msgspec

from keelmirror.authority.rules import logins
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
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.roots import TUF_SETTINGS
from keelmirror.verify.seals import INTAKE_SETTINGS, Announcement
from keelmirror.webhooks.settings import WEBHOOKS_SETTING
from keelmirror.wire.joining import ISSUER_SETTING, JOINED_SETTING
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import SignOut


def is_separate(config: NodeConfig, plan: Overlay, noted: Collection[str]) -> bool:
    """`noted` are the addresses of the nodes that the backup was made of, if it says."""
    moves = msgspec.json.decode(plan.setting(CLUSTER_SETTINGS, MOVES_SETTING) or b"{}", type=Moves)
    listed = plan.setting(CLUSTER_SETTINGS, MIRRORS_SETTING) or b"[]"
    theirs = {*noted, *(url for urls in moves.values() for url in urls[-1:])}
    theirs.update(it.url for it in msgspec.json.decode(listed, type=list[Peer]))
    own = (it.url for it in (*config.authorities, *config.mirrors))
    return bool(noted) and theirs.isdisjoint(own)


def list_own_members(config: NodeConfig, plan: Overlay) -> None:
    """They are undated, so that `keel admin resend` replaces them with its folder's."""
    own = {
        MIRRORS_SETTING: config.mirrors,
        INTAKES_SETTING: config.intakes,
        SIGNERS_SETTING: config.signers,
        MOVES_SETTING: {},
        JOINED_SETTING: {},
    }
    _replace(plan, own)


def adopt(config: NodeConfig, plan: Overlay) -> None:
    """Make another cluster's catalog this one's: without that one's roots, tokens and members."""
    for name in plan.view.settings(TUF_SETTINGS):
        plan.put_setting(TUF_SETTINGS, name, b"")
    for identity, text in plan.view.settings(TOKEN_SETTINGS).items():
        withdrawn = Grant(msgspec.json.decode(text, type=Grant).name, ())
        plan.put_setting(TOKEN_SETTINGS, identity, msgspec.json.encode(withdrawn))
    logins.sign_out(plan, SignOut())
    for name in plan.view.settings(INTAKE_SETTINGS):
        plan.put_setting(INTAKE_SETTINGS, name, encode(Announcement(b"", ())))
    _replace(plan, {WEBHOOKS_SETTING: {}, ISSUER_SETTING: {}})
    list_own_members(config, plan)


def _replace(plan: Overlay, own: Mapping[str, object]) -> None:
    for name, value in own.items():
        if plan.setting(CLUSTER_SETTINGS, name):
            plan.put_setting(CLUSTER_SETTINGS, name, msgspec.json.encode(value))
        if plan.setting(CLUSTER_SETTINGS, name + DATE_SUFFIX):
            plan.put_setting(CLUSTER_SETTINGS, name + DATE_SUFFIX, b"0")
