"""The keys that a TUF root trusts, and moving from one root to the next."""

from collections.abc import Iterable
from datetime import datetime
from typing import Annotated, Any, Final, Literal

import msgspec
from nacl.bindings import crypto_sign_open
from nacl.exceptions import CryptoError

from keelmirror.errors import BadAnswer

MAX_ROOT_BYTES = 64 << 10
TUF_SETTINGS = "tuf"  # the catalog's group for N.root.json and N.targets.json, from N = 2 on
SIGNERS_FIELD = "x-keel-signers"  # of a root: the time signers' keys, in one list for each region
FORMAT_FIELD = "x-keel-format"  # of a first root, since 0.6.0: its catalog's first format


def canonical(document: dict[str, Any]) -> bytes:
    # Equal to TUF's canonical JSON, since keel's documents hold only integers and plain ASCII.
    return msgspec.json.encode(document, order="sorted")


def is_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    """By Ed25519."""
    if len(key) != 32 or len(signature) != 64:
        return False
    try:
        crypto_sign_open(signature + message, key)
    except CryptoError:
        return False
    return True


class _Role(msgspec.Struct):
    keyids: list[str]
    threshold: Annotated[int, msgspec.Meta(ge=1)]


class _Key(msgspec.Struct):
    keyval: dict[str, str]


class _Signed(msgspec.Struct):
    type: Literal["root"] = msgspec.field(name="_type")
    version: int
    expires: datetime
    keys: dict[str, _Key]
    roles: dict[str, _Role]
    cluster: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")] = msgspec.field(
        name="x-keel"
    )
    signers: list[list[str]] = msgspec.field(name=SIGNERS_FIELD, default=[])
    first_format: int = msgspec.field(name=FORMAT_FIELD, default=0)

    def publics(self, role: str) -> dict[bytes, str]:
        return {bytes.fromhex(self.keys[id].keyval["public"]): id for id in self.roles[role].keyids}


class _File(msgspec.Struct):
    signed: dict[str, Any]
    signatures: list[dict[str, str]]


class Root:
    """A root that its own keys have signed. It is trusted if configured, or if `next` gave it."""

    def __init__(self, raw: bytes) -> None:
        if len(raw) > MAX_ROOT_BYTES:
            raise BadAnswer("a TUF root is too large")
        try:
            file = msgspec.json.decode(raw, type=_File)
            signed, self._message = msgspec.convert(file.signed, _Signed), canonical(file.signed)
            self._signatures = {it["keyid"]: bytes.fromhex(it["sig"]) for it in file.signatures}
            self._offline = signed.publics("root"), signed.roles["root"].threshold
            self.key_ids: Final = signed.publics("timestamp")  # the replicas' keys, and their ids
            self.signers: Final = [frozenset(map(bytes.fromhex, it)) for it in signed.signers]
        except (ValueError, KeyError, RecursionError, msgspec.DecodeError) as error:
            raise BadAnswer(f"a TUF root is malformed: {error}") from None
        self.raw: Final = raw
        self.ancestors: tuple[bytes, ...] = ()  # from the configured one, oldest first
        self.cluster: Final = signed.cluster  # the same in all roots of one cluster
        self.version: Final = signed.version
        self.first_format: Final = signed.first_format
        self.expires_ms: Final = int(signed.expires.timestamp() * 1000)
        self.threshold: Final = signed.roles["timestamp"].threshold
        if not len(self.key_ids) / 2 < self.threshold <= len(self.key_ids):
            raise BadAnswer("a TUF root's threshold is not a majority of the replicas' keys")
        self._require_signatures_of(self)

    def has_signed(self, other: "Root") -> bool:
        """Whether this root's offline keys have signed another root of its cluster."""
        keys, threshold = self._offline
        signatures = ((key, other._signatures.get(id, b"")) for key, id in keys.items())
        signed = sum(is_signed(key, other._message, it) for key, it in signatures)
        return signed >= threshold and other.cluster == self.cluster

    def _require_signatures_of(self, signer: "Root") -> None:
        if not signer.has_signed(self):
            raise BadAnswer(
                f"TUF root {self.version} does not verify:"
                f" it lacks the signatures of root {signer.version}'s offline keys"
            )

    def signed(self, key: bytes, message: bytes, signature: bytes) -> bool:
        """Whether a replica's key made this signature."""
        return key in self.key_ids and is_signed(key, message, signature)

    def is_majority(self, keys: Iterable[bytes]) -> bool:
        return len(self.key_ids.keys() & set(keys)) >= self.threshold

    def accepts_time_of(self, other: "Root") -> bool:
        """Whether any keys that can tell the time under another root can under this one too."""
        ours = [frozenset(self.key_ids), *self.signers]
        theirs = [frozenset(other.key_ids), *other.signers]
        within = all(any(group <= own for own in ours) for group in theirs)
        return within and other.threshold >= self.threshold

    def next(self, raw: bytes) -> "Root":
        """The root after this one, if the offline keys of both have signed it."""
        root = Root(raw)
        if root.version != self.version + 1:
            raise BadAnswer(f"a TUF file is not the root after version {self.version}")
        root._require_signatures_of(self)
        root.ancestors = (*self.ancestors, self.raw)
        return root

    def follow(self, later: Iterable[tuple[int, bytes]]) -> "Root":
        """The newest root that a list of numbered roots leads to."""
        root = self
        for version, raw in later:
            if version > root.version:
                root = root.next(raw)
        return root
