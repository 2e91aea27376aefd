"""Finding the stopped packages that an earlier install has left in the project's own trees.

The command takes them out and installs again, which shows whether the project needs them. A package
that stays beside the project's may need them too, and then they are put back.
"""

import asyncio
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager
from pathlib import Path

from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refused
from keelmirror.install.trees.formats import LOCKFILES
from keelmirror.install.trees.layout import InstallRequest, Leftover

RequireClear = Callable[[Sequence[Holding]], Awaitable[None]]  # raises Refused for a stop
# Ends the reason for a package that may as well be an allowed wheel with the user's edits.
TAKEN_FOR_BUILD = "; it differs from the listed wheels, so it counts as a build of that file"


class HasLeftovers(Exception):
    def __init__(self, leftovers: Sequence[Leftover]) -> None:
        self.leftovers = leftovers


@asynccontextmanager
async def finding_leftovers(
    holdings: Sequence[Holding],
    request: InstallRequest,
    roots: Sequence[Path],
    require_clear: RequireClear,
) -> AsyncIterator[None]:
    """Turns a refusal of these holdings into HasLeftovers, if all that it names can be taken out.

    `roots` are those of the trees that keel lays itself.
    """
    try:
        yield
    except Refused as refused:
        if not request.takes_leftovers or any(
            it.cause is not Cause.REVOKED for it in refused.refusals
        ):
            raise
        stopped = await _stopped(holdings, refused, require_clear)
        if not (found := await asyncio.to_thread(_leftovers, stopped, request, roots)):
            raise
        raise HasLeftovers(found) from None


async def _stopped(
    holdings: Sequence[Holding], refused: Refused, require_clear: RequireClear
) -> list[tuple[Path, Target, str]]:
    """Each one's place, release and state. A refusal may name another build of its project."""
    projects = {it.package.rpartition("@")[0] for it in refused.refusals}
    found = []
    for holding in holdings:
        for pin in holding.pins:
            if pin.release and str(pin.release.whole) in projects:
                try:
                    await require_clear([holding._replace(pins=(pin,))])
                except Refused as own:
                    if own.refusals[0].cause is not Cause.REVOKED:
                        raise
                    if TAKEN_FOR_BUILD in own.refusals[0].reason:
                        return []
                    found.append((holding.path, pin.release, own.refusals[0].state))
    return [*dict.fromkeys(found)]


def _leftovers(
    stopped: Sequence[tuple[Path, Target, str]], request: InstallRequest, roots: Sequence[Path]
) -> list[Leftover]:
    needed = {*request.taken_out}  # it has come back
    if request.was_refused and not (request.omit or request.no_groups):
        needed |= _locked(request)
    found = []
    for place, release, state in stopped:
        if str(release) in needed:
            return []
        paths, markers = LOCKFILES[release.ecosystem].removal(request, roots, place, release)
        if not paths:
            return []
        found.append(Leftover(str(release), state, [*map(str, paths)], [*map(str, markers)]))
    return found


def _locked(request: InstallRequest) -> set[str]:
    from keelmirror.toolchains.search import search

    names = (name for it in LOCKFILES.values() for name in (*it.lockfiles, *it.other_lockfiles))
    paths = request.requirements or [*filter(os.path.isfile, map(request.folder.joinpath, names))]
    return {str(pin.release) for it in search(paths).holdings for pin in it.pins}
