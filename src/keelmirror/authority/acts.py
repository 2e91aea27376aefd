"""The audit log's leaves. They go into the same delta as the changes that they tell of."""

from collections import defaultdict

import msgspec

from keelmirror.authority.plan import Plan
from keelmirror.authority.steps import Add, Flag, Notice, Rotate, Step, Stop, Tag
from keelmirror.config import MIRRORS_SETTING, Peer
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import Act, Entry, State, Tombstone, act_key
from keelmirror.wire.writes import Set

ACT_KEYS = 256  # a leaf stays small, as it may be the neighbour in someone's proof of absence
MAX_DETAIL = 1000


class Acts:
    """What one write does in one version. A step that changes nothing leaves no trace."""

    def __init__(self, plan: Plan, who: str) -> None:
        self._plan, self._who = plan, who
        plan.amended = []  # a write that was rejected may have left some
        self._keys: defaultdict[tuple[str, str], dict[bytes, None]] = defaultdict(dict)

    def note(self, step: Step) -> None:
        """Call it after the plan has taken the step."""
        amended, self._plan.amended = self._plan.amended, []
        if not amended:
            return
        described, (last_key, last) = _describe(step), amended[-1]
        if type(step) is Add and type(last) is Tombstone:  # an upstream's file of a revoked version
            described = "revoke", last.reason
        elif type(step) is Add:
            if described and last_key == step.key:
                self._keys[described][step.key] = None
            elif step.tag:  # the file was there already
                self._keys["tag", f"{step.tag} = {step.entry.version}"][last_key] = None
            return
        if described:
            files = any(type(leaf) is Entry for _, leaf in amended)  # their tombstones are implied
            keys = [key for key, leaf in amended if not (files and type(leaf) is Tombstone)]
            self._keys[described].update(dict.fromkeys(keys))

    def save(self) -> None:
        plan = self._plan
        for (action, detail), found in self._keys.items():
            keys, plan.acts = list(found), plan.acts + 1
            head = plan.view.version + 1, plan.acts, plan.now, self._who, action
            for at in range(0, len(keys), ACT_KEYS):
                act = Act(*head, detail[:MAX_DETAIL], b"".join(keys[at : at + ACT_KEYS]))
                plan.put(act_key(act), act)


def _describe(step: Step) -> tuple[str, str] | None:
    """An action and its detail. None for what only copies an upstream's listing."""
    if type(step) is Add:
        if step.upstream:
            return None if step.entry.state is State.SEEN else ("admit", "")
        return "publish", step.tag and f"tag {step.tag}"
    if isinstance(step, Tag):
        version = step.target.version
        return "tag", f"{step.tag} = {version}" if version else f"{step.tag} removed"
    if isinstance(step, Notice):
        return "deprecate", "(taken back)" if step.text is None else step.text
    if isinstance(step, Rotate):
        return "set", f"root {step.version}"
    if isinstance(step, Set):
        return "set", _setting(step)
    if isinstance(step, Stop):
        return step.op.action, step.op.reason
    if isinstance(step, Flag):
        op = step.op
        return "release" if op.action == "lift" else op.action, op.reason or op.cause
    return None


def _setting(op: Set) -> str:
    if op.group == TOKEN_SETTINGS:
        grant = msgspec.json.decode(op.value, type=Grant)
        if not grant.scopes:
            return f"token {grant.name} withdrawn"
        limit = f" under {', '.join(grant.prefixes)}" if any(grant.prefixes) else ""
        return f"token {grant.name} may {', '.join(grant.scopes)}{limit}"
    if op.name == MIRRORS_SETTING:
        peers = msgspec.json.decode(op.value, type=list[Peer])
        return f"{len(peers)} mirrors: {', '.join(peer.name or peer.url for peer in peers)}"
    return op.value.decode(errors="replace")
