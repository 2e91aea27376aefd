"""Hiding people's names in the leaves that any reading token can have proved.

The secret is the salt of an audit event. Every node has those whole, and proofs only their hashes.
"""

import hmac
from base64 import b64decode, b64encode
from collections.abc import Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from keelmirror.catalog.view import View
from keelmirror.errors import Damaged
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import AuditEvent

SECRET_SETTINGS = "secrets"  # each is named by the key of such an event, and has no value
SEALED = "sealed:"  # starts no name of a token
PADDED_TO = 128  # bytes, since the length of an address can give it away


def secrets_of(view: View) -> list[bytes]:
    """There are several only after `keel repair` has joined histories that each made one."""
    events = (it for name in view.settings(SECRET_SETTINGS) for it in view.at(bytes.fromhex(name)))
    return [event.salt for event in events if isinstance(event, AuditEvent)]


def pseudonyms(secrets: Sequence[bytes], digest: str) -> list[str]:
    """All that may stand for the hash of a name or an account. New leaves get the first."""
    keyed = (hmac.new(_key(it, b"pseudonym"), digest.encode(), "sha256") for it in secrets)
    return [*(it.hexdigest()[:32] for it in keyed), digest]


def sealed(secrets: Sequence[bytes], grant: Grant) -> Grant:
    """With its name and its account hidden, if there is a secret."""
    if not secrets or grant.name.startswith(SEALED):
        return grant
    text = msgspec.json.encode((grant.name, grant.account))
    box = SecretBox(_key(secrets[0], b"seal")).encrypt(text + b" " * (-len(text) % PADDED_TO))
    return replace(grant, name=SEALED + b64encode(box).decode(), account="")


def opened(secrets: Sequence[bytes], grant: Grant) -> Grant:
    if not grant.name.startswith(SEALED):
        return grant
    for secret in secrets:
        with suppress(CryptoError):
            text = SecretBox(_key(secret, b"seal")).decrypt(b64decode(grant.name[len(SEALED) :]))
            name, account = msgspec.json.decode(text, type=tuple[str, str])
            return replace(grant, name=name, account=account)
    raise Damaged("the catalog lacks the secret that a name is sealed with")


def _key(secret: bytes, purpose: bytes) -> bytes:
    return hmac.digest(secret, purpose, "sha256")
