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
    grants: dict[str, Grant] = {}  # of replicas' tokens, new and withdrawn, by id


def _moves(view: View) -> Moves:
    return msgspec.json.decode(view.setting(CLUSTER_SETTINGS, MOVES_SETTING) or b"{}", type=Moves)


class Membership:
    def __init__(self, config: NodeConfig) -> None:
        self._replicas = config.authorities
        self.moved: dict[str, str] = {}  # from a configured URL to that replica's present one
        self.told = Replacements()  # by another replica, while this one's catalog is behind

    def replacements(self, view: View) -> Replacements:
        holders = {f"node:{peer.name}" for peer in self._replicas}
        tokens = view.settings(TOKEN_SETTINGS).items()
        grants = {identity: msgspec.json.decode(text, type=Grant) for identity, text in tokens}
        theirs = {identity: grant for identity, grant in grants.items() if grant.name in holders}
        return Replacements(view.version, _moves(view), theirs)

    def grant(self, view: View, identity: str) -> Grant | None:
        return self.told.grants.get(identity) if self.told.version > view.version else None

    def moves(self, view: View) -> Moves:
        return self.told.moves if self.told.version > view.version else _moves(view)

    def follow(self, view: View) -> None:
        moves = self.moves(view)
        for peer in self._replicas:
            urls = moves.get(peer.name, ())
            # A URL that the catalog does not know is newer, as after a restore.
            self.moved[peer.url] = urls[-1] if peer.url in urls else peer.url
