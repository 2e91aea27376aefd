"""Giving each restricted project its placeholder: a new one at once, and the others in slices."""

from collections.abc import Iterator
from itertools import islice

import msgspec

from keelmirror.authority.rules.overlay import Overlay
from keelmirror.catalog.placeholders import PLACEHOLDER, PLACEHOLDERS, placeholder_key
from keelmirror.catalog.tables import RESTRICTIONS
from keelmirror.catalog.view import View
from keelmirror.node.restrictions import NAMING_SETTINGS, may_see
from keelmirror.trust.restrictions import ReadAccess, loose, read_restrictions
from keelmirror.verify.leaves import (
    TOMBSTONES,
    HeldBytes,
    Project,
    Setting,
    leaves_in,
    project_prefix,
    setting_key,
    settings_prefix,
)
from keelmirror.verify.seals import COMPARISON_SETTINGS

SLICE = 500  # projects in one version
PROGRESS = PLACEHOLDERS, "progress"  # a _Progress, or nothing once all have theirs
_KEY = setting_key(*RESTRICTIONS)


class _Progress(msgspec.Struct):
    prefixes: list[str] = []  # that are still to be gone through
    after: str = ""  # the last name of the first of them that has been
    held: bytes = TOMBSTONES  # the key from which held bytes follow, whose holds may name a file


def has_work(view: View) -> bool:
    return bool(view.restrictions and view.setting(*PROGRESS))


def complete(plan: Overlay, *, urgent: bool = False) -> None:
    """Call it last, before a plan becomes a delta. An `urgent` one does nothing that can wait."""
    before = after = plan.view.restrictions
    if _KEY in plan.changes:
        after = read_restrictions(plan.setting(*RESTRICTIONS))
    if not after:
        return
    outsider = ReadAccess(tuple(after))
    keys = [
        key
        for key, value in plan.changes.items()
        for leaf in leaves_in(value)
        if isinstance(leaf, Project | HeldBytes | Setting) and not may_see(outsider, leaf)
    ]
    saved = plan.setting(*PROGRESS)
    progress = msgspec.msgpack.decode(saved, type=_Progress) if saved else None
    if added := sorted(after.keys() - before.keys()):
        progress = progress or _Progress()
        progress.prefixes, progress.held = progress.prefixes + added, TOMBSTONES
        keys += map(settings_prefix, (*NAMING_SETTINGS, COMPARISON_SETTINGS))
    if progress and not urgent:
        looked_at = [*islice(_remaining(plan.view, outsider, progress), SLICE)]
        keys += filter(None, looked_at)
        progress = progress if len(looked_at) == SLICE else None
    for key in keys:
        plan.put(placeholder_key(key), PLACEHOLDER)
    if saved or progress:
        plan.put_setting(*PROGRESS, msgspec.msgpack.encode(progress) if progress else b"")


def _spellings(view: View, prefix: str) -> list[str]:
    """The ways in which the catalog's names spell it, in order."""
    starts = [""]
    for at, letter in enumerate(prefix, 1):
        letters = sorted({letter, letter.swapcase(), *"-_/"})
        longer = (start + it for start in starts for it in letters)
        alike = (it for it in longer if loose(it).startswith(loose(prefix[:at])))
        starts = [it for it in alike if next(view.projects(it), None)]
    return starts


def _remaining(view: View, outsider: ReadAccess, progress: _Progress) -> Iterator[bytes]:
    """For each project or digest, its key if it needs a placeholder. It advances `progress`."""
    while progress.prefixes:
        starts = _spellings(view, progress.prefixes[0])
        for name in (it for start in starts for it in view.projects(start, progress.after)):
            progress.after = name
            yield project_prefix(*name.split("/", 1)) if outsider.is_restricted(name) else b""
        progress.prefixes, progress.after = progress.prefixes[1:], ""
    for key, leaf in view.held(progress.held):
        progress.held = key + b"\0"
        yield b"" if may_see(outsider, leaf) else key
