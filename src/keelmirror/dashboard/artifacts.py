"""Searching for images and plain files, whose references follow no package's rules."""

import re
from collections.abc import AsyncIterator

from keelmirror.catalog.view import View
from keelmirror.ecosystems.oci import OCI, with_port
from keelmirror.ecosystems.targets import Target
from keelmirror.node.time_slices import TimeSlicer
from keelmirror.verify.leaves import Entry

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
    if not (short := _SHORT_DIGEST.fullmatch(text.lower())):
        return []
    files = _files(view, OCI.name)
    return [Target.of(it).release async for it in files if it.digest.hex().startswith(short[1])]


async def plain_files(view: View, filename: str) -> list[Target]:
    files = _files(view, "generic")
    return [Target.of(it) async for it in files if it.filename.lower() == filename]


async def _files(view: View, kind: str) -> AsyncIterator[Entry]:
    pace = TimeSlicer()
    for name in view.projects(f"{kind}/"):
        project = Target(kind, name.partition("/")[2])
        for _, leaf in view.leaves(project.prefix):
            if type(leaf) is Entry and project.includes(leaf) and not leaf.dropped:
                yield leaf
            if pace.due():
                await pace.rest()
