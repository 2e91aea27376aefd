"""Keeping restricted names out of the proofs that a caller gets."""

from collections.abc import Iterable

import msgspec
from aiohttp import web

from keelmirror.catalog.tables import Row
from keelmirror.catalog.view import View
from keelmirror.mirror.serve.proof_cache import Proved
from keelmirror.node.restrictions import names_in
from keelmirror.trust.restrictions import ReadAccess
from keelmirror.verify.leaves import HeldBytes, decode_leaves, encode_value, own_key
from keelmirror.verify.placeholders import IN_FORCE, placeholder_key
from keelmirror.verify.proofs import Branch
from keelmirror.wire.messages import decode, encode


def depends_on_token(view: View, prefix: bytes) -> bool:
    """Whether an earlier answer may be wrong for this caller, although its bucket is the same."""
    return bool(view.at(placeholder_key(prefix))) or not view.at(own_key(prefix))


def withhold(
    view: View, access: ReadAccess, prefixes: list[bytes], found: list[Proved]
) -> set[bytes]:
    """Replace the branches that the caller may not see. Returns the restricted ones that it may."""
    outsider, granted = ReadAccess(view.restricted), set()
    for at, proved in enumerate(found):
        stored, pending = proved.names = proved.names or _names(proved)
        if all(map(outsider.may_read, stored + pending)):
            continue
        prefix = prefixes[at]
        # Whoever has the key of some bytes has the bytes, and must hear that they are held.
        if any(type(leaf) is HeldBytes for leaf in view.at(prefix)):
            stored = ()
        if all(map(access.may_read, stored + pending)):
            granted.add(prefix)
        elif IN_FORCE in view.at(key := placeholder_key(prefix)):
            path = view.branch(key)
            branch = Branch(path.bits, path.siblings, [(key, encode_value(IN_FORCE))], path.pending)
            found[at] = Proved(msgspec.Raw(encode(branch)), ())
            if not all(map(access.may_read, _names(found[at])[1])):
                raise _not_yet()
        else:
            raise _not_yet()
    return granted


def _not_yet() -> web.HTTPException:
    """Revocations that were pending when their names became restricted are soon stored."""
    return web.HTTPServiceUnavailable(text="this proof would show a restricted name")


def _names(proved: Proved) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """That its stored rows show, and that its pending ones do."""

    def shown(rows: Iterable[Row]) -> tuple[str, ...]:
        return tuple(
            {it for _, row in rows for leaf in decode_leaves(row) for it in names_in(leaf)}
        )

    branch = decode(bytes(proved.branch), Branch)
    return shown(branch.leaves), shown(branch.pending.leaves if branch.pending else ())
