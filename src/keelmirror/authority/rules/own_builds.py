"""The rules for the company's own builds within an upstream's project, and for giving a name back.

Such a file has the origin OWN. Intake's writes pass over it, and advisories do not.
"""

from collections.abc import Container

from msgspec.structs import replace

from keelmirror.authority.rules.marking import sweep
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.steps import Objection
from keelmirror.ecosystems.builds import WITH_BUILDS
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import OWN, Entry, Project, State
from keelmirror.wire.writes import ENTRY_FILES

GIVEN_BACK = "given back"  # as the origin of a copy of upstream's file that was published here


def objection(plan: Overlay, entry: Entry, project: Project | None, tag: str) -> str:
    """Why a new file cannot stand beside upstream's, if it cannot."""
    if not (project and project.upstream and entry.ecosystem in WITH_BUILDS):
        return "its project does not come from an upstream"
    if tag:
        return "its project's tags are upstream's"
    if any(not it.is_own for _, it in plan.files_of(Target.of(entry).release)):
        return f"upstream has version {entry.version}: give your build a version of its own"
    return ""


def give_back(plan: Overlay, target: Target, copies: Container[bytes]) -> None:
    """Make an internal name an upstream's, with its files as own builds, but for the `copies`."""
    key, project = plan.project(target, target.prefix)
    if not project:
        raise Objection("unlisted", str(target))
    if project.upstream and not copies:
        return
    if sum(it.is_own or not project.upstream for _, it in plan.files_of(target)) > ENTRY_FILES:
        raise Objection("rejected", f"{target} has over {ENTRY_FILES:,} files")
    as_upstreams(plan, key, project, copies=copies)


def as_upstreams(
    plan: Overlay, key: bytes, project: Project, source: str = "", copies: Container[bytes] = ()
) -> None:
    target = Target.of(project)
    files = [
        (at, it)
        for at, it in plan.files_of(target)
        if it.is_own or not (project.upstream or it.state is State.SEEN)
    ]
    # Upstream's files never join a version that has an own one, so its copies could not come back.
    own_versions = {it.version for _, it in files if it.digest not in copies}
    for at, file in files:
        if file.version in own_versions:
            plan.put(at, replace(file, origin=OWN))
        else:
            state = State.SEEN if file.deletion else file.state
            plan.amend(at, replace(file, origin=GIVEN_BACK, state=state))
    if not project.upstream:
        holds = tuple(replace(it, claimed=False) if it.id else it for it in project.holds)
        plan.amend(key, replace(project, upstream=True, source=source, tags={}, holds=holds))
    sweep(plan, target)  # advisories no longer spare them
