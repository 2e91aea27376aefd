"""Backups of a running authority: one version of the catalog, and every blob that it names."""

import asyncio
import re
import shutil
import time
from collections.abc import Collection
from contextlib import aclosing, closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from keelmirror.authority.blobs.origin import OriginStore
from keelmirror.authority.blobs.stores.bucket import Bucket
from keelmirror.authority.recovery import restored_files, separate
from keelmirror.authority.recovery.editor import Editor
from keelmirror.authority.recovery.gathering import PATIENCE, Say
from keelmirror.authority.recovery.lacking_files import Lacking, count_lacking_files
from keelmirror.authority.recovery.repair import Repaired, rebuild, repair, starting_copy, stopped
from keelmirror.authority.replication.alarm import RESTORING, Alarm, repaired_at
from keelmirror.authority.serving.inventory import BlobInventory
from keelmirror.catalog import store
from keelmirror.catalog.comparing import count_lacking
from keelmirror.catalog.tables import version_key
from keelmirror.catalog.view import View
from keelmirror.config import NodeConfig, StoreConfig
from keelmirror.disk import locked, make_folders, replace_file
from keelmirror.errors import Damaged, KeelError
from keelmirror.node.feed import load_catalog
from keelmirror.node.signed_catalog import CatalogWriter, catalog_folder, is_sound
from keelmirror.verify.leaves import FORMAT, PREVIOUS_FORMAT, Blob, Entry
from keelmirror.verify.roots import Root
from keelmirror.wire import messages, writes
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.http import Caller

LABEL = "keel-backup"
ORIGIN = "origin.json"
NAMES = LABEL, ORIGIN, "catalog", "blobs", "lock"  # all that a backup has
RETRY_SECONDS = 2
ELECTION_SECONDS = 30


class _Origin(msgspec.Struct):
    """Where the cluster ran that a backup was made of."""

    replicas: list[str]
    buckets: list[str]
    version: int = 0  # of the backup's catalog, which cannot say so once it is damaged
    last_write: bytes = b""  # the key of its newest line in the audit log. 0.4.0 did not note it
    mirrors: list[str] = []  # those of node.toml, which the catalog may not list. Since 0.6.1


class Backup(NamedTuple):
    version: int
    blobs: int
    bytes: int


def _label(config: NodeConfig, format: int) -> bytes:
    return f"format {format}, cluster {Root(config.root.encode()).cluster}\n".encode()


def is_of(config: NodeConfig, folder: Path) -> bool:
    """Whether a folder is a backup of this cluster."""
    with suppress(FileNotFoundError, NotADirectoryError):
        return (folder / LABEL).read_bytes() in (_label(config, n + 1) for n in range(FORMAT))
    return False


def _check_label(config: NodeConfig, folder: Path) -> None:
    if not is_of(config, folder):
        raise KeelError(f"{folder} is not a backup of this cluster")


def _check_foreign_label(config: NodeConfig, folder: Path) -> None:
    label = (folder / LABEL).read_bytes() if (folder / LABEL).is_file() else b""
    found = re.fullmatch(rb"format (\d{1,9}), cluster [0-9a-f]{32}\n", label)
    if not (found and int(found[1]) <= FORMAT):
        raise KeelError(f"{folder} is not a backup that this release reads")
    if label == _label(config, int(found[1])):
        raise KeelError(
            f"a trial needs a cluster of its own, and {config.name} belongs to the backup's"
            "\nnext: make one with `keel deploy`, and give one of its replicas' node.toml"
        )


async def backup(config: NodeConfig, folder: Path) -> Backup:
    """Make a backup, or bring one up to date. It loses only revoked and freed bytes by that.

    `config` is any replica's, with the replicas' present addresses: they are shown its token.
    Keys and configuration are not part of a backup.
    """
    make_folders(folder)
    if all(it.name == "lost+found" for it in folder.iterdir()):
        replace_file(folder / LABEL, _label(config, PREVIOUS_FORMAT))
    elif not (folder / LABEL).exists():
        raise KeelError(f"{folder} is not a backup of this cluster, nor empty")
    _check_label(config, folder)
    incoming = folder / "incoming"
    with locked(folder / "lock"):
        shutil.rmtree(incoming, ignore_errors=True)
        writer = await CatalogWriter.open(msgspec.structs.replace(config, dir=str(incoming)))
        caller = writer.caller()
        try:
            return await _update(writer, caller, folder)
        except NODE_FAILURES as error:
            raise KeelError(f"the backup was broken off: {describe(error)}") from None
        finally:
            await caller.close()
            shutil.rmtree(incoming, ignore_errors=True)


async def _update(writer: CatalogWriter, caller: Caller, folder: Path) -> Backup:
    config, origin, kept = writer.config, OriginStore(writer, folder), folder / "catalog"
    make_folders(kept)
    store.restore_link(kept)
    if not (kept / "current").exists() and any(kept.glob("generation-*/data.mdb")):
        raise KeelError(
            f"{folder} was only partly copied: copy it again, or back up into another folder"
        )
    if (kept / "current" / "data.mdb").exists() and await is_sound(kept):
        with closing(store.Catalog(kept)) as earlier:
            lacking = await _copy(origin, writer, caller, earlier.view())
    else:
        store.keep_damaged(kept)
        lacking = await _copy(origin, writer, caller, None)

    view = writer.view()
    version, gone = view.version, [*view.tombstones(), *_freed(view)]
    label = _label(config, max(view.format, PREVIOUS_FORMAT))
    last_write = next((key for _, key in view.acts(before=version_key(version + 1))), b"")
    writer.membership.follow(view)
    replicas = [*writer.membership.moved.values()]
    source = (writer.catalog.folder / "current").resolve()
    writer.catalog.close()
    buckets = [each.bucket for each in config.stores]
    noted = _Origin(replicas, buckets, version, last_write, [it.url for it in config.mirrors])
    replace_file(folder / ORIGIN, msgspec.json.encode(noted))
    replace_file(folder / LABEL, label)
    store.make_current(source.rename(kept / source.name))
    await origin.guarded.erase(gone)
    if lacking.files:
        raise KeelError(
            f"{folder} holds version {version}, but is not whole: no replica sends the bytes of"
            f" {lacking.files:,} of its files\n" + "\n".join(lacking.first)
        )
    return Backup(version, origin.store.usage()[0], origin.store.content_bytes())


def _freed(view: View) -> list[bytes]:
    leaves = view.leaves() if next(view.acts("delete"), None) else ()
    files = (it for _, it in leaves if type(it) is Entry and it.is_freed)
    return [it for it in {digest for file in files for digest in file.digests} if not view.blob(it)]


async def _copy(
    origin: OriginStore, writer: CatalogWriter, caller: Caller, earlier: View | None
) -> Lacking:
    """In rounds, as long as they gain: a revocation can erase a blob that a version names."""
    replicas, resume = [peer.url for peer in writer.config.authorities], None
    while resume != b"":  # what an earlier backup left may have rotted since
        resume = (await origin.in_thread(origin.store.scrub, resume or b"")).resume
    before = None
    while True:
        leader = await _leader(caller, replicas)
        await load_catalog(writer, caller, leader, PATIENCE, signed=False)
        if earlier and (lost := count_lacking(earlier, writer.view())):
            raise KeelError(
                f"the backup was left as it is: the authority lacks {lost:,} of its catalog's"
                " leaves. Restore the authority from it, or back up into another folder"
            )
        await BlobInventory(origin, caller, replicas).fill()
        if not (lacking := await count_lacking_files(origin, writer.view())).files:
            return lacking
        if before and lacking.files >= before.files:
            return await _count_unless_revoked(origin, writer.view(), caller, leader)
        before = lacking
        await asyncio.sleep(RETRY_SECONDS)


async def _count_unless_revoked(
    origin: OriginStore, view: View, caller: Caller, leader: str
) -> Lacking:
    """What has been revoked since the catalog was copied is erased, and is no loss."""
    answers = True

    async def is_revoked(blob: Blob) -> bool:
        nonlocal answers
        try:
            if answers:
                path = messages.BLOB + blob.digest.hex()
                async with caller.open(leader, path, method="HEAD", patience=PATIENCE):
                    pass
        except HttpError as error:
            return error.status == 410
        except NODE_FAILURES:
            answers = False
        return False

    return await count_lacking_files(origin, view, is_revoked)


async def _leader(caller: Caller, replicas: list[str]) -> str:
    """A follower may not have applied the last confirmed writes yet."""
    deadline = time.monotonic() + ELECTION_SECONDS
    while True:
        for url in replicas:
            with suppress(*NODE_FAILURES):
                await caller.read(url, writes.LEADER, patience=3)
                return url
        if time.monotonic() > deadline:
            raise KeelError("no backup was made: no replica leads. Look at `keel status`")
        await asyncio.sleep(RETRY_SECONDS / 8)


async def restore(
    config: NodeConfig,
    folder: Path,
    without: Collection[str] = (),
    say: Say = lambda line: None,
    take_over_stores: bool = False,
    trial: bool = False,
) -> Repaired:
    """Fill a stopped and empty replica from a backup, and add what other nodes still know.

    A `trial` is of another cluster's backup. It keeps its own keys, so that no machine or node
    can take it for the original.
    """
    (_check_foreign_label if trial else _check_label)(config, folder)
    _require_finished(folder)
    data = Path(config.dir)
    async with stopped(config) as caller:
        if Alarm(config).restoring:  # then all that is here comes from a backup
            for part in ("blobs", "catalog"):
                shutil.rmtree(data / part, ignore_errors=True)
        if (data / "catalog").exists() or (data / "blobs").exists():
            raise KeelError(
                f"{data} is not empty: move it away first, or use `keel repair --backup`"
            )
        await _require_own_stores(config, caller, folder, take_over_stores)
        own = await _catalog_of(folder, starting_copy(config), trial)
        origin = None if trial else _origin_if_sound(folder)
        if trial:  # whose other nodes have never run, and know nothing of the backup's cluster
            others = *config.authorities, *config.mirrors, *config.intakes
            without = {*without, *(it.name for it in others if it.name != config.name)}

        def check(copies: list[CatalogWriter]) -> None:
            if own is None:
                say(_stand_in(folder, copies))

        copy_files = partial(_copy_files, config, folder, say)
        return await rebuild(
            config,
            caller,
            own,
            without,
            say,
            RESTORING,
            copy_files,
            check,
            take_over_stores=take_over_stores,
            backed_up=[*origin.replicas, *origin.mirrors] if origin else [],
        )


def _origin_if_sound(folder: Path) -> _Origin | None:
    with suppress(FileNotFoundError, Damaged):  # neither may keep a cluster from its data
        return _read_origin(folder)
    return None


async def repair_with(
    config: NodeConfig, folder: Path, without: Collection[str], say: Say
) -> Repaired:
    """A repair that also merges a backup, and so keeps all that the replica has."""
    _check_label(config, folder)
    _require_finished(folder)

    async def open_backup(caller: Caller) -> CatalogWriter:
        await _require_own_stores(config, caller, folder, take_over=True)
        if catalog := await _catalog_of(folder, starting_copy(config, "backup")):
            return catalog
        raise Damaged(f"the catalog of the backup in {folder} is damaged")

    return await repair(
        config, without, say, open_backup, partial(_copy_files, config, folder, say)
    )


def _require_finished(folder: Path) -> None:
    if not _catalog_file(folder).exists():
        raise KeelError(f"the backup in {folder} was never finished")


def _catalog_file(folder: Path) -> Path:
    return (
        store.unlinked_generation(folder / "catalog") or folder / "catalog/current"
    ) / "data.mdb"


async def _catalog_of(folder: Path, copy: NodeConfig, trial: bool = False) -> CatalogWriter | None:
    """A copy, since LMDB would write to the backup in opening it. None if it is damaged."""
    generation = store.new_generation(catalog_folder(copy))
    shutil.copyfile(_catalog_file(folder), generation / "data.mdb")
    store.make_current(generation)
    if not await is_sound(catalog_folder(copy)):
        return None
    catalog = CatalogWriter(copy)
    origin = store.unlinked_generation(folder / "catalog") and _origin_if_sound(folder)
    if origin and catalog.view().version < origin.version:
        raise KeelError(f"{folder} was only partly copied: it lacks version {origin.version}")
    if trial:
        (editor := Editor(catalog.catalog, catalog.root(1))).catch_up()
        separate.adopt(copy, editor.plan)
        editor.save()
        catalog.forget_roots()
    return catalog


async def _copy_files(
    config: NodeConfig, folder: Path, say: Say, catalog: CatalogWriter, merged: View
) -> Lacking:
    say(f"copying {folder}")
    return await restored_files.copy_files(config, catalog, merged, folder / "blobs")


def _stand_in(folder: Path, copies: list[CatalogWriter]) -> str:
    """What is used for a damaged catalog: one that has all its writes. A higher version may not."""
    damaged = f"the catalog of the backup in {folder} is damaged"
    if not ((folder / ORIGIN).exists() and (origin := _read_origin(folder)).version):
        raise Damaged(damaged)
    for view in (copy.view() for copy in copies):
        same_history = repaired_at(view) <= origin.version <= view.version
        if view.at(origin.last_write) if origin.last_write else same_history:
            used = f"another node's version {view.version} is used instead of its {origin.version}"
            return f"{damaged}: {used}"
    raise Damaged(
        f"{damaged}, and no node that was asked has its version {origin.version} or a later one"
        " of the same history, so revocations could be lost\n"
        "next: start a node that has, or restore another copy of this backup, or an earlier backup"
    )


def _read_origin(folder: Path) -> _Origin:
    try:
        return msgspec.json.decode((folder / ORIGIN).read_bytes(), type=_Origin)
    except msgspec.DecodeError as error:
        raise Damaged(f"{folder / ORIGIN} is damaged: {error}") from None


async def _require_own_stores(
    config: NodeConfig, caller: Caller, folder: Path, take_over: bool
) -> None:
    """A copy has the original's objects in the stores, and would erase those that it revokes.

    The original can go on beside it unless the copy has a majority of its replicas' addresses.
    """
    origin = _origin_if_sound(folder) if config.stores else None
    elsewhere = {*origin.replicas} - {peer.url for peer in config.authorities} if origin else set()
    if origin and not elsewhere:
        return
    # One bucket can have many addresses, and the original may have got others since the backup.
    buckets, cluster = origin.buckets if origin else [], Root(config.root.encode()).cluster
    shared = ", ".join(
        [it.name for it in config.stores if it.bucket in buckets or await _is_used(it, cluster)]
    )
    if not shared:
        return
    harm = f"a restored copy would erase its files in the stores {shared}"
    for url in elsewhere:
        with suppress(*NODE_FAILURES):
            await caller.read(url, messages.STATUS, patience=PATIENCE)
            raise KeelError(
                f"the cluster of this backup still runs at {url}, and {harm}."
                " Give the copy other buckets or none"
            )
    if not take_over and (not origin or 2 * len(elsewhere) > len(origin.replicas)):
        where = ", ".join(sorted(elsewhere)) or "addresses that the backup does not name"
        raise KeelError(
            f"the cluster of this backup may still run at {where}, and {harm}\n"
            "next: for a trial, give the copy other buckets or none. If that cluster is gone for"
            " good, add --take-over-stores"
        )


async def _is_used(config: StoreConfig, cluster: str) -> bool:
    """Whether a store has files of this cluster. One that does not answer may have."""
    with suppress(*NODE_FAILURES):
        async with (bucket := Bucket(config, cluster)), aclosing(bucket.listing()) as pages:
            return bool(await anext(pages, None))
    return True
