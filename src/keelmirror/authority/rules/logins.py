"""Adding and ending the short-lived tokens of people and jobs."""

import math

import msgspec
from msgspec.structs import replace

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Objection
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.node.private_names import opened, sealed
from keelmirror.trust.policy import SIGN_IN_SETTING, read_policy
from keelmirror.trust.tokens import LOGIN_SETTINGS, Logins, login_slot, read_logins
from keelmirror.verify.leaves import Setting, setting_key
from keelmirror.wire.writes import SignIn, SignOut


def sign_in(plan: Overlay, op: SignIn, now: int) -> None:
    policy = read_policy(plan.setting(CLUSTER_SETTINGS, SIGN_IN_SETTING))
    if op.policy != policy.digest:
        raise Objection("rejected", "the rules for signing in have just changed: try again")
    if not (seconds := policy.longest_life(op.grant)) or op.grant.expires <= 0:
        raise Objection("rejected", "no rule for signing in gives such a token")
    # Cut short and not refused, since the clock of the replica that asks may be a little ahead.
    grant = replace(op.grant, expires=min(op.grant.expires, now + math.ceil(seconds)))
    slot = login_slot(op.token_id)
    logins = read_logins(plan.setting(LOGIN_SETTINGS, slot))
    live = {identity: it for identity, it in logins.items() if it.expires > now}
    _save(plan, slot, {op.token_id: grant} | live)  # nobody changes another's token


def sign_out(plan: Overlay, op: SignOut) -> None:
    before = plan.tally.leaves
    for slot in [login_slot(op.token_id)] if op.token_id else _slots(plan):
        logins = read_logins(plan.setting(LOGIN_SETTINGS, slot))
        kept = {
            identity: grant
            for identity, grant in logins.items()
            if op.token_id not in ("", identity)
            or (op.name and op.name != opened(plan.secrets, grant).name)
        }
        if kept != logins:
            _save(plan, slot, kept)
    if op.name and plan.tally.leaves == before:
        raise Objection("rejected", f"{op.name} is not signed in: see `keel log --action login`")


def seal_all(plan: Overlay) -> None:
    """Those that were saved before there was a secret."""
    for slot in _slots(plan):
        _save(plan, slot, read_logins(plan.setting(LOGIN_SETTINGS, slot)))


def _slots(plan: Overlay) -> list[str]:
    return [*plan.view.settings(LOGIN_SETTINGS), *plan.changed_settings(LOGIN_SETTINGS)]


def _save(plan: Overlay, slot: str, logins: Logins) -> None:
    hidden = {identity: sealed(plan.secrets, grant) for identity, grant in logins.items()}
    value = msgspec.json.encode(hidden, order="sorted")
    plan.amend(setting_key(LOGIN_SETTINGS, slot), Setting(LOGIN_SETTINGS, slot, value))
