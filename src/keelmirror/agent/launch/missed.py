"""Whether an installer has failed for want of a stopped release that a listing left out."""

from contextlib import suppress

from keelmirror.agent.base.withheld import Withheld
from keelmirror.agent.state.commands import Command
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness.refusals import is_policys
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.pins import READ_ERRORS, read_text
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Cause, KeelError, Refusal

METADATA_SECONDS = 10


async def read_sent_wheels(service: Service, mark: int, failed: Command) -> None:
    """Learn the requirements that pip has read in wheels, where a listing offered no metadata."""
    withheld = service.withheld
    for pid in [it.process.pid for it in (failed, *failed.below) if _is_pips_install(it)]:
        stopped = (it for it in withheld.since(mark, pid)[1] if it.cause is Cause.REVOKED)
        if any(withheld.served_versions(parse_target(it.package).whole, pid) for it in stopped):
            with suppress(KeelError, OSError):  # pip's own exit code then stands
                found = await service.client.blobs(withheld.unread_metadata(pid), METADATA_SECONDS)
                for metadata in found.values():
                    # Whether a marker holds depends on pip's Python and extras, which are unknown.
                    lines = (it for it in metadata.splitlines() if b";" not in it)
                    withheld.read(b"\n".join(lines), frozenset([pid]))


def _is_pips_install(command: Command) -> bool:
    return bool(command.installs and command.call and command.call.name.startswith("pip"))


def was_missed(left_out: Refusal, withheld: Withheld, command: Command) -> bool:
    """pip tries the versions that a requirement admits, so it has if it found none to try."""
    if is_policys(left_out) and left_out.package.startswith("pkg:npm/"):
        return _is_pinned_for_npm(parse_target(left_out.package), command)
    if left_out.cause is not Cause.REVOKED or not left_out.package.startswith("pkg:pypi/"):
        return False
    release, pid = parse_target(left_out.package), command.process.pid
    pins = (pin.release for it in (command.plan.locked if command.plan else ()) for pin in it.pins)
    if pinned := {it.prefix for it in pins if it and it.version and it.whole == release.whole}:
        public = Target("pypi", release.project, (release.version or "").partition("+")[0])
        is_its_build = public.prefix in pinned and not withheld.served_versions(release.whole, pid)
        return release.prefix in pinned or is_its_build
    if not _is_pips_install(command):
        return False
    tried = withheld.served_versions(release.whole, pid)
    return not tried or any(_admits_only(it, release, tried) for it in withheld.requirements(pid))


def _is_pinned_for_npm(release: Target, command: Command) -> bool:
    """By an install's arguments, or else as a dependency in its package.json."""
    if not (command.installs and (call := command.call)):
        return False
    if named := [it for it in call.arguments if it.startswith(f"{release.project}@")]:
        return f"{release.project}@{release.version}" in named
    with suppress(*READ_ERRORS):
        manifest = parse_json(read_text(call.cwd / "package.json").encode())
        needed = (manifest.get(it) for it in ("dependencies", "devDependencies"))
        return any(type(it) is dict and it.get(release.project) == release.version for it in needed)
    return False


def _admits_only(requirement: str, release: Target, others: list[str]) -> bool:
    from keelmirror.install.trees.pypi.dependencies import parse_dependency
    from keelmirror.install.trees.pypi.markers import allows

    if (needed := parse_dependency(requirement)) and needed.name == release.project:
        with suppress(ValueError):  # pip cannot read it either
            versions = filter(None, (release.version, *others))
            return {it for it in versions if allows(needed.specifiers, it)} == {release.version}
    return False
