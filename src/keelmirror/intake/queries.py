"""Putting installers' questions to upstream, without telling it of any private name."""

import asyncio
from contextlib import suppress
from functools import partial

import msgspec
from aiohttp import web

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.listing import FileRecord, stored_listing
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.ecosystems.upstream import MALFORMED
from keelmirror.errors import KeelError, UsageError
from keelmirror.intake.images import ImageAdmitter
from keelmirror.intake.notary import Notary
from keelmirror.intake.public_files import PublicFiles
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.replaceable import Comparisons, replaceable
from keelmirror.intake.upstreams import Registries
from keelmirror.intake.web import Absent, NotFound, Trouble
from keelmirror.node.server import read_message, reply
from keelmirror.wire.queries import (
    ASKED_DIGESTS,
    ASKED_RELEASES,
    KNOWN_RELEASES,
    MAX_QUERY,
    MAX_REPLY,
    PRESENT,
    QUERY_SECONDS,
    STILL_PRESENT,
    UpstreamQuery,
    UpstreamReply,
)

AT_ONCE = 16  # half the connections for pages, so that audits cannot hold up listings
MAX_WAITING = 500
MAX_PROJECTS = 100  # or files, of which one query asks


class QueryServer:
    def __init__(
        self, reconciler: Reconciler, registries: Registries, images: ImageAdmitter, notary: Notary
    ) -> None:
        self._reconciler = reconciler
        self._registries, self._images, self._notary = registries, images, notary
        self._public = PublicFiles(registries)
        self._turns, self._waiting = asyncio.Semaphore(AT_ONCE), 0
        self._comparisons = Comparisons()

    async def serve(self, request: web.Request) -> web.Response:
        query = await read_message(request, UpstreamQuery, MAX_QUERY)
        answer = UpstreamReply(None, "intake is busy")
        self._waiting += 1
        try:
            if self._waiting <= MAX_WAITING:
                async with asyncio.timeout(QUERY_SECONDS), self._turns:
                    answer = UpstreamReply(await self._answer(query))
        except TimeoutError:
            answer = UpstreamReply(None, "upstream does not answer in time")
        except KeelError as error:
            answer = UpstreamReply(None, str(error)[:500])
        except MALFORMED as error:
            answer = UpstreamReply(None, f"upstream's answer cannot be read: {error}"[:500])
        finally:
            self._waiting -= 1
        seal = self._notary.sign(answer.subject(query))
        return reply(UpstreamReply(answer.body, answer.trouble, seal))

    async def _answer(self, query: UpstreamQuery) -> bytes | None:
        subjects, kinds = [], ecosystem(query.ecosystem).queries()
        wanted = query.ecosystem, *[""] * ecosystem(query.ecosystem).by_digest  # or a bare digest
        for text in query.subjects:
            with suppress(UsageError):  # a lockfile's local package may have any name
                subjects += [it for it in [parse_target(text)] if it.ecosystem in wanted]
        by_digest = ecosystem(query.ecosystem).by_digest
        if query.kind in (PRESENT, STILL_PRESENT):
            packages = partial(replaceable, self._reconciler, self._registries)
            compare = self._images.replaceable if by_digest else packages
            return await self._comparisons.answer(subjects, compare)
        if by_digest:
            return await self._images.answer(query.kind, subjects)
        if query.kind == ASKED_DIGESTS:
            return msgspec.json.encode(await self._public.digests(subjects[:MAX_PROJECTS]))
        if query.kind in (KNOWN_RELEASES, ASKED_RELEASES):
            ask = query.kind == ASKED_RELEASES
            asking = (
                self._registries.public_releases(it.whole, ask=ask)
                for it in subjects[:MAX_PROJECTS]
            )
            found = zip(subjects, await asyncio.gather(*asking), strict=False)
            return msgspec.json.encode({str(it): versions for it, versions in found if versions})
        if query.kind not in kinds:
            raise UsageError(f"this intake node cannot ask for {query.kind}: upgrade it")
        body = await kinds[query.kind](_Upstreams(self._registries, query.ecosystem), subjects)
        if body and len(body) > MAX_REPLY:
            raise Trouble(f"upstream's answer is over the limit of {MAX_REPLY >> 20} MiB")
        return body


class _Upstreams:
    """Implements `ecosystems.queries.Upstreams`."""

    def __init__(self, registries: Registries, name: str) -> None:
        self._registries = registries
        self._by_base = {
            it.registry.base: it.registry for it in registries if it.registry.ecosystem == name
        }
        self.bases = list(self._by_base)
        self.default = default.base if (default := registries.default(name)) else None

    async def base_of(self, project: Target) -> str | None:
        if not self.bases or self._registries.is_private(project):
            return None
        try:
            *earlier, last = self._registries.for_probe(project)
        except Absent:
            return None
        # A name that is not listed yet may be another upstream's, and so no business of the last.
        for upstream in earlier:
            if await upstream.page_unless_lacking(project.project):
                return upstream.registry.base
        return last.registry.base

    async def record_of(self, base: str, file: Target) -> FileRecord | None:
        with suppress(Absent):
            if (page := await self._by_base[base].page(file.project)) and page.document:
                listing = await asyncio.to_thread(stored_listing, file.whole, page.document)
                return listing.records.get(file.filename or "")
        return None

    async def read(self, base: str, url: str, json: bytes | None = None) -> bytes | None:
        kind = "application/json" if json else ""
        with suppress(NotFound):
            found = await self._by_base[base].web.page(
                url, source=base, body=json, content_type=kind
            )
            return found.body
        return None
