"""The keys that a TUF root trusts, and moving from one root to the next."""

from collections.abc import Iterable
from datetime import datetime
from typing import Annotated, Final

import msgspec
from nacl.bindings import crypto_sign_open
from nacl.exceptions import CryptoError

from keelmirror.errors import BadAnswer

MAX_ROOT_BYTES = 64 << 10
TUF_SETTINGS = "tuf"  # the catalog's group for N.root.json and N.targets.json, from N = 2 on


class _Role(msgspec.Struct):
    keyids: list[str]
    threshold: int


class _Key(msgspec.Struct):
    keyval: dict[str, str]


class _Signed(msgspec.Struct):
    version: int
    expires: datetime
    keys: dict[str, _Key]
    roles: dict[str, _Role]
    cluster: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")] = msgspec.field(
        name="x-keel"
    )


class _RootFile(msgspec.Struct):
    signed: _Signed


class Root:
    """A trusted TUF root: the configured one, or one that `next` has checked."""

    def __init__(self, raw: bytes) -> None:
        try:
            signed = msgspec.json.decode(raw, type=_RootFile).signed
            role = signed.roles["timestamp"]
            publics = {bytes.fromhex(signed.keys[id].keyval["public"]): id for id in role.keyids}
        except (ValueError, KeyError, msgspec.DecodeError) as error:
            raise BadAnswer(f"a TUF root is malformed: {error}") from None
        if not len(publics) / 2 < role.threshold <= len(publics):
            raise BadAnswer("a TUF root's threshold is not a majority of the replicas' keys")
        self.raw: Final = raw
        self.cluster: Final = signed.cluster  # the same in all roots of one cluster
        self.version: Final = signed.version
        self.expires_ms: Final = int(signed.expires.timestamp() * 1000)
        self.key_ids: Final = publics  # each replica's public key, and its TUF key id
        self.threshold: Final = role.threshold

    def signed(self, key: bytes, message: bytes, signature: bytes) -> bool:
        """Whether a replica's key made this signature."""
        if key not in self.key_ids or len(signature) != 64:
            return False
        try:
            crypto_sign_open(signature + message, key)
        except CryptoError:
            return False
        return True

    def next(self, raw: bytes) -> "Root":
        """The root after this one, if the root keys of both have signed it."""
        from tuf.api import exceptions, metadata  # slow to import, and rarely needed

        if len(raw) > MAX_ROOT_BYTES:
            raise BadAnswer("a TUF root is too large")
        try:
            old = metadata.Metadata[metadata.Root].from_bytes(self.raw).signed
            new = metadata.Metadata[metadata.Root].from_bytes(raw)
            if not isinstance(new.signed, metadata.Root) or new.signed.version != self.version + 1:
                raise BadAnswer(f"a TUF file is not the root after version {self.version}")
            for signer in (old, new.signed):
                signer.verify_delegate("root", new.signed_bytes, new.signatures)
        except exceptions.RepositoryError as error:
            raise BadAnswer(f"a new TUF root does not verify: {error}") from None
        return Root(raw)

    def follow(self, later: Iterable[tuple[int, bytes]]) -> "Root":
        """The newest root that a list of numbered roots leads to."""
        root = self
        for version, raw in later:
            if version > root.version:
                root = root.next(raw)
        return root
