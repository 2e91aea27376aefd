"""One install: planning, staging what arrives, and committing after the verdict."""

import asyncio
import os
import random
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from keelmirror.client.bundles import bundled_in
from keelmirror.client.client import Beginning, Client
from keelmirror.client.freshness.refusals import way_out
from keelmirror.client.upstream import REVALIDATED_AT_ONCE
from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Cause, KeelError, Refusal, Refused, UsageError
from keelmirror.install.conditions import as_locked
from keelmirror.install.known_stops import known_stops
from keelmirror.install.leftovers import HasLeftovers, RequireClear, finding_leftovers
from keelmirror.install.locks import Busy, TreeLocks
from keelmirror.install.planning import passed_over, plan
from keelmirror.install.stager import Stager, Tree
from keelmirror.install.staging import Staging, Undo
from keelmirror.install.store import Store
from keelmirror.install.store.package import StoreFull
from keelmirror.install.store.spares import Spares
from keelmirror.install.threads import in_thread
from keelmirror.install.trees.formats import LOCKFILES
from keelmirror.install.trees.layout import (
    STAGING,
    CannotStay,
    InstallerCommand,
    InstallRequest,
    Layout,
    Leftover,
    LockedArchive,
    StillNeeded,
    TreeChanged,
    Unsupported,
)
from keelmirror.install.unlisted import require_known
from keelmirror.install.verdict import last_verdict
from keelmirror.verify.beats import Statement
from keelmirror.verify.leaves import Entry

ShowProgress = Callable[[int, int, int], None]  # packages staged, of how many, bytes downloaded
# Gets lockfiles, whose names it moves to the upstreams that they mean.
MoveNames = Callable[[Client, InstallRequest, Sequence[Path]], Awaitable[None]]

PROGRESS_SECONDS = 0.2
_LOCK_SECONDS = 0.1


class Installed(NamedTuple):
    trees: Sequence[Tree]  # that are now in place
    instead: Sequence[InstallerCommand]  # for the lockfiles that it left to their installers
    head: Statement | None = None  # the beat that it was judged by
    downloaded_files: int = 0
    downloaded_bytes: int = 0
    absent: frozenset[str] = frozenset()  # optional releases that the catalog lacks
    postponed: tuple[str, ...] = ()  # the ecosystems to install once `instead` has succeeded
    postponed_for: Sequence[Refusal] = ()  # the stops for which its scripts do without those
    warnings: Sequence[str] = ()
    leftovers: Sequence[Leftover] = ()  # if there are any, nothing is installed until they are out
    staying: Sequence[Holding] = ()  # what the trees have besides their archives
    files: Sequence[Entry] = ()  # those archives
    used: Sequence[Target] = ()  # by its builds
    undoing: Sequence[Undo] = ()  # for the trees that can be put back, should a command fail
    still_needed: str = ""  # why what has been taken out must go back

    def counting(self, earlier: "Installed") -> "Installed":
        return self._replace(
            downloaded_files=self.downloaded_files + earlier.downloaded_files,
            downloaded_bytes=self.downloaded_bytes + earlier.downloaded_bytes,
        )


async def install(
    client: Client,
    request: InstallRequest,
    locks: TreeLocks,
    require_clear: RequireClear,
    show: ShowProgress | None = None,
    begun: Beginning | None = None,
    spares: Spares | None = None,
    move_names: MoveNames | None = None,
) -> Installed:
    """Whatever it raises before the verdict, such as Refused, the trees are as they were.

    It takes the `locks`, which the caller releases when the commands have run.
    """
    begun, earlier = begun or client.begin(), Installed([], [])
    warnings: list[str] = []

    async def know_staying(holdings: Sequence[Holding]) -> None:
        warnings.extend(await require_known(client, request, holdings, require_clear))

    if request.has_ended:
        await begun.located
        try:
            if request.laid:
                await client.allowed(request.laid, installed=True)
            for name in request.only:
                if holdings := await in_thread(LOCKFILES[name].left_installed, request):
                    async with finding_leftovers(holdings, request, (), require_clear):
                        await require_clear(holdings)
                        await know_staying(holdings)
        except HasLeftovers as found:
            return earlier._replace(leftovers=found.leftovers)
        except StillNeeded as reason:
            return earlier._replace(still_needed=str(reason))
        return earlier._replace(warnings=warnings)
    await asyncio.sleep(0.001)  # the request for a beat goes out before a thread has the GIL
    while True:
        try:
            done = await _attempt(
                client,
                request,
                locks,
                require_clear,
                know_staying,
                show,
                begun,
                spares,
                move_names,
            )
        except Refused as refused:
            _remember(refused, request.home)
            raise
        except HasLeftovers as found:
            return earlier._replace(leftovers=found.leftovers)
        except StillNeeded as reason:
            return earlier._replace(still_needed=str(reason))
        except CannotStay:
            if request.afresh:  # only what --ignore-scripts could not build again has stayed
                raise KeelError(
                    "an installed package was built from other bytes than the catalog's"
                    "\nnext: install once without --ignore-scripts"
                ) from None
            request = request._replace(afresh=True)
            continue
        except _BuildsEnded as ended:
            request = request._replace(ended_builds={**request.ended_builds, **ended.stops})
            continue
        except TreeChanged:
            request = request._replace(has_changed=True)
            continue
        except StoreFull:
            if request.is_home_full:
                raise
            request, spares = request._replace(is_home_full=True), None
            continue
        if not done.absent:
            return done.counting(earlier)._replace(absent=request.absent, warnings=warnings)
        request = request._replace(absent=request.absent | done.absent)
        earlier = done.counting(earlier)


async def _attempt(
    client: Client,
    request: InstallRequest,
    locks: TreeLocks,
    require_clear: RequireClear,
    know_staying: RequireClear,
    show: ShowProgress | None,
    begun: Beginning,
    spares: Spares | None,
    move_names: MoveNames | None,
) -> Installed:
    """It installs nothing if it finds that optional packages are absent."""

    async def judge_installers(commands: Sequence[InstallerCommand]) -> None:
        for command in commands:
            if command.own_code and (holdings := await in_thread(command.own_code)):
                await begun.located
                await know_staying(holdings)

    try:
        async with AsyncExitStack() as stack:
            layouts, instead = await _plan_alone(request, locks, client.timeout)
            if not layouts:
                await judge_installers(instead)
                return Installed([], instead)
            if request.expect_commands and (is_early := any(it.runs_commands for it in layouts)):
                request.expect_commands(str(request.folder), locks.roots)
            # Leaving these can take long, or wait for threads, so the loop does not do it.
            stack.push_async_callback(in_thread, (slow := ExitStack()).close)
            closing, trees = slow.enter_context(ExitStack()), []
            for layout in layouts:
                closing.callback(layout.close)
            await begun.located
            built = {k: it for each in layouts for k, it in each.builds_in_place().items()}
            built = {k: it for k, it in built.items() if it and k not in request.ended_builds}
            await _require_sound(client, built)
            fetching = [it.lockfile for it in layouts if not all(a.laid_from for a in it.archives)]
            if (
                move_names
                and fetching
                and any(it.source for it in await client.upstream.addresses())
            ):
                await move_names(client, request, request.requirements or fetching)
            local, used = list[Holding](), set[Target]()  # archives, and what builds have had
            for layout in layouts:
                if holdings := await in_thread(layout.local_archives):
                    local += holdings
                    await _require_clear_archives(client, request.home, holdings, require_clear)
                    files = [it for it in holdings if os.path.isfile(it.path)]
                    await require_known(client, request, files, require_clear)
                staging = await in_thread(slow.enter_context, Staging(layout.base, layout.root))
                try:
                    trees.append(Tree(layout, staging, await _chosen(client, layout)))
                except Unsupported as unsupported:
                    instead += unsupported.commands
            if not trees:
                await judge_installers(instead)
                return Installed([], instead)
            if request.expect_commands and not is_early and any(it.runs_commands for it in layouts):
                request.expect_commands(str(request.folder), locks.roots)  # it has chosen an sdist
            home = Path(trees[0].staging.scratch) if request.is_home_full else request.home
            store = await in_thread(slow.enter_context, Store(home, timeout=client.timeout))
            store.keeps_reserve = not request.is_home_full
            slow.callback(closing.close)  # a layout may be writing to the store
            for tree in () if request.is_home_full else trees:
                tree.takes_spares = store.can_move_to(tree.staging.path(""))
            if all(tree.takes_spares for tree in trees):
                store.spares, store.spares_go_to = spares, trees[0].staging.scratch
            slow.callback((stager := Stager(trees, store, partial(_redated, client))).close)
            stager.last_requests.append(client.renew_beat)
            builds_first = any(tree.layout.builds_first for tree in trees)
            may_build = not (builds_first and request.is_home_full)  # or the store is in its way
            if request.relay and may_build and any(tree.layout.builds for tree in trees):
                from keelmirror.install.beside import Beside, require_room

                if not request.is_home_full:
                    require_room(request.home, trees[0].staging.scratch)
                is_alone = len(trees) == 1 and not instead
                beside = Beside(client, begun, store, request.relay, stager, is_alone)
                used = beside.used
                slow.callback(beside.close)
                slow.callback(stager.close)  # which may be linking what was built
                for tree in (it for it in trees if it.layout.builds):
                    tree.building = await stack.enter_async_context(beside.working_for(tree))
                    if builds_first:
                        await tree.building
                        begun = client.begin()
            if show:
                stack.callback(asyncio.create_task(_keep_showing(show, trees, stager)).cancel)
            try:
                with as_locked((it.target, it.hashes) for tree in trees for it in tree.archives):
                    check = await client.deliver(stager.targets, stager, begun)
            except Refused as refused:
                store.to_erase += await _stopped_in(store, client, refused, stager.entries)
                if not (absent := _absent_optionals(refused, trees) - request.absent):
                    raise _with_ways_out(refused, layouts) from None
                return Installed(
                    [], [], None, stager.downloaded_files, stager.downloaded_bytes, absent
                )
            allowed = (it.target for tree in trees for it in tree.archives)
            known_stops(request.home).update({}, cleared=allowed)
            staying = [it for tree in trees for it in tree.layout.staying()]
            roots = [tree.layout.root for tree in trees]
            finding = partial(finding_leftovers, staying, request, roots, require_clear)

            async def judge_others() -> None:
                await _require_sound(client, built)
                if used:
                    await client.allowed([*used], since=begun.moment)
                if local:
                    await _require_clear_archives(client, request.home, local, require_clear)
                if staying:
                    async with finding():
                        await require_clear(staying)

            judged_at = client.head
            await judge_others()
            if staying:
                async with finding():
                    await know_staying(staying)
            owners = (tree for tree in trees for _ in tree.archives)
            laid = [it for at, it in zip(owners, stager.entries, strict=True) if not at.instead]
            instead += (command for tree in trees for command in tree.instead)
            trees = [tree for tree in trees if not tree.instead]
            commands = [*instead, *(it for tree in trees for it in tree.changes.commands)]
            await judge_installers(commands)
            done = Installed(
                [], instead, check.allowed_by, stager.downloaded_files, stager.downloaded_bytes
            )
            if instead and trees:
                waiting = done._replace(postponed=tuple(it.layout.ecosystem for it in trees))
                try:
                    if await _goes_first(instead, require_clear):
                        return waiting
                except Refused as refused:  # the installer may not be, if it leaves that one out
                    return waiting._replace(postponed_for=refused.refusals)
            if trees and (used or built or local or staying or commands):  # which take time
                try:
                    await last_verdict(client, check, judge_others, judged_at)
                except Refused as refused:
                    store.to_erase += await _stopped_in(store, client, refused, stager.entries)
                    raise _with_ways_out(refused, layouts) from None
            for tree in trees:
                await in_thread(tree.staging.commit, tree.changes)
            done = done._replace(trees=trees, head=check.allowed_by, staying=staying, files=laid)
            kept = [
                await in_thread(it.staging.keep_for_undoing, it.changes, request.home)
                for it in trees
                if request.undoes and commands
            ]
            return done._replace(used=[*used], undoing=[*filter(None, kept)])
    except OSError as error:
        paths = [*filter(None, (error.filename, error.filename2))] or [request.folder]
        where = max((os.fsdecode(it).partition(f"/{STAGING}")[0] for it in paths), key=len)
        raise KeelError(f"cannot install into {where}: {error.strerror}") from None


class _BuildsEnded(Exception):
    def __init__(self, stops: Mapping[str, Refusal]) -> None:
        self.stops = stops


async def _require_sound(client: Client, builds: Mapping[str, Sequence[Target]]) -> None:
    """Each of these is in place, and has been made by those packages."""
    if asked := [*{it for inputs in builds.values() for it in inputs}]:
        refusals = await client.verdicts(asked, installed=True)
        stopped = {asked[it.position]: it for it in refusals if it.cause is Cause.REVOKED}
        each = ((name, it) for name, inputs in builds.items() for it in stopped.keys() & inputs)
        if stops := {name: stopped[it] for name, it in each}:
            raise _BuildsEnded(stops)


async def _redated(client: Client, files: Sequence[Entry]) -> list[Entry]:
    """npm's document of one version has no time. So a file that was admitted by that has the time
    of its admission, until intake reads its project's page.
    """
    projects = list({Target.of(it).whole for it in files})
    for at in range(0, len(projects), REVALIDATED_AT_ONCE):
        await client.upstream.revalidate(projects[at:][:REVALIDATED_AT_ONCE])
    found = await client.lookup([Target.of(it) for it in files], from_upstream=False)
    return [
        next((it for it in leaves if type(it) is Entry and Target.of(file).names(it)), file)
        for file, leaves in zip(files, found, strict=True)
    ]


async def _goes_first(instead: Sequence[InstallerCommand], require_clear: RequireClear) -> bool:
    """An installer may yet be refused, so the other trees wait for it.

    But the project's scripts may need those. Then it raises Refused if its lockfiles name a stop.
    """
    from keelmirror.toolchains.search import search

    if not (
        paths := await in_thread(lambda: [p for it in instead for p in it.scripted_lockfiles()])
    ):
        return True
    await require_clear((await in_thread(search, paths)).holdings)
    return False


def _with_ways_out(refused: Refused, layouts: Sequence[Layout]) -> Refused:
    """For a stopped package of a lockfile, the next step is the command that repairs that."""
    steps = {
        str(it.target.release): layout.way_out.replace("{name}", it.target.project)
        for layout in layouts
        for it in layout.archives
    }
    refusals = (
        no._replace(next_step=way_out(no, steps.get(no.package, "")))
        if no.cause is Cause.REVOKED and no.state != "unsafe"
        else no
        for no in refused.refusals
    )
    return refused if isinstance(refused, _ArchivesRefused) else Refused(refusals, refused.version)


class _ArchivesRefused(Refused):
    namesakes = frozenset[str]()  # allowed releases, whose names the stopped archives state


async def _require_clear_archives(
    client: Client, home: Path, holdings: Sequence[Holding], require_clear: RequireClear
) -> None:
    """A stopped local archive is remembered by its bytes."""
    try:
        await require_clear(holdings)
    except Refused as refused:
        stopped = {
            pin: no
            for no in refused.refusals
            for it in holdings
            if no.cause is Cause.REVOKED and no.reason.endswith(f" {it.path}") and len(it.pins) == 1
            for pin in it.pins
        }
        known_stops(home).note(stopped, stopped)
        error = _ArchivesRefused(refused.refusals, refused.version)
        with suppress(KeelError):  # then their names count as stopped too
            if names := [it.release for it in stopped if it.release and len(it.digests) == 1]:
                refusing = {names[it.position] for it in await client.verdicts(names)}
                error.namesakes = frozenset(str(it) for it in names if it not in refusing)
        raise error from None


def _remember(refused: Refused, home: Path) -> None:
    namesakes = refused.namesakes if isinstance(refused, _ArchivesRefused) else frozenset()
    stopped = {}
    for no in refused.refusals:
        if no.cause is Cause.REVOKED and no.package not in namesakes:
            with suppress(UsageError):  # a local archive may state any name
                stopped[parse_target(no.package)] = no
    known_stops(home).update(stopped)


def _absent_optionals(refused: Refused, trees: Sequence[Tree]) -> frozenset[str]:
    """None if anything is stopped or could not be asked about: that is no reason to do without."""
    if any(no.cause is not Cause.UNLISTED for no in refused.refusals):
        return frozenset()
    optional = (str(it.target.release) for tree in trees for it in tree.archives if it.optional)
    return frozenset(optional) & {no.package for no in refused.refusals}


async def _stopped_in(
    store: Store, client: Client, refused: Refused, allowed: Sequence[Entry]
) -> list[bytes]:
    """The stored packages that a refusal names, that bundle one, or that have lost their names."""
    if not (stopped := {no.package for no in refused.refusals if no.cause is Cause.REVOKED}):
        return []
    stored = await in_thread(store.targets, digests := store.digests())
    found = [it for it in digests if it not in stored or str(stored[it].release) in stopped]
    with suppress(Refused):  # the verdict has read these already
        for entry, inside in (await bundled_in(client, allowed)).items():
            found += [entry.digest] * any(str(it.release) in stopped for it in inside)
    return found


async def _plan_alone(
    request: InstallRequest, locks: TreeLocks, timeout: float
) -> tuple[list[Layout], list[InstallerCommand]]:
    """Plan while no other install can change the trees, and keep it so."""
    deadline, awaited = time.monotonic() + timeout, None
    while True:
        try:
            if awaited:
                locks.take(awaited)
            # Layouts pickle it.
            planned = request._replace(lock=locks.take, expect_commands=None, relay=None)
            layouts, instead = await in_thread(plan, planned)
            break
        except Busy as busy:
            locks.release()
            awaited = busy.root
        if time.monotonic() > deadline:
            raise KeelError(
                f"another `keel install` has been at work in {awaited} for {timeout:g} s"
                "\nnext: try again when it has ended, or wait longer with --timeout"
            )
        await asyncio.sleep(random.uniform(0, _LOCK_SECONDS))  # two may have met each other
    if not (layouts or instead):
        if lines := passed_over(request):
            raise UsageError("\n".join(lines))
        names = ", ".join(name for each in LOCKFILES.values() for name in each.lockfiles)
        raise UsageError(f"{request.folder} has no lockfile: expected one of {names}, or -r FILE")
    return layouts, instead


async def _chosen(client: Client, layout: Layout) -> list[LockedArchive]:
    """With a file in place of each release that the layout has to choose from."""
    chosen = [it for it in layout.archives if not it.choose]
    if undecided := [it for it in layout.archives if it.choose]:
        from keelmirror.install.offers import offers_of

        while True:
            try:
                found = await offers_of(client, [it.target for it in undecided])
                break
            except Refused as refused:
                undecided = _without_unlisted(layout, undecided, refused)
        for archive, offers in zip(undecided, found, strict=True):
            if archive.choose and (file := archive.choose(offers)):
                chosen.append(file)
    return chosen


def _without_unlisted(
    layout: Layout, archives: Sequence[LockedArchive], refused: Refused
) -> list[LockedArchive]:
    """What to ask for next. If there is nothing, the install is refused or handed over."""
    if any(no.cause is not Cause.UNLISTED for no in refused.refusals):
        raise _with_ways_out(refused, [layout])
    names = {no.package for no in refused.refusals}
    unlisted = [it for it in archives if str(it.target) in names]
    if any(it.if_unlisted for it in unlisted):
        return [(it in unlisted and it.if_unlisted) or it for it in archives]
    if unlisted and all(it.may_be_local for it in unlisted):
        raise layout.hand_over(f"the catalog lacks {min(names)}")
    raise refused


async def _keep_showing(show: ShowProgress, trees: Sequence[Tree], stager: Stager) -> None:
    total = sum(not archive.only_judged for tree in trees for archive in tree.archives)
    while True:
        await asyncio.sleep(PROGRESS_SECONDS)
        show(sum(len(tree.added) for tree in trees), total, stager.downloaded_bytes)
