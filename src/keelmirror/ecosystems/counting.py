"""How each ecosystem's users count versions, and which one a plain install takes."""

import re
from collections.abc import Callable, Collection, Mapping
from typing import Any

from keelmirror.ecosystems import ecosystem, semver
from keelmirror.ecosystems.golang.modfiles import retractions
from keelmirror.ecosystems.golang.paths import pseudo_time
from keelmirror.ecosystems.golang.versions import precedence
from keelmirror.ecosystems.maven.paths import tail_of
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry, FileRole


class Counting:
    """As it is, for formats whose versions are only names, and are always asked for by name."""

    yanks = False  # a version with a notice is only installed where it is pinned

    def __init__(self, name: str) -> None:
        self._kind = ecosystem(name)

    def counted_as(self, version: str) -> str:
        """The same for all the builds of one version."""
        return self._kind.release_id(version)

    def is_snapshot(self, version: str) -> bool:
        """Whether it is a build of some commit, which never takes the place of a release."""
        return False

    def variant(self, file: Entry) -> object:
        """A later build of its version only stands in for a file if it has the same variant."""
        return None

    def part(self, file: Entry) -> str:
        """Which of the parts that make a version whole it is, if any."""
        return "code" if file.role is FileRole.CODE else ""

    def retracted(self, files: Collection[Entry], read: Callable[[Entry], bytes]) -> set[str]:
        """The versions that a later one takes back. `read` gives nothing for an absent file."""
        return set()

    def defaults(self, versions: Collection[str], tags: Mapping[str, str]) -> set[str]:
        """Those that an install takes which names no version."""
        return set()

    def _highest(self, versions: Collection[str], stable: Collection[str] = ()) -> set[str]:
        ranked = [(order, it) for it in stable if (order := self._order(it)) is not None]
        ranked = ranked or [(self._order(it), it) for it in versions if self._kind.is_exact(it)]
        return {max(ranked)[1]} if ranked else set()

    def _order(self, version: str) -> object:
        return self._kind.version_order(version)


class _Python(Counting):
    yanks = True

    def counted_as(self, version: str) -> str:
        return super().counted_as(version.partition("+")[0])

    def variant(self, file: Entry) -> object:
        """Such as `cpu` or `cu118`, and not a build's number, date or commit."""
        words = re.split("[-_.]", file.version.partition("+")[2].lower())
        return tuple(it for it in words if not re.fullmatch(r"\d+|g?[0-9a-f]{7,}", it))

    def defaults(self, versions: Collection[str], tags: Mapping[str, str]) -> set[str]:
        orders = {it: self._kind.version_order(it) for it in versions}
        return self._highest(
            versions, [it for it, v in orders.items() if v and not v.is_prerelease]
        )


class _Npm(Counting):
    def defaults(self, versions: Collection[str], tags: Mapping[str, str]) -> set[str]:
        latest = self._kind.implied_tags(tags, versions).get("latest")
        return {latest} if latest else set()


class _Cargo(Counting):
    yanks = True

    def defaults(self, versions: Collection[str], tags: Mapping[str, str]) -> set[str]:
        return self._highest(versions, [*filter(semver.is_stable, versions)])


class _Go(Counting):
    def counted_as(self, version: str) -> str:
        return "" if self.is_snapshot(version) else super().counted_as(version)

    def is_snapshot(self, version: str) -> bool:
        return bool(pseudo_time(version))

    def retracted(self, files: Collection[Entry], read: Callable[[Entry], bytes]) -> set[str]:
        order: Any = self._kind.version_order
        exact = [it for it in files if self._kind.is_exact(it.version)]
        mods = (it for it in exact if it.filename.endswith(".mod") and "+" not in it.version)
        highest = max(mods, key=lambda it: precedence(it.version), default=None)
        spans = retractions(read(highest).decode(errors="replace")) if highest else []
        spans = [it for it in spans if all(map(self._kind.is_exact, it))]
        versions = {it.version for it in exact}
        return {it for it in versions for a, b in spans if order(a) <= order(it) <= order(b)}

    def defaults(self, versions: Collection[str], tags: Mapping[str, str]) -> set[str]:
        """The go command passes over +incompatible ones if the highest other has a go.mod."""
        exact = [*filter(self._kind.is_exact, versions)]
        compatible = [it for it in exact if not it.endswith("+incompatible")]
        return {max(among, key=precedence) for among in (exact, compatible) if among}


class _Maven(Counting):
    _EARLY = re.compile(r"(?i)(?<![a-z])(alpha|beta|milestone|rc|cr|preview|ea|[abm]\d)(?![a-z])")

    def counted_as(self, version: str) -> str:
        return self._kind.series(version) or version

    def is_snapshot(self, version: str) -> bool:
        return self.counted_as(version).endswith("SNAPSHOT")

    def variant(self, file: Entry) -> object:
        """Each platform's classifier may be deployed in a build of its own."""
        return tail_of(Target.of(file))

    def part(self, file: Entry) -> str:
        classifier, extension = tail_of(Target.of(file))
        if classifier in ("sources", "javadoc"):
            return ""
        return "pom" if extension == "pom" else super().part(file)

    def defaults(self, versions: Collection[str], tags: Mapping[str, str]) -> set[str]:
        """The metadata's `release` may be a milestone, which people and their bots pass over."""
        releases = [it for it in versions if not self.is_snapshot(it)]
        final = [it for it in releases if not self._EARLY.search(it)]
        return self._highest(versions, releases) | self._highest(final)


_KINDS = {"pypi": _Python, "npm": _Npm, "cargo": _Cargo, "golang": _Go, "maven": _Maven}


def counting(name: str) -> Counting:
    return _KINDS.get(name, Counting)(name)
