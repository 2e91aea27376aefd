"""Starting a new history on one stopped replica, from every catalog that is left."""

import asyncio
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from keelmirror.authority import auditing, unrestored
from keelmirror.authority.alarm import REPAIRED, REPAIRING, Alarm
from keelmirror.authority.editor import Editor
from keelmirror.authority.gathering import Gathering, Say
from keelmirror.authority.lacking_files import Lacking
from keelmirror.authority.member import log_path, settings_of
from keelmirror.authority.merge import Merged, merge
from keelmirror.authority.payload import position_of
from keelmirror.catalog import bulk, store
from keelmirror.catalog.view import View
from keelmirror.config import NodeConfig
from keelmirror.consensus.log import Header, Save
from keelmirror.consensus.messages import Position
from keelmirror.consensus.store import LogStore
from keelmirror.errors import KeelError
from keelmirror.node import data_folder
from keelmirror.node.server import sole_use
from keelmirror.node.signed_catalog import CatalogWriter, catalog_folder, is_sound
from keelmirror.trust.clock import SYSTEM
from keelmirror.trust.tokens import auditing_token
from keelmirror.verify.forks import REPAIR_MARGIN, VERSIONS_PER_MS
from keelmirror.verify.leaves import AuditEvent, setting_key
from keelmirror.verify.records import Record
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import encode


@dataclass
class Repaired(Merged):
    version: int = 0
    unused: list[str] = field(default_factory=list)  # nodes, each with the reason
    lacking: Lacking = field(default_factory=Lacking)  # counted by a restore


def _scratch(config: NodeConfig) -> Path:
    return Path(config.dir) / "repair"


def starting_copy(config: NodeConfig) -> NodeConfig:
    """Has the folder for a copy of the replica's own catalog, or of the backup's."""
    return msgspec.structs.replace(config, dir=str(_scratch(config) / "own"))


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
    config: NodeConfig, without: Collection[str] = (), say: Say = lambda line: None
) -> Repaired:
    """The other replicas take the result from this one, once it is started.

    Every other node must answer, or be named in `without`: it may know of a revocation.
    """
    async with stopped(config) as caller:
        if Alarm(config).restoring:
            raise KeelError("a restore has not been finished: run `keel restore` again")
        folder, copy, own = catalog_folder(config), starting_copy(config), None
        store.relink(folder)
        if (folder / "current" / "data.mdb").exists():
            if await is_sound(folder, copy_to=catalog_folder(copy)):
                own = CatalogWriter(copy)
                if own.is_foreign():
                    raise data_folder.foreign(config)
            else:
                store.keep_damaged(folder)
                say(f"its own catalog is damaged, and is kept in {folder / store.DAMAGED}")
        return await rebuild(config, caller, own, without, say, REPAIRING)


async def rebuild(
    config: NodeConfig,
    caller: Caller,
    own: CatalogWriter | None,
    without: Collection[str],
    say: Say,
    unfinished: str,
    copy_files: Callable[[CatalogWriter, View], Awaitable[Lacking]] | None = None,
    check: Callable[[list[CatalogWriter]], None] = lambda copies: None,
) -> Repaired:
    """The replica's data is touched only at the end, behind an alarm that says `unfinished`."""
    with closing(Gathering(config, caller, _scratch(config), without, say)) as gathering:
        check(copies := await gathering.run(own))
        if not copies:
            raise KeelError(f"neither {config.name} nor any other node has a catalog: use a backup")
        alarm, seen = Alarm(config), [gathering.highest_index()]
        for copy in copies:
            seen += copy.view().version, position_of(copy.view()).index
        start = await _first_version(
            max(max(seen) + REPAIR_MARGIN, alarm.cause.index + 1 if alarm.cause else 0)
        )
        result = Repaired(version=start, unused=gathering.unused())
        merged = _merge_all(config, copies, result)
        alarm.guard(start - 1, unfinished)
        data_folder.label(config)
        if copy_files:
            result.lacking = await copy_files(own or copies[0], merged)
            unrestored.write(config, result.lacking.digests)
        _install(config, merged, Position(start, start))
        alarm.clear()
        return result


async def _first_version(least: int) -> int:
    """That of the present time, so that a later restore, which may see no catalog, starts higher.

    Just after another restore the margin is ahead of that, and is waited out. More than twice the
    margin means a wrong clock, here or earlier.
    """
    if 0 < (ahead := least - VERSIONS_PER_MS * SYSTEM.wall()) <= 2 * REPAIR_MARGIN:
        await asyncio.sleep(ahead / VERSIONS_PER_MS / 1000)
    return max(VERSIONS_PER_MS * SYSTEM.wall(), least)


def _merge_all(config: NodeConfig, copies: list[CatalogWriter], result: Repaired) -> View:
    """The first has the last word on whatever two histories have changed, other than stops."""
    base, *others = (Editor(copy.catalog, copy.root(1)) for copy in copies)
    base.catch_up()
    for other in others:
        other.catch_up()
        merge(base, other, result)
    version, now = result.version, SYSTEM.wall() // 1000
    key, detail = setting_key(*REPAIRED), f"{result.added:,} leaves from other histories"
    base.plan.put_setting(*REPAIRED, b"%d" % version)
    auditing.record(
        base.plan, AuditEvent(version, 0, now, f"node:{config.name}", "repair", detail, key)
    )
    base.save()
    return base.plan.view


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
    path = log_path(config)
    for old in path.parent.glob(f"{path.name}*"):
        old.unlink()
    log, replicas = LogStore(path), len(config.authorities)
    log.load(replicas)
    header = Header(position.term, (0,) * replicas, position, position)
    log.write(Save(header, position.index + 1, []))
    log.close()
