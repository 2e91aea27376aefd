"""Counting each project's versions and bytes, for `keel list`."""

import sys
from collections.abc import Iterator
from pathlib import Path

from keelmirror.catalog.store import Catalog
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.versions import ProjectVersions
from keelmirror.node.long_answers import write_parts
from keelmirror.node.restrictions import limited
from keelmirror.trust.restrictions import ReadAccess
from keelmirror.wire.deleting import Below, ProjectUsage
from keelmirror.wire.messages import decode


def projects_below(view: View, prefix: str) -> Iterator[Target]:
    names = (name.partition("/") for name in view.projects(prefix))
    return (Target(kind, project) for kind, _, project in names)


def read_versions(view: View, into: ProjectVersions) -> Iterator[None]:
    """As a generator, so that a large project shows progress."""
    for _, leaf in view.leaves(into.project.prefix):
        into.add(leaf)
        yield None


def usage(view: View, prefix: str) -> Iterator[ProjectUsage | None]:
    for project in projects_below(view, prefix):
        yield from read_versions(view, found := ProjectVersions(project))
        sizes = {it.digest: it.size for it in found.files() if it.is_stored}
        kept = {it.digest: it.size for it in found.files() if it.is_kept and it.digest not in sizes}
        if sizes or kept:
            versions = len(found.outermost())
            yield ProjectUsage(str(project), versions, sum(sizes.values()), sum(kept.values()))


if __name__ == "__main__":
    below, access = decode(sys.stdin.buffer.read(), tuple[Below, ReadAccess])
    write_parts(usage(limited(Catalog(Path(sys.argv[1])).view(), access), below.prefix))
