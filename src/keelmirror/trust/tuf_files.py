"""Writing TUF files: roots and targets with the offline keys, and beats for stock clients."""

import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Any

from securesystemslib.signer import SSlibKey
from tuf.api import metadata

from keelmirror.trust.signing import SigningKey
from keelmirror.verify.beats import Beat
from keelmirror.verify.leaves import FORMAT
from keelmirror.verify.roots import FORMAT_FIELD, SIGNERS_FIELD, Root

ROOT_LIFETIME = timedelta(days=365)


def _tuf_key(public: bytes) -> SSlibKey:
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

    return SSlibKey.from_crypto(Ed25519PublicKey.from_public_bytes(public))


def _signed(document: metadata.Metadata[Any], keys: Sequence[SigningKey]) -> bytes:
    for key in keys:
        key_id = _tuf_key(key.public).keyid
        signature = key.sign(document.signed_bytes).hex()
        document.signatures[key_id] = metadata.Signature(key_id, signature)
    return document.to_bytes()


def make_root(
    previous: Root | None,
    offline: Sequence[SigningKey],
    replicas: Sequence[bytes],
    *,
    signers: Sequence[Sequence[bytes]] = (),
    outgoing: Sequence[SigningKey] = (),
    absent: Sequence[bytes] = (),
    lifetime: timedelta = ROOT_LIFETIME,
) -> tuple[bytes, bytes]:
    """The next root and the targets of the same version, for these replicas' public keys.

    `signers` are the time signers' public keys, region by region.
    A majority of the `offline` keys must sign the next root. `outgoing` are the offline keys of
    the root before, where they differ. `absent` are the public halves of further offline keys,
    which stay listed but do not sign. Targets list no files: the catalog does that.
    """
    expires = (datetime.now(UTC) + lifetime).replace(microsecond=0)
    version = previous.version + 1 if previous else 1
    extra: dict[str, Any] = {"x-keel": previous.cluster if previous else secrets.token_hex(16)}
    if not previous:
        extra[FORMAT_FIELD] = FORMAT
    if signers:
        extra[SIGNERS_FIELD] = [sorted(key.hex() for key in region) for region in signers]
    root = metadata.Root(version, expires=expires, unrecognized_fields=extra)
    for roles, publics in (
        (("root", "targets"), sorted([*(key.public for key in offline), *absent])),
        (("snapshot", "timestamp"), replicas),
    ):
        for role in roles:
            for public in publics:
                root.add_key(_tuf_key(public), role)
            root.roles[role].threshold = len(publics) // 2 + 1
    targets = metadata.Targets(version, expires=expires)
    return (
        _signed(metadata.Metadata(root), [*outgoing, *offline]),
        _signed(metadata.Metadata(targets), offline),
    )


def offline_keys(root: Root) -> list[bytes]:
    """The public keys that may sign the root after this one."""
    signed = metadata.Metadata[metadata.Root].from_bytes(root.raw).signed
    return [bytes.fromhex(signed.keys[id].keyval["public"]) for id in signed.roles["root"].keyids]


def beat_file(role: str, beat: Beat, root: Root) -> bytes:
    """A beat's timestamp.json or snapshot.json."""
    document = beat.says.timestamp() if role == "timestamp" else beat.says.snapshot()
    signatures = {
        root.key_ids[each.key]: getattr(each, role).hex()
        for each in beat.signatures
        if each.key in root.key_ids
    }
    listed = [{"keyid": key_id, "sig": sig} for key_id, sig in signatures.items()]
    return metadata.Metadata.from_dict({"signed": document, "signatures": listed}).to_bytes()
