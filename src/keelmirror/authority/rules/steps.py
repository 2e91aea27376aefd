"""The checks of a write that need no catalog: names, sizes and what the token may do."""

import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from keelmirror.authority.rules.latest import ImpliedLatest
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.config import (
    CLUSTER_SETTINGS,
    DATE_SUFFIX,
    INTAKES_SETTING,
    KEEP_DELETED_SETTING,
    MIRRORS_SETTING,
    MOVES_SETTING,
    SECOND_PERSON_SETTING,
    SIGNERS_SETTING,
    Moves,
    Peer,
)
from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.builds import WITH_BUILDS
from keelmirror.ecosystems.linked import MANIFEST, Kind, is_tag, version_of
from keelmirror.ecosystems.manifest import MAX_MANIFEST, MAX_METADATA
from keelmirror.ecosystems.oci.manifests import describe, read_manifest
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.ecosystems.upstream import MAX_DOCUMENT
from keelmirror.errors import KeelError, UsageError
from keelmirror.node.private_names import SEALED
from keelmirror.trust.policy import SIGN_IN_SETTING, SignInPolicy
from keelmirror.trust.restrictions import RESTRICTED_SETTING, Restrictions, name_of
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant, Scope
from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import FORMAT, Blob, Entry, Links, State, file_key
from keelmirror.verify.roots import TUF_SETTINGS
from keelmirror.webhooks.settings import WEBHOOKS_SETTING, SealedWebhooks
from keelmirror.wire import writes
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import (
    MAX_FILE_BYTES,
    Announce,
    AnyOp,
    Compared,
    FeedRead,
    ProblemKind,
    Set,
    SignIn,
    SignOut,
    Unpacked,
)

MAX_SETTING_BYTES = 1 << 20
_TUF_FILE = re.compile(r"([2-9]|[1-9][0-9]{1,8})\.(root|targets)\.json")
_TOKEN_ID = re.compile(r"[0-9a-f]{64}")


class Objection(KeelError):
    """Why one op cannot be saved."""

    def __init__(self, kind: ProblemKind, message: str) -> None:
        super().__init__(message)
        self.kind = kind


class Add(NamedTuple):
    key: bytes
    entry: Entry
    tag: str
    upstream: bool = False
    source: str = ""
    again: bool = False
    claim: bool = False
    latest: ImpliedLatest | None = None  # read ahead, if the tag needs it
    passed: bool = False  # its publish was checked whole, so a stop since then counts as later
    unlisted: bool = False  # only its bytes are to be stopped
    links: Links | None = None  # of an image's manifest
    subject: bytes | None = None  # the manifest that it is about
    beside: bool = False  # it is the company's own build in an upstream's project
    license: str | None = None  # once the leader has read it, which it does only for a policy
    unpacked: bytes = b""  # of an image's blob, if the leader has computed that digest
    sent_at: int | None = None  # if its write is sent again: a version from before the first time

    @property
    def admits(self) -> bool:
        return not (self.unlisted or (self.upstream and self.entry.state is State.SEEN))

    @property
    def blobs(self) -> list[Blob]:
        if self.upstream and self.entry.state is State.SEEN:
            return self.entry.attachments
        return [self.entry.blob, *self.entry.attachments]


class Read(NamedTuple):
    """What the leader has learned from the bytes of a stop's target: see `image_copies`."""

    kinds: tuple[tuple[bytes, Kind], ...] = ()  # of manifests whose entries have none, or another
    unpacked: bytes = b""  # the digest of a layer's unpacked form


class StopStep(NamedTuple):
    op: writes.Stop
    target: Target
    prefix: bytes
    limited: Grant | None = None  # its token's, if that may stop only some names
    read: Read = Read()
    rest: Sequence[tuple[bytes, Entry]] = ()  # the files that a release by digest has yet to reach
    by_publisher: bool = False  # its token may only publish that name: see `own_holds`


class DeleteStep(NamedTuple):
    op: writes.Delete
    target: Target
    proposer: str = ""  # a pseudonym of its token, if it has to wait for a second person


class TagStep(NamedTuple):
    target: Target  # without a version, to remove the tag
    tag: str
    upstream: bool = False


class NoticeStep(NamedTuple):
    target: Target
    text: str | None


class GiveBackStep(NamedTuple):
    target: Target
    copies: frozenset[bytes]


class Rotate(NamedTuple):
    """A root and its targets, which beats name by one version."""

    version: int
    root: bytes
    targets: bytes


class DescribeStep(NamedTuple):
    op: writes.Describe
    target: Target

    @property
    def blobs(self) -> list[Blob]:
        return [self.op.document] if self.op.document else []


class AdviseStep(NamedTuple):
    op: writes.Advise
    target: Target


class RemovalStep(NamedTuple):
    op: writes.Removal
    target: Target


class InspectedStep(NamedTuple):
    target: Target
    digest: bytes
    is_exact: bool  # whether its manifest names all that it bundles


class RevealStep(NamedTuple):
    entry: Entry  # of the index
    variants: tuple[bytes, ...]


class WaiveStep(NamedTuple):
    op: writes.Waive
    target: Target
    expired: bool = False  # it only ends a waiver whose time is up

    def until(self, now: int) -> int:
        return now + self.op.seconds + 1  # `now` is rounded down


class JudgeStep(NamedTuple):
    """Apply the policy to a file again."""

    key: bytes
    entry: Entry
    license: Mapping[tuple[bytes, bytes], str | None]  # its own, if that has been read


class Sweep(NamedTuple):
    """The rest of a step that changes more files than one version should."""

    target: Target
    cause: "Step | None"


class Restate(NamedTuple):
    """Mark the files of a tombstone that an interrupted write has left."""

    digest: bytes


class Migrate(NamedTuple):
    """The next part of bringing the catalog to this release's format."""


class Edit(NamedTuple):
    """A change that the authority itself makes after a restore. No writer can send one."""

    change: Callable[[Any], object]  # takes the DeltaPlan, whose module imports this one
    revokes: bool = False  # the rest of an interrupted write, so the audit log says that


IntakeStep = (
    Announce
    | Add
    | DescribeStep
    | AdviseStep
    | RemovalStep
    | FeedRead
    | Compared
    | InspectedStep
    | Unpacked
)
PolicyStep = writes.ApplyPolicy | writes.Assess | WaiveStep | JudgeStep
SettingStep = Rotate | Set | SignIn | SignOut
Step = (
    IntakeStep
    | RevealStep
    | StopStep
    | DeleteStep
    | TagStep
    | NoticeStep
    | GiveBackStep
    | SettingStep
    | PolicyStep
    | Sweep
    | Restate
    | Migrate
    | Edit
)


def step_of(op: AnyOp, grant: Grant, ops: Sequence[AnyOp]) -> Step:
    """An op with its names in normal form. Raises an Objection."""
    try:
        if isinstance(op, writes.Publish):
            project = _owned(op.entry.ecosystem, op.entry.project, grant)
            if op.dated:  # by which a publisher could get past a minimum age
                _require(grant, "admin")
            if op.claim:
                _require(grant, "revoke")
                require_name(grant, Target(op.entry.ecosystem, project))
            entry = msgspec.structs.replace(op.entry, gone=False, published=op.dated)
            step = _linked(_add(entry, project, op.tag), op)
            return step._replace(claim=op.claim, beside=isinstance(op, writes.PublishBeside))
        if isinstance(op, writes.GiveBack):  # after which a stranger's releases may install
            target = Target(op.ecosystem, _owned(op.ecosystem, op.project, grant))
            _require(grant, "revoke")
            require_name(grant, target)
            if op.ecosystem not in WITH_BUILDS:
                raise KeelError(f"only a name of {', '.join(WITH_BUILDS)} can be given back")
            return GiveBackStep(target, frozenset(op.copies))
        if isinstance(op, writes.IntakeOp):
            return _from_upstream(op, grant)
        if isinstance(op, writes.Reveal):
            place = Target(op.ecosystem, _owned(op.ecosystem, op.project, grant))
            index = describe(place, MANIFEST, Blob.of(op.index)).entry
            return RevealStep(index, read_manifest(op.index).contents.variants)
        if isinstance(op, writes.Stop):
            return _stop(op, grant)
        if isinstance(op, writes.Delete):
            return _delete(op, grant)
        if isinstance(op, writes.ApplyPolicy):
            _require(grant, "admin")
            return op
        if isinstance(op, writes.Waive):
            if not may_waive(grant):
                lacks = "lacks the scope revoke for all packages"
                raise Objection("forbidden", f"the token of {grant.name} {lacks}")
            return WaiveStep(op, parse_target(op.target))
        if isinstance(op, Set):
            return _set(op, grant, ops)
        if isinstance(op, writes.FinishUpgrade):
            _require(grant, "admin")
            if op.format != FORMAT:
                raise KeelError(f"the leader's release has format {FORMAT}, and not {op.format}")
            return Set(*FORMAT_SETTING, b"%d" % FORMAT)
        if isinstance(op, SignIn | SignOut):
            _require(grant, "admin" if type(op) is SignOut and not op.token_id else "replica")
            return op
        target = Target(op.ecosystem, _owned(op.ecosystem, op.project, grant), op.version)
        if op.version is not None:
            ecosystem(op.ecosystem).check_version(op.version)
        if isinstance(op, writes.Notice):
            return NoticeStep(target, op.text)
        ecosystem(op.ecosystem).check_tag(op.tag)
        return TagStep(target, op.tag)
    except Objection:
        raise
    except KeelError as error:
        kind: ProblemKind = "usage" if isinstance(error, UsageError) else "rejected"
        raise Objection(kind, str(error)) from None


def may_waive(grant: Grant) -> bool:
    """A team that may stop its own packages may not exempt them."""
    return "revoke" in grant.scopes and grant.stops_any


def _require(grant: Grant, scope: Scope) -> None:
    if scope not in grant.scopes:
        raise Objection("forbidden", f"the token of {grant.name} lacks the scope {scope}")


def require_name(grant: Grant, file: Target | Entry, why: str = "") -> None:
    """For a revocation, a hold or a release."""
    if not grant.may_stop(name := f"{file.ecosystem}/{file.project}"):
        raise out_of_reach(grant, f"{name}{why}")


def out_of_reach(grant: Grant, what: str) -> Objection:
    only = " or ".join(grant.stoppable) or "nothing"
    return Objection(
        "forbidden",
        f"the token of {grant.name} may not revoke, hold or release {what}: only {only}",
    )


def _owned(kind: str, name: str, grant: Grant) -> str:
    _require(grant, "publish")
    project = ecosystem(kind).normalize(name)
    if not grant.may_publish(f"{kind}/{project}"):
        allowed = [*grant.names, *(f"names that start with {it}" for it in grant.prefixes)]
        raise Objection(
            "forbidden",
            f"the token of {grant.name} may not publish {kind}/{project},"
            f" only {' or '.join(allowed)}",
        )
    return project


def _from_upstream(op: writes.IntakeOp, grant: Grant) -> Step:
    _require(grant, "intake")
    if isinstance(op, writes.Describe):
        # Each notice becomes a leaf, with a key and its project's name.
        size = len(encode(op)) + len(op.notices) * (64 + len(op.project))
        if size > writes.MAX_LEAF_BYTES:
            raise KeelError(f"what upstream says of {op.project[:300]} is too large")
    if isinstance(op, FeedRead | Compared | Announce | Unpacked):
        return op
    if isinstance(op, writes.Describe) and (page := op.document):
        _check_blob(op.project, "page", page, MAX_DOCUMENT)
    if isinstance(op, writes.Inspected):
        if (target := parse_target(op.target)).filename is None:
            raise KeelError(f"{target} is no file")
        return InspectedStep(target, op.digest, type(op) is writes.Inspected)
    if isinstance(op, writes.Removal):
        if (target := parse_target(op.target)).version is None:
            raise KeelError(f"{target} is no version and no file")
        return RemovalStep(op, target)
    if isinstance(op, writes.Take | writes.Hashed):
        project = ecosystem(op.entry.ecosystem).normalize(op.entry.project)
        if isinstance(op, writes.Hashed):
            is_marked = op.entry.inspected or op.entry.disputed == op.entry.digest
            if not (op.entry.digest and is_marked and op.entry.state is State.SEEN):
                raise KeelError(f"{op.entry.filename[:300]} has not been hashed")
            return _add(op.entry, project, upstream=True)._replace(unlisted=True)
        step = _linked(_add(op.entry, project, upstream=True), op)
        return step._replace(source=op.source, again=op.again)
    target = Target(op.ecosystem, ecosystem(op.ecosystem).normalize(op.project))
    if isinstance(op, writes.Assess):
        return msgspec.structs.replace(op, project=target.project)
    if isinstance(op, writes.TakeTag):
        if not is_tag(Target(target.ecosystem, target.project, op.tag)):
            raise KeelError(f"{op.tag[:300]!r} is no tag of an image")
        ecosystem(op.ecosystem).check_tag(op.tag)
        return TagStep(Target(target.ecosystem, target.project, op.version), op.tag, upstream=True)
    return DescribeStep(op, target) if isinstance(op, writes.Describe) else AdviseStep(op, target)


def _add(entry: Entry, project: str, tag: str = "", *, upstream: bool = False) -> Add:
    kind = ecosystem(entry.ecosystem)
    unhashed = upstream and entry.state is State.SEEN and not entry.digest
    kind.check_version(entry.version)
    kind.check_filename(entry.filename)
    if len(entry.origin) > writes.MAX_ORIGIN:
        raise KeelError(f"{entry.filename}: its origin has over {writes.MAX_ORIGIN} characters")
    if upstream and entry.is_own:
        raise KeelError(f"{entry.filename}: an upstream's file is not published here")
    for what, blob, limit in (
        ("file", None if unhashed else entry.blob, MAX_FILE_BYTES),
        ("manifest", entry.manifest, MAX_MANIFEST),
        ("metadata", entry.metadata, MAX_METADATA),
    ):
        if blob:
            _check_blob(entry.filename, what, blob, limit)
    key = file_key(kind.name, project, kind.release_id(entry.version), entry.filename)
    entry = msgspec.structs.replace(
        entry, project=project, reason="", holds=(), manifest_stopped=False, role=kind.role(entry)
    )
    if type(entry.gone) is not bool:  # only the leader deletes
        entry = msgspec.structs.replace(entry, gone=False)
    if tag := tag if kind.has_tags else "":
        kind.check_tag(tag)
    return Add(key, entry, tag, upstream)


def _linked(step: Add, op: writes.Publish | writes.Take) -> Add:
    entry, by_digest = step.entry, ecosystem(step.entry.ecosystem).by_digest
    has = op.contents if isinstance(op, writes.PublishManifest | writes.TakeManifest) else None
    if (has is not None) != (by_digest and entry.filename == MANIFEST):
        raise KeelError("an image's manifest must say what it has, and no other file may")
    if by_digest and (
        entry.version != version_of(entry.digest)
        or (entry.state is State.SEEN and not (has and step.upstream))
    ):
        raise KeelError(f"the version {entry.version} is not the digest of its file")
    if has is None:
        return step._replace(tag="") if by_digest else step
    return step._replace(links=Links(has.parts, has.variants), subject=has.subject)


def _check_blob(owner: str, what: str, blob: Blob, limit: int) -> None:
    if not (len(blob.digest) == 32 and 0 <= blob.size <= limit):
        raise KeelError(
            f"{owner}: its {what} needs a SHA-256 digest and a size of at most {limit >> 20} MiB"
        )


def _is_publishers(op: writes.Stop, target: Target, grant: Grant) -> bool:
    """Whether it holds or releases one version, of a name that the token may only publish."""
    name = name_of(target)
    if op.action == "revoke" or op.overrule or op.advised or target.filename or target.digest:
        return False
    if "revoke" in grant.scopes and grant.may_stop(name):
        return False
    return bool(target.version) and "publish" in grant.scopes and grant.may_publish(name)


def _stop(op: writes.Stop, grant: Grant) -> StopStep:
    if op.proposer:
        raise KeelError("only the leader says who has proposed a revocation")
    target = parse_target(op.target)
    if _is_publishers(op, target, grant):
        limited = msgspec.structs.replace(grant, stops=None)
        return StopStep(op, target, target.prefix, limited, by_publisher=True)
    _require(grant, "revoke")
    if op.action == "revoke" and not (target.digest or target.version or op.all_versions):
        raise UsageError(
            f"{target} names no version. A revocation is for good, so name each version,"
            " or stop the whole project with `keel hold`"
        )
    if grant.stops_any:
        return StopStep(op, target, target.prefix)
    if target.project:
        require_name(grant, target)
    return StopStep(op, target, target.prefix, grant)


def _delete(op: writes.Delete, grant: Grant) -> DeleteStep:
    if "admin" not in grant.scopes:
        _require(grant, "delete")
    if (target := parse_target(op.target)).version is None:
        raise UsageError(f"{target} is no version and no file")
    if not grant.may_publish(name := f"{target.ecosystem}/{target.project}"):
        only = " or ".join(grant.publishable)
        raise Objection(
            "forbidden", f"the token of {grant.name} may not delete {name}: only {only}"
        )
    return DeleteStep(op, target)


def _set(op: Set, grant: Grant, ops: Sequence[AnyOp]) -> Set | Rotate:
    _require(grant, "admin")
    if len(op.value) > MAX_SETTING_BYTES or len(op.name) > 255 or len(ops) > writes.ENTRY_FILES:
        raise KeelError("a setting, or the write that holds it, is too large")
    if op.group == TUF_SETTINGS and (named := _TUF_FILE.fullmatch(op.name)):
        files = {o.name: o.value for o in ops if isinstance(o, Set) and o.group == TUF_SETTINGS}
        root, targets = (files.get(f"{named[1]}.{role}.json") for role in ("root", "targets"))
        if root is None or targets is None:
            raise KeelError("a root and the targets of the same version must be set together")
        return Rotate(int(named[1]), root, targets)
    if op.group == TOKEN_SETTINGS and _TOKEN_ID.fullmatch(op.name):
        shape: object = Grant
    elif op.group == CLUSTER_SETTINGS:
        shapes: dict[str, object] = {
            MIRRORS_SETTING: list[Peer],
            SIGNERS_SETTING: list[Peer],
            MOVES_SETTING: Moves,
            KEEP_DELETED_SETTING: Count,
            RESTRICTED_SETTING: Restrictions,
        }
        shapes |= {WEBHOOKS_SETTING: SealedWebhooks, INTAKES_SETTING: list[Peer]}
        shapes |= {op.name: int} if op.name.endswith(DATE_SUFFIX) else {}
        shape = {**shapes, SIGN_IN_SETTING: SignInPolicy, SECOND_PERSON_SETTING: int | None}.get(
            op.name, object
        )
    else:
        raise KeelError(f"there is no setting {op.name!r} in the group {op.group[:80]!r}")
    try:
        value = msgspec.json.decode(op.value, type=shape)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise KeelError(f"the setting {op.name!r} is malformed: {error}") from None
    if isinstance(value, Grant) and value.name.startswith(SEALED):
        raise KeelError(f"a token's name may not start with {SEALED}")
    return op
