"""Keeping, through any change of the object stores, one that has the files."""

import asyncio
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
Stores = tuple[StoreConfig, ...]


class _NewStores(msgspec.Struct):
    format: Literal[1]
    places: set[str]  # of those that were added later, and have not been seen to be filled


def check_change(folder: Path, admin: ClientConfig, old: Stores, new: Stores) -> None:
    """Raises if the files could be in no store that stays. Notes the stores that are added.

    The first stores count as filled, since the replicas keep what those lack.
    """
    before, after = ({it.place_id for it in stores} for stores in (old, new))
    unfilled = _read(path := folder / NEW_STORES)
    if not before or before == after:
        return
    if not before & after:
        raise KeelError(
            "the files are only in the present stores: keep one of them, until"
            " `keel status` says that the new ones are up to date"
        )
    if before - after and before & after <= unfilled:
        unfilled -= _filled(admin)
        if before & after <= unfilled:
            staying = ", ".join(it.name for it in old if it.place_id in after)
            raise KeelError(
                f"no leader confirms that {staying} has every file yet, so nothing was changed"
                "\nnext: run this again once `keel status` says that the stores are up to date."
                " Stores can be added meanwhile"
            )
    replace_file(path, msgspec.json.encode(_NewStores(1, unfilled | (after - before))))


def _read(path: Path) -> set[str]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_NewStores).places
    except FileNotFoundError:
        return set()
    except msgspec.DecodeError as error:
        raise KeelError(f"{path}: {error}") from None


def _filled(admin: ClientConfig) -> set[str]:
    urls = [peer.url for peer in admin.authorities]
    known = [it for it in asyncio.run(ask_all(admin, urls, ASK_SECONDS)) if isinstance(it, Status)]
    leader = leader_of(known, len(urls))
    return {place for it in known if it.name == leader for place in it.filled}
