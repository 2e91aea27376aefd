"""The version of a package that the page presents: how to install it, or why that is refused."""

import re
from shlex import quote

from keelmirror.blobs.store import BlobStore
from keelmirror.catalog.view import View
from keelmirror.client.refusals import refusal_of
from keelmirror.dashboard.ordering import in_order, target_order
from keelmirror.dashboard.packages import Fields
from keelmirror.ecosystems import WITH_INSTALLERS, ecosystem
from keelmirror.ecosystems.linked import BLOB, is_linked
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal
from keelmirror.node.bundled import as_installed
from keelmirror.node.series import and_builds, project_leaves
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry, Leaf, Project, Release, State, own_key
from keelmirror.verify.verdict import Verdict, is_stopped

_NOT_ADMITTED = (
    "Its description, licence and README show once it is admitted, at its first install."
)
_COMMANDS = {
    "npm": ("keel run -- npm install", "{name}@{version}"),
    "pypi": ("keel run -- pip install", "{name}=={version}"),
    "cargo": ("keel run -- cargo add", "{name}@={version}"),
    "golang": ("keel run -- go get", "{name}@{version}"),
    "maven": ("keel run -- mvn dependency:get", "-Dartifact={name}:{version}"),
    "oci": ("podman pull --tls-verify=false", "127.0.0.1:7337/{name}@{version}"),
    "generic": ("keel fetch --to .", "{release}"),
}
_WITH_TEXTS = {"maven": ".pom", "golang": ".zip"}  # elsewhere, any of a release's files has them


async def about(view: View, store: BlobStore, target: Target) -> Fields:
    """Of a project, that is its newest version that installs. Empty if there is no version."""
    leaves = await project_leaves(view, target)
    releases = await _releases(leaves)
    parts = {it.release.prefix for it in await and_builds(view, target)}
    named = [it for it in releases if not target.version or it.prefix in parts]
    if not named:
        return {}

    async def refusal(it: Target) -> Refusal | None:
        summary = await as_installed(view, store, it)
        found = refusal_of(it, Verdict(summary.state, summary.reason))
        return found if found and found.cause is Cause.REVOKED else None

    async def first_allowed(candidates: list[Target]) -> Target | None:
        pace = TimeSlicer()
        for it in candidates:
            if not all(map(is_stopped, releases[it])) and not await refusal(it):
                return it
            if pace.due():
                await pace.rest()
        return None

    release = await first_allowed(named) or named[0]
    own = (it for it in view.at(own_key(release.prefix)) if type(it) is Release)
    notice = next((it.notice for it in own if release.includes(it)), None)
    fields: Fields = {"release": str(release), "version": release.version, "notice": notice}
    if no := await refusal(target if target.filename else release):
        other = await first_allowed([it for it in releases if it != release])
        told = {"state": no.state, "reason": no.reason, "next_step": no.next_step}
        return fields | {"refusal": told, "instead": other and str(other)}
    fields["install"] = _command(release, releases[release])
    if release.ecosystem in WITH_INSTALLERS:
        suffix = _WITH_TEXTS.get(release.ecosystem, "")
        files = (it for it in releases[release] if it.state is State.ALLOWED)
        files = (it for it in files if it.filename.endswith(suffix))
        file = min(files, key=lambda it: it.size, default=None)
        fields |= {"file": str(Target.of(file))} if file else {"unread": _NOT_ADMITTED}
    return fields


async def _releases(leaves: list[Leaf]) -> dict[Target, list[Entry]]:
    """With their files. First comes what an installer takes for a bare name."""
    releases, chosen, pace = dict[Target, list[Entry]](), set[str | None](), TimeSlicer()
    for it in leaves:
        if type(it) is Entry and not it.dropped and not (is_linked(it) and it.filename == BLOB):
            releases.setdefault(Target.of(it).release, []).append(it)
        elif type(it) is Project:
            chosen.add(it.tags.get("latest"))
        elif type(it) is Release and it.links:
            chosen.add(it.links.points_to)
        if pace.due():
            await pace.rest()

    def rank(it: Target) -> object:
        pushed = releases[it][0].published if is_linked(it) else 0
        return it.version in chosen, not _is_prerelease(it), pushed, target_order(it)

    return {it: releases[it] for it in reversed(await in_order([*releases], rank))}


def _is_prerelease(release: Target) -> bool:
    kind, version = release.ecosystem, release.version or ""
    if kind == "pypi":
        return bool((order := ecosystem(kind).version_order(version)) and order.is_prerelease)
    if kind == "maven":
        return bool(ecosystem(kind).series(version))
    return kind in WITH_INSTALLERS and bool(re.match("v?[0-9.]+-", version))


def _command(release: Target, files: list[Entry]) -> str:
    """Names and versions are their publishers' text, so they are quoted for a shell."""
    (program, form), name = _COMMANDS[release.ecosystem], release.project
    if release.ecosystem == "maven":
        name = name.replace("/", ":")
        form += "" if any(it.filename.endswith(".jar") for it in files) else ":pom"
    return f"{program} {quote(form.format(name=name, version=release.version, release=release))}"
