"""Reading what an image's manifest or an index refers to, and describing files for the catalog."""

import json
from collections.abc import Sequence
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec.structs import replace

from keelmirror.ecosystems.archives import InspectedArchive
from keelmirror.ecosystems.generic import UBIQUITOUS, is_notice
from keelmirror.ecosystems.linked import MANIFEST, Kind, digest_in, version_of
from keelmirror.ecosystems.manifest import Manifest, encode_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Blob, Entry
from keelmirror.wire.writes import MAX_PARTS, MAX_VARIANTS, Contents

MAX_BYTES = 4 << 20
IMAGE = "application/vnd.oci.image.manifest.v1+json"
INDEX = "application/vnd.oci.image.index.v1+json"
IMAGES = IMAGE, "application/vnd.docker.distribution.manifest.v2+json"
INDEXES = INDEX, "application/vnd.docker.distribution.manifest.list.v2+json"
# How the types start that BuildKit's cache has in an index, although they are blobs.
_BLOBS = tuple(
    f"application/vnd.{it}."
    for it in ("oci.image.layer", "docker.image.rootfs", "buildkit.cacheconfig")
)
_IMAGE_CONFIGS = (
    "application/vnd.oci.image.config.v1+json",
    "application/vnd.docker.container.image.v1+json",
)
_SIGNED = "application/vnd.dev.cosign.simplesigning.v1+json"  # the signature is an annotation
_TITLE = "org.opencontainers.image.title"
_LINKING_KEYS = {"config", "layers", "manifests", "digest"}


class BadManifest(KeelError):
    def __init__(self, why: object) -> None:
        super().__init__(f"the manifest is not valid: {why}")


class Descriptor(msgspec.Struct, frozen=True, rename="camel"):
    digest: str
    size: Annotated[int, msgspec.Meta(ge=0)]
    media_type: str = ""
    annotations: Any = None

    @property
    def is_commonplace(self) -> bool:
        """Whether unrelated artifacts may have these bytes."""
        title = self.annotations.get(_TITLE) if type(self.annotations) is dict else None
        is_licence = type(title) is str and is_notice(title.rpartition("/")[2])
        return is_licence or self.media_type == _SIGNED or self.blob.digest in UBIQUITOUS

    @property
    def blob(self) -> Blob:
        if not (digest := digest_in(self.digest)):
            raise BadManifest(f"{self.digest[:200]!r} is no SHA-256 digest")
        return Blob(digest, self.size)


class _Document(msgspec.Struct, frozen=True, rename="camel"):
    schema_version: int
    media_type: str = ""
    artifact_type: str = ""
    config: Descriptor | None = None
    layers: list[Descriptor] | None = None
    manifests: list[Descriptor] | None = None
    subject: Descriptor | None = None
    annotations: dict[str, str] | None = None


class ImageManifest(NamedTuple):
    media_type: str
    parts: Sequence[Blob]  # its config first, and then its layers
    variants: Sequence[Blob]
    subject: bytes | None
    artifact_type: str
    annotations: dict[str, str]
    kind: Kind

    @property
    def contents(self) -> Contents:
        parts, variants = ({it.digest: None for it in each} for each in (self.parts, self.variants))
        return Contents(tuple(parts), tuple(variants), self.subject)

    @property
    def runnable(self) -> tuple[bytes, ...]:
        """The digests of its config and layers, unless it is an index."""
        return self.contents.parts if self.media_type in IMAGES else ()


def read_manifest(data: bytes) -> ImageManifest:
    """Its type follows from its bytes alone, so that one digest means one thing to every client."""
    if len(data) > MAX_BYTES:
        raise BadManifest(f"it is over the limit of {MAX_BYTES >> 20} MiB")
    try:
        document = msgspec.json.decode(data, type=_Document)
        _require_plain_keys(data)
    except (ValueError, RecursionError) as error:
        raise BadManifest(error) from None
    if document.schema_version != 2:
        raise BadManifest("its schemaVersion is not 2")
    config, layers, variants = document.config, document.layers or [], document.manifests or []
    types = IMAGES if config else INDEXES
    if document.media_type not in ("", *types) or (variants if config else layers):
        raise BadManifest("it is neither an image with a config, nor an index with manifests")
    layers = layers or [it for it in variants if it.media_type.startswith(_BLOBS)]
    variants = [it for it in variants if not it.media_type.startswith(_BLOBS)]
    manifest = ImageManifest(
        document.media_type or types[0],
        [it.blob for it in (config, *layers) if it],
        [it.blob for it in variants],
        document.subject.blob.digest if document.subject else None,
        document.artifact_type or (config.media_type if config else ""),
        document.annotations or {},
        _kind(config, layers),
    )
    if len(manifest.parts) > MAX_PARTS or len(variants) > MAX_VARIANTS:
        raise BadManifest(f"it has over {MAX_PARTS:,} blobs or {MAX_VARIANTS} manifests")
    return manifest


def _kind(config: Descriptor | None, layers: list[Descriptor]) -> Kind:
    if not (config and layers):
        return Kind.SINGLE
    is_of_image = config.media_type in _IMAGE_CONFIGS and not config.is_commonplace
    if is_of_image and all(it.media_type.startswith(_BLOBS) for it in layers):
        return Kind.IMAGE
    return Kind.SINGLE if all(it.is_commonplace for it in layers) else Kind.ARTIFACT


class _Layers(msgspec.Struct):
    diff_ids: list[str] | None = None


class ImageConfig(msgspec.Struct):
    os: str | None = None
    rootfs: _Layers | None = None

    @property
    def layers(self) -> list[bytes]:
        """The digests of their unpacked bytes, which a runtime checks."""
        stated = (self.rootfs and self.rootfs.diff_ids) or ()
        return [digest for it in stated if (digest := digest_in(it))]


def read_config(data: bytes) -> ImageConfig | None:
    """None if it is in another format, as an artifact's may be."""
    try:
        return msgspec.json.decode(data, type=ImageConfig)
    except (ValueError, RecursionError):
        return None


def _require_plain_keys(data: bytes) -> None:
    """Go reads `Layers` as `layers`, and merges repeated keys. A layer could hide behind either."""
    fields = json.loads(data, object_pairs_hook=tuple)
    values = (it for key, it in fields if key in ("config", "layers", "manifests") and it)
    descriptors = (each for it in values for each in (it if type(it) is list else [it]))
    for pairs in (fields, *descriptors):
        keys = [key for key, _ in pairs if key.casefold() in _LINKING_KEYS]
        if len(keys) > len(_LINKING_KEYS.intersection(keys)):
            raise ValueError("a key is repeated, or is not in lower case")


def describe(
    repository: Target, filename: str, blob: Blob, chunks: tuple[bytes, ...] = ()
) -> InspectedArchive:
    """Only a file with `chunks` needs an attachment."""
    attachments = [encode_manifest(Manifest(chunks=chunks))] if chunks else []
    names = repository.ecosystem, repository.project, version_of(blob.digest), filename
    manifest = Blob.of(attachments[0]) if attachments else None
    return InspectedArchive(Entry(*names, blob.digest, blob.size, manifest=manifest), attachments)


def describe_manifest(repository: Target, blob: Blob, found: ImageManifest) -> Entry:
    entry = describe(repository, MANIFEST, blob).entry
    return replace(entry, origin=found.kind.value, inspected=True)
