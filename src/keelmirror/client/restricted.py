"""A name that this client may not read counts as a held project, so every path refuses it."""

from collections.abc import Sequence

from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import BadAnswer, Cause, Refusal
from keelmirror.trust.restrictions import (
    RESTRICTED,
    RESTRICTED_SETTING,
    ReadAccess,
    read_restricted,
)
from keelmirror.verify.leaves import Hold, HoldSource, Leaf, Project, Setting, setting_key
from keelmirror.verify.placeholders import ACCESS, PLACEHOLDERS
from keelmirror.wire.messages import decode

SETTING_KEY = setting_key(CLUSTER_SETTINGS, RESTRICTED_SETTING)


def as_held(target: Target) -> Project:
    return Project(
        target.ecosystem, target.project, holds=(Hold(HoldSource.PERSON, "", RESTRICTED),)
    )


def refusal(target: Target, position: int = -1) -> Refusal:
    step = "ask an admin for the right to read it, which `keel token issue --read` gives"
    return Refusal(str(target.release), Cause.REVOKED, "held", RESTRICTED, step, position)


def is_denied(target: Target, leaves: Sequence[Leaf]) -> bool:
    """Whether the mirror that proved it absent has said that this token may not read it."""
    for leaf in leaves:
        if type(leaf) is Setting and (leaf.group, leaf.name) == (PLACEHOLDERS, ACCESS):
            try:
                return not decode(leaf.value, ReadAccess).may_read_project(target)
            except BadAnswer:
                return False
    return False


def is_covered(target: Target, setting: Sequence[Leaf]) -> bool:
    """By the proved leaves at SETTING_KEY."""
    lists = (
        read_restricted(it.value)
        for it in setting
        if type(it) is Setting and it.group == CLUSTER_SETTINGS
    )
    return not all(ReadAccess(it).may_read_project(target) for it in lists)
