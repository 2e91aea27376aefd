"""Webhooks in the catalog. Mirrors and clients can read it, so each is sealed for the replicas."""

import base64
import os
from collections.abc import Iterable
from contextlib import suppress
from urllib.parse import urlsplit

import msgspec
from nacl.exceptions import CryptoError

from keelmirror.errors import UsageError
from keelmirror.trust.signing import SigningKey, seal_for
from keelmirror.wire.calls import is_loopback

WEBHOOKS_SETTING = "webhooks"  # among the cluster's: SealedWebhooks, as JSON
DELIVERED_SETTINGS = "delivered"  # by a webhook's name: the version up to which it has been told
TRIAL = "authority", "trial"  # a setting: the first version of a restore, which may be a trial
SECRET_PREFIX = "whsec_"
MAX_URL = 2000

SealedWebhooks = dict[str, dict[str, bytes]]  # by name, and then by a replica's public key in hex


class Webhook(msgspec.Struct, frozen=True):
    url: str  # a secret too: for many receivers, knowing it is all that it takes to post
    secret: str
    since: int  # the version of the catalog after which it was added

    @property
    def host(self) -> str:
        return urlsplit(self.url).hostname or ""

    @property
    def key(self) -> bytes:
        return base64.b64decode(self.secret.removeprefix(SECRET_PREFIX))


def new_secret() -> str:
    return SECRET_PREFIX + base64.b64encode(os.urandom(32)).decode()


def checked_url(text: str) -> str:
    """Its errors do not repeat it."""
    url = text.strip().removeprefix("\ufeff")
    with suppress(ValueError):
        parts = urlsplit(url)
        plain = url.isascii() and url.isprintable() and " " not in url and len(url) <= MAX_URL
        if plain and parts.hostname and parts.port != 0 and parts.scheme in ("http", "https"):
            if parts.scheme == "http" and not is_loopback(parts.hostname):
                raise UsageError("a receiver that is not on loopback must be reached over https")
            return url
    raise UsageError(f"a webhook needs one https URL, of at most {MAX_URL:,} ASCII characters")


def seal(webhooks: dict[str, Webhook], replica_keys: Iterable[str]) -> bytes:
    keys = {key: bytes.fromhex(key) for key in replica_keys}
    sealed: SealedWebhooks = {
        name: {key: seal_for(public, msgspec.json.encode(hook)) for key, public in keys.items()}
        for name, hook in webhooks.items()
    }
    return msgspec.json.encode(sealed)


def unseal(setting: bytes, keys: Iterable[SigningKey]) -> dict[str, Webhook | None]:
    """None for one that none of these keys opens."""
    sealed = msgspec.json.decode(setting, type=SealedWebhooks)
    opened: dict[str, Webhook | None] = dict.fromkeys(sealed)
    for key in keys:
        for name, boxes in sealed.items():
            with suppress(KeyError, CryptoError, msgspec.DecodeError):
                opened[name] = msgspec.json.decode(key.open(boxes[key.public.hex()]), type=Webhook)
    return opened
