"""What the command asks of an install and is told of it, as values that a socket can carry."""

import json
import pickle
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from keelmirror.client.freshness.refusals import warning_lines
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import inert
from keelmirror.install.pipeline import Installed
from keelmirror.install.planning import passed_over
from keelmirror.install.stager import Tree
from keelmirror.install.store import spares
from keelmirror.install.trees.formats import LOCKFILES
from keelmirror.install.trees.layout import InstallRequest
from keelmirror.verify.leaves import Entry

LISTED = 30  # changed packages, beyond which the summary only counts them


def report_of(
    installed: Installed, request: InstallRequest, options: Mapping[str, Any]
) -> dict[str, Any]:
    """`summary` is the JSON object, or else the lines. `notes` are for standard error.

    What the command is to do once `commands` have succeeded is in `after` and `postponed`. For the
    latter it asks again, with this report as the option `earlier`.
    """
    trees, head, earlier = installed.trees, installed.head, options.get("earlier", {})
    installed = installed.counting(Installed([], [], None, *earlier.get("downloaded", ())))
    commands = [*(it for tree in trees for it in tree.changes.commands), *installed.instead]
    begun = tuple(it.precedes for it in commands if it.precedes)
    installed = installed._replace(postponed=installed.postponed + begun)
    absent = () if installed.postponed else sorted(installed.absent)
    notes = [f"left out {it}: it is optional, and unlisted" for it in absent]
    notes += () if earlier else passed_over(request)
    notes += (line for tree in trees for line in tree.changes.warnings)
    notes += installed.warnings
    notes += (
        f"kept {it} as its build left it, since no script is to run: its files are not verified"
        for it in _unverified(installed)
    )
    own = {*installed.postponed, *(tree.layout.ecosystem for tree in trees)}
    completed = [tree.layout.ecosystem for tree in trees if tree.changes.commands]
    report: dict[str, Any] = {
        "notes": [inert(f"keel: {line}") for line in notes] + warning_lines(installed.files),
        "warnings": [inert(f"keel: {line}") for line in installed.warnings],
        "commands": [
            (list(it.argv), it.reason, dict(it.env), str(it.folder or request.folder))
            for it in commands
        ],
        "endings": [(pickle.dumps(it.at_end), [*it.in_the_way]) for it in commands],
        "jobs": [pickle.dumps(it.job) if it.job else b"" for it in commands],
        "after": [pickle.dumps(it) for it in _last_steps(installed) if commands],
        "postponed": installed.postponed,
        "has_begun": request.has_begun or bool(begun),
        "postponed_for": pickle.dumps([*installed.postponed_for]),
        "handed_over": [
            *completed,
            *(it for it in request.only or LOCKFILES if installed.instead and it not in own),
        ],
        "environments": {
            root: [*names]
            for each in (
                *(it.environments for it in commands),
                *(tree.changes.environments for tree in trees if commands),
            )
            for root, names in each.items()
        },
        "laid": msgspec.msgpack.encode(
            [*map(Target.of, installed.files), *installed.used] if commands else []
        ),
        "undoing": [pickle.dumps(it) for it in installed.undoing],
        "still_needed": installed.still_needed,
        "leftovers": [tuple(it) for it in installed.leftovers],
        "downloaded": (installed.downloaded_files, installed.downloaded_bytes),
    }
    if options.get("sbom"):
        laid = [(it.layout.ecosystem, it.layout.root) for it in trees]
        report["contents"] = pickle.dumps((laid, installed.files if trees else ()))
    if not options.get("as_json"):
        return report | {"summary": [inert(line) for line in _lines(installed)]}
    commands = [*earlier.get("commands", ()), *commands]
    fields = {
        "ok": True,
        "version": head and head.version,
        "dated": head and head.dated / 1000,
        "lockfiles": [str(tree.layout.lockfile) for tree in trees],
        "packages": sum(len(tree.archives) for tree in trees),
        "added": sorted(str(Target.of(it).release) for tree in trees for it in _added(tree)),
        "removed": sorted(
            [
                *(name for tree in trees for name in tree.changes.removed),
                *map(_pin, {*request.taken_out}),
            ]
        ),
        "built": sorted(name for tree in trees for name in tree.changes.built),
        "absent": list(absent),
        "unverified": _unverified(installed),
        "downloaded": {"files": installed.downloaded_files, "bytes": installed.downloaded_bytes},
        "commands": [{"argv": it[0], "reason": it[1]} for it in commands],
    }
    return report | {"summary": [json.dumps(fields)]}


def _pin(release: str) -> str:
    it = parse_target(release)
    return f"{it.project}{ecosystem(it.ecosystem).pin_separator}{it.version}"


def _unverified(installed: Installed) -> list[str]:
    return sorted({it for tree in installed.trees for it in tree.changes.unverified})


def _added(tree: Tree) -> list[Entry]:
    kept = tree.changes.unverified
    return [it for it in tree.added.values() if not kept or str(Target.of(it).release) not in kept]


def _last_steps(installed: Installed) -> list[Callable[[], None]]:
    return [step for tree in installed.trees if (step := tree.changes.after_commands)]


def finish_unless_commands(installed: Installed) -> None:
    if not any(tree.changes.commands for tree in installed.trees):
        for step in _last_steps(installed):
            step()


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
        added, removed, made = _added(tree), tree.changes.removed, tree.changes.built
        done = [f"installed {_packages(len(added))}"] * bool(added)
        done += [f"built {_packages(len(made))}"] * bool(made)
        done += [f"removed {_packages(len(removed))}"] * bool(removed)
        if kept := sum(bool(it.laid_from) for it in tree.archives):
            done.append(f"checked {_packages(kept)} in place")
        if built := len({*tree.changes.unverified}):
            done.append(f"kept {_packages(built)} as built")
        lines.append(f"{tree.layout.lockfile.name}: {', '.join(done) or 'no packages'}")
        if len(added) + len(removed) <= LISTED:
            pins = (it.project + ecosystem(it.ecosystem).pin_separator + it.version for it in added)
            changes = [*((name, "-") for name in removed), *((it, "+") for it in (*pins, *made))]
            lines += (f" {sign} {name}" for name, sign in sorted(changes))
    if installed.trees and installed.head:
        kept = len(_unverified(installed))
        but = f", but for the files of {_packages(kept)}" if kept else ""
        lines.append(f"Verified against version {installed.head.version} of the catalog{but}")
    return lines


def _packages(number: int) -> str:
    return f"{number:,} package{'s' * (number != 1)}"
