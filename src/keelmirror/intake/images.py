"""Admitting images from other registries, one manifest or blob at a time as clients ask for it."""

import asyncio
import tempfile
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from keelmirror.client.writer import Source
from keelmirror.ecosystems.archives import hash_file
from keelmirror.ecosystems.linked import (
    BLOB,
    MANIFEST,
    digest_in,
    file_by_digest,
    is_stopped_unread,
    is_tag,
    links_in,
    tagged,
    version_of,
)
from keelmirror.ecosystems.oci import OCI, is_valid_tag, namesakes
from keelmirror.ecosystems.oci.manifests import describe, describe_manifest, read_manifest
from keelmirror.ecosystems.reserving import upstream_names
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Rejected, UsageError
from keelmirror.intake.admission import ADMITTED
from keelmirror.intake.admitted_bytes import download
from keelmirror.intake.advisories import Adviser
from keelmirror.intake.image_ages import ImageAges
from keelmirror.intake.image_registry import ImageRegistry
from keelmirror.intake.moved_tags import MovedTags
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.refresh import AWAITED_SECONDS, GAP_SECONDS
from keelmirror.intake.saving import Saver
from keelmirror.intake.stopped_layers import StoppedLayers
from keelmirror.intake.unread_indexes import UnreadIndexes
from keelmirror.intake.web import Absent, NotFound, Trouble
from keelmirror.intake.work import Rounds
from keelmirror.node.lanes import each
from keelmirror.verify.leaves import Blob, Entry, Leaf, Project, Release, State
from keelmirror.wire.http import Caller
from keelmirror.wire.queries import UNPACKED
from keelmirror.wire.wants import MIN_AGE
from keelmirror.wire.writes import Take, TakeManifest, TakeTag

SPOOLED_BLOBS = 16  # of each upstream
MANIFESTS_AT_ONCE = 8
CONFIRM_SECONDS = 0.25
MAX_MANIFESTS = 2000  # within one image, at any depth

_Step = Callable[[Target, bytes], Awaitable[int]]


class _OwnName(Absent):
    """It is reserved, or published here."""


class ImageAdmitter:
    """Each method that saves returns the index of a beat that has the result, or 0."""

    def __init__(
        self,
        reconciler: Reconciler,
        registries: list[ImageRegistry],
        saver: Saver,
        caller: Caller,
        spool: Path,
        adviser: Adviser,
    ) -> None:
        self._adviser = adviser
        self._reconciler, self._saver, self._spool = reconciler, saver, spool
        self._registries = {it.source: it for it in registries}
        self._names = upstream_names(reconciler.config)
        self._ages = ImageAges(reconciler.memory.folder, reconciler.config.min_age)
        self._takes, self._looks = Rounds(GAP_SECONDS), Rounds(0)
        self._turns = {it: asyncio.Semaphore(SPOOLED_BLOBS) for it in registries}
        self._unread = UnreadIndexes(reconciler, self._list_if_there)
        self._layers = StoppedLayers(reconciler, saver, spool, self._download)
        self._caller, self._moved = (
            caller,
            MovedTags(self._leaves, self._admit, self._read_admitted),
        )

    def __len__(self) -> int:
        return len(self._takes) + len(self._looks)

    async def run(self) -> None:
        if self._registries:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._unread.run())
                group.create_task(self._moved.run())

    def _place(self, target: Target) -> tuple[ImageRegistry, str]:
        """Runtimes put a host before a short name, so the company's own is no host's either."""
        host, _, name = target.project.partition("/")
        if not (name and host in self._registries):
            raise Absent("its name does not start with the host of an upstream")
        for project in (Target(OCI.name, it) for it in namesakes(target.project)):
            if self._reconciler.is_reserved(project):
                raise _OwnName("its name is reserved, so it is never taken from upstream")
            if (leaf := self._reconciler.project(project)) and not leaf.upstream:
                raise _OwnName(f"{project} is published here, so it is never taken from upstream")
        if (names := self._names.get(f"{OCI.name}:{host}")) and name not in names:
            raise Absent(f"it is not among the `upstream-names` of {host}")
        return self._registries[host], name

    def _leaves(self, target: Target) -> list[Leaf]:
        view = self._reconciler.signed_catalog.view()
        return [leaf for key in (target.prefix, *target.wider_keys) for leaf in view.at(key)]

    async def bring(self, target: Target, source: str = "") -> int:
        """Raises Absent or a KeelError."""
        try:
            self._place(target)
        except _OwnName:  # a tag from before then would go on giving a stranger's image
            if is_tag(target) and tagged(target, self._leaves(target)):
                return await self._looks.run(target, lambda: self._move(target, None))
            raise
        if not target.version:
            raise Absent("a repository is not listed whole: name a tag or a digest")
        if digest := digest_in(target.version):
            return await self._admit(target, digest, target.filename or MANIFEST)
        is_known = tagged(target, self._leaves(target))
        look = self._looks.run(target, lambda: self._follow(target))
        if not is_known:
            return await look
        with suppress(TimeoutError):  # the tag is of use as it is, and the look goes on
            async with asyncio.timeout(AWAITED_SECONDS):
                return await look
        return await self._move_back(target)

    async def _move_back(self, tag: Target) -> int:
        """While upstream fails, to the image that was pulled, if none has been since."""
        former = self._moved.pulled_instead(tag)
        return await self._move(tag, former) if former else 0

    async def _follow(self, tag: Target) -> int:
        """If that fails, or the new image is too young, the tag stays where it is."""
        (registry, name), old = self._place(tag), tagged(tag, self._leaves(tag))
        new, subject = None, f"upstream {OCI.name}:{registry.source}"
        try:
            digest = await self._resolve(registry, name, tag, is_known=bool(old))
            new = file_by_digest(tag, digest, MANIFEST).release
        except NotFound:
            if not old:
                raise
        except KeelError as error:
            if old:
                self._reconciler.memory.trouble(subject, f"{tag} may be out of date: {error}")
                if index := await self._move_back(tag):
                    return index
            raise
        self._reconciler.memory.trouble(subject, "")
        if new == old:
            return 0
        if new:
            await self._adviser.follow_image(tag, version_of(digest))
            await self._admit(tag, digest, MANIFEST)
            if old and self._is_kept_out_by_repository(new, digest):
                return 0
        if new and (pulled := self._moved.pulled_instead(tag)) and pulled != new:
            await self._move(tag, old := pulled)  # which its leaf then keeps as the one before
        index = await self._move(tag, new)
        if old and new:
            self._moved.note(old, new)
        return index

    @staticmethod
    async def _resolve(registry: ImageRegistry, name: str, tag: Target, *, is_known: bool) -> bytes:
        """One 404 may come from one ailing server of many, so it removes no tag."""
        if is_known:
            with suppress(NotFound):
                return await registry.resolve(name, tag.version or "")
            await asyncio.sleep(CONFIRM_SECONDS)
        return await registry.resolve(name, tag.version or "")

    def _is_kept_out_by_repository(self, image: Target, digest: bytes) -> bool:
        leaves = self._leaves(file := replace(image, filename=MANIFEST).with_digest(digest))
        own = file.verdict([it for it in leaves if type(it) is not Project])
        return not (own.files or own.stopped)

    async def _move(self, tag: Target, new: Target | None) -> int:
        op = TakeTag(OCI.name, tag.project, tag.version or "", new.version if new else None)
        # So that the next look compares with this one's result.
        await self._reconciler.signed_catalog.beat_at(index := await self._saver.save([op]))
        return index

    async def _admit(self, project: Target, digest: bytes, filename: str) -> int:
        file = file_by_digest(project, digest, filename).with_digest(digest)

        async def take() -> int:
            step = self._step_for(file, digest)
            return await step(file, digest) if step else 0

        if not self._step_for(file, digest):
            return 0
        return await self._takes.run(file, take, lambda: self._step_for(file, digest))

    def _step_for(self, file: Target, digest: bytes) -> _Step | None:
        """What is left to do for a file, by the catalog as it is now. Raises Absent."""
        leaves = self._leaves(file)
        if file.filename == MANIFEST and is_stopped_unread(file, leaves):
            return self._list_within
        if (verdict := file.verdict(leaves)).files or verdict.stopped:
            return None
        if file.filename != BLOB:
            return self._take_manifest
        if not self._is_within_allowed(file, digest):
            raise Absent("no allowed image that has been pulled from that repository has it")
        return self._take_blob

    def _is_within_allowed(self, file: Target, digest: bytes) -> bool:
        """Whether an allowed manifest of its repository has it."""
        for _, leaf in self._reconciler.signed_catalog.view().indexed(digest):
            if type(leaf) is Release and leaf.links and file.whole.includes(leaf):
                user = replace(Target.of(leaf), filename=MANIFEST)
                has = leaf.links.parts if file.filename == BLOB else leaf.links.variants
                if digest in has and user.verdict(self._leaves(user)).files:
                    return True
        return False

    async def _take_manifest(self, file: Target, digest: bytes) -> int:
        entries = (it for it in self._leaves(file) if type(it) is Entry and file.names(it))
        is_due = self._reconciler.config.min_age and not any(it.was_admitted for it in entries)
        if is_due and not self._is_within_allowed(file, digest):
            await self._require_age(file)
        index = await self._store_manifest(file, digest)
        ADMITTED.inc()
        self._ages.forget(file)
        return index

    async def _read_manifest(self, file: Target, digest: bytes) -> tuple[TakeManifest, bytes]:
        registry, name = self._place(file)
        blob = Blob.of(body := await registry.manifest(name, digest))
        self._compare(file, blob)
        entry = describe_manifest(file, blob, found := read_manifest(body))
        return TakeManifest(entry, registry.source, contents=found.contents), body

    async def _store_manifest(self, file: Target, digest: bytes) -> int:
        op, body = await self._read_manifest(file, digest)
        await self._unread.before_admitting(file.whole)
        index = await self._saver.save([op], {op.entry.blob: body})
        await self._reconciler.signed_catalog.beat_at(index)  # before its blobs are asked for
        return index

    async def _require_age(self, file: Target) -> None:
        if not self._ages.is_seen(file):
            registry, name = self._place(file)
            await registry.resolve(name, file.version or "")
        if (left := self._ages.seconds_left(file)) > 0:
            raise Absent(
                f"it is below the {MIN_AGE} for another {left / 3600:.1f} hours,"
                " which for an image counts from the first request"
            )

    async def _take_blob(self, file: Target, digest: bytes) -> int:
        index = await self._share_blob(file, digest) or await self._store_blob(file, digest)
        await self._reconciler.signed_catalog.beat_at(index)
        self._step_for(file, digest)  # the leader leaves it out if its image was stopped meanwhile
        ADMITTED.inc()
        return index

    async def _share_blob(self, file: Target, digest: bytes) -> int:
        """If another repository has it. A runtime that had it from there has not asked for it."""
        rows = self._reconciler.signed_catalog.view().entries_of(digest)
        blobs = (it for _, it in rows if (it.ecosystem, it.filename) == (OCI.name, BLOB))
        if other := next((it for it in blobs if it.state is State.ALLOWED), None):
            entry = replace(describe(file, BLOB, other.blob).entry, manifest=other.manifest)
            with suppress(Rejected):  # the replicas have lost its bytes
                return await self._saver.save([Take(entry, self._place(file)[0].source)])
        return 0

    async def _store_blob(self, file: Target, digest: bytes) -> int:
        registry, name = self._place(file)
        async with registry.turn(self._turns[registry]):
            with tempfile.NamedTemporaryFile(dir=self._spool) as spool:
                await registry.download(name, digest, path := Path(spool.name))
                blob, chunks = await asyncio.to_thread(hash_file, path)
                self._compare(file, blob)
                entry, attachments = describe(file, BLOB, blob, chunks)
                contents: dict[Blob, Source] = {Blob.of(it): it for it in attachments}
                contents[blob] = path
                return await self._saver.save([Take(entry, registry.source)], contents)

    async def _download(self, repository: Target, digest: bytes, path: Path) -> None:
        registry, name = self._place(repository)
        await registry.download(name, digest, path)

    async def _read_admitted(self, blob: Blob) -> bytes:
        with tempfile.NamedTemporaryFile(dir=self._spool) as spool:
            await download(self._reconciler.signed_catalog, self._caller, blob, Path(spool.name))
            return Path(spool.name).read_bytes()

    def _compare(self, file: Target, blob: Blob) -> None:
        if blob.digest != file.digest:
            text = f"upstream sends other bytes for {file.release}"
            self._reconciler.memory.alert(f"wrong {file}", f"{text}, so it was not admitted")
            raise Trouble(text)

    async def refetch(self, entry: Entry) -> None:
        """An admitted file that every replica has lost."""
        file = Target.of(entry).with_digest(entry.digest)
        if entry.filename == BLOB:
            await self._store_blob(file, entry.digest)
        else:
            await self._store_manifest(file, entry.digest)

    async def _tags(self, repository: Target, registry: ImageRegistry, name: str) -> list[str]:
        """Without those that are too young, or a client would choose one and be refused."""
        tags = await registry.tags(name)
        if not self._reconciler.config.min_age:
            return tags

        def is_admitted(file: Target) -> bool:
            return bool(file.verdict(self._leaves(file)).files)

        names = [replace(repository, version=it) for it in tags if is_valid_tag(it)]
        pulled = {it.version for it in names if tagged(it, self._leaves(it))}
        others = [it.version for it in names if it.version and it.version not in pulled]
        resolve = partial(registry.resolve, name, quota="searches")
        aged = set(await self._ages.old_enough(repository, others, resolve, is_admitted))
        return [it for it in tags if it in pulled or it in aged]

    async def _contents(self, image: Target) -> bytes | None:
        """Its version, once the catalog knows all that is within it."""
        with suppress(Absent):
            registry, name = self._place(image)
            digest = digest_in(image.version) or await registry.resolve(name, image.version or "")
            await self._list_within(image, digest)
            return version_of(digest).encode()
        return None

    async def replaceable(self, images: list[Target]) -> list[Target]:
        """Those of which upstream still has every manifest and layer that is here."""
        answers: dict[Target, bool] = {}

        async def has_all(file: Target) -> bool:
            leaves = self._leaves(file)
            if not any(type(it) is Entry and file.names(it) and it.has_bytes for it in leaves):
                return True
            if file not in answers:
                answers[file] = await self._is_present(file)
            links = links_in(file, leaves)
            within = [file_by_digest(file, it, BLOB) for it in links.parts]
            within += (
                file_by_digest(file, it, MANIFEST) for it in links.variants + links.referrers
            )
            for inner in within if file.filename == MANIFEST else ():
                answers[file] = answers[file] and await has_all(inner)
            return answers[file]

        tops = [replace(it, filename=MANIFEST) for it in images]
        return [it for it, top in zip(images, tops, strict=True) if await has_all(top)]

    async def _is_present(self, file: Target) -> bool:
        with suppress(Absent):
            (registry, name), digest = self._place(file), digest_in(file.version) or b""
            if file.filename == BLOB:
                await registry.require_blob(name, digest)
                return True
            return await registry.resolve(name, version_of(digest), quota="searches") == digest
        return False

    async def _list_if_there(self, project: Target, digest: bytes) -> None:
        registry, name = self._place(project)
        await registry.resolve(name, version_of(digest), quota="searches")
        await self._list_within(project, digest)

    async def _list_within(self, project: Target, top: bytes) -> int:
        """List a manifest and those in it, in whatever state, so that a stop reaches them all."""
        level, seen, index = [top], {top}, 0
        ops: list[TakeManifest] = []
        below: list[bytes] = []

        async def read(digest: bytes) -> None:
            leaves = self._leaves(file := file_by_digest(project, digest, MANIFEST))
            if any(type(it) is Entry and file.names(it) for it in leaves):
                below.extend(links_in(file, leaves).variants)
                return
            with suppress(*[NotFound] * (digest != top)):  # a copy may leave platforms out
                op, _ = await self._read_manifest(file.with_digest(digest), digest)
                ops.append(replace(op, entry=replace(op.entry, state=State.SEEN)))
                below.extend(op.contents.variants)

        while level:
            if len(seen) > MAX_MANIFESTS:
                raise Trouble(f"the image has over {MAX_MANIFESTS:,} manifests")
            await each(level, read, MANIFESTS_AT_ONCE)
            if ops:
                index = await self._saver.save([*ops])
                await self._reconciler.signed_catalog.beat_at(index)
            seen.update(level := sorted({*below} - seen))
            del ops[:], below[:]
        await self._adviser.follow_image(project)
        return index

    async def answer(self, kind: str, subjects: list[Target]) -> bytes | None:
        """One of the queries. None if upstream has no such thing, or is not to be asked."""
        read: Callable[[ImageRegistry, str], Awaitable[object]]
        match kind, subjects:
            case "tags", [subject]:
                read = partial(self._tags, subject.whole)
            case "referrers", [subject] if digest_in(subject.version):
                read = partial(ImageRegistry.referrers, version=subject.version or "")
            case "indexes", _:
                found = await self._unread.seek([it.digest for it in subjects if it.digest])
                return msgspec.json.encode([*map(version_of, found)])
            case _, [subject] if kind == UNPACKED and subject.digest:
                return await self._layers.unpacked(subject.digest)
            case "contents", [subject] if subject.version:
                return await self._contents(subject)
            case _:
                raise UsageError(f"this intake node cannot ask for {kind}: upgrade it")
        with suppress(Absent):
            return msgspec.json.encode(await read(*self._place(subject)))
        return None
