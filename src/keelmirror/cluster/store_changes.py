"""Keeping, through any change of the object stores, one that has the files."""

import asyncio
import time
from pathlib import Path
from typing import Literal

import msgspec

from keelmirror.config import ClientConfig, StoreConfig
from keelmirror.disk import replace_file
from keelmirror.errors import KeelError
from keelmirror.node.health import ask_all, leader_of
from keelmirror.wire.messages import Status

NEW_STORES = "new-stores.json"
ASK_SECONDS = 10
ELECTION_SECONDS = 10
AUDIT_SECONDS = 60
Stores = tuple[StoreConfig, ...]


class _NewStores(msgspec.Struct):
    format: Literal[1]
    places: set[str]  # of those that were added later, and have not been seen to be filled


def require_majority(admin: ClientConfig) -> None:
    """Only the replicas can say whether a copy of the folder knows their stores."""
    if len(_ask(admin)[0]) <= len(admin.authorities) // 2:
        raise KeelError(
            "no majority of the replicas answers, so nothing was changed: they may have files in"
            " stores that this copy of the folder does not know\nnext: start them, and run this"
            " again. If they have never run, or cannot start without the change, add"
            " --replicas-down in the newest copy of the folder"
        )


def check_change(
    folder: Path,
    admin: ClientConfig,
    old: Stores,
    new: Stores,
    written: Stores = (),
    give_up_files: bool = False,
) -> None:
    """Raises if the files could be in no store that stays. Notes the stores that are added.

    The folder may be an older copy, and a store may have missed files in an outage. So the folder
    alone decides only about stores that it knows and that a leader cannot use. `written` are
    those that the replicas' files in the folder name.
    """
    before, after = ({it.place_id for it in stores} for stores in (old, new))
    unfilled = _read(path := folder / NEW_STORES)
    replicas, leader = _ask(admin)
    deadline = time.monotonic() + ELECTION_SECONDS
    while before - after and replicas and not leader and time.monotonic() < deadline:
        time.sleep(0.5)
        replicas, leader = _ask(admin)
    used = {place: name for it in replicas for place, name in _names(it).items()}
    used = used or {it.place_id: it.name for it in written}
    doubted = before - after and (not leader or before & after <= unfilled)
    if doubted or used.keys() - before - after or _usable(leader) - after:
        leader = _once_filled(admin, leader, after)
        if not leader:
            raise KeelError(_why_not(used or {it.place_id: it.name for it in old}, after))
        unfilled -= set() if leader.stranded else after.intersection(leader.filled)
    if leader and leader.stranded and not give_up_files:
        _require_kept(leader, after)
    # The first stores count as filled, since the replicas keep what those lack.
    added = {place for known in (before, set(used)) if known for place in after - known}
    if added or path.exists():
        replace_file(path, msgspec.json.encode(_NewStores(1, unfilled | added)))


def _require_kept(leader: Status, after: set[str]) -> None:
    """Only the operator can tell an outage from a store that is lost for good."""
    dropped = (name for place, name in _names(leader).items() if place not in after)
    if names := ", ".join(it for it in dropped if not leader.stores[it]):
        raise KeelError(
            f"{names} does not work, and may have the only copies of files that the other stores"
            " lack, so nothing was changed\nnext: run this again once `keel status` says that the"
            " stores are up to date. If it is lost for good, use `keel admin set-stores"
            " --give-up-files`"
        )


def _why_not(present: dict[str, str], after: set[str]) -> str:
    if not (staying := ", ".join(name for place, name in present.items() if place in after)):
        return (
            f"the files are only in the present stores ({', '.join(present.values())}): keep one"
            " of them, until `keel status` says that the new ones are up to date"
        )
    return (
        f"no leader confirms that {staying} has every file yet, so nothing was changed"
        "\nnext: run this again once the replicas run this release, and `keel status` says that"
        " the stores are up to date. Stores can be added meanwhile"
    )


def _read(path: Path) -> set[str]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_NewStores).places
    except FileNotFoundError:
        return set()
    except msgspec.DecodeError as error:
        raise KeelError(f"{path}: {error}") from None


def _ask(admin: ClientConfig) -> tuple[list[Status], Status | None]:
    """The replicas that answer, and their leader."""
    urls = [peer.url for peer in admin.authorities]
    known = [it for it in asyncio.run(ask_all(admin, urls, ASK_SECONDS)) if isinstance(it, Status)]
    leader = leader_of(known, len(urls))
    return known, next((it for it in known if it.name == leader), None)


def _names(replica: Status) -> dict[str, str]:
    """By place."""
    return dict(zip(replica.places, replica.stores, strict=False))


def _usable(leader: Status | None) -> set[str]:
    return {at for at, name in _names(leader).items() if leader.stores[name]} if leader else set()


def _once_filled(admin: ClientConfig, leader: Status | None, places: set[str]) -> Status | None:
    """The leader, if one of those is filled. It waits a while for the audit after an election."""
    deadline = time.monotonic() + AUDIT_SECONDS
    while leader and _usable(leader) & places and time.monotonic() < deadline:
        if places.intersection(leader.filled):
            return leader
        time.sleep(0.5)
        leader = _ask(admin)[1]
    return None
