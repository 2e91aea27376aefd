"""What is said to the authority when writing."""

from typing import Annotated, Literal

import msgspec

from keelmirror.verify.leaves import Entry

LEADER = "/v1/leader"  # GET; Lead, or status 503 from a replica that does not lead
UPLOAD = "/v1/upload"  # frames: BLOB..., END. A large blob is PUT to UPLOAD/HEX?size=BYTES
WRITE = "/v1/write"  # Write; frames: WORKING... while it makes progress, OUTCOME, END
VOUCH = "/v1/vouch"  # POST, to one replica: an operator's word that its disk has lost nothing

WORKING, OUTCOME = b"WO"
MAX_OPS = 200_000
MAX_WRITE_BYTES = 256 << 20
MAX_FILE_BYTES = 16 << 30
ENTRY_FILES = 2000  # a write that changes more is saved in parts, so that others can pass it
Reason = Annotated[str, msgspec.Meta(max_length=1000)]


class Op(msgspec.Struct, tag=True, array_like=True, frozen=True, omit_defaults=True, gc=False):
    """One change. Sending it twice does no more than sending it once."""


class Publish(Op, frozen=True):
    """Add a file whose bytes and attachments have been uploaded."""

    entry: Entry  # the authority sets its state and publish time
    tag: str = ""


class Stop(Op, frozen=True):
    """Revoke, hold or release a target: a digest, or a project or one of its versions."""

    action: Literal["revoke", "hold", "release"]
    target: str  # as users write it
    reason: Reason = ""
    even_unknown: bool = False  # record it for a version or project that has no files yet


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


# Intake's ops. They pass over internal projects, and over whatever has been stopped meanwhile.


class Take(Op, frozen=True):
    """List an upstream's file, if its state is SEEN, or else admit it."""

    entry: Entry


class Describe(Op, frozen=True):
    """Copy what an upstream says of a project."""

    ecosystem: str
    project: str
    notices: dict[str, Reason | None] = {}  # by version: only those that change
    tags: dict[str, str] | None = None  # given once its whole listing has been taken


class Flag(Op, frozen=True):
    """Stop a target once for each cause, so that a person's release stands; or lift the cause."""

    action: Literal["revoke", "hold", "lift"]
    target: str
    cause: Annotated[str, msgspec.Meta(pattern=r"\A[^/]{1,200}\Z")]
    reason: Reason = ""


AnyOp = Publish | Stop | Tag | Notice | Set | Take | Describe | Flag


class Write(msgspec.Struct, frozen=True):
    ops: Annotated[list[AnyOp], msgspec.Meta(max_length=MAX_OPS)]
    preview: bool = False  # only say what it would hit


ProblemKind = Literal["rejected", "usage", "unlisted", "forbidden", "upload"]  # upload: send again


class Problem(msgspec.Struct, frozen=True):
    position: int  # of the op
    kind: ProblemKind
    message: str


class Outcome(msgspec.Struct, frozen=True):
    """Every op is checked before any is saved, so with problems nothing has changed.

    The exception is a write in several parts that another write overtakes: `changed` then says so.
    """

    version: int = 0  # the first that holds all of the write
    index: int = 0  # a beat at or above this has it
    changed: int = 0  # files
    hits: list[Entry] = []  # the first thousand files that the Stop ops name
    hit_count: int = 0
    problems: list[Problem] = []  # the first thousand
    lacking: list[int] = []  # in a preview, the Publish ops whose bytes are still to be uploaded


class Lead(msgspec.Struct, frozen=True):
    term: int
