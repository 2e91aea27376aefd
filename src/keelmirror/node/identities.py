"""Admitting jobs by their identity tokens, with the rules and the keys that the catalog has.

Nothing here calls another node or a provider, or writes anything.
"""

import base64
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import msgspec

from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.errors import Forbidden
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.policy import (
    ALGORITHMS,
    KEYS_SETTING,
    LEEWAY_SECONDS,
    SIGN_IN_SETTING,
    JobRule,
    SignInPolicy,
    read_policy,
    read_provider_keys,
)
from keelmirror.trust.tokens import Grant, token_id
from keelmirror.verify.beats import period

if TYPE_CHECKING:
    from joserfc.jwk import Key

KEPT_TOKENS = 4096
NEW_KEY_PERIODS = 3  # by when the leader has read a provider's new key, and a mirror has it


class KeyMayBeNew(Forbidden):
    """The token was signed just now, with a key that the catalog lacks."""


class _Header(msgspec.Struct):
    alg: str
    kid: str | None = None
    crit: None = None  # no extension is understood


class _Required(msgspec.Struct):
    iss: str
    sub: str
    aud: str | list[str]
    exp: float
    nbf: float = 0
    iat: float = 0


class Identities:
    def __init__(self, signed_catalog: SignedCatalog) -> None:
        self._catalog = signed_catalog
        self._read_at: object = None  # the record of a version
        self._settings: list[bytes | None] = [None, None]
        self._policy = SignInPolicy()
        self._rules: list[tuple[JobRule, list[Key]]] = []  # for reading, each with its own keys
        self._verified: dict[str, Grant] = {}

    def follow(self) -> None:
        """Take up new rules and keys. Call it now and then, so that no job waits for the import."""
        if (view := self._catalog.view()).record is self._read_at:
            return
        settings = [view.setting(CLUSTER_SETTINGS, it) for it in (SIGN_IN_SETTING, KEYS_SETTING)]
        if settings != self._settings:
            self._policy, self._verified = read_policy(settings[0]), {}
            saved, providers = read_provider_keys(settings[1]), self._policy.read_providers
            found = {it: _imported(saved.get(name, [])) for it, name in providers.items()}
            self._rules = [
                (it, _given(it.keys) if it.keys else found[it.issuer])
                for it in self._policy.jobs
                if it.reads
            ]
        self._read_at, self._settings = view.record, settings

    def grant(self, token: str) -> Grant:
        """Raises Forbidden, with the cause."""
        self.follow()
        if not (grant := self._verified.get(token)):
            grant = self._verify(token)
            if len(self._verified) >= KEPT_TOKENS:
                self._verified = dict(list(self._verified.items())[KEPT_TOKENS // 2 :])
            self._verified[token] = grant
        if grant.expires <= self._catalog.now():
            raise Forbidden("the identity token has expired")
        return grant

    def time_asker(self, identity: str) -> Grant | None:
        """A job that doubts a certificate shows the id of its audience, which is no secret."""
        self.follow()
        known = identity in map(token_id, self._policy.read_audiences)
        return Grant("job:", ("read",)) if known else None

    def _verify(self, token: str) -> Grant:
        signed = token.rpartition(".")[0]
        try:
            head, body, signature = (base64.urlsafe_b64decode(it + "==") for it in token.split("."))
            header = msgspec.json.decode(head, type=_Header)
            claims = msgspec.json.decode(body, type=dict[str, Any])
            says = msgspec.convert(claims, _Required)
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            raise Forbidden(f"the identity token is malformed: {error}") from None
        if says.iss not in self._policy.read_issuers:
            raise Forbidden(f"no rule lets the jobs of the issuer {says.iss[:200]!r} read")
        rules = [(rule, own) for rule, own in self._rules if rule.issuer == says.iss]
        keys = {id(it): it for _, own in rules for it in own if header.kid in (None, it.kid)}
        message, now = signed.encode(), self._catalog.now()
        signers = {at for at, it in keys.items() if _has_signed(it, header.alg, message, signature)}
        if not signers:
            is_new = abs(now - says.iat) < NEW_KEY_PERIODS * period(self._catalog.config.max_age)
            kind = KeyMayBeNew if is_new and not keys else Forbidden
            raise kind(f"the identity token is not signed by a known key of {says.iss}")
        if says.nbf > now + LEEWAY_SECONDS:
            raise Forbidden("the identity token is not valid yet")
        vouched = [rule for rule, own in rules if not signers.isdisjoint(map(id, own))]
        return self._policy.read_grant(vouched, claims, says.exp)


def _imported(keys: list[dict[str, Any]]) -> "list[Key]":
    from joserfc import jwk, jws  # noqa: F401 - slow to import, and `_has_signed` will need both

    return [jwk.import_key(it) for it in keys]


def _given(key_set: str) -> "list[Key]":
    from joserfc import jwk, jws  # noqa: F401 - as in `_imported`
    from joserfc.errors import JoseError

    with suppress(JoseError, ValueError, KeyError, TypeError, msgspec.DecodeError):
        return list(jwk.KeySet.import_key_set(msgspec.json.decode(key_set)))
    return []  # `keel admin sign-in` saves no such rule, and it must not void the others


def _has_signed(key: "Key", name: str, message: bytes, signature: bytes) -> bool:
    from joserfc.errors import JoseError
    from joserfc.jws import JWSRegistry

    if name in ALGORITHMS:
        with suppress(JoseError, ValueError):
            (algorithm := JWSRegistry.algorithms[name]).check_key(key)
            return algorithm.verify(message, signature, key)
    return False
