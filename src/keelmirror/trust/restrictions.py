"""The one answer to "may this token read this name?". See spec/restricted.md."""

from functools import lru_cache
from typing import NamedTuple, Protocol

import msgspec

RESTRICTED_SETTING = "restricted"  # Restrictions, as JSON. From format 6
EVERY_PREFIX = "*"  # the right of admins and nodes
ANY_NAME = "*"  # stands for names that may be any, so it takes the right to read all
FLEET = "client"  # allowed by name, so that its replacement keeps its rights

# Each restricted start of `ecosystem/project`, with the ids of the tokens that `--allow` named.
Restrictions = dict[str, tuple[str, ...]]


class Named(Protocol):
    @property
    def ecosystem(self) -> str: ...

    @property
    def project(self) -> str: ...


def name_of(package: Named) -> str:
    return f"{package.ecosystem}/{package.project}"


def folded(name: str) -> str:
    """Or a prefix. Cargo takes - and _ for the same, although the catalog keeps them apart."""
    return name.replace("_", "-") if name.startswith("cargo/") else name


def loose(name: str) -> str:
    """Or a prefix. Some upstreams ignore letter case, so it must open nothing. A Maven group gets a
    last dot, so that `com.acme.` covers `com.acme` as well as its subgroups.
    """
    name = folded(name).lower()
    kind, *parts = name.split("/", 2)
    return f"maven/{'./'.join(parts)}" if kind == "maven" and parts else name


@lru_cache(256)
def _all_loose(prefixes: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(map(loose, prefixes))


def _opens(name: str, restricted: tuple[str, ...], rights: tuple[str, ...]) -> bool:
    if not name.startswith(restricted):
        return True
    longest = max(len(it) for it in restricted if name.startswith(it))
    return any(len(it) >= longest and name.startswith(it) for it in rights)


def holder_of(token_id: str, name: str) -> str:
    """How Restrictions names a token. A later one of the same name does not get its rights."""
    return FLEET if name == FLEET else token_id


class ReadAccess(NamedTuple):
    """What one token may read. Tokens with equal ones get equal answers. Prefixes are folded."""

    restricted: tuple[str, ...] = ()
    rights: tuple[str, ...] = ()

    @property
    def is_limited(self) -> bool:
        return not (EVERY_PREFIX in self.rights or {*self.restricted} <= {*self.rights})

    def is_restricted(self, name: str) -> bool:
        return loose(name).startswith(_all_loose(self.restricted))

    def may_read(self, name: str) -> bool:
        """`name` is `ecosystem/project`, in normal form. It takes a right that is at least as long
        as the longest restricted prefix of the name: both as they are spelled, and loosely.
        """
        if name == ANY_NAME:
            return not self.is_limited
        if not self.is_restricted(name) or EVERY_PREFIX in self.rights:
            return True
        return _opens(folded(name), *self) and _opens(loose(name), *map(_all_loose, self))

    def closes(self, prefix: str) -> bool:
        """Whether it may read no name that starts so."""
        within = (it.startswith(loose(prefix)) for it in _all_loose(self.rights))
        return not (self.may_read(prefix) or any(within))


UNRESTRICTED = ReadAccess()


def read_restrictions(setting: bytes | None) -> Restrictions:
    return msgspec.json.decode(setting or b"{}", type=Restrictions)
