"""A replica's epoch on its disk, and its part in choosing one after a restore."""

import logging
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from keelmirror.authority.replication.alarm import Alarm
from keelmirror.authority.replication.former import FormerCatalogs
from keelmirror.authority.replication.log_tail import delete_log
from keelmirror.catalog.view import View
from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.consensus.driver import LogStatus
from keelmirror.consensus.epochs import EpochRule, Standing
from keelmirror.consensus.marker import Disk
from keelmirror.consensus.settings import ReplicaSettings
from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import Damaged
from keelmirror.node.signed_catalog import CatalogWriter
from keelmirror.wire.offers import STORES_SETTING

log = logging.getLogger(__name__)

FORMAT = 1
# Settings, which a restore or a repair writes:
EPOCH = "authority", "epoch"
REACHED = "authority", "reached"  # replicas whose logs all end before this index have lost data
MERGING = "authority", "merging"  # empty once the other replicas' catalogs have been merged
UNOWNED_STORES = "authority", "unowned-stores"  # set if its restore was not told to take them over


def epoch_of(view: View) -> int:
    return int(view.setting(*EPOCH) or 0)


def owns_stores(view: View) -> bool:
    """A restored cluster may be a trial, beside an original that needs what it would erase."""
    handed_over = view.setting(CLUSTER_SETTINGS, STORES_SETTING)
    return not view.setting(*UNOWNED_STORES) or int(handed_over or 0) >= epoch_of(view)


def is_merging(view: View) -> bool:
    return bool(view.setting(*MERGING))


def _now() -> int:
    return time.monotonic_ns() // 1_000_000


class Epochs:
    """A catalog of a later epoch than the replica has entered is a proposal."""

    def __init__(self, writer: CatalogWriter, settings: ReplicaSettings, alarm: Alarm) -> None:
        self._writer, self._alarm, self._path = writer, alarm, Path(writer.config.dir) / "epoch"
        self._rule, self.former = EpochRule(settings, _now()), FormerCatalogs(writer)
        self.settings = settings
        with suppress(FileNotFoundError, Damaged):  # then it proposes what its catalog says
            entered = int(bytes(unseal(FORMAT, self._path.read_bytes(), self._path)))
            self.settings = replace(settings, epoch=entered)
        self._proposal = self._reached = 0
        if (restored := epoch_of(view := writer.view())) > self.settings.epoch:
            self._proposal, self._reached = restored, int(view.setting(*REACHED) or 0)

    @property
    def proposes(self) -> bool:
        return bool(self._proposal)

    def hear(self, standing: Standing) -> None:
        self._rule.hear(standing, _now())

    def standing(self, status: LogStatus) -> Standing:
        me, epoch = self.settings.me, self.settings.epoch
        if self.proposes and not self._alarm.cause:
            own = Standing(me, self._proposal, proposes=True)
        elif self._alarm.cause:
            own = Standing(me, epoch, begun=True, former=self.former.names())
        else:
            sound = status.has_catalog and status.disk is not Disk.OLD
            kept = status.stored if sound else 0
            own = Standing(me, epoch, False, kept, status.stored > epoch, self.former.names())
        return self._rule.told(own, _now())

    def standings(self, status: LogStatus) -> list[Standing]:
        """Of this replica, and of those that are not silent."""
        return [self.standing(status), *self._rule.heard(_now())]

    def chosen(self, status: LogStatus) -> int | None:
        """The epoch that this replica has to enter before it takes any further part."""
        return self._rule.choose(self.standing(status), self._reached, _now())

    def beginning(self, status: LogStatus) -> int:
        return self._rule.beginning(self.standing(status), _now())

    def unmerged(self, status: LogStatus) -> list[int]:
        return self._rule.unmerged(self.standing(status), _now())

    @property
    def vouched(self) -> int:
        return self._rule.vouched

    def vouch(self, epoch: int) -> None:
        self._rule.vouched = epoch

    async def enter(self, epoch: int) -> None:
        """The log must be stopped. After a crash at any step, it is called again."""
        if epoch == self._proposal:
            log.warning("the cluster starts again from this replica's version %d", epoch)
        else:
            log.warning("following the other replicas into the cluster of version %d", epoch)
            await self.former.take_current()
            delete_log(self._writer.config)
        replace_file(self._path, seal(FORMAT, b"%d" % epoch))
        self.settings, self._proposal = replace(self.settings, epoch=epoch), 0
        if (cause := self._alarm.cause) and (cause.is_local or cause.index < epoch):
            self._alarm.clear()
