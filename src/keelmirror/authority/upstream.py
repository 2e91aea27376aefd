"""The rules for intake's writes. None of them can touch an internal project or undo a stop."""

from msgspec.structs import replace

from keelmirror.authority.plan import MAX_TAGS, Plan, dropped, ruled
from keelmirror.authority.steps import Add, Describe, Flag, Objection, Step, Stop
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry, Project, Release, State, Tombstone, tombstone_key
from keelmirror.wire import writes


class UpstreamPlan(Plan):
    def take(self, step: Step) -> None:
        if isinstance(step, Describe | Flag):
            named: Target = step.target
        elif isinstance(step, Add) and step.upstream:
            named = Target.of(step.entry)
        else:
            return super().take(step)
        self.files += 1
        key, known = self._project(named, named.prefix)
        if known and not known.upstream:
            return None
        project = known or Project(named.ecosystem, named.project, upstream=True)
        if not known:
            self._amend(key, None, project)
        if isinstance(step, Add):
            return self._bring(step, project)
        if isinstance(step, Describe):
            return self._describe(step, key, project)
        return self._flag(step, key, project)

    def _bring(self, step: Add, project: Project) -> None:
        key, entry, old = step.key, step.entry, self.get(step.key)
        if old is not None and not isinstance(old, Entry):
            raise Objection("rejected", f"{entry.filename} has the key of another name")
        if old and old.state is not State.SEEN:
            return  # a file name never changes its bytes
        if entry.dropped:
            if old:
                self._amend(key, old, dropped(old))
            return
        published = entry.published or (old and old.published) or self.now
        state = State.SEEN if entry.state is State.SEEN else State.ALLOWED
        entry = replace(entry, published=published, state=state, reason="")
        tombstone = self.get(tombstone_key(entry.digest)) if entry.digest else None
        _, release = self._release(entry, key)
        if isinstance(tombstone, Tombstone):
            entry = ruled(entry, State.REVOKED, tombstone.reason)
        elif release.state is State.REVOKED:
            entry = ruled(entry, State.REVOKED, release.reason)
        elif old and not old.dropped:
            entry = ruled(entry, State.HELD, old.reason) if old.reason else entry
        elif holder := next((it for it in (release, project) if it.state is State.HELD), None):
            entry = ruled(entry, State.HELD, holder.reason)
        self._amend(key, old, entry)
        if entry.state is State.REVOKED and entry.digest and not tombstone:
            self._revoke(Target(digest=entry.digest), entry.reason)

    def _revoke(self, target: Target, reason: str) -> None:
        self._stop(Stop(writes.Stop("revoke", str(target), reason, True), target, target.prefix))

    def _describe(self, step: Describe, key: bytes, project: Project) -> None:
        op = step.op
        self.files += len(op.notices)
        for version, text in op.notices.items():
            target = Target(project.ecosystem, project.project, version)
            release_key, release = self._release(target, target.prefix)
            self._amend(release_key, release, replace(release, notice=text))
        if op.tags is not None:
            if len(op.tags) > MAX_TAGS:
                raise Objection("rejected", f"{step.target} has more than {MAX_TAGS} tags")
            self._amend(key, project, replace(project, tags=op.tags, listed=True))

    def _flag(self, step: Flag, key: bytes, project: Project) -> None:
        op, target = step
        owner: Project | Release = project
        if target.version is not None:
            key, owner = self._release(target, target.prefix)
        cause = f"{op.cause}/{target.filename}" if target.filename else op.cause
        # A cause that holds may still revoke. One that a person has released has no reason left.
        spent = owner.flags.get(cause) == "" if op.action == "revoke" else cause in owner.flags
        if spent != (op.action == "lift"):
            return None
        flags = {name: reason for name, reason in owner.flags.items() if name != cause}
        if op.action != "lift":
            flags[cause] = op.reason or op.cause
        self._amend(key, owner, flagged := replace(owner, flags=flags))
        if op.action == "revoke":
            return self._revoke(target, flags[cause])
        entries = self._entries(target, target.prefix)
        self.files += len(entries)
        if op.action == "hold":
            self.tally.hit(entries)
            if not target.filename and owner.state is State.ALLOWED:
                self._amend(key, flagged, replace(flagged, state=State.HELD, reason=flags[cause]))
            for at, entry in entries.items():
                if entry.standing is not State.HELD:
                    self._amend(at, entry, ruled(entry, State.HELD, flags[cause]))
        elif reason := owner.flags[cause]:
            self._lift(key, flagged, entries, reason)
        return None

    def _lift(
        self, key: bytes, owner: Project | Release, entries: dict[bytes, Entry], reason: str
    ) -> None:
        """End the holds that have this reason, unless another cause or a person's hold remains."""
        if owner.state is State.HELD and owner.reason == reason:
            other = _cause_left(owner, "")
            state = State.HELD if other else State.ALLOWED
            self._amend(key, owner, replace(owner, state=state, reason=other))
        for at, entry in entries.items():
            if entry.standing is State.HELD and entry.reason == reason:
                owners = self._release(entry, at)[1], self._project(entry, at)[1]
                holds = [it.reason or "held" for it in owners if it and it.state is State.HELD]
                other = holds[0] if holds else _cause_left(owners[0], entry.filename)
                self._amend(at, entry, ruled(entry, State.HELD if other else State.ALLOWED, other))


def _cause_left(owner: Project | Release, filename: str) -> str:
    reasons = (text for cause, text in owner.flags.items() if cause.partition("/")[2] == filename)
    return next(filter(None, reasons), "")
