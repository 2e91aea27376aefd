"""The one answer to "may this caller read this name?"."""

from typing import NamedTuple

import msgspec

from keelmirror.verify.verdict import Question

RESTRICTED_SETTING = "restricted"  # the starts of `ecosystem/project` that are restricted, in JSON
RESTRICTED = "restricted: this token may not read it"
ANY_NAME = "*"  # stands for names that may be any, so it takes the right to read all


class ReadAccess(NamedTuple):
    """What one caller may read. Callers with equal ones get equal answers."""

    restricted: tuple[str, ...] = ()  # the prefixes that it lacks, wholly or in part
    granted: tuple[str, ...] = ()

    @classmethod
    def of(cls, restricted: tuple[str, ...], granted: tuple[str, ...]) -> "ReadAccess":
        lacking = tuple(it for it in restricted if not it.startswith(granted))
        return cls(lacking, granted) if lacking else UNLIMITED

    def may_read(self, name: str) -> bool:
        """`name` is `ecosystem/project`, in normal form."""
        if name == ANY_NAME:
            return not self.restricted
        return not name.startswith(self.restricted) or name.startswith(self.granted)

    def may_read_project(self, target: Question) -> bool:
        return self.may_read(f"{target.ecosystem}/{target.project}")


UNLIMITED = ReadAccess()


def read_restricted(setting: bytes | None) -> tuple[str, ...]:
    return msgspec.json.decode(setting or b"[]", type=tuple[str, ...])
