"""What is asked of nodes to see what takes the space, and to choose what to delete.

Each answer but that of SERVED is a stream of PART frames, which hold lists, and END.
"""

from typing import Annotated, Literal

import msgspec

from keelmirror.verify.beats import Count
from keelmirror.verify.leaves import Packed

PROJECTS = "/v1/projects"  # Below, to a replica or a mirror; ProjectUsage
CHOICES = "/v1/choices"  # Choose, to a replica; Choice
SERVED = "/v1/recently-served"  # Served, to a mirror; ServedFiles

HINT_BYTES = 8  # of a digest, as access logs keep it
MAX_QUESTION = 64 << 20
PART = ord("L")
MAX_PART = 16 << 20
Prefix = Annotated[str, msgspec.Meta(max_length=500)]  # how some `ecosystem/project` start


class Below(msgspec.Struct, frozen=True):
    prefix: Prefix = ""


class ProjectUsage(Packed, frozen=True):
    purl: str
    versions: int
    size: int  # of its files, where those with the same bytes count once
    deleted_size: int = 0  # of those that are deleted, and not freed yet


class Choose(msgspec.Struct, frozen=True):
    """Some targets, or else all but the newest versions below a prefix."""

    targets: list[str] = []
    undo: bool = False
    prefix: Prefix = ""
    keep: Count = 0
    older_than: Count = 0  # seconds
    served: list[bytes] = []  # the first bytes of digests that mirrors have served in that time
    spared: dict[str, str] = {}  # targets, each with why


class Choice(Packed, frozen=True):
    """A version or a file, and what is to become of it."""

    target: str
    fate: Literal["taken", "spared", "unchanged", "unlisted", "refused"]
    why: str = ""
    seen: int = 0  # the catalog's version
    files: int = 0  # as `writes.Delete` counts them
    size: int = 0  # of the bytes that nothing else needs, where each counts for one choice
    hints: list[bytes] = []  # as in `Choose.served`, of its files
    tagged: tuple[bytes, ...] = ()  # as in `writes.Delete`
    unsure: bool = False  # it is an upstream's, which has to be asked whether it still has it


class Served(msgspec.Struct, frozen=True):
    hints: list[bytes]
    ago: Count  # seconds
    versions: dict[str, bytes] = {}  # a hint of each, for installs that have reported no digest


class ServedFiles(msgspec.Struct):
    hints: list[bytes] = []
    gaps: list[str] = []  # why it may have served others
    has_installs: bool = False  # the hints cover reported installs too. Since 0.6.1
