"""A project's leaves, grouped into the versions that people count and delete."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.linked import BLOB, is_linked, version_of
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry, HoldSource, Leaf, Links, Project, Release


def is_removed(file: Entry, release: Release | None) -> bool:
    """Whether upstream no longer has it, whatever a person has decided on that hold."""
    holds = *file.holds, *(release.holds if release else ())
    return any(it.source is HoldSource.REMOVAL for it in holds)


@dataclass(slots=True)
class Version:
    files: list[Entry] = field(default_factory=list)
    release: Release | None = None

    @property
    def stored(self) -> list[Entry]:
        return [it for it in self.files if it.is_stored]

    @property
    def links(self) -> Links:
        return (self.release and self.release.links) or Links()


class ProjectVersions:
    def __init__(self, project: Target) -> None:
        self.project, self.leaf = project, Project(project.ecosystem, project.project)
        self.identity = ecosystem(project.ecosystem).release_id
        self.all: dict[str, Version] = {}  # by identity. An image's layers and tags have one each

    def add(self, leaf: Leaf) -> None:
        if not self.project.includes(leaf):
            return
        if type(leaf) is Project:
            self.leaf = leaf
        elif isinstance(leaf, Entry | Release):
            version = self.all.setdefault(self.identity(leaf.version), Version())
            if isinstance(leaf, Entry):
                version.files.append(leaf)
            else:
                version.release = leaf

    def files(self) -> Iterator[Entry]:
        return (file for it in self.all.values() for file in it.files)

    def within(self, name: str) -> list[str]:
        """The stored manifests that belong to one: an index's platforms, and its signatures."""
        links = self.all[name].links
        names = map(version_of, links.variants + links.referrers)
        return [it for it in names if it in self.all and self.all[it].stored]

    def outermost(self) -> list[str]:
        """Those with stored files, less what is only a part of an image."""
        stored = [name for name, it in self.all.items() if it.stored]
        if not is_linked(self.project):
            return stored
        inner = {it for name in stored for it in self.within(name)}
        whole = (it for it in stored if any(file.filename != BLOB for file in self.all[it].stored))
        return [it for it in whole if it not in inner]
