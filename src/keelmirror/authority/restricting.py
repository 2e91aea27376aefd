"""Giving each restricted project its placeholder, in the same version as whatever calls for one."""

import msgspec

from keelmirror.authority.overlay import Overlay
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.node.restrictions import NAMING_SETTINGS, may_see
from keelmirror.trust.policy import SIGN_IN_SETTING
from keelmirror.trust.restrictions import RESTRICTED_SETTING, ReadAccess, read_restricted
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import (
    TOMBSTONES,
    Setting,
    leaves_in,
    project_prefix,
    setting_key,
    settings_prefix,
)
from keelmirror.verify.placeholders import IN_FORCE, LIFTED, placeholder_key

_KEY = setting_key(CLUSTER_SETTINGS, RESTRICTED_SETTING)


def complete(plan: Overlay) -> None:
    """Call it last, before a plan becomes a delta."""
    before = after = plan.view.restricted
    if _KEY in plan.changes:
        after = read_restricted(plan.setting(CLUSTER_SETTINGS, RESTRICTED_SETTING))
        _follow_setting(plan, {*before} ^ {*after}, ReadAccess(after))
    if not after:
        return
    outsider = ReadAccess(after)
    for key, value in list(plan.changes.items()):
        if not all(may_see(outsider, leaf) for leaf in leaves_in(value)):
            plan.put(placeholder_key(key), IN_FORCE)
    if _ends_a_right(plan):  # saved again, the setting makes clients prove their files again
        saved = plan.setting(CLUSTER_SETTINGS, RESTRICTED_SETTING) or b""
        plan.changes[_KEY] = Setting(CLUSTER_SETTINGS, RESTRICTED_SETTING, saved)


def _follow_setting(plan: Overlay, changed: set[str], outsider: ReadAccess) -> None:
    for name in (it for prefix in changed for it in plan.view.projects(prefix)):
        key = placeholder_key(project_prefix(*name.split("/", 1)))
        plan.put(key, LIFTED if outsider.may_read(name) else IN_FORCE)
    held = (key for key, leaf in plan.view.held(TOMBSTONES) if not may_see(outsider, leaf))
    for key in (*held, *map(settings_prefix, NAMING_SETTINGS)):
        plan.put(placeholder_key(key), IN_FORCE)


def _ends_a_right(plan: Overlay) -> bool:
    saved = (plan.view.setting(TOKEN_SETTINGS, it) for it in plan.changed_settings(TOKEN_SETTINGS))
    return SIGN_IN_SETTING in plan.changed_settings(CLUSTER_SETTINGS) or any(
        it and msgspec.json.decode(it, type=Grant).reads for it in saved
    )
