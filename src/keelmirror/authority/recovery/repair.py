"""Proposing a new epoch on one stopped replica, from every catalog that is left."""

import asyncio
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path

import msgspec

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.recovery import merge_record, separate
from keelmirror.authority.recovery.editor import Editor
from keelmirror.authority.recovery.gathering import Gathering, Say
from keelmirror.authority.recovery.lacking_files import Lacking, count_lacking_files
from keelmirror.authority.recovery.merge import Merged, merge
from keelmirror.authority.replication.alarm import REPAIRED, REPAIRING, Alarm
from keelmirror.authority.replication.epochs import (
    EPOCH,
    MERGING,
    REACHED,
    UNOWNED_STORES,
    epoch_of,
)
from keelmirror.authority.replication.former import MERGED, name_of
from keelmirror.authority.replication.log_tail import Unconfirmed, apply_log, delete_log
from keelmirror.authority.replication.member import settings_of
from keelmirror.authority.rules import auditing, lost_files
from keelmirror.authority.rules.payload import position_of
from keelmirror.catalog import bulk, store
from keelmirror.catalog.comparing import LEFT_OUT
from keelmirror.catalog.view import View
from keelmirror.config import CLUSTER_SETTINGS, NodeConfig
from keelmirror.consensus.messages import Position
from keelmirror.errors import KeelError
from keelmirror.node import data_folder
from keelmirror.node.server import sole_use
from keelmirror.node.signed_catalog import CatalogWriter, catalog_folder, is_sound
from keelmirror.trust.clock import SYSTEM
from keelmirror.trust.tokens import auditing_token
from keelmirror.verify.forks import REPAIR_MARGIN, VERSIONS_PER_MS
from keelmirror.verify.leaves import AuditEvent, Blob, setting_key
from keelmirror.verify.records import Record
from keelmirror.webhooks.settings import TRIAL, WEBHOOKS_SETTING
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import encode

CopyFiles = Callable[[CatalogWriter, View], Awaitable[Lacking]]


@dataclass
class Repaired(Merged):
    version: int = 0
    last_write: int = 0  # the time of the newest one that was found, in seconds
    unused: list[str] = field(default_factory=list)  # nodes, each with the reason
    lacking: Lacking = field(default_factory=Lacking)  # counted by a restore
    keeps_stores: bool = False  # it erases nothing there until the operator hands them over
    keeps_silent: bool = False  # it posts nothing to the backup's webhooks until then


def _scratch(config: NodeConfig) -> Path:
    return Path(config.dir) / "repair"


def starting_copy(config: NodeConfig, name: str = "own") -> NodeConfig:
    """Has the folder for a copy of the replica's own catalog, or of the backup's."""
    return msgspec.structs.replace(config, dir=str(_scratch(config) / name))


@asynccontextmanager
async def stopped(config: NodeConfig) -> AsyncIterator[Caller]:
    """Have a replica's data to ourselves. Catalogs are merged in copies, which go at the end."""
    settings_of(config)
    with sole_use(config, f"{config.name} is running: stop it first"):
        shutil.rmtree(_scratch(config), ignore_errors=True)
        caller = Caller(auditing_token(config.token), config.ca)
        try:
            yield caller
        finally:
            shutil.rmtree(_scratch(config), ignore_errors=True)
            await caller.close()


async def repair(
    config: NodeConfig,
    without: Collection[str] = (),
    say: Say = lambda line: None,
    open_backup: Callable[[Caller], Awaitable[CatalogWriter]] | None = None,
    copy_files: CopyFiles | None = None,
) -> Repaired:
    """The other replicas take the result from this one, once it is started.

    Every other node must answer, or be named in `without`: it may know of a revocation.
    """
    async with stopped(config) as caller:
        if Alarm(config).restoring:
            raise KeelError("a restore has not been finished: run `keel restore` again")
        folder, copy, own = catalog_folder(config), starting_copy(config), None
        store.restore_link(folder)
        if (folder / "current" / "data.mdb").exists():
            if await is_sound(folder, copy_to=catalog_folder(copy)):
                own = CatalogWriter(copy)
                if own.is_foreign():
                    raise data_folder.foreign(config)
            else:
                store.keep_damaged(folder)
                say(f"its own catalog is damaged, and is kept in {folder / store.DAMAGED}")
        own = own or await CatalogWriter.open(copy)
        tail = await apply_log(config, own)
        if own.view().version == 1:
            own.catalog.close()
            own = None
        more = [await open_backup(caller)] if open_backup else []
        return await rebuild(
            config, caller, own, without, say, REPAIRING, copy_files, tail=tail, more=more
        )


async def rebuild(
    config: NodeConfig,
    caller: Caller,
    own: CatalogWriter | None,
    without: Collection[str],
    say: Say,
    unfinished: str,
    copy_files: CopyFiles | None = None,
    check: Callable[[list[CatalogWriter]], None] = lambda copies: None,
    tail: Sequence[Unconfirmed] = (),
    more: Sequence[CatalogWriter] = (),
    take_over_stores: bool = False,
    backed_up: Collection[str] = (),
) -> Repaired:
    """The replica's data is touched only at the end, behind an alarm that says `unfinished`.

    `backed_up` are the nodes' addresses at the time of the backup.
    """
    with closing(Gathering(config, caller, _scratch(config), without, say)) as gathering:
        copies = sorted([*await gathering.run(own), *more], key=lambda it: -it.view().version)
        check(copies)
        if not copies:
            raise KeelError(f"neither {config.name} nor any other node has a catalog: use a backup")
        alarm, views = Alarm(config), [copy.view() for copy in copies]
        reached = max(gathering.highest_index(), *map(_reached, views))
        least = max(reached, *(view.version for view in views)) + REPAIR_MARGIN
        start = await _first_version(max(least, alarm.cause.index + 1 if alarm.cause else 0))
        # Two replicas that are restored at once must not propose the same.
        start += (settings_of(config).me - start) % len(config.authorities)
        result = Repaired(version=start, unused=gathering.unused())
        # A repair takes over from any majority, since that may have lost what only a client saw.
        base = _merge_all(
            config, copies, tail, result, start if unfinished == REPAIRING else reached
        )
        if separate.is_separate(config, base.plan, backed_up):
            if not (take_over_stores or gathering.has_witness()):
                raise KeelError(
                    "nothing was restored: this cluster has the keys of the backup's cluster and"
                    " none of its addresses, so a machine that used it would refuse the original"
                    "\nnext: to try the backup, deploy a new cluster and use --trial. If the"
                    " original is gone for good, add --take-over-stores"
                )
            say(
                "it shares no node with the backup's cluster, so its members are those of node.toml"
            )
            separate.list_own_members(config, base.plan)
        if unfinished != REPAIRING:  # nothing shows whether it is a trial
            base.plan.put_setting(*TRIAL, b"" if take_over_stores else b"%d" % start)
            hooks = base.plan.setting(CLUSTER_SETTINGS, WEBHOOKS_SETTING)
            result.keeps_silent = not take_over_stores and bool(
                hooks and msgspec.json.decode(hooks)
            )
        result.keeps_stores = bool(config.stores) and not take_over_stores
        base.plan.put_setting(*UNOWNED_STORES, b"1" * result.keeps_stores)
        base.plan.put_setting(*LEFT_OUT, " ".join(gathering.silent()).encode())
        base.save()
        alarm.guard(start - 1, unfinished)
        data_folder.label(config)
        if copy_files:
            result.lacking = await copy_files(own or copies[0], base.plan.view)
            base.take(lost_files.marking(result.lacking.digests))
        elif own:
            added = {*result.blobs} if own is copies[0] else set()
            lacking = await _brought_in_without_bytes(config, own, base.plan.view, added)
            base.take(lost_files.marking(lacking.digests))
        _install(config, base.plan.view, Position(start, start))
        alarm.clear()
        return result


def _reached(view: View) -> int:
    """An index that was committed. Another restore's first one shows nothing of the kind."""
    index = position_of(view).index
    return int(view.setting(*REACHED) or 0) if index == epoch_of(view) else index


async def _brought_in_without_bytes(
    config: NodeConfig, own: CatalogWriter, merged: View, added: set[Blob]
) -> Lacking:
    """Stores are not asked, which would take hours. The leader unmarks what it finds there."""

    async def is_excused(blob: Blob) -> bool:
        return blob not in added and own.view().blob(blob.digest) is not None

    origin = OriginStore(own, Path(config.dir))
    with closing(origin.guarded):
        return await count_lacking_files(origin, merged, is_excused)


async def _first_version(least: int) -> int:
    """That of the present time, so that a later restore, which may see no catalog, starts higher.

    Just after another restore the margin is ahead of that, and is waited out. More than twice the
    margin means a wrong clock, here or earlier.
    """
    if 0 < (ahead := least - VERSIONS_PER_MS * SYSTEM.wall()) <= 2 * REPAIR_MARGIN:
        await asyncio.sleep(ahead / VERSIONS_PER_MS / 1000)
    return max(VERSIONS_PER_MS * SYSTEM.wall(), least)


def _merge_all(
    config: NodeConfig,
    copies: list[CatalogWriter],
    tail: Sequence[Unconfirmed],
    result: Repaired,
    reached: int,
) -> Editor:
    names = [name_of(copy.view().version, copy.view().record.hash) for copy in copies]
    base, *others = (Editor(copy.catalog, copy.root(1)) for copy in copies)
    base.catch_up()
    for other in others:
        other.catch_up()
        merge(base, other, result)
    view, who, now = base.plan.view, f"node:{config.name}", SYSTEM.wall() // 1000
    events = (it for _, key in islice(view.acts(), 1) for it in view.at(key))
    result.last_write = next((it.time for it in events if isinstance(it, AuditEvent)), 0)
    base.take(merge_record.holds_for(view, tail, result), who, now)
    base.take(merge_record.losses(result, who, now))
    version, plan = b"%d" % result.version, base.plan
    for name in names:
        plan.put_setting(MERGED, name, version)
    plan.put_setting(*REPAIRED, version)
    plan.put_setting(*EPOCH, version)
    plan.put_setting(*lost_files.MARKS_DUE, b"1")
    plan.put_setting(*REACHED, b"%d" % reached)
    plan.put_setting(*MERGING, b"1" * (len(config.authorities) > 1))
    key, detail = setting_key(*REPAIRED), f"{result.added:,} leaves from other histories"
    auditing.record(plan, AuditEvent(result.version, 0, now, who, "repair", detail, key))
    base.save()
    return base


def _install(config: NodeConfig, view: View, position: Position) -> None:
    """No chain of records leads to the new version, so every mirror and client starts afresh."""
    record = Record(position.index, view.record.root, bytes(32), b"")
    loader = bulk.Loader(catalog_folder(config), record)
    try:
        for part in bulk.parts(view):
            loader.add(encode(part))
        loader.finish(encode(position), None)
    except BaseException:
        loader.abandon()
        raise
    delete_log(config)
