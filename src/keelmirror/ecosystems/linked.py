"""The names of files in formats whose versions are digests: see `Ecosystem.by_digest`."""

import re
from collections.abc import Iterable, Sequence
from enum import StrEnum
from hashlib import sha256
from typing import NamedTuple, Protocol

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import Refusal
from keelmirror.verify.leaves import (
    Entry,
    HeldBytes,
    Hold,
    HoldStatus,
    Leaf,
    Links,
    Project,
    Release,
    State,
    own_key,
)

MANIFEST, BLOB = "manifest", "blob"
_DIGEST = re.compile("sha256:([0-9a-f]{64})")
SIGNATURE_TAG = re.compile(r"sha256-([0-9a-f]{64})(\.\w+)?")  # with the image that it is about


class Kind(StrEnum):
    """What makes another manifest a copy of one. Its entry has that as its `origin`."""

    IMAGE = "image"  # the same configuration
    ARTIFACT = "artifact"  # all the same blobs
    SINGLE = "single"  # nothing: unrelated signatures or licences have the same blobs


def version_of(digest: bytes) -> str:
    return f"sha256:{digest.hex()}"


def digest_in(version: str | None) -> bytes | None:
    found = _DIGEST.fullmatch(version or "")
    return bytes.fromhex(found[1]) if found else None


def file_by_digest(project: Target, digest: bytes, filename: str) -> Target:
    return Target(project.ecosystem, project.project, version_of(digest), filename)


def is_linked(file: Entry | Target) -> bool:
    return bool((kind := ECOSYSTEMS.get(file.ecosystem)) and kind.by_digest)


def is_tag(target: Target) -> bool:
    """Whether it stands for whichever version it points to."""
    return bool(is_linked(target) and target.version and not digest_in(target.version))


def links_in(release: Target, leaves: Iterable[Leaf]) -> Links:
    own = (it.links for it in leaves if type(it) is Release and release.release.includes(it))
    return next(own, None) or Links()


def tagged(tag: Target, leaves: Iterable[Leaf]) -> Target | None:
    """The release that a tag points to."""
    version = links_in(tag, leaves).points_to
    return Target(tag.ecosystem, tag.project, version) if version else None


def formerly_tagged(tag: Target, leaves: Iterable[Leaf]) -> Target | None:
    """The release that a tag pointed to before. The tag's leaf has that as its `reason`."""
    own = (it.reason for it in leaves if type(it) is Release and tag.release.includes(it))
    version = next(own, "")
    return Target(tag.ecosystem, tag.project, version) if digest_in(version) else None


def awaits_second_person(release: Target, leaves: Sequence[Leaf]) -> bool:
    is_proposed = any(it.proposer for it in release.holds(leaves))
    return is_proposed and release.ruling(leaves).state is not State.REVOKED


def is_stopped_unread(manifest: Target, leaves: Sequence[Leaf]) -> bool:
    """By its own name or bytes. It may be an index, whose platforms are to be stopped with it."""
    is_listed = any(type(it) is Entry and manifest.names(it) for it in leaves)
    own = [it for it in leaves if type(it) is not Project]
    is_advised = any(it.versions for it in manifest.holds(leaves))  # and not its whole repository
    return not is_listed and (is_advised or manifest.ruling(own).stopped)


def manifests_with_config(leaves: Iterable[Leaf]) -> list[Target]:
    """Or top layer, if they have ever been stopped. Its leaf has an ended hold for each."""
    holds = (hold for it in leaves if type(it) is HeldBytes for hold in it.holds)
    ended = (it.via for it in holds if it.status is HoldStatus.ENDED and it.via.startswith("pkg:"))
    return list(filter(is_linked, map(parse_target, ended)))


def in_any_compression(unpacked: bytes) -> bytes:
    """The digest that is revoked for a layer. No file has it, so no team's token can revoke it."""
    return unpacked[::-1]


class LayerStop(NamedTuple):
    """Of a layer in any compression."""

    refusal: Refusal  # its package is the unpacked digest
    names: tuple[str, ...]  # the repositories in which it counts, as `layers_noted` has them


def layers_noted(leaves: Iterable[Leaf]) -> list[tuple[bytes, tuple[str, ...]]]:
    """The layers that may be stopped, by the leaves of `in_any_compression`. Each has the names
    in which that counts, as `tokens.is_among` takes them.
    """
    holds = (hold for it in leaves if type(it) is HeldBytes for hold in it.holds)
    return [(digest, it.versions or ("*",)) for it in holds if (digest := digest_in(it.via))]


def copies_digest(kind: str, parts: Sequence[bytes]) -> bytes | None:
    """Where the stop of a manifest is stored for its copies. No file has that digest."""
    if len(parts) < 2 or kind not in (Kind.IMAGE, Kind.ARTIFACT):
        return None
    files = sorted(parts[1:]) if kind == Kind.ARTIFACT else []
    digest = sha256(b"".join([parts[0], *files])).digest()
    return digest[1:] + digest[:1]


def copies_digests(parts: Sequence[bytes]) -> list[bytes]:
    """Where a manifest of any kind looks for the stops of those that it is a copy of."""
    return [digest for kind in Kind if (digest := copies_digest(kind, parts))]


def holds_for_copy(stop: HeldBytes, copy: Target) -> list[Hold]:
    """Each has the held manifest as `via`: its digest, or else its name."""
    beside = str(copy.whole) + "@"
    reaching = (it for it in stop.holds if digest_in(it.via) or it.via.startswith(beside))
    return [it for it in reaching if it.via not in (copy.version, str(copy.release))]


class Leaves(Protocol):
    """A version of the catalog, saved or planned."""

    def at(self, key: bytes) -> list[Leaf]: ...

    def entries_of(self, digest: bytes) -> Sequence[tuple[bytes, Entry]]: ...


class Variants(NamedTuple):
    digests: list[bytes]  # each index comes before what it has
    unread: list[bytes]  # those that the catalog lacks, and that may be indexes in turn


def variants_below(catalog: Leaves, target: Target) -> Variants:
    """The manifests within an index at any depth, as any repository knows them, in any state."""
    own = digest_in(target.version) if is_linked(target) else target.digest
    waiting, found, unread = [own] if own else [], dict[bytes, None](), []
    for digest in waiting:
        files = (Target.of(it) for _, it in catalog.entries_of(digest) if is_linked(it))
        if not (file := next((it for it in files if it.filename == MANIFEST), None)):
            unread += [digest] * (digest != own)
            continue
        variants = links_in(file, catalog.at(own_key(file.release.prefix))).variants
        waiting += (new := [it for it in variants if it not in found])
        found |= dict.fromkeys(new)
    return Variants(list(found), unread)
