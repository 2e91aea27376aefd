"""What to ask about an image that a machine has stored."""

from collections.abc import Iterable
from contextlib import suppress

from keelmirror.ecosystems.linked import MANIFEST, file_by_digest
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError


def image_targets(digests: Iterable[bytes], repositories: Iterable[str] = ()) -> list[Target]:
    """The image is stopped if one of these is revoked or held. That one is unlisted says nothing.

    Its manifest's digest finds every revocation of an image in the catalog, and its layers' find
    those of any other. A hold by name takes its repository too.
    """
    digests, projects = list(dict.fromkeys(digests)), []
    for name in dict.fromkeys(repositories):
        with suppress(KeelError):
            projects.append(Target(OCI.name, OCI.normalize(name)))
    named = [file_by_digest(project, it, MANIFEST) for project in projects for it in digests]
    return [*named, *(Target(digest=it) for it in digests)]
