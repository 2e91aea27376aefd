"""The next delta: what each step of a write changes, or why it may not."""

from typing import cast

import msgspec

from keelmirror.authority.rules import (
    copies,
    deleting,
    logins,
    marking,
    migration,
    own_builds,
    own_holds,
    policy_changes,
    publishing,
    stopping,
    upstream,
)
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.authority.rules.payload import Format
from keelmirror.authority.rules.rotation import check_rotation
from keelmirror.authority.rules.steps import (
    Add,
    DeleteStep,
    Edit,
    GiveBackStep,
    Migrate,
    NoticeStep,
    Objection,
    PolicyStep,
    Restate,
    RevealStep,
    Rotate,
    Step,
    StopStep,
    Sweep,
    TagStep,
)
from keelmirror.catalog.view import FORMAT_SETTING, View
from keelmirror.config import CLUSTER_SETTINGS, INTAKES_SETTING, MIRRORS_SETTING, Peer
from keelmirror.ecosystems.targets import Target
from keelmirror.trust.policy import SIGN_IN_SETTING, is_about_reading
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.verify.leaves import FORMAT, PREVIOUS_FORMAT, Setting, setting_key
from keelmirror.verify.roots import TUF_SETTINGS, Root
from keelmirror.verify.seals import INTAKE_SETTINGS, Announcement
from keelmirror.wire.joining import JOINED_SETTING, read_joined, relisted
from keelmirror.wire.messages import encode
from keelmirror.wire.writes import (
    MAX_LEAF_BYTES,
    Delete,
    Set,
    SetRights,
    SignIn,
    SignOut,
    too_early,
)


class DeltaPlan(Overlay):
    """After an Objection, it may hold a part of the step that raised it."""

    def __init__(self, view: View, root: Root, now: int) -> None:
        super().__init__(view)
        self._root, self.now = root, now
        self.events = 0  # lines of the audit log so far

    @property
    def format(self) -> Format:
        """What this plan may store, and what a node must read to apply it."""
        stated = int(self.setting(*FORMAT_SETTING) or 1)
        first = max(self._root.first_format, PREVIOUS_FORMAT)
        return cast(Format, stated if stated >= PREVIOUS_FORMAT else first)

    def fresh(self) -> "DeltaPlan":
        """From the same version, without this one's changes."""
        return DeltaPlan(self.view, self._root, self.now)

    def take(self, step: Step, *, trial: bool = False) -> list[Step]:
        """Returns the steps that finish this one, in later versions.

        Those raise an Objection only in a `trial`, since half a stop helps nobody.
        """
        amended = len(self.amended)
        self.files += 1
        self.unfinished, self.unreleased, self.oversized, more = [], [], False, False
        if isinstance(step, Add) and step.admits:
            self.licenses[step.key, step.entry.digest] = step.license
            if step.unpacked:
                copies.record(self, step.entry.digest, step.unpacked)
        if isinstance(step, Add) and not step.upstream:
            publishing.publish(self, step, self.now)
        elif isinstance(step, StopStep) and step.by_publisher:
            self._require_format("a publisher's hold, without the scope revoke,")
            own_holds.take(self, step)
        elif isinstance(step, StopStep):
            stopping.stop(self, step)
        elif isinstance(step, DeleteStep):
            deleting.take(self, step, self.now)
        elif isinstance(step, RevealStep):
            upstream.hold_late_variants(self, *step)
        elif isinstance(step, Sweep):
            marking.resume(self, step.target)
        elif isinstance(step, Restate):
            marking.sweep(self, Target(digest=step.digest))
        elif isinstance(step, Edit):
            step.change(self)
        elif isinstance(step, Migrate):
            more = migration.advance(self, self.format)
        elif isinstance(step, TagStep):
            publishing.tag(self, step)
        elif isinstance(step, NoticeStep):
            publishing.notice(self, step)
        elif isinstance(step, GiveBackStep):
            own_builds.give_back(self, step.target, step.copies)
        elif isinstance(step, PolicyStep):
            policy_changes.take(self, step)
        elif isinstance(step, Rotate):
            self._rotate(step)
        elif isinstance(step, Set):
            if isinstance(step, SetRights):
                self._require_unchanged(step)
            self._set(step.group, step.name, step.value)
            if (step.group, step.name) == (CLUSTER_SETTINGS, SIGN_IN_SETTING):
                logins.sign_out(self, SignOut())  # so that no token outlives the rule that gave it
        elif isinstance(step, SignIn):
            logins.sign_in(self, step, self.now)
        elif isinstance(step, SignOut):
            logins.sign_out(self, step)
        else:
            upstream.take(self, step, self.now)
        # A stop adds little to a leaf, and must be possible however full that is.
        if self.oversized and not isinstance(step, StopStep | Sweep | Restate | Migrate | Edit):
            limit = MAX_LEAF_BYTES >> 20
            raise Objection("rejected", f"it would make a record of the catalog exceed {limit} MiB")
        if self.changes and not len(self.view):
            migration.set_format(self, self.format)
        cause = step.cause if isinstance(step, Sweep) else step
        if isinstance(cause, StopStep):
            limited = cause.limited if trial or (cause is step and not cause.rest) else None
            stopping.count_images(self, cause.op, limited, self.amended[amended:])
            if self.unreleased:
                step, more = stopping.rest_of_release(self, cause), True
        return [*(Sweep(it, cause) for it in dict.fromkeys(self.unfinished)), *[step] * more]

    def left_over(self) -> list[Step]:
        """What earlier leaders or releases have left to do."""
        steps: list[Step] = [Migrate()] if migration.has_work(self) else []
        return [*steps, *(Sweep(target, None) for target in marking.unfinished(self))]

    def _require_format(self, feature: str) -> None:
        if self.format < FORMAT:
            raise Objection("rejected", too_early(feature))

    def _require_unchanged(self, op: SetRights) -> None:
        now = self.setting(op.group, op.name) or b""
        if op.replaces is not None and now not in (op.replaces, op.value):
            step = "next: look at `keel restrict`, and run this again"
            raise Objection("rejected", f"another change of the restrictions came first\n{step}")

    def _set(self, group: str, name: str, value: bytes) -> None:
        old = self.setting(group, name) if group == TOKEN_SETTINGS else None
        if old and not msgspec.json.decode(old, type=Grant).scopes:
            return  # a withdrawal is final, and an objection would void all of `keel admin resend`
        is_early = group == TOKEN_SETTINGS and self.format < FORMAT
        if is_early and "delete" in msgspec.json.decode(value, type=Grant).scopes:
            raise Objection("rejected", Delete.too_early())  # 0.5.0 could not read the token
        if is_about_reading(group, name, value):
            self._require_format(SetRights.new_feature)
        if (group, name) == (CLUSTER_SETTINGS, MIRRORS_SETTING):
            value = relisted(value, read_joined(self.setting(CLUSTER_SETTINGS, JOINED_SETTING)))
        if (group, name) == (CLUSTER_SETTINGS, INTAKES_SETTING):
            names = {it.name for it in msgspec.json.decode(value, type=list[Peer])}
            for removed in self.view.settings(INTAKE_SETTINGS).keys() - names:
                self.put_setting(INTAKE_SETTINGS, removed, encode(Announcement(b"", ())))
        self.amend(setting_key(group, name), Setting(group, name, value))

    def _rotate(self, step: Rotate) -> None:
        def saved(version: int, role: str) -> bytes | None:
            return self.setting(TUF_SETTINGS, f"{version}.{role}.json") or None

        root = saved(step.version, "root")
        if root is None:
            previous = self._root.raw if step.version == 2 else saved(step.version - 1, "root")
            if previous is None:
                raise Objection("rejected", f"root {step.version - 1} must be set first")
            check_rotation(Root(previous), step, self.now)
        elif (root, saved(step.version, "targets")) != (step.root, step.targets):
            raise Objection("rejected", f"there is already another root {step.version}")
        self._set(TUF_SETTINGS, f"{step.version}.root.json", step.root)
        self._set(TUF_SETTINGS, f"{step.version}.targets.json", step.targets)
