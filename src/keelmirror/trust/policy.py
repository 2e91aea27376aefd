"""Who may sign in, and what they then may do. As a setting in the catalog, it is no secret."""

import re
from collections.abc import Iterable, Mapping
from fnmatch import fnmatchcase
from hashlib import sha256
from typing import Annotated, Any, Literal

import msgspec

from keelmirror.config import CLUSTER_SETTINGS, Section
from keelmirror.errors import Forbidden, inert
from keelmirror.trust.restrictions import RESTRICTED_SETTING
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant, Scope

SIGN_IN_SETTING = "sign-in"
KEYS_SETTING = "provider-keys"  # ProviderKeys, as JSON. The leader writes it
ProviderKeys = dict[str, list[dict[str, Any]]]  # JSON Web Keys, by the names in `read_providers`
ALGORITHMS = [f"{kind}{bits}" for kind in ("RS", "PS", "ES") for bits in (256, 384, 512)]
LEEWAY_SECONDS = 60
LOGIN_KINDS = ("person:", "job:")  # how their names start, as no issued token's can
EVERYONE = "*"
MAX_NAME = 200
NO_OWNER = (
    "its `claims` name no owner, so anyone's job could get in. Add one such as `repository`,"
    " `project_path` or `sub`, with no `*` in the owner's name"
)
Text = Annotated[str, msgspec.Meta(min_length=1, max_length=2000)]
# A hosted CI service signs for all its customers, and only such claims tell them apart.
_OWNER_CLAIM = re.compile(
    r"(repo|repository|repository_owner|owner|project|namespace|org|organization|enterprise"
    r"|workspace|tenant)([_-]?(id|uuid|path|slug))?|workflow_ref|email|client_id|azp|tid",
    re.IGNORECASE,
)
_OWNER_IN_SUBJECT = re.compile(
    r"(repo|repository_owner|repository_owner_id|repository_id|project_path|project_id"
    r"|organization|org|system:serviceaccount)[:/][^:/*]+[:/]"
)
# Anyone can get an address there that Google signs for.
_SHARED_DOMAIN = re.compile(
    r"(gmail|googlemail)\.com|([^.]+|(gcp-sa-[^.]*|[^.]*-robot(-prod)?|[^.]*-system)\.iam)"
    r"\.gserviceaccount\.com",
    re.IGNORECASE,
)


class GroupRights(Section, frozen=True):
    scopes: tuple[Literal["read", "audit", "publish", "revoke"], ...]
    names: tuple[Text, ...] = ("*",)  # that it may write to: `ECOSYSTEM/NAME`, or a start and `*`
    read: tuple[Text, ...] = ()  # the starts of the restricted names that it may read


class PeopleRule(Section, frozen=True):
    issuer: Text
    client_id: Text
    groups: dict[str, GroupRights]
    scope: Text = "openid email profile"
    name_claim: Text = "email"
    groups_claim: Text = "groups"
    minutes: Annotated[float, msgspec.Meta(gt=0, le=24 * 60)] = 8 * 60
    client_secret: Text | None = None  # some providers want one even of a public client
    port: Annotated[int, msgspec.Meta(ge=0, le=65535)] = 0  # of the redirect address; 0 is any

    @property
    def client(self) -> dict[str, str]:
        """How a form names it to the provider."""
        secret = {"client_secret": self.client_secret} if self.client_secret else {}
        return {"client_id": self.client_id, **secret}

    def grant(self, claims: Mapping[str, object], now: float) -> Grant:
        name, groups = claims.get(self.name_claim), claims.get(self.groups_claim, [])
        if not (name and isinstance(name, str)):
            raise Forbidden(f"the provider did not give the claim {self.name_claim!r}")
        if self.name_claim == "email" and _is_false(claims.get("email_verified")):
            raise Forbidden(f"the provider has not verified the address {name}")
        if self.groups.keys() - {EVERYONE} and self._are_groups_left_out(claims):
            raise Forbidden(
                f"the provider has left out the groups of {name}, as some do if there are too many"
                "\nnext: have it send only the groups that are assigned to this application, or"
                " roles that `groups-claim` names"
            )
        groups = [EVERYONE, *(groups if isinstance(groups, list) else [groups])]
        if not (rights := [it for group, it in self.groups.items() if group in groups]):
            raise Forbidden(f"{name} is in none of the groups that may sign in")
        scopes = (scope for it in rights for scope in it.scopes)
        names = (name for it in rights if "publish" in it.scopes for name in it.names)
        grant = _grant(f"person:{name}", scopes, names, now + 60 * self.minutes)
        account = sha256(msgspec.json.encode((self.issuer, claims.get("sub", name))))
        stops = tuple(sorted(_stoppable(rights))) if "revoke" in grant.scopes else None
        return msgspec.structs.replace(
            grant, account=account.hexdigest()[:32], stops=stops, reads=_reads(rights)
        )

    def limited(self, grant: Grant) -> Grant:
        """A sign-in under 0.4.0 has no `stops`, and does not say which group let it revoke.

        So it may stop only the names that each such group may.
        """
        groups = [
            msgspec.structs.replace(grant, stops=it.names)
            for it in self.groups.values()
            if "revoke" in it.scopes and {*it.scopes} <= {*grant.scopes}
        ]
        names = {name for it in groups for name in it.stoppable}
        common = (name for name in names if all(it.may_stop(name) for it in groups))
        return msgspec.structs.replace(grant, stops=tuple(sorted(common)))

    def _are_groups_left_out(self, claims: Mapping[str, object]) -> bool:
        """For a pointer to where they are (OpenID Connect Core, 5.6.2), or for Entra's flag."""
        elsewhere = claims.get("_claim_names")
        is_named = isinstance(elsewhere, dict) and self.groups_claim in elsewhere
        is_flagged = self.groups_claim == "groups" and bool(claims.get("hasgroups"))
        return (is_named or is_flagged) and not claims.get(self.groups_claim)


def _stoppable(rights: Iterable[GroupRights]) -> set[str]:
    return {name for it in rights if "revoke" in it.scopes for name in it.names}


def _reads(rules: Iterable["GroupRights | JobRule"]) -> tuple[str, ...]:
    return tuple(sorted({prefix for it in rules for prefix in it.read}))


class JobRule(Section, frozen=True):
    issuer: Text
    audience: Text
    claims: dict[str, Text]  # that the job's identity token must have; `*` stands for any text
    names: tuple[Text, ...] = ()
    minutes: Annotated[float, msgspec.Meta(gt=0, le=6 * 60)] = 15
    scopes: tuple[Literal["read", "publish"], ...] = ("publish",)
    keys: str = ""  # a JSON Web Key Set, for a reading job's issuer that replicas cannot reach
    read: tuple[Text, ...] = ()  # as a group's

    def __post_init__(self) -> None:
        if len({*self.scopes}) != 1:
            raise ValueError('`scopes` must be ["read"] or ["publish"]: each takes its own rule')
        if self.reads == bool(self.names):
            raise ValueError("a rule for publishing needs `names`, and one for reading takes none")
        if self.keys and not self.reads:
            raise ValueError("only a rule for reading takes `keys`")
        if not any(
            value.strip("*") for it, value in self.claims.items() if it not in ("iss", "aud")
        ):
            raise ValueError("`claims` must say which jobs are meant, or anyone's could publish")

    @property
    def reads(self) -> bool:
        """Whether its jobs show mirrors their identity tokens, instead of signing in."""
        return "read" in self.scopes

    @property
    def names_owner(self) -> bool:
        """Not checked on reading, or a policy that was saved without one would end all sign-ins."""
        return any(_names_owner(*claim) for claim in self.claims.items())

    def matches(self, claims: Mapping[str, object]) -> bool:
        """Of a token that this rule's issuer has signed."""
        if "email" in self.claims and _is_false(claims.get("email_verified")):
            return False
        return self.audience in _audiences(claims) and all(
            name in claims and _fits(claims[name], wanted) for name, wanted in self.claims.items()
        )


class SignInPolicy(Section, frozen=True):
    people: PeopleRule | None = None
    jobs: tuple[JobRule, ...] = msgspec.field(default=(), name="job")
    ca: str = ""  # PEM certificates to trust for providers, instead of the system's

    @property
    def digest(self) -> bytes:
        return sha256(msgspec.json.encode(self)).digest()

    @property
    def reads(self) -> tuple[str, ...]:
        """The restricted prefixes that any of its rules opens."""
        return _reads([*self.jobs, *(self.people.groups.values() if self.people else ())])

    @property
    def read_audiences(self) -> tuple[str, ...]:
        """GitHub's comes first, since a client asks GitHub for the first."""
        rules = sorted(self.jobs, key=lambda it: "github" not in it.issuer)
        return tuple(dict.fromkeys(it.audience for it in rules if it.reads))

    @property
    def write_audiences(self) -> set[str]:
        people = {self.people.client_id} if self.people else set()
        return people | {it.audience for it in self.jobs if not it.reads}

    @property
    def read_issuers(self) -> set[str]:
        return {it.issuer for it in self.jobs if it.reads}

    @property
    def read_providers(self) -> dict[str, str]:
        """The issuers of rules without `keys`, each with the name of its keys in ProviderKeys.

        If another of its rules has `keys`, an earlier release has saved those under the issuer.
        """
        given = {it.issuer for it in self.jobs if it.keys}
        issuers = (it.issuer for it in self.jobs if it.reads and not it.keys)
        return {it: f"{it} (discovered)" if it in given else it for it in issuers}

    def read_grant(
        self, rules: Iterable[JobRule], claims: Mapping[str, object], until: float
    ) -> Grant:
        """`rules` are those for reading whose own keys have signed the claims."""
        name = inert(f"job:{claims['sub']}")[:MAX_NAME]
        if not (rules := [it for it in rules if it.matches(claims) and it.names_owner]):
            raise Forbidden(f"no rule lets {name} read with this token's audience and claims")
        if any(it in _audiences(claims) for it in self.write_audiences):
            raise Forbidden("the identity token also has an audience for writing")
        return Grant(name, ("read",), expires=int(until), reads=_reads(rules))

    def job_grant(self, claims: Mapping[str, object], now: float) -> Grant:
        if any(it in _audiences(claims) for it in self.read_audiences):
            raise Forbidden("an identity token with the audience for reading signs nobody in")
        rules = [it for it in self.jobs if it.issuer == claims["iss"] and it.matches(claims)]
        if not rules:
            raise Forbidden(f"no rule lets the job {claims['sub']} publish for {claims['aud']}")
        if not (rules := [it for it in rules if it.names_owner]):
            raise Forbidden(f"the rule for the job {claims['sub']} is void: {NO_OWNER}")
        names, minutes = (name for it in rules for name in it.names), (it.minutes for it in rules)
        grant = _grant(f"job:{claims['sub']}", ["publish"], names, now + 60 * min(minutes))
        return msgspec.structs.replace(grant, reads=_reads(rules))

    def longest_life(self, grant: Grant) -> float:
        """In seconds, of a token with this grant. 0 if these rules could not have given it."""
        scopes: set[str] = {"read"}
        if grant.name.startswith("person:") and self.people:
            groups, minutes = self.people.groups.values(), self.people.minutes
            scopes.update(scope for it in groups for scope in it.scopes)
            names = {name for it in groups if "publish" in it.scopes for name in it.names}
            stops, reads = _stoppable(groups), _reads(groups)
            if "revoke" in grant.scopes and not ("*" in stops or {*grant.stoppable} <= stops):
                return 0
        elif grant.name.startswith("job:") and (jobs := [it for it in self.jobs if not it.reads]):
            scopes.add("publish")
            names = {name for it in jobs for name in it.names}
            minutes, reads = max(it.minutes for it in jobs), _reads(jobs)
        else:
            return 0
        fits = _is_name(grant.name) and {*grant.publishable} <= names and {*grant.scopes} <= scopes
        return 60 * minutes if fits and {*grant.reads} <= {*reads} else 0


def _audiences(claims: Mapping[str, object]) -> list[object]:
    return named if isinstance(named := claims.get("aud"), list) else [named]


def _names_owner(claim: str, pattern: str) -> bool:
    if claim == "sub":
        return "*" not in pattern or bool(_OWNER_IN_SUBJECT.match(pattern))
    if claim == "email" and "*" in pattern:
        _, at, domain = pattern.rpartition("@")
        return bool(at and domain and "*" not in domain and not _SHARED_DOMAIN.fullmatch(domain))
    owner = pattern.partition("/")[0]
    return bool(owner and "*" not in owner and _OWNER_CLAIM.fullmatch(claim.rpartition("/")[2]))


def _is_false(claim: object) -> bool:
    return str(claim).lower() in ("false", "0")


def _is_name(text: str) -> bool:
    return len(text) <= MAX_NAME and text.isprintable()


def read_policy(setting: bytes | None) -> SignInPolicy:
    return msgspec.json.decode(setting or b"{}", type=SignInPolicy)


def is_about_reading(group: str, name: str, value: bytes) -> bool:
    """Whether a setting restricts names or gives a right to some, which takes format 6."""
    if group == TOKEN_SETTINGS:
        return bool(msgspec.json.decode(value, type=Grant).reads)
    if (group, name) == (CLUSTER_SETTINGS, SIGN_IN_SETTING):
        return bool(read_policy(value).reads)
    return (group, name) == (CLUSTER_SETTINGS, RESTRICTED_SETTING)


def read_provider_keys(setting: bytes | None) -> ProviderKeys:
    return msgspec.json.decode(setting or b"{}", type=ProviderKeys)


def _fits(value: object, pattern: str) -> bool:
    text = value if isinstance(value, str) else msgspec.json.encode(value).decode()
    return fnmatchcase(text, pattern.replace("[", "[[]").replace("?", "[?]"))


def _grant(name: str, scopes: Iterable[Scope], names: Iterable[str], until: float) -> Grant:
    if not _is_name(name):
        raise Forbidden(f"a name must be at most {MAX_NAME} printable characters")
    wanted = sorted(set(names))
    return Grant(
        name,
        ("read", *sorted(set(scopes) - {"read"})),
        prefixes=tuple(it[:-1] for it in wanted if it.endswith("*")),
        names=tuple(it for it in wanted if not it.endswith("*")),
        expires=int(until),
    )
