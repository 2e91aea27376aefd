"""Changing a catalog that no log is writing."""

from collections.abc import Iterable

from keelmirror.authority.rules import deferral, restricting
from keelmirror.authority.rules.auditing import AuditLog
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Step, StopStep, Sweep
from keelmirror.catalog.store import Catalog
from keelmirror.verify.records import encode_delta
from keelmirror.verify.roots import Root
from keelmirror.wire.writes import ENTRY_FILES


class Editor:
    def __init__(self, catalog: Catalog, root: Root) -> None:
        self.catalog, self._root = catalog, root
        self.plan = DeltaPlan(catalog.view(), root, 0)

    def catch_up(self) -> None:
        """Finish its sweeps, and its migration."""
        self._finish(self.plan.left_over())
        for _, steps in deferral.interrupted(self.plan.view):
            self.take(steps)
        self.save()
        while self.plan.view.has_pending:
            deferral.store_pending(self.plan)
            self.save()

    def take(self, steps: Iterable[Step], who: str = "", now: int = 0) -> None:
        """And save them. Stops get lines in the audit log."""
        for step in steps:
            self.plan.now, log = now, AuditLog(self.plan, who)
            following = self.plan.take(step)
            if who and type(step) is StopStep:
                log.note(step)
                log.save()
            if following:
                self._finish(following)
            self.save_if_full()
        self.save()

    def save(self) -> None:
        self._finish([Sweep(target, None) for target in self.plan.unfinished])

    def save_if_full(self) -> None:
        if len(self.plan.changes) >= ENTRY_FILES:
            self.save()

    def _finish(self, steps: list[Step]) -> None:
        while True:
            if self.plan.changes:
                restricting.complete(self.plan)
                draft = self.catalog.begin()
                try:
                    draft.apply(encode_delta(self.plan.changes))
                except BaseException:
                    draft.abort()
                    raise
                draft.commit()
            self.plan = DeltaPlan(self.catalog.view(), self._root, 0)
            if not steps:
                return
            steps += self.plan.take(steps.pop())
