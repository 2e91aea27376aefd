"""What a node keeps from a caller who lacks a restricted prefix."""

from collections.abc import Iterable, Iterator

from aiohttp import web

from keelmirror.catalog.tables import Row
from keelmirror.catalog.view import View
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.trust.restrictions import ANY_NAME, RESTRICTED, UNLIMITED, ReadAccess
from keelmirror.trust.tokens import Grant
from keelmirror.verify.leaves import (
    Entry,
    HeldBytes,
    Leaf,
    Project,
    Release,
    Setting,
    State,
    decode_leaves,
)

NAMING_SETTINGS = "sweeps", "waivers"  # the groups that have packages' names in them


def access_of(view: View, grant: Grant) -> ReadAccess:
    return ReadAccess.of(view.restricted, grant.readable) if view.restricted else UNLIMITED


def names_in(leaf: Leaf) -> list[str]:
    """Each `ecosystem/project` that it gives away."""
    if isinstance(leaf, Entry | Release | Project):
        return [f"{leaf.ecosystem}/{leaf.project}"]
    if type(leaf) is HeldBytes:
        files = (parse_target(hold.via) for hold in leaf.holds if hold.via)
        return [f"{it.ecosystem}/{it.project}" for it in files]
    return [ANY_NAME] if type(leaf) is Setting and leaf.group in NAMING_SETTINGS else []


def may_see(access: ReadAccess, leaf: Leaf) -> bool:
    return all(map(access.may_read, names_in(leaf)))


def may_fetch(view: View, access: ReadAccess, digest: bytes) -> bool:
    """Not bytes that only restricted names have. An upstream's word for a digest opens nothing."""
    if not access.restricted:
        return True
    is_restricted = False
    for _, leaf in view.indexed(digest):
        if type(leaf) is Entry:
            blobs = leaf.attachments + [leaf.blob] * (leaf.state is not State.SEEN)
        else:
            blobs = [leaf.document] if type(leaf) is Project and leaf.document else []
        if any(it.digest == digest for it in blobs):
            if may_see(access, leaf):
                return True
            is_restricted = True
    return not is_restricted


def require_names(view: View, grant: Grant, targets: Iterable[Target]) -> None:
    """For a question that names them, where an empty answer would be a wrong one."""
    access = access_of(view, grant)
    for it in targets if access.restricted else ():
        if not (may_fetch(view, access, it.digest) if it.digest else access.may_read_project(it)):
            raise web.HTTPForbidden(text=f"{it} is {RESTRICTED}")


def view_for(view: View, grant: Grant) -> View:
    """For answering a caller's questions about packages. It is no use for proofs or writes."""
    return LimitedView(view, access) if (access := access_of(view, grant)).restricted else view


class LimitedView(View):
    """A version of the catalog, without the leaves that one caller may not read."""

    def __init__(self, view: View, access: ReadAccess) -> None:
        vars(self).update(vars(view))
        self._whole, self.access = view, access

    def at(self, key: bytes) -> list[Leaf]:
        return [leaf for leaf in self._whole.at(key) if may_see(self.access, leaf)]

    def surely_at(self, key: bytes) -> list[Leaf]:
        return [leaf for leaf in self._whole.surely_at(key) if may_see(self.access, leaf)]

    def proved(self, prefix: bytes) -> list[tuple[bytes, Leaf]]:
        return [row for row in self._whole.proved(prefix) if may_see(self.access, row[1])]

    def rows(self, prefix: bytes = b"", start: bytes = b"") -> Iterator[Row]:
        for row in self._whole.rows(prefix, start):
            if all(may_see(self.access, leaf) for leaf in decode_leaves(row[1])):
                yield row

    def projects(self, start: str = "") -> Iterator[str]:
        return filter(self.access.may_read, self._whole.projects(start))

    def shows(self, subject: bytes | str) -> bool:
        if isinstance(subject, bytes):
            return all(may_see(self.access, leaf) for leaf in self._whole.at(subject))
        if not subject.startswith("pkg:"):
            return not subject.startswith(NAMING_SETTINGS)
        target = parse_target(subject)
        return self.access.may_read(f"{target.ecosystem}/{target.project}")
