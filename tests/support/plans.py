"""Writing to a real catalog without a log."""

import pytest

from keelmirror.authority.rules.overlay import Tally
from keelmirror.authority.rules.plan import DeltaPlan
from keelmirror.authority.rules.steps import Objection, step_of
from keelmirror.catalog import store
from keelmirror.ecosystems.npm.packument import dist_tags
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.trust.signing import SigningKey
from keelmirror.trust.tokens import Grant
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify.leaves import Entry, Project
from keelmirror.verify.records import encode_delta
from keelmirror.verify.roots import Root
from keelmirror.wire.writes import Publish, Stop
from tests.support.authority import upload

ADMIN = Grant("admin", ("read", "publish", "revoke", "admin", "intake"))
OFFLINE, REPLICA, OTHER = (SigningKey(bytes([n]) * 32) for n in range(3))
ROOT = Root(make_root(None, [OFFLINE], [REPLICA.public])[0])
NOW = 1_700_000_000


class Offline:
    """A catalog, and the rules of the authority for it."""

    def __init__(self, folder):
        store.reset(folder)
        self.catalog = store.Catalog(folder)

    def write(self, *ops, grant=ADMIN):
        """All in one version, and then whatever they leave unfinished."""
        steps, tally = [step_of(op, grant, ops) for op in ops], Tally()
        while steps:
            plan = DeltaPlan(self.catalog.view(), ROOT, NOW)
            plan.tally = tally
            steps = [following for step in steps for following in plan.take(step)]
            if plan.changes:
                self.put(plan.changes)
        return tally

    def put(self, leaves):
        draft = self.catalog.begin()
        draft.apply(encode_delta(leaves))
        draft.commit()

    def objection(self, *ops, **options):
        with pytest.raises(Objection) as raised:
            self.write(*ops, **options)
        return f"{raised.value.kind}: {raised.value}"

    def leaves(self, target, kind):
        leaves = self.catalog.view().leaves(parse_target(target).prefix)
        return [
            it for _, it in leaves if isinstance(it, kind) and parse_target(target).includes(it)
        ]

    def verdict(self, target):
        """As a client would reach it."""
        target, view = (
            parse_target(target) if isinstance(target, str) else target,
            self.catalog.view(),
        )
        keys = target.prefix, *target.wider_keys
        return target.verdict([leaf for key in keys for _, leaf in view.proved(key)])

    def states(self, target):
        return {entry.filename: entry.state for entry in self.leaves(target, Entry)}

    def state(self, op):
        return self.verdict(Target.of(op.entry)).state

    def tags(self, name):
        versions = [entry.version for entry in self.leaves(f"pkg:npm/{name}", Entry)]
        return dist_tags(self.leaves(f"pkg:npm/{name}", Project)[0].tags, versions)

    @property
    def version(self):
        return self.catalog.view().version


def add(*names, tag="", **options):
    return Publish(upload(*names, **options).entry, tag)


def npm(version, tag=""):
    return add("pad", version, ecosystem="npm", tag=tag)


def hold(target, **options):
    return Stop("hold", target, "suspect", **options)


def release(target):
    return Stop("release", target)


def overrule(target):
    return Stop("release", target, overrule=True)


def digest_of(op):
    return f"sha256:{op.entry.digest.hex()}"
