"""What is asked of nodes to see what takes the space, and to choose what to delete.

Each answer is a stream of PART frames, which hold lists, and END.
"""

from typing import Annotated

import msgspec

from keelmirror.verify.leaves import Packed

PROJECTS = "/v1/projects"  # Below, to a replica or a mirror; ProjectUsage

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
