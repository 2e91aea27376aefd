"""The audit log's leaves. They go into the same delta as the changes that they tell of."""

import os
from collections import defaultdict
from collections.abc import Iterable
from hashlib import sha256

import msgspec

from keelmirror.authority.rules.marking import DEFERRALS
from keelmirror.authority.rules.migration import SALT_BYTES
from keelmirror.authority.rules.overlay import Overlay, same_name
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.policy import holds_in
from keelmirror.authority.rules.steps import (
    Add,
    AdviseStep,
    DeleteStep,
    Edit,
    GiveBackStep,
    NoticeStep,
    PolicyStep,
    RemovalStep,
    Restate,
    RevealStep,
    Rotate,
    Step,
    StopStep,
    Sweep,
    TagStep,
    WaiveStep,
)
from keelmirror.authority.rules.unshared import ALL_VERSIONS, IN_PARTS
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.config import (
    DATE_SUFFIX,
    KEEP_DELETED_SETTING,
    MIRRORS_SETTING,
    SECOND_PERSON_SETTING,
    Peer,
)
from keelmirror.node.audit_log import subject
from keelmirror.trust.restrictions import RESTRICTED_SETTING, read_restrictions
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import (
    KEY_BYTES,
    AuditEvent,
    Entry,
    HeldBytes,
    HoldSource,
    HoldStatus,
    Leaf,
    Project,
    Release,
    State,
    Tombstone,
    encode_value,
)
from keelmirror.verify.verdict import is_stopped, warnings_of
from keelmirror.webhooks.settings import WEBHOOKS_SETTING
from keelmirror.wire.census import OLDEST_CLIENT_SETTING
from keelmirror.wire.incidents import utc
from keelmirror.wire.writes import ApplyPolicy, Set, SignIn, SignOut

EVENT_KEYS = 256  # in one leaf
MAX_DETAIL = 1000
LATE_DIGEST = "a file that was revoked earlier has turned out to have these bytes"


class AuditLog:
    """What one write does in one version. Only leaves that it amends leave a trace."""

    def __init__(self, plan: DeltaPlan, who: str) -> None:
        self._plan, self._who = plan, who[:MAX_DETAIL]
        plan.amended = []  # a write that was rejected may have left some
        # By action and detail: keys, or names where a key would be taken for another leaf's.
        self._changed: defaultdict[tuple[str, str], dict[bytes | str, None]] = defaultdict(dict)

    def note(self, step: Step) -> None:
        """Call it after the plan has taken the step."""
        amended, self._plan.amended = self._plan.amended, []
        described, freed = _describe(cause := step.cause if isinstance(step, Sweep) else step), []
        if isinstance(cause, PolicyStep) and not described:
            self._note_judged(cause, amended)
            return
        if described and described[0] == "release":  # its sweep may meet another write's tombstone
            amended = [it for it in amended if not _is_revoked_file(it[1])] or amended
        if isinstance(cause, AdviseStep) and described and described[0] == "hold":
            freed = [it for it in amended if type(it[1]) is Entry and not is_stopped(it[1])]
            amended = [it for it in amended if type(it[1]) is not Entry or is_stopped(it[1])]
        if isinstance(step, Sweep) and described:
            # A later write may have reversed it, and then the files end as that one says.
            stops = described[0] != "release"
            amended = [
                it for it in amended if type(it[1]) is not Entry or is_stopped(it[1]) == stops
            ]
        if type(step) is StopStep and step.op.all_versions and step.op.action == "revoke":
            self._plan.put_setting(ALL_VERSIONS, str(step.target.whole), b"%d" % self._plan.now)
        if type(step) is Add:
            for key, leaf in amended if step.claim else ():
                if type(leaf) is Project:
                    self._changed["claim", ""][self._reference(key, leaf)] = None
            for key, leaf in amended if step.upstream else ():
                if _is_held_by_person(leaf, self._plan.version):
                    self._changed["hold", LATE_DIGEST][self._reference(key, leaf)] = None
            for key, leaf in amended if step.links else ():
                if type(leaf) is Release:
                    moved = "tag", f"{step.tag} = {step.entry.version}"
                    self._changed[moved][self._reference(key, leaf)] = None
            own = [row for row in amended if row[0] == step.key and type(row[1]) is Entry][-1:]
            if tombstone := next((it for _, it in amended if type(it) is Tombstone), None):
                described = "revoke", tombstone.reason  # an upstream's file of a revoked version
            elif own or not step.tag:
                amended = own
            else:  # the file was there already
                described = "tag", f"{step.tag} = {step.entry.version}"
        if described:
            files = any(type(leaf) is Entry for _, leaf in amended)  # their bytes are implied
            for key, leaf in amended:
                if not (files and isinstance(leaf, Tombstone | HeldBytes)):
                    self._changed[described][self._reference(key, leaf)] = None
        for key, leaf in freed:
            assert isinstance(cause, AdviseStep)
            self._changed[_unnamed(cause)][self._reference(key, leaf)] = None

    def _note_judged(self, step: PolicyStep, amended: list[tuple[bytes, Leaf]]) -> None:
        """But for a waiver, files that were never admitted are left out: they are legion."""
        for key, file in ((key, it) for key, it in amended if type(it) is Entry):
            name, freed = self._reference(key, file), "the policy allows it"
            if isinstance(step, WaiveStep):
                end = f"until {utc(step.until(self._plan.now))}" if step.op.seconds else "ended"
                self._changed["waive", f"{end}: {step.op.reason}"][name] = None
                freed = f"waived {end}: {step.op.reason}"
            holds = (it for it in holds_in(file) if it.status is HoldStatus.ACTIVE)
            if file.state is State.HELD and (reasons := [it.reason for it in holds]):
                self._changed["hold", "; ".join(reasons)][name] = None
            elif file.state is State.ALLOWED:
                warning = "; ".join(warnings_of(file))
                self._changed[("warn", warning) if warning else ("release", freed)][name] = None

    def note_revoked(self, reason: str, keys: Iterable[bytes]) -> None:
        """For leaves that are alone at their keys."""
        self._changed["revoke", reason].update(dict.fromkeys(keys))

    def absorb(self, other: "AuditLog") -> None:
        for described, found in other._changed.items():
            self._changed[described] |= found

    def _reference(self, key: bytes, leaf: Leaf) -> bytes | str:
        leaves = self._plan.at(key)
        return key if len(leaves) == 1 or same_name(leaves[0], leaf) else subject(leaf)

    def save(self) -> None:
        plan = self._plan
        for (action, detail), found in self._changed.items():
            changed, plan.events = list(found), plan.events + 1
            head = plan.version, plan.events, plan.now, self._who, action
            for at in range(0, len(changed), EVENT_KEYS):
                part = changed[at : at + EVENT_KEYS]
                keys = b"".join(it for it in part if isinstance(it, bytes))
                names = tuple(it for it in part if isinstance(it, str))
                record(plan, AuditEvent(*head, detail[:MAX_DETAIL], keys, subjects=names))


def _is_held_by_person(leaf: Leaf, version: int) -> bool:
    holds = leaf.holds if type(leaf) is HeldBytes else ()
    return any(hold.source is HoldSource.PERSON and hold.since == version for hold in holds)


def record(plan: Overlay, event: AuditEvent) -> bytes:
    """Keyed by content, so that events spread over the buckets and two histories can be joined."""
    event = msgspec.structs.replace(event, salt=os.urandom(SALT_BYTES))
    plan.put(key := sha256(b"act:" + encode_value(event)).digest()[:KEY_BYTES], event)
    return key


def _describe(step: Step | None) -> tuple[str, str] | None:
    """An action and its detail. None for what only copies an upstream's listing."""
    if type(step) is Add:
        if step.upstream:
            return None if step.entry.state is State.SEEN else ("admit", "")
        details = step.tag and f"tag {step.tag}", IN_PARTS * step.passed
        return "publish", "; ".join(filter(None, details))
    if isinstance(step, DeleteStep):
        awaits = "only proposed, until a second person asks too" * bool(step.proposer)
        detail = "; ".join(filter(None, (awaits, step.op.reason)))
        return "undelete" if step.op.undo else "delete", detail
    if isinstance(step, TagStep):
        version = step.target.version
        return "tag", f"{step.tag} = {version}" if version else f"{step.tag} removed"
    if isinstance(step, NoticeStep):
        return "deprecate", "(taken back)" if step.text is None else step.text
    if isinstance(step, GiveBackStep):
        return "claim", "(given back to upstream)"
    if isinstance(step, ApplyPolicy):
        return "set", f"the policy: {msgspec.json.encode(step.policy).decode()}"
    if isinstance(step, Rotate):
        return "set", f"root {step.version}"
    if isinstance(step, Set):
        unsaid = step.group == DEFERRALS or step.name.endswith(DATE_SUFFIX)
        return None if unsaid else ("set", _setting(step))
    if isinstance(step, RevealStep):
        return "hold", f"part of the revoked {step.entry.version}"
    if isinstance(step, Restate) or (isinstance(step, Edit) and step.revokes):
        return "revoke", "the rest of a write that was interrupted"
    if isinstance(step, SignIn):
        return "login", _rights(step.grant)
    if isinstance(step, SignOut):
        return "login", f"signed out: {step.name or ('one token' if step.token_id else 'all')}"
    if isinstance(step, StopStep):
        ids = ", ".join(name or "upstream's removal" for _, name in step.op.owners)
        return step.op.action, f"{step.op.reason} ({ids})" if ids else step.op.reason
    if isinstance(step, AdviseStep):
        if step.op.versions or step.op.ranges:
            return "hold", step.op.reason or step.op.id
        return _unnamed(step)
    if isinstance(step, RemovalStep):
        return ("hold", step.op.reason) if step.op.reason else ("release", "upstream has it again")
    return None


def _unnamed(step: AdviseStep) -> tuple[str, str]:
    return "release", f"{step.op.id} no longer names it"


def _is_revoked_file(leaf: Leaf) -> bool:
    return type(leaf) is Entry and leaf.state is State.REVOKED


def _rights(grant: Grant) -> str:
    names = [*grant.names, *grant.prefixes]
    limit = f" under {', '.join(names)}" if names and all(names) else ""
    limit += f", and read {', '.join(grant.reads)}" if grant.reads else ""
    until = f" until {utc(grant.expires)}" if grant.expires else ""
    return f"{grant.name} may {', '.join(grant.scopes)}{limit}{until}"


def _setting(op: Set) -> str:
    if op.group == TOKEN_SETTINGS:
        grant = msgspec.json.decode(op.value, type=Grant)
        if not grant.scopes:
            return f"token {grant.name} withdrawn"
        return f"token {_rights(grant)}"
    if (op.group, op.name) == FORMAT_SETTING:
        return f"the upgrade is finished: format {op.value.decode()}"
    if op.name == SECOND_PERSON_SETTING:
        return f"a second person above: {op.value.decode()}"
    if op.name == RESTRICTED_SETTING:
        allowed = read_restrictions(op.value).items()
        listed = (
            f"{prefix} (allowed: {', '.join(it[:12] for it in ids)})" for prefix, ids in allowed
        )
        return f"restricted: {', '.join(listed).replace(' (allowed: )', '') or 'nothing'}"
    if op.name == KEEP_DELETED_SETTING:
        return f"deleted bytes are kept for {op.value.decode()} s"
    if op.name == OLDEST_CLIENT_SETTING:
        return f"the oldest client: {op.value.decode()}"
    if op.name == MIRRORS_SETTING:
        peers = msgspec.json.decode(op.value, type=list[Peer])
        return f"{len(peers)} mirrors: {', '.join(peer.name or peer.url for peer in peers)}"
    if op.name == WEBHOOKS_SETTING:
        return f"webhooks: {', '.join(msgspec.json.decode(op.value)) or 'none'}"
    return op.value.decode(errors="replace")
