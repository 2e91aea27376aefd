"""The catalogs that a replica had in other epochs. It keeps each until the leader has merged it."""

import asyncio
import logging
import os
import shutil
from collections.abc import Sequence
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import lmdb
import msgspec
from aiohttp import web

from keelmirror.authority.replication.log_tail import Unconfirmed, apply_log
from keelmirror.catalog import store
from keelmirror.catalog.view import View
from keelmirror.config import NodeConfig
from keelmirror.disk import make_folders, replace_file, seal, sync_folder, unseal
from keelmirror.errors import Damaged
from keelmirror.node.feed import serve_catalog
from keelmirror.node.signed_catalog import CatalogWriter, catalog_folder, is_sound
from keelmirror.wire.messages import encode

log = logging.getLogger(__name__)

FORMAT = 1
MERGED = "merged"  # settings, by a catalog's name: the version from which all of it is in this one
FORMER = "/v1/former/"  # with a catalog's name. POST, as CATALOG; GET: list[Unconfirmed]
DAMAGED = ".damaged"
LOOK_SECONDS = 0.25


def name_of(version: int, record: bytes, tail: Sequence[Unconfirmed] = ()) -> str:
    """Names sort by version."""
    return f"{version:016}-{sha256(record + encode(tail)).hexdigest()[:32]}"


def merged_at(view: View, name: str) -> int:
    return int(view.setting(MERGED, name) or 0)


class FormerCatalogs:
    def __init__(self, writer: CatalogWriter) -> None:
        self._writer, self._folder = writer, Path(writer.config.dir) / "former"
        self._names: set[str] = set()
        self._opened: dict[str, CatalogWriter] = {}
        self._opening = asyncio.Lock()
        for path in self._folder.glob("*-" + "?" * 32):
            store.relink(path / "catalog")
            if not (path / "catalog" / "current").exists():  # a crash cut it short
                shutil.rmtree(path)
            else:
                self._names.add(path.name)

    def names(self) -> tuple[str, ...]:
        """Of those that this replica's catalog does not have yet."""
        return tuple(it for it in sorted(self._names) if not merged_at(self._writer.view(), it))

    def warning(self) -> str | None:
        if damaged := next(self._folder.glob(f"*{DAMAGED}"), None):
            return (
                "its catalog from before the restore is damaged, and was not merged, so writes may"
                f" be lost. Delete {damaged} to end this warning"
            )
        if self.names():
            return "it is waiting for the leader to merge its catalog from before the restore"
        return None

    def config_of(self, name: str) -> NodeConfig:
        return msgspec.structs.replace(self._writer.config, dir=str(self._folder / name))

    async def take_current(self) -> None:
        """Set the catalog aside with what the stopped log has, and start an empty one."""
        writer = self._writer
        async with writer.writing:
            await writer.in_thread(lambda: None)
            tail = await apply_log(writer.config, writer)
            name = name_of(writer.view().version, writer.view().record.hash, tail)
            if (writer.view().version > 1 or tail) and name not in self._names:
                await writer.in_thread(lambda: self._keep(self._folder / name, tail))
                self._names.add(name)
            await writer.in_thread(lambda: store.reset(writer.catalog.folder))
            writer.forget_roots()

    def _keep(self, path: Path, tail: list[Unconfirmed]) -> None:
        """As a copy, since LMDB opens no file twice, and readers may still have this one."""
        shutil.rmtree(path, ignore_errors=True)
        make_folders(path)
        replace_file(path / "tail", seal(FORMAT, encode(tail)))
        generation = store.new_generation(path / "catalog")
        with shutil.copyfile(self._writer.catalog.data, generation / "data.mdb").open("rb") as copy:
            os.fsync(copy.fileno())
        store.make_current(generation)

    def tail(self, name: str) -> bytes:
        path = self._folder / name / "tail"
        return bytes(unseal(FORMAT, path.read_bytes(), path))

    async def opened(self, name: str) -> CatalogWriter | None:
        """None if it is gone or damaged."""
        async with self._opening:
            if name in self._names and name not in self._opened:
                with suppress(Damaged, FileNotFoundError):
                    self.tail(name)
                    if await is_sound(catalog_folder(config := self.config_of(name))):
                        self._opened[name] = CatalogWriter(config)
                if name not in self._opened:
                    (self._folder / name).rename(self._folder / f"{name}{DAMAGED}")
                    self._names.remove(name)
                    log.error("%s", self.warning())
            return self._opened.get(name)

    async def serve(self, request: web.Request) -> web.StreamResponse:
        if not (catalog := await self.opened(name := request.match_info["name"])):
            raise web.HTTPNotFound(text="this replica has no such catalog")
        if request.method == "GET":
            return web.Response(body=self.tail(name))
        return await serve_catalog(catalog, request)

    async def run(self) -> None:
        """Audit each ahead of the leader's call, and delete those that have been merged."""
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            for name in list(self._names):
                with suppress(OSError, lmdb.MemoryError):
                    if name in self.names():
                        await self.opened(name)
                        continue
                    self._opened.pop(name, None)
                    (self._folder / name / "catalog" / "current").unlink(missing_ok=True)
                    shutil.rmtree(self._folder / name)
                    self._names.remove(name)
                    sync_folder(self._folder)
