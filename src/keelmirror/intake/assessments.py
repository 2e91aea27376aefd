"""Keeping in the catalog how severe advisories call some versions' flaws, for the policy."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from keelmirror.authority.rules.policy import Flaw, flaws_group, rank
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.intake.osv import Advisory
from keelmirror.verify.leaves import EVERYTHING
from keelmirror.wire.messages import decode, encode
from keelmirror.wire.writes import Assess

MAX_BYTES = 200_000  # of one, beyond which it counts for all versions


def changes(
    view: View, records: Sequence[Advisory], earlier: Iterable[Target], *, unsure: bool
) -> Iterator[Assess]:
    """The ops that one id needs, by each feed's record of it. If `unsure`, they only add."""
    dated = max(it.modified for it in records)
    wanted = {it: Assess(it.ecosystem, it.project, records[0].id) for it in earlier}
    for op in (op for it in records for op in it.assessments):
        project = Target(op.ecosystem, op.project)
        wanted[project] = _joined(wanted.get(project, op), op)
    for project, op in wanted.items():
        saved = view.setting(flaws_group(project), op.id)
        old = decode(saved, Flaw).said if saved else None
        op = replace(op, dated=dated)
        if old and unsure:
            op = replace(_joined(old, op), dated=dated or old.dated)
        if len(encode(op)) > MAX_BYTES:
            op = replace(op, versions=(), ranges=(EVERYTHING,))
        if not old or not (replace(old, dated=op.dated) == op or op.is_older_than(old)):
            yield op


def _joined(one: Assess, other: Assess) -> Assess:
    return replace(
        one,
        severity=max(one.severity, other.severity, key=rank),
        versions=tuple(dict.fromkeys(one.versions + other.versions)),
        ranges=tuple(dict.fromkeys(one.ranges + other.ranges)),
    )
