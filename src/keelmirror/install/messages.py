"""What the command asks of an install and is told of it, as values that a socket can carry."""

import json
from pathlib import Path
from typing import Any

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.layout import InstallRequest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import inert
from keelmirror.install.pipeline import Installed
from keelmirror.install.store import spares

LISTED = 30  # changed packages, beyond which the summary only counts them


def report_of(installed: Installed, request: InstallRequest, as_json: bool) -> dict[str, Any]:
    """`summary` is the JSON object, or else the lines. `notes` are for standard error."""
    trees, head = installed.trees, installed.head
    commands = [*(it for tree in trees for it in tree.changes.commands), *installed.instead]
    notes = [f"left out {it}: it is optional, and unlisted" for it in sorted(installed.absent)]
    notes += (line for tree in trees for line in tree.changes.warnings)
    report: dict[str, Any] = {
        "notes": [inert(f"keel: {line}") for line in notes],
        "commands": [
            (list(it.argv), it.reason, dict(it.env), str(it.folder or request.folder))
            for it in commands
        ],
    }
    if not as_json:
        return report | {"summary": [inert(line) for line in _lines(installed)]}
    fields = {
        "ok": True,
        "version": head and head.version,
        "dated": head and head.dated / 1000,
        "lockfiles": [str(tree.layout.lockfile) for tree in trees],
        "packages": sum(len(tree.archives) for tree in trees),
        "added": sorted(str(Target.of(it).release) for tree in trees for it in tree.added.values()),
        "removed": sorted(name for tree in trees for name in tree.changes.removed),
        "absent": sorted(installed.absent),
        "downloaded": {"files": installed.downloaded_files, "bytes": installed.downloaded_bytes},
        "commands": [{"argv": it.argv, "reason": it.reason} for it in commands],
    }
    return report | {"summary": [json.dumps(fields)]}


def finish(installed: Installed) -> None:
    """After the commands have succeeded."""
    for tree in installed.trees:
        if tree.changes.after_commands:
            tree.changes.after_commands()


def leave_uses(installed: Installed, home: Path) -> None:
    """Tell the agent what the next install is likely to want. A small update says little."""
    whole = (
        it for it in installed.trees if it.takes_spares and len(it.added) > len(it.archives) / 2
    )
    uses = (spares.TreeUse(bytes(it.layout.root), spares.uses_of(it.packages)) for it in whole)
    if worthwhile := [it for it in uses if it.packages]:
        spares.leave_uses(home, worthwhile)


def _lines(installed: Installed) -> list[str]:
    lines = []
    if files := installed.downloaded_files:
        lines.append(f"Downloaded {_packages(files)} ({installed.downloaded_bytes / 1e6:,.1f} MB)")
    for tree in installed.trees:
        added, removed = tree.added.values(), tree.changes.removed
        done = [f"installed {_packages(len(added))}"] * bool(added)
        done += [f"removed {_packages(len(removed))}"] * bool(removed)
        if kept := sum(bool(it.laid_from) for it in tree.archives):
            done.append(f"checked {_packages(kept)} in place")
        lines.append(f"{tree.layout.lockfile.name}: {', '.join(done) or 'no packages'}")
        if len(added) + len(removed) <= LISTED:
            pins = (it.project + ecosystem(it.ecosystem).pin_separator + it.version for it in added)
            changes = [*((name, "-") for name in removed), *((name, "+") for name in pins)]
            lines += (f" {sign} {name}" for name, sign in sorted(changes))
    if installed.trees and installed.head:
        lines.append(f"Verified against version {installed.head.version} of the catalog")
    return lines


def _packages(number: int) -> str:
    return f"{number:,} package{'s' * (number != 1)}"
