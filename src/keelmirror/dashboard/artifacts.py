"""Searching for images and plain files, whose references follow no package's rules."""

import re
from collections.abc import AsyncIterator
from contextlib import suppress

from msgspec.structs import replace

from keelmirror.catalog.view import View
from keelmirror.ecosystems.generic import GENERIC
from keelmirror.ecosystems.linked import version_of
from keelmirror.ecosystems.oci import OCI, with_port
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry, Leaf, Release, own_key

_REFERENCE = re.compile(r"(?:[a-z-]+://)?([^@\s]+?)(?::([\w.-]+))?(?:@([\w.:-]+))?")
# What a Dockerfile or a YAML file has on the same line.
_AROUND = re.compile(r"^(?:from\s+(?:--\S+\s+)*|(?:-\s*)?image:\s+)|\sas\s+\S+$", re.I)
_HOST = re.compile(r"(localhost|[^/.:]*[.:][^/]*)/")
_SHORT_DIGEST = re.compile(r"(?:sha256:)?([0-9a-f]{12,63})")


def image_references(text: str) -> list[tuple[str, str]]:
    """The repositories that `[HOST/]NAME[:TAG][@DIGEST]` may mean, each with its version."""
    if not (reference := _REFERENCE.fullmatch(_AROUND.sub("", text))):
        return []
    name, tag, digest = reference.groups("")
    if host := _HOST.match(name):  # which may be a gateway's
        names = [name, with_port(name[host.end() :])]
    else:
        names = [name, f"docker.io/{name}", f"docker.io/library/{name}"]
    return [(it, digest or tag) for it in names if it]


async def images_by_short_digest(view: View, text: str) -> list[Target]:
    """Also the layers and configurations that have no entry, as those of a revoked image."""
    if not (short := _SHORT_DIGEST.fullmatch(text.lower())):
        return []
    found: dict[Target, None] = {}
    async for project, leaf in _leaves(view, OCI.name):
        digests = leaf.links.contents if type(leaf) is Release and leaf.links else ()
        for digest in (leaf.digest,) if type(leaf) is Entry else digests:
            if digest.hex().startswith(short[1]):
                found[replace(project, version=version_of(digest))] = None
    return list(found)


def plain_file_at(view: View, address: str) -> list[Target]:
    """The file that an agent or a gateway serves there, if the catalog has its project."""
    path = re.split("[?#]", address)[0]
    for start in re.finditer(f"(?={GENERIC.served_at})", path):
        with suppress(KeelError, ValueError):
            name, version, filename = path[start.end() + len(GENERIC.served_at) :].rsplit("/", 2)
            GENERIC.check_version(version)
            GENERIC.check_filename(filename)
            file = Target(GENERIC.name, GENERIC.normalize(name), version, filename)
            if any(map(file.whole.includes, view.at(own_key(file.whole.prefix)))):
                return [file]
    return []


async def plain_files(view: View, filename: str) -> list[Target]:
    return [
        Target.of(it)
        async for _, it in _leaves(view, GENERIC.name)
        if type(it) is Entry and not it.dropped and it.filename.lower() == filename
    ]


async def _leaves(view: View, kind: str) -> AsyncIterator[tuple[Target, Leaf]]:
    pace = TimeSlicer()
    for name in view.projects(f"{kind}/"):
        project = Target(kind, name.partition("/")[2])
        for _, leaf in view.leaves(project.prefix):
            if project.includes(leaf):
                yield project, leaf
            if pace.due():
                await pace.rest()
