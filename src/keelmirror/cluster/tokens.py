"""Changing tokens and their rights with only an admin's configuration, and no deployment folder."""

import asyncio
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.cluster.deployment import Deployment, write_config
from keelmirror.cluster.resending import dated, later
from keelmirror.config import CLUSTER_SETTINGS, ClientConfig, config_path, home_path
from keelmirror.disk import make_folders, replace_file
from keelmirror.errors import KeelError, Rejected
from keelmirror.trust.policy import LOGIN_KINDS, is_about_reading
from keelmirror.trust.restrictions import RESTRICTED_SETTING, Restrictions
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant, new_token, token_id
from keelmirror.wire.writes import ALL_TOKENS, SETTINGS, Outcome, Set, SetRights, SignOut

WITHDRAWN = "withdrawn-tokens"  # a folder, with an empty file for each one's id
_IN_FOLDER = "client", "admin"  # as are the nodes' tokens


def in_force(grants: Iterable[Grant]) -> list[Grant]:
    return [it for it in grants if it.scopes and not 0 < it.expires <= time.time()]


def name_taken(name: str) -> KeelError:
    return KeelError(f"a token is already named {name}: withdraw it, or pick another")


def name_unknown(name: str) -> KeelError:
    return KeelError(f"no token is named {name!r}: see `keel token list`")


def _as_sent(op: Set | SignOut) -> Set | SignOut:
    if type(op) is Set and is_about_reading(op.group, op.name, op.value):
        return SetRights(op.group, op.name, op.value)
    return op


def send(config: ClientConfig, ops: Sequence[Set | SignOut], timeout: float) -> Outcome:
    """It returns once the mirrors have it too."""

    async def write() -> Outcome:
        async with Writer(config, timeout=timeout) as writer:
            await writer.spread(outcome := await writer.write([*map(_as_sent, ops)]))
            return outcome

    return asyncio.run(write())


def _note_withdrawn(identities: list[str]) -> None:
    """A restore may lose a withdrawal, so this machine and its cluster folder keep it."""
    beside = config_path().parent
    for folder in (home_path(), *[beside] * Deployment.exists(beside)):
        make_folders(folder / WITHDRAWN)
        for identity in identities:
            replace_file(folder / WITHDRAWN / identity, b"")


def noted_as_withdrawn(*folders: Path) -> set[str]:
    return {it.name for folder in (home_path(), *folders) for it in folder.glob(f"{WITHDRAWN}/*")}


class Tokens:
    def __init__(self, admin: ClientConfig, timeout: float) -> None:
        self._admin, self._timeout = admin, timeout

    def grants(self) -> dict[str, Grant]:
        """The leader's, by token id. Withdrawn ones have no scopes."""
        saved = self._settings(ALL_TOKENS)
        return {it: msgspec.json.decode(text, type=Grant) for it, text in saved.items()}

    def settings(self) -> dict[str, bytes]:
        return self._settings(SETTINGS)

    def set_restrictions(
        self, restrictions: Restrictions, read: dict[str, bytes], sent: Sequence[Set] = ()
    ) -> list[Set]:
        """Only if they are still as in the `read` settings. Returns what it has saved, which is
        dated, so that `keel admin resend` does not undo it.
        """
        earlier = [Set(CLUSTER_SETTINGS, *it) for it in later(sent, read).items()]
        op = Set(CLUSTER_SETTINGS, RESTRICTED_SETTING, msgspec.json.encode(restrictions))
        _, date = dated([op], earlier)
        change = SetRights(op.group, op.name, op.value, read.get(op.name, b""))
        send(self._admin, [change, date], self._timeout)
        return [op, date]

    def _settings(self, path: str) -> dict[str, bytes]:
        async def ask() -> dict[str, bytes]:
            async with Writer(self._admin, self._timeout) as writer:
                return await writer.ask_leader(path, dict[str, bytes])

        return asyncio.run(ask())

    def issue_token(self, grant: Grant, out: Path) -> None:
        """The holder's file comes first, so that no token is in force that nobody has."""
        if grant.name in (*_IN_FOLDER, *(it.name for it in in_force(self.grants().values()))):
            raise name_taken(grant.name)
        config = replace(self._admin, token=new_token())
        if grant.scopes == ("read",):
            config = replace(config, authorities=(), intakes=(), signers=())
        write_config(out, config)
        try:
            self._save({token_id(config.token): grant})
        except Rejected:
            out.unlink()
            raise
        except KeelError as error:
            raise KeelError(f"{error}\n{out} may or may not work: see `keel token list`") from None

    def withdraw_token(self, name: str) -> None:
        if name in _IN_FOLDER or name.startswith("node:"):
            raise KeelError(f"the cluster's folder holds the token of {name}: name it with --dir")
        if name.startswith(LOGIN_KINDS):
            send(self._admin, [SignOut(name=name)], self._timeout)
        elif named := [it for it, grant in self.grants().items() if grant.name == name]:
            self._save(dict.fromkeys(named, Grant(name, ())))
            _note_withdrawn(named)
        else:
            raise name_unknown(name)

    def withdraw_again(self) -> list[str]:
        """Those withdrawn from here that a restore has revived. Returns their names."""
        noted = noted_as_withdrawn()
        live = {key: it.name for key, it in self.grants().items() if it.scopes and key in noted}
        if live:
            self._save({key: Grant(name, ()) for key, name in live.items()})
        return sorted({*live.values()})

    def _save(self, grants: dict[str, Grant]) -> None:
        ops = [Set(TOKEN_SETTINGS, it, msgspec.json.encode(grant)) for it, grant in grants.items()]
        send(self._admin, ops, self._timeout)
