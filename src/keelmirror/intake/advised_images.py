"""What an advisory says of images. It may name tags, and a hold needs digests."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from urllib.parse import parse_qsl, unquote

from msgspec.structs import replace

from keelmirror.catalog.view import View
from keelmirror.ecosystems.linked import (
    digest_in,
    formerly_tagged,
    is_linked,
    tagged,
    variants_below,
    version_of,
)
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.oci.package_urls import repository_at
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Hold, own_key
from keelmirror.wire.writes import Advise


def has_host(repository: str) -> bool:
    return "/" in repository and bool({".", ":"} & {*repository.partition("/")[0]})


def image_in(purl: str) -> Target:
    """Of `pkg:oci/...` or `pkg:docker/...`. Raises KeelError."""
    start, _, query = purl.partition("#")[0].partition("?")
    kind, _, rest = start[4:].strip("/").partition("/")
    name, _, version = map(unquote, rest.partition("@"))
    qualifiers = {key.lower(): value for key, value in parse_qsl(query)}
    place = qualifiers.get("repository_url", "")
    if kind.lower() == "docker" and not (place or has_host(name)):
        place = "docker.io"
    project = repository_at(place, name.lower())
    return Target(OCI.name, project, version or qualifiers.get("tag") or None)


def under_other_names(view: View, op: Advise) -> Iterator[Advise]:
    """A digest names the same image in each repository that has it."""
    found = defaultdict[str, set[str]](set)
    for digest in filter(None, map(digest_in, op.versions)):
        for _, entry in view.entries_of(digest):
            if is_linked(entry) and entry.project != op.project:
                found[entry.project].add(version_of(digest))
    for project, versions in found.items():
        yield replace(op, project=project, versions=tuple(sorted(versions)), ranges=())


class AdvisedImages:
    def __init__(self) -> None:
        self.ids = defaultdict[Target, set[str]](set)  # of the advisories on each repository
        self._met: dict[Target, str] = {}  # by tag: the image that upstream has just given for it

    def note(self, advisory: str, repositories: Iterable[Target]) -> None:
        for repository in repositories:
            self.ids[repository].add(advisory)

    def meet(self, tag: Target, version: str) -> None:
        self._met[tag] = version

    def by_digests(self, view: View, op: Advise, old: Sequence[Hold]) -> Advise:
        """With the platforms of its indexes. An image stays held when its tag moves on, and a
        tag's image before the present one is held too: a takedown often precedes its advisory.
        """
        repository = Target(op.ecosystem, op.project)
        tags = [replace(repository, version=it) for it in op.versions if not digest_in(it)]
        leaves = {it: view.at(own_key(it.prefix)) for it in tags}
        images = (read(it, leaves[it]) for it in tags for read in (tagged, formerly_tagged))
        named = {*op.versions, *(it.version for it in images if it), *map(self._met.get, tags)}
        named.update(version for hold in old for version in hold.versions if tags)
        tops = [replace(repository, version=it) for it in named if digest_in(it)]
        below = (version_of(each) for it in tops for each in variants_below(view, it).digests)
        return replace(op, versions=tuple(sorted({*(it.version or "" for it in tops), *below})))
