"""A project's versions as an install would find them, from proved leaves."""

import asyncio
import re
import urllib.parse
from shlex import quote

import msgspec

from keelmirror.agent.indexes.comparison import known_of
from keelmirror.agent.registry.remote import RemoteCaller
from keelmirror.client.bundles import bundled_in
from keelmirror.client.client import Client
from keelmirror.client.freshness.refusals import is_policys, refusal_of
from keelmirror.dashboard.ordering import target_order
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import BLOB, is_linked, is_tag
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.versions import ProjectVersions, Version
from keelmirror.errors import Cause, Refused
from keelmirror.verify.leaves import Entry, Leaf, State
from keelmirror.verify.verdict import allowed_files, is_stopped, warnings_of
from keelmirror.wire.wants import MIN_AGE

ALLOWED, UPSTREAM, TOO_NEW = "allowed", "not admitted yet", "too new"
_TOO_NEW = f"upstream has it, but it is below the {MIN_AGE} or has no time of upload"
_COMMANDS = {
    "npm": ("npm install", "{name}@{version}"),
    "pypi": ("pip install", "{name}=={version}"),
    "cargo": ("cargo add", "{name}@={version}"),
    "golang": ("go get", "{name}@{version}"),
    "maven": ("mvn dependency:get", "-Dartifact={name}:{version}"),
    "oci": ("docker pull", "{host}/{name}{separator}{version}"),
    "generic": ("curl -fO -u me", "{origin}{path}"),
}


class Row(msgspec.Struct):
    version: str
    state: str
    reason: str = ""  # why it is refused, in whole or in part
    warning: str = ""  # from when the policy will refuse it
    notice: str | None = None  # why it is deprecated or yanked
    published: int = 0
    digest: str = ""  # of the image that a tag names


class Versions:
    """The highest first. An image's are its tags."""

    def __init__(self, project: Target, leaves: list[Leaf]) -> None:
        self.project, self._leaves = project, leaves
        self._grouped = ProjectVersions(project)
        for leaf in leaves:
            if not (type(leaf) is Entry and leaf.dropped):
                self._grouped.add(leaf)
        firsts = (it.files[0] if it.files else it.release for it in self._grouped.all.values())
        releases = (Target.of(it).release for it in firsts if it)
        ordered = sorted(releases, key=target_order, reverse=True)
        self.rows = [row for it in ordered if (row := self._row(it))]

    @classmethod
    async def proved(cls, client: Client, project: Target, caller: RemoteCaller) -> "Versions":
        """Raises Refused if an install could not list it either."""
        (leaves,) = await client.lookup([project], unless_young=True)
        if not any(type(it) is Entry for it in leaves) and (
            refusal := refusal_of(project, project.verdict(leaves))
        ):
            raise Refused([refusal])
        found = await asyncio.to_thread(cls, project, leaves)
        await found._note_bundled_stops(client, caller)
        await found._add_too_new(client)
        return found

    def files(self, version: str) -> list[Entry]:
        return self._leaves_of(version).files

    def chosen(self, version: str | None) -> Row | None:
        """Without a version, about the one that an installer takes for the bare name."""
        if version is not None:
            identity = self._grouped.identity
            named = (it for it in self.rows if identity(it.version) == identity(version))
            return next(named, None) or self._row(self._release(version), even_untagged=True)
        latest = {"latest", self._grouped.leaf.tags.get("latest")}

        def rank(it: Row) -> tuple[bool, ...]:
            is_final = not self._is_prerelease(it.version)
            return (
                it.state in (ALLOWED, UPSTREAM),
                it.notice is None,
                it.version in latest,
                is_final,
            )

        return max(self.rows, key=rank, default=None)

    def command(self, version: str, origin: str) -> str:
        """Names and versions are their publishers' text, so they are quoted for a shell."""
        release, name = self._release(version), self.project.project
        program, form = _COMMANDS[release.ecosystem]
        if release.ecosystem == "maven":
            name, files = name.replace("/", ":"), self.files(version)
            form += ":pom" * all(it.filename.endswith(".pom") for it in files)
        fields = {"name": name, "version": version, "separator": ":" if is_tag(release) else "@"}
        fields |= {"origin": origin, "host": origin.partition("://")[2]}
        folder = f"{ecosystem(release.ecosystem).served_at}{name}/{version}/"
        paths = [urllib.parse.quote(folder + it.filename) for it in self.files(version)] or [""]
        words = dict.fromkeys(form.format(path=it, **fields) for it in paths)
        return "\n".join(f"{program} {quote(it)}" for it in words)

    def _release(self, version: str) -> Target:
        return Target(self.project.ecosystem, self.project.project, version)

    def _leaves_of(self, version: str) -> Version:
        return self._grouped.all.get(self._grouped.identity(version)) or Version()

    def _row(self, release: Target, *, even_untagged: bool = False) -> Row | None:
        leaves = self._leaves_of(version := release.version or "")
        files, own = leaves.files, leaves.release
        if is_tag(release):
            image = leaves.links.points_to
            row = self._row(self._release(image), even_untagged=True) if image else None
            return row and msgspec.structs.replace(row, version=version, digest=row.version)
        if is_linked(release) and (not even_untagged or any(it.filename == BLOB for it in files)):
            return None
        verdict = release.verdict([*files, *filter(None, [own]), self._grouped.leaf])
        if not (files or verdict.stopped):
            return None
        published = min(filter(None, (it.published for it in files)), default=0)
        row = Row(version, ALLOWED, notice=own.notice if own else None, published=published)
        row.warning = "; ".join(dict.fromkeys(why for it in files for why in warnings_of(it)))
        if verdict.state is State.SEEN:
            row.state = ALLOWED if allowed_files(files) else UPSTREAM
        elif verdict.state is State.DELETED:
            row.state = "deleted"
        elif refusal := refusal_of(release, verdict):
            graph = ecosystem(release.ecosystem).graph_suffixes
            others = (it for it in files if not (is_stopped(it) or it.filename.endswith(graph)))
            row.state = "partly " * (verdict.stopped and any(others)) + refusal.state
            row.reason = refusal.reason
        return row

    async def _note_bundled_stops(self, client: Client, caller: RemoteCaller) -> None:
        inside = await bundled_in(client, allowed_files(self._leaves))
        packages = list({it for each in inside.values() for it in each})
        found = await client.verdicts(packages) if packages else []
        found = [it for it in found if it.cause is Cause.REVOKED and not is_policys(it)]
        stops = {packages[it.position]: it for it in (*found, *await caller.refusals(packages))}
        rows = {it.version: it for it in self.rows}
        for entry, bundled in inside.items():
            if (stop := next(filter(None, map(stops.get, bundled)), None)) and (
                row := rows.get(entry.version)
            ):
                row.state = "refused"
                why = stop.reason if stop.is_restricted else f"{stop.state}: {stop.reason}"
                row.reason = f"it bundles {stop.package}, which is {why}"

    async def _add_too_new(self, client: Client) -> None:
        if (leaf := self._grouped.leaf).document:
            young = (await known_of(client, leaf, self._leaves)).young
            new = [it for it in young if not self._row(it)]
            self.rows += [Row(it.version or "", TOO_NEW, _TOO_NEW) for it in new]
            self.rows.sort(key=lambda it: target_order(self._release(it.version)), reverse=True)

    def _is_prerelease(self, version: str) -> bool:
        kind = ecosystem(self.project.ecosystem)
        if kind.name == "pypi":
            return bool((order := kind.version_order(version)) and order.is_prerelease)
        if kind.name == "maven":
            return bool(kind.series(version))
        return kind.has_installers and bool(re.match("v?[0-9.]+-", version))
