"""What is said to the authority when writing."""

from typing import Annotated, ClassVar, Literal

import msgspec

from keelmirror.trust.tokens import Grant
from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import FORMAT, Blob, Entry, HoldSource, Range, State, Strict
from keelmirror.verify.seals import Announcement
from keelmirror.wire.policy import Policy, Seconds, Severity

LEADER = "/v1/leader"  # GET; Lead, or status 503 from a replica that does not lead
UPLOAD = "/v1/upload"  # frames: BLOB..., END. A large blob is PUT to UPLOAD/HEX?size=BYTES
WRITE = "/v1/write"  # Write; frames: WORKING... while it makes progress, an OUTCOME each, END
NO_ROOM = 507  # the status of an upload that a replica's disk does not take
VOUCH = "/v1/vouch"  # POST, to one replica: an operator's word that its disk has lost nothing
SETTINGS = "/v1/settings"  # GET, of the leader; the values of the group `cluster`, by name
TOKENS = "/v1/tokens"  # the same, of the group `tokens`
ALL_TOKENS = TOKENS + "?all"  # also the first ones, which are only in the nodes' configuration
MISSING = "/v1/missing"  # GET, of one replica; Missing

WORKING, OUTCOME = b"WO"
MAX_OPS = 200_000
MAX_WRITE_BYTES = 256 << 20
MAX_FILE_BYTES = 16 << 30
ENTRY_FILES = 2000  # a write that changes more is saved in parts, so that others can pass it
MAX_TOGETHER = 1500  # ops of separate writes in one request
MAX_ADVISED = 100_000
MAX_LEAF_BYTES = 8 << 20  # also of what one op adds. Readers refuse a delta above 64 MiB
MAX_DELETED = 500  # files of one op
MAX_ORIGIN = 200
MAX_REASON = 1000
MAX_LISTED = 1000  # of the files, the problems and the stops in an Outcome
NOTHING_SEEN = 1  # the version of the empty catalog
PROMPT_SECONDS = 1.0  # a version that a command learns within this counts as that of its start
MAX_PARTS, MAX_VARIANTS = 1000, 256
NO_UPGRADED_MAJORITY = "the leader and a majority of the replicas must run this release first"
Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Reason = Annotated[str, msgspec.Meta(max_length=MAX_REASON)]


def too_early(feature: str) -> str:
    return (
        f"{feature} needs format {FORMAT} of the catalog, which has not begun"
        "\nnext: upgrade every node and machine, and run `keel admin finish-upgrade`"
    )


class Op(Strict, frozen=True, tag=True):
    """One change. Sending it twice does no more than sending it once."""

    # If only the newest format can hold it: what users call it. It is refused until that begins.
    new_feature: ClassVar[str] = ""

    @classmethod
    def too_early(cls) -> str:
        return too_early(cls.new_feature)


class Publish(Op, frozen=True):
    """Add a file whose bytes and attachments have been uploaded."""

    entry: Entry  # the authority sets its state and publish time
    tag: str = ""
    dated: Count = 0  # an import's earlier time, which takes the scope admin
    claim: bool = False  # the name is ours, whatever advisories say of its public namesake


class PublishBeside(Publish, frozen=True):
    """Add the company's own build to an upstream's project, which stays that upstream's."""

    new_feature = "--beside-upstream"  # an intake node of 0.5.0 would hold the file as removed


class GiveBack(Op, frozen=True):
    """Let upstream supply an internal project's name. Its files stay beside upstream's."""

    new_feature = "`keel give-back`"
    ecosystem: str
    project: str
    copies: tuple[Digest, ...] = ()  # of those that upstream has too, which become upstream's


Parts = Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MAX_PARTS)]
Variants = Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MAX_VARIANTS)]


class Contents(Strict, frozen=True):
    """What an image's manifest refers to: see `Links`."""

    parts: Parts = ()
    variants: Variants = ()
    subject: Digest | None = None


class PublishManifest(Publish, frozen=True):
    """Its project must have its contents, or get them earlier in the same write."""

    contents: Contents = Contents()


class Reveal(Op, frozen=True):
    """Show the leader an index whose digest was revoked unread, so that it holds the platforms."""

    ecosystem: str
    project: str  # to which it was pushed
    index: Annotated[bytes, msgspec.Meta(max_length=4 << 20)]  # which its digest vouches for


class Stop(Op, frozen=True):
    """Revoke, hold or release a target: a digest, or a project or one of its versions."""

    action: Literal["revoke", "hold", "release"]
    target: str  # as users write it
    reason: Reason = ""
    even_unknown: bool = False  # an upstream may have had it: record it though it has no files
    all_versions: bool = False  # a project may be revoked, which means each version that it has
    overrule: bool = False  # a release ends intake's holds, and not people's
    owners: tuple[tuple[HoldSource, str], ...] = ()  # or only theirs among those
    seen: int = 0  # the catalog's version when it was decided. It changes no later decision
    advised: bool = False  # a revocation on an advisory's word, which spares what is published here
    proposer: str = ""  # as in Hold. Only the leader sets it


class Delete(Op, frozen=True):
    """Take a version or a file out of the listings, or with `undo` put it back."""

    new_feature = "deleting"
    target: str
    files: Annotated[int, msgspec.Meta(ge=1, le=MAX_DELETED)]  # if it has more, none is changed
    seen: Count  # the catalog's version when it was chosen
    reason: Reason = ""
    prunes: bool = False  # it spares what a tag points to, and what upstream has removed
    tagged: Variants = ()  # of the manifests within an image, those that had tags at `seen`
    undo: bool = False


class Tag(Op, frozen=True):
    ecosystem: str
    project: str
    tag: str
    version: str | None  # None removes the tag


class Notice(Op, frozen=True):
    """Deprecate or yank a version, or take that back."""

    ecosystem: str
    project: str
    version: str
    text: Reason | None


class Set(Op, frozen=True):
    """Change a setting: a root, a token or the list of mirrors."""

    group: str
    name: str
    value: bytes


class SetRights(Set, frozen=True):
    """One about who may read. A leader of 0.5.0 would save it as a Set, and enforce nothing."""

    new_feature = "restricting who may read"
    replaces: bytes | None = None  # the value that its writer has read. Any other refuses it


class FinishUpgrade(Op, frozen=True):
    """Take the catalog to a format, after which no earlier release can read it."""

    format: int


class SignIn(Op, frozen=True):
    """Grant a short-lived token, on the word of the replica that has checked who asks."""

    token_id: str
    grant: Grant
    policy: bytes  # the digest of the one that it went by, which must still be in force


class SignOut(Op, frozen=True):
    """End short-lived tokens: one, those of one name, or with neither all."""

    token_id: str = ""
    name: str = ""


# Intake's ops. They pass over internal projects, and over whatever has been stopped meanwhile.


class Take(Op, frozen=True):
    """List an upstream's file, if its state is SEEN, or else admit it. An admitted file only
    takes its date from it.
    """

    entry: Entry
    source: str = ""  # the upstream's name. It is refused while the project has another's files
    again: bool = False  # an admitted file's attachments are lost, and these replace them


class TakeManifest(Take, frozen=True):
    """Its contents are admitted later, as they are asked for."""

    contents: Contents = Contents()


class TakeTag(Tag, frozen=True):
    """Copy where an upstream's tag points."""


class Hashed(Op, frozen=True):
    """Pass the stops of an upstream's file on to its bytes, without listing it.

    A digest that is only stated is `disputed` too. So is a stated one that has turned out false.
    """

    entry: Entry


class Describe(Op, frozen=True):
    """Copy what an upstream says of a project."""

    ecosystem: str
    project: str
    notices: dict[str, Reason | None] = {}  # by version: only those that change
    tags: dict[str, str] | None = None  # given once its whole listing has been taken
    source: str = ""
    document: Blob | None = None  # given with the tags


class Adopt(Describe, frozen=True):
    """Give a project to another upstream, in which intake has found the bytes of its files."""


class Advise(Op, frozen=True):
    """Replace what one advisory holds of one project. With no versions or ranges, its hold ends."""

    ecosystem: str
    project: str
    id: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    reason: Reason = ""
    versions: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_ADVISED)] = ()
    ranges: Annotated[tuple[Range, ...], msgspec.Meta(max_length=MAX_ADVISED)] = ()
    reserved: bool = False  # the name is the company's own: see `Hold.claimed`


class DatedAdvise(Advise, frozen=True):
    """It only adds to holds that have changed since `seen`, a version from before its feeds were
    read.
    """

    seen: Count = 0


class AdviseFromRecords(DatedAdvise, frozen=True):
    """It also only adds to holds that have later `dates`. Leaders of format 5 know it."""

    dates: Annotated[tuple[tuple[int, int], ...], msgspec.Meta(max_length=1000)] = ()  # as Hold's


class Removal(Op, frozen=True):
    """Hold a version or a file that its upstream has removed. With no reason, it has returned."""

    target: str
    reason: Reason = ""


class FeedRead(Op, frozen=True):
    """Record that the catalog has the holds of one whole reading of a feed, or that an upstream
    has shown a sign: see `intake.signs`.
    """

    feed: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]  # a hash of its URL and the sign


class Compared(Op, frozen=True):
    """Record how a named upstream's project compares with the default upstream's. From format 5."""

    project: Annotated[str, msgspec.Meta(max_length=1000)]  # or an upstream, for all its others
    outcome: Annotated[str, msgspec.Meta(max_length=1000)]


class Unpacked(Op, frozen=True):
    """Record the unpacked digest of a stopped layer that only an upstream has."""

    layer: Digest
    unpacked: Digest


class Inspected(Op, frozen=True):
    """Record that an admitted file's manifest names exactly what it bundles."""

    target: str
    digest: bytes  # of the bytes that were read


class Misdescribed(Inspected, frozen=True):
    """Record that a published file's manifest leaves out something that it bundles or is a copy
    of. Clients then read the file itself, so intake has no say in what is published here.
    """

    new_feature = "reading published files again"


class Announce(Op, frozen=True):
    """Record an intake node's key and upstreams, for clients."""

    node: Annotated[str, msgspec.Meta(max_length=255)]
    announcement: Announcement


class ApplyPolicy(Op, frozen=True):
    """Replace the policy. The leader then judges every file again."""

    new_feature = "`keel policy apply`"
    policy: Policy


class Waive(Op, frozen=True):
    """Exempt a target from the policy's present objections, in place of its earlier waiver."""

    new_feature = "`keel waive`"
    target: str
    seconds: Seconds  # from when it is saved
    reason: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_REASON)]


class Assess(Op, frozen=True):
    """Replace what one advisory says of one project's vulnerability. Only a policy acts on it."""

    new_feature = "an advisory's severity"
    ecosystem: str
    project: str
    id: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    severity: Severity | None = None
    versions: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_ADVISED)] = ()
    ranges: Annotated[tuple[Range, ...], msgspec.Meta(max_length=MAX_ADVISED)] = ()
    dated: int = 0  # when its record was modified, in nanoseconds, if that can be true

    def is_older_than(self, saved: "Assess") -> bool:
        return 0 < self.dated < saved.dated


IntakeOp = (
    Announce
    | Take
    | TakeManifest
    | TakeTag
    | Hashed
    | Describe
    | Adopt
    | Advise
    | DatedAdvise
    | AdviseFromRecords
    | Assess
    | Removal
    | FeedRead
    | Compared
    | Unpacked
    | Inspected
    | Misdescribed
)
AnyOp = (
    Publish
    | PublishManifest
    | PublishBeside
    | GiveBack
    | Reveal
    | Stop
    | Delete
    | Tag
    | Notice
    | Set
    | SetRights
    | FinishUpgrade
    | ApplyPolicy
    | Waive
    | SignIn
    | SignOut
    | IntakeOp
)


class Ticket(Strict, frozen=True):
    """Lets a leader refuse a request that was delayed or repeated on its way."""

    write: Annotated[bytes, msgspec.Meta(max_length=16)]  # random, and the same for each attempt
    attempt: int
    term: int
    expires: float  # on that term's leader's clock: when its sender gives up


class Write(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    ops: Annotated[list[AnyOp], msgspec.Meta(max_length=MAX_OPS)]
    preview: bool = False  # only say what it would hit
    partial: bool = False  # a Stop whose target is not listed is reported, and voids no other
    format: int = 2  # of the catalog, as its sender knows it. Releases before format 3 do not say
    # Further writes, each with its own outcome.
    others: Annotated[list["Write"], msgspec.Meta(max_length=MAX_TOGETHER)] = []
    # If an earlier attempt may have been saved: a version of the catalog from before it.
    sent_at: Count | msgspec.UnsetType = msgspec.UNSET
    ticket: Ticket | None = None  # last, so that it can be made once all else has been sent


# upload: send the bytes again. unknown: an earlier attempt may have been saved.
ProblemKind = Literal["rejected", "usage", "unlisted", "forbidden", "upload", "unknown"]


class OpProblem(msgspec.Struct, frozen=True):
    position: int  # of the op
    kind: ProblemKind
    message: str


class Stopped(msgspec.Struct, frozen=True):
    """Something within a released target that is still stopped."""

    position: int  # of the op
    target: str
    state: State
    reason: str


class Unread(msgspec.Struct, frozen=True):
    """Bytes that the leader could not read, so that a stop may have missed something."""

    position: int  # of the op
    # A manifest's copies, a layer in other compressions, or the platforms of what may be an index.
    # With "prefixes", the other compressions in repositories that its token may not stop.
    kind: Literal["manifest", "layer", "unknown", "prefixes"]
    digest: str  # for a manifest, that of its configuration
    stated: tuple[str, ...] = ()  # a layer's diff IDs, by the word of its images' publishers
    held: bool = False  # the command has held those


class Outcome(msgspec.Struct, frozen=True):
    """Every op is checked before any is saved, so with problems nothing has changed.

    The exception is a write in several parts that another write overtakes: `changed` then says so.
    No write overtakes a publish, unless that is interrupted and not sent again for a minute.
    """

    version: int = 0  # the first that holds all of the write
    index: int = 0  # a beat at or above this has it
    changed: int = 0  # files
    hits: list[Entry] = []  # the first thousand files that the Stop ops name
    hit_count: int = 0
    problems: list[OpProblem] = []  # the first thousand
    lacking: list[int] = []  # in a preview, the Publish ops whose bytes are still to be uploaded
    # The positions of Stop ops:
    unlisted: list[int] = []  # whose target the catalog had never heard of
    by_name: list[int] = []  # that apply to a version or a project with no files
    unheld: list[int] = []  # releases that found no hold of theirs to end
    blocked: list[int] = []  # releases that leave something within their target stopped
    stopped: list[Stopped] = []  # the first thousand such things
    stopped_count: int = 0
    overtaken: list[int] = []  # holds that someone released, or a part of them, after they began
    awaiting: list[int] = []  # revocations that are holds until a second person asks too
    twins: list[Entry] = []  # the first thousand hits that only have the same bytes as a target
    spared: list[str] = []  # the first thousand versions that were published after `all_versions`
    own: list[int] = []  # the Stop ops of `all_versions` whose projects are published here
    only_held: list[int] = []  # unlisted revocations of images, which are holds instead
    unread: list[tuple[int, str]] = []  # ops, with an upstream's image that may have more in it
    unread_bytes: list[Unread] = []  # the first thousand
    keeping_seconds: int = 0  # of a deletion: for how long its bytes stay


class Missing(msgspec.Struct, frozen=True):
    blobs: list[Blob]  # that the catalog names and the replica lacks


class Lead(msgspec.Struct, frozen=True):
    term: int
    clock: float = 0  # seconds, from any start
    version: int = 0  # of the catalog
    takes_sent_at: bool = False  # true since 0.4.0, so it tells an older leader
