"""Bearer tokens, and what each may do. Nodes keep only hashes of them."""

import re
import secrets
from hashlib import sha256
from typing import Literal

import msgspec

TOKEN_SETTINGS = "tokens"  # the catalog's group of grants by id, which override configured ones
# Leaves are never deleted, so short-lived tokens share 4,096 of this group, by the start of the id.
LOGIN_SETTINGS = "logins"
# Starts what is no token, but says where to get a job's identity. No header can have a line break.
IDENTITY_SOURCE = "identity\n"
SIGNED_IN_HEADER = "Keel-Signed-In"  # a second token, of which only the rights to read count
NO_TOKEN = "a valid token is needed"  # all that a node says of one that it does not know
MAX_IDENTITY = 8000  # characters: it has to fit into a header

# `node` follows the catalog and repairs blobs; `replica` takes part in consensus; `intake` admits
# upstream's files; `admin` changes settings; `revoke` covers holds; `audit` asks who did what.
# `join` starts mirrors. `delete` is from format 6, and `admin` includes it.
# `review` and `prune` are never granted: they are what a token's auditing form has left of `revoke`
# and of `delete`.
Scope = Literal[
    "read", "audit", "publish", "revoke", "review", "node", "replica", "intake", "admin", "join",
    "delete", "prune",
]  # fmt: skip
_LEFT: dict[str, dict[Scope, Scope]] = {  # of each scope, by the start of a token's form
    "keelr_": {"read": "read"},
    "keela_": {
        "read": "read",
        "audit": "audit",
        "node": "node",
        "revoke": "review",
        "delete": "prune",
        "admin": "prune",
    },
}


class Grant(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a token may do. A withdrawn token has no scopes."""

    name: str
    scopes: tuple[Scope, ...]
    prefixes: tuple[str, ...] = ("",)  # the starts of the `ecosystem/project` that it may write to
    names: tuple[str, ...] = ()  # and whole ones
    expires: int = 0  # seconds since 1970, if it is short-lived
    account: str = ""  # a hash of the issuer and subject of a person, whose name may change
    stops: tuple[str, ...] | None = None  # a person's `stoppable`, which other groups may give
    region: str = ""  # of the mirrors that a join token starts
    hosts: tuple[str, ...] = ()  # and the networks or domains that they may be in, if not any
    reads: tuple[
        str, ...
    ] = ()  # the starts of the restricted names that it may read. From format 6

    @property
    def reads_all(self) -> bool:
        """Of the whole token: its other forms lack `admin`."""
        return "node" in self.scopes or ("admin" in self.scopes and self.may_publish(""))

    def is_kept_by(self, later: "Grant | None") -> bool:
        """Whether the token can still do all that this allows. It may have more to read by now."""
        if later is None or not {*self.reads} <= {*later.reads}:
            return False
        return self == msgspec.structs.replace(later, reads=self.reads)

    def with_reads_of(self, other: "Grant | None") -> "Grant":
        if not (other and "read" in other.scopes):
            return self
        return msgspec.structs.replace(self, reads=(*self.reads, *other.reads))

    @property
    def counted_as(self) -> str:
        """Jobs that only read are counted together, or they would crowd out all other names."""
        return "job:*" if self.scopes == ("read",) and self.name.startswith("job:") else self.name

    @property
    def may_review(self) -> bool:
        return "revoke" in self.scopes or "review" in self.scopes

    @property
    def publishable(self) -> tuple[str, ...]:
        """Whole names, and starts that are followed by `*`."""
        return *self.names, *(f"{it}*" for it in self.prefixes)

    @property
    def stoppable(self) -> tuple[str, ...]:
        """The same for revoking, holding and releasing."""
        if self.stops is None:
            return self.publishable or ("*",)  # 0.4.0 gave no names to one who may not publish
        return self.stops

    def may_publish(self, name: str) -> bool:
        return name.startswith(self.prefixes) or name in self.names

    def may_stop(self, name: str) -> bool:
        return is_among(name, self.stoppable)

    @property
    def stops_any(self) -> bool:
        return "*" in self.stoppable


def is_among(name: str, patterns: tuple[str, ...]) -> bool:
    """Those are whole names, and starts that are followed by `*`."""
    return any(name.startswith(it[:-1]) if it.endswith("*") else name == it for it in patterns)


Logins = dict[str, Grant]  # by token id


def login_slot(identity: str) -> str:
    return identity[:3]


def read_logins(setting: bytes | None) -> Logins:
    return msgspec.json.decode(setting or b"{}", type=Logins)


def new_token() -> str:
    return "keel_" + secrets.token_urlsafe(32)


def is_identity(token: str) -> bool:
    """Whether it has the form of a JWT, as no token of keel's own has."""
    is_plain = len(token) <= MAX_IDENTITY and token.isascii()
    return is_plain and token.count(".") == 2 and token.isprintable()


def auditing_token(token: str) -> str:
    """A form of the token that can ask all that it can, and write nothing."""
    if token.startswith(("keela_", "keelr_", IDENTITY_SOURCE)):
        return token
    return "keela_" + sha256(b"audit:" + token.encode(errors="replace")).hexdigest()


def reading_token(token: str) -> str:
    """A form of the token that can only read. Mirrors are trusted with nothing, so get this."""
    if token.startswith(("keelr_", IDENTITY_SOURCE)):
        return token
    return "keelr_" + sha256(b"read:" + auditing_token(token).encode(errors="replace")).hexdigest()


def narrowed(grant: Grant, token: str) -> Grant:
    """What is left of a grant in this form of its token."""
    if not (left := _LEFT.get(token[:6])):
        if "admin" in grant.scopes and not grant.may_publish(""):  # no prefix can limit that
            rest = tuple(it for it in grant.scopes if it != "admin")
            return msgspec.structs.replace(grant, scopes=rest)
        return grant
    scopes = tuple(dict.fromkeys(left[scope] for scope in grant.scopes if scope in left))
    return Grant(grant.name, scopes, expires=grant.expires, reads=grant.reads)


def timing_token(token: str) -> str:
    """What is left for a node that is not to be trusted with any form: it only asks the time."""
    return "keelt_" + token_id(token)


def id_in(timing: str) -> str | None:
    """The id that a timing token shows. None for any other."""
    return found[1] if (found := re.fullmatch("keelt_([0-9a-f]{64})", timing)) else None


def token_id(token: str) -> str:
    """The same for all forms of a token. Each is a hash of the one before, so none leads back."""
    return sha256(reading_token(token).encode(errors="replace")).hexdigest()
