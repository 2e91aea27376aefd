"""Telling whether the folder's settings or the catalog's are the later ones.

Either may come from a backup, and versions jump at a restore. So each of the cluster's settings is
saved with a second one that has its date.
"""

import time
from collections.abc import Mapping, Sequence

from keelmirror.config import CLUSTER_SETTINGS, DATE_SUFFIX
from keelmirror.trust.restrictions import RESTRICTED_SETTING
from keelmirror.wire.writes import Set


def _date(settings: Mapping[str, bytes], name: str) -> int:
    """In milliseconds, or 0 for one that 0.3.0 or an earlier release has saved."""
    return int(settings.get(name + DATE_SUFFIX, 0))


def dated(ops: Sequence[Set], sent: Sequence[Set]) -> list[Set]:
    """The ops with their dates, which go forward even if this machine's clock does not."""
    earlier = {op.name: op.value for op in sent if op.group == CLUSTER_SETTINGS}
    now = time.time_ns() // 1_000_000
    dates = [
        Set(op.group, op.name + DATE_SUFFIX, b"%d" % max(now, _date(earlier, op.name) + 1))
        for op in ops
        if op.group == CLUSTER_SETTINGS
    ]
    return [*ops, *dates]


def later(sent: Sequence[Set], theirs: Mapping[str, bytes]) -> dict[str, bytes]:
    """The catalog's settings with their dates, but the folder's where those are later."""
    return {**theirs, **{op.name: op.value for op in due(sent, theirs)[0]}}


def overtaken(unsent: Sequence[Set], theirs: Mapping[str, bytes]) -> list[str]:
    """The settings of an interrupted change that the catalog has from a later one."""
    ours = {op.name: op.value for op in unsent}
    return [name for name in ours if _date(theirs, name) > _date(ours, name)]


def due(sent: Sequence[Set], theirs: Mapping[str, bytes]) -> tuple[list[Set], list[str]]:
    """The ops that undo nothing in the catalog, and the names of the settings that would."""
    ours = {op.name: op.value for op in sent}
    ops, kept = list[Set](), list[str]()
    for name, value in ours.items():
        if name.endswith(DATE_SUFFIX):
            continue
        if name not in theirs or _date(ours, name) > _date(theirs, name):
            ops += [op for op in sent if op.name in (name, name + DATE_SUFFIX)]
        elif theirs[name] == value:
            ops.append(Set(CLUSTER_SETTINGS, name, value))
        elif name != RESTRICTED_SETTING or _date(ours, name) == _date(theirs, name):
            kept.append(name)  # a later restriction needs no later folder
    return ops, kept
