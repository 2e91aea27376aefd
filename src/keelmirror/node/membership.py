"""Who the replicas are now. A node's configuration only says who they were when it was written."""

import msgspec

from keelmirror.catalog.view import View
from keelmirror.config import CLUSTER_SETTINGS, MOVES_SETTING, Moves, NodeConfig
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import Packed

MEMBERSHIP = "/v1/membership"  # GET; Replacements


class Replacements(Packed, frozen=True):
    """What a version of the catalog says of replicas that have been replaced."""

    version: int = 0
    moves: Moves = {}
    grants: dict[str, Grant] = {}  # new and withdrawn, by id, of those that configurations have


def _moves(setting: bytes | None) -> Moves:
    return msgspec.json.decode(setting or b"{}", type=Moves)


class Membership:
    def __init__(self, config: NodeConfig) -> None:
        self._replicas = config.authorities
        self._holders = {f"node:{peer.name}" for peer in self._replicas}
        self._holders.update(grant.name for grant in config.grants.values())
        self.moved: dict[str, str] = {}  # from a configured URL to that replica's present one
        self.told = Replacements()  # by another node, while this one's catalog is behind
        self.sessions: dict[str, str] = {}  # by the id of a peer's session token, that of its own

    def admit(self, session: str, identity: str) -> None:
        """In the place of that peer's earlier session."""
        self.sessions = {key: it for key, it in self.sessions.items() if it != identity}
        self.sessions[session] = identity

    def replacements(self, view: View) -> Replacements:
        moves = view.setting(CLUSTER_SETTINGS, MOVES_SETTING)
        return self.read(view.version, moves, view.settings(TOKEN_SETTINGS))

    def read(self, version: int, moves: bytes | None, tokens: dict[str, bytes]) -> Replacements:
        """From a version's settings."""
        holders = self._holders
        grants = {name: msgspec.json.decode(text, type=Grant) for name, text in tokens.items()}
        theirs = {identity: grant for identity, grant in grants.items() if grant.name in holders}
        return Replacements(version, _moves(moves), theirs)

    def grant(self, view: View, identity: str) -> Grant | None:
        return self.told.grants.get(identity) if self.told.version > view.version else None

    def moves(self, view: View) -> Moves:
        if self.told.version > view.version:
            return self.told.moves
        return _moves(view.setting(CLUSTER_SETTINGS, MOVES_SETTING))

    def follow(self, view: View) -> None:
        moves = self.moves(view)
        for peer in self._replicas:
            urls = moves.get(peer.name, ())
            # A URL that the catalog does not know is newer, as after a restore.
            self.moved[peer.url] = urls[-1] if peer.url in urls else peer.url
