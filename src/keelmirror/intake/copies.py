"""A named upstream's project that the default upstream has too.

A vendor's index has old copies of public libraries beside its own builds. While such a name stays
with it, nobody gets the library's other releases. But a stranger can upload a team's files as well,
and nothing shows who copied whom. So a project moves only once `upstream-names` leaves it out, and
until then whoever asks for the public releases is refused.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import AddressedUpstream, Remote
from keelmirror.errors import KeelError
from keelmirror.intake.common_files import have_common_file, have_common_hash
from keelmirror.intake.reconcile import KnownProject, Reconciler, admitted, dropping, release_id
from keelmirror.intake.saving import Saver
from keelmirror.intake.upstreams import Followed, Registries
from keelmirror.intake.work import Flights
from keelmirror.verify.leaves import Entry
from keelmirror.verify.seals import COMPARED, COMPARISON_SETTINGS
from keelmirror.wire.wants import COMPARING, NEXT_STEP, NOT_COMPARED, UNDECIDED, UNFINISHED
from keelmirror.wire.writes import Adopt, AnyOp, Compared

APPLY_SECONDS = 5.0
COMPARED_SECONDS = 60.0  # for which a comparison serves listings
UNLISTED_SECONDS = 3600.0  # the same for a name that the list lacks, since the list is large


class Undecided(KeelError):
    """Two upstreams differ about a project, and only the operator can say whose it is."""


class Copies:
    """`screened` is as for the Admitter, and `forget` drops its cached page of a project."""

    def __init__(
        self,
        reconciler: Reconciler,
        registries: Registries,
        saver: Saver,
        screened: Callable[[], Awaitable[None]],
        forget: Callable[[Target], None],
    ) -> None:
        self._screened, self._forget = screened, forget
        self._reconciler, self._registries, self._saver = reconciler, registries, saver
        self.asked_there: set[Target] = set()  # at the default upstream, by an installer
        self._own_until: dict[Target, float] = {}
        self._undecided: dict[Target, str] = {}  # by the last comparison that got to its end
        self._recorded = 0  # the index of a beat with every outcome that this node has saved
        self._settling: Flights[int] = Flights(0)

    async def run(self) -> None:
        """Keep in the catalog which upstreams' projects need comparing. A restore can undo it."""
        catalog = self._reconciler.signed_catalog
        while True:
            with suppress(KeelError):
                for it in self._registries:
                    await self._record(it.registry.name, UNFINISHED * self._needs_comparing(it))
            await asyncio.sleep(catalog.config.max_age / 10)

    def _needs_comparing(self, named: Followed | None) -> bool:
        """What is behind a login is the company's own."""
        if not named or named.names is not None or not (registry := named.registry).source:
            return False
        is_exempt = registry.logs_in or isinstance(registry.protocol, AddressedUpstream)
        return not is_exempt and bool(self._registries.default(registry.ecosystem))

    def _is_uncompared(self, project: Target) -> bool:
        if outcome := self._saved(str(project)):
            return outcome.startswith(NOT_COMPARED)
        leaf = self._reconciler.project(project)
        named = self._registries.named(leaf.ecosystem, leaf.source) if leaf else None
        return self._needs_comparing(named)

    def check_redirect(self, project: Target) -> None:
        """Raises Undecided if its upstream now sends it on. Earlier releases followed that."""
        leaf = self._reconciler.project(project)
        named = self._registries.named(project.ecosystem, leaf.source) if leaf else None
        if named and named.names is None and project.project in named.registry.deferred:
            raise Undecided(
                f"{UNDECIDED}{project} comes from the upstream {named.registry.source}, which"
                f" redirects it to another{NEXT_STEP}say which names are that upstream's own, with"
                f" `keel up --upstream-names '{named.registry.name}=NAMES'`"
            )

    async def for_listing(self, project: Target, seconds: float, *, asked_there: bool) -> int:
        """Returns the index of a beat that has the outcome. Only a listing in the default
        upstream's name depends on that one's answer, and only until it has once been compared.
        """
        is_due = asked_there and self._is_uncompared(project)
        if asked_there and project not in self.asked_there:
            self.asked_there.add(project)
        elif time.monotonic() < self._own_until.get(project, -math.inf) and not is_due:
            return self._recorded
        try:
            async with asyncio.timeout(seconds):
                return max(await self.settle(project), self._recorded)
        except TimeoutError:
            failure = COMPARING
        except KeelError as error:
            failure = f"{NOT_COMPARED}{error}"
        if why := self._undecided.get(project):
            raise Undecided(why)
        if asked_there and (outcome := self._saved(str(project))) != COMPARED:
            self._own_until.pop(project, None)
            raise Undecided(outcome if outcome.startswith(UNDECIDED) else failure)
        return self._recorded

    def _saved(self, name: str) -> str:
        view = self._reconciler.signed_catalog.view()
        return (view.setting(COMPARISON_SETTINGS, name) or b"").decode()

    async def _record(self, subject: Target | str, outcome: str) -> None:
        """In the catalog, where machines find it while intake is down."""
        catalog, op = self._reconciler.signed_catalog, Compared(str(subject), outcome[:1000])
        if op.outcome != self._saved(op.project):
            self._recorded = max(await self._saver.save([op]), self._recorded)
            await catalog.briefly(APPLY_SECONDS, self._recorded)

    async def settle(self, project: Target, found_at: str = "") -> int:
        """Returns the index of a beat at which the default upstream has the project, or else 0.

        Raises Undecided, or another KeelError if it cannot tell. The default upstream hears of a
        name only if its own list has it, or if it has no list and an installer has asked there.
        """
        leaf = self._reconciler.project(project)
        named = self._registries.named(project.ecosystem, (leaf and leaf.source) or found_at)
        default = self._registries.named(project.ecosystem, "")
        if not (named and default) or named is default or self._registries.owners(project):
            await self._record(project, "")
            return 0

        asked_there = project in self.asked_there

        async def settle() -> int:
            work = self._compare if named.may_have(project.project) else self._move
            try:
                index = await work(project, named, default)
            except Undecided as error:
                self._undecided[project] = str(error)
                self._reconciler.memory.alert(f"hidden {project}", str(error))
                with suppress(KeelError):  # the refusal stands, and the next one is recorded
                    await self._record(project, str(error))
                raise
            self._undecided.pop(project, None)
            if asked_there:
                try:
                    await self._record(project, COMPARED if self._saved(str(project)) else "")
                except KeelError:
                    self._own_until.pop(project, None)
                    raise
            return index

        return await self._settling.run((project, asked_there), settle)

    async def _compare(self, project: Target, named: Followed, default: Followed) -> int:
        """What only shares its name with a public project is the company's own."""
        registry, name = named.registry, project.project
        if not self._needs_comparing(named):
            return 0
        if project in self.asked_there and not self._saved(str(project)):
            await self._record(project, UNFINISHED)
        is_listed = await default.name_list.has(name)
        if not (project in self.asked_there if is_listed is None else is_listed):
            self._own_until[project] = time.monotonic() + UNLISTED_SECONDS
            return 0
        if (public := await default.page(name)) and (own := await named.page(name)):
            if have_common_hash(own.files, public.files):
                await named.signs.note_copy(name)
            if {it.filename for it in public.files} <= {it.filename for it in own.files}:
                return 0  # nothing is hidden so far
            if _has_rebuilt(own.files, public.files) or await have_common_file(
                registry, own.files, default.registry, public.files
            ):
                raise Undecided(
                    f"{UNDECIDED}{project} comes from the upstream {registry.source}, which has"
                    f" copies or builds of the default upstream's releases, and lacks others"
                    f"{NEXT_STEP}say which names are that upstream's own, with `keel up"
                    f" --upstream-names '{registry.name}=NAMES'`; the others then go to the default"
                    " upstream"
                )
        self._own_until[project] = time.monotonic() + COMPARED_SECONDS
        return 0

    async def _move(self, project: Target, named: Followed, default: Followed) -> int:
        reconciler, name = self._reconciler, project.project
        if not (page := await default.page(name)):
            self._own_until[project] = time.monotonic() + COMPARED_SECONDS
            return 0
        await self._screened()
        known, theirs = reconciler.known(project), {it.filename: it for it in page.files}
        for entry in admitted(known):
            if not _is_same(entry, theirs.get(entry.filename)):
                raise Undecided(
                    f"{UNDECIDED}{project} comes from the upstream {named.registry.source}, whose"
                    f" names leave it out, and the default upstream lacks the admitted"
                    f" {entry.filename}{NEXT_STEP}add it to `keel up --upstream-names"
                    f" '{named.registry.name}=NAMES'`, or revoke each such file"
                )
        if reconciler.config.min_age:
            page = await default.registry.dated(page)
        kept = {key: it for key, it in known.entries.items() if it.was_admitted}
        left = KnownProject(None, known.releases, kept)
        ops, contents = reconciler.whole_listing(project, left, page, "")
        self._forget(project)
        adopting: list[AnyOp] = [Adopt(project.ecosystem, name)] if admitted(known) else []
        return await self._saver.save([*dropping(known), *adopting, *ops], contents) if ops else 0


def _has_rebuilt(own: list[Remote], public: list[Remote]) -> bool:
    """Whether a version such as 2.0+cpu says that it is a build of one of the public releases."""
    built = (
        it._replace(version=it.version.partition("+")[0]) for it in own if "+" in release_id(it)
    )
    return not set(map(release_id, public)).isdisjoint(map(release_id, built))


def _is_same(entry: Entry, file: Remote | None) -> bool:
    """Whether a hash proves it."""
    ours = {entry.origin.partition(":")[0], "sha256" if entry.digest else ""}
    return bool(file and not ours.isdisjoint(file.hashes) and not file.contradicts(entry))
