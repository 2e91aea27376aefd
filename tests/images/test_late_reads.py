"""Random stops of upstreams' nested indexes, against a plain model of the rules.

Outages and lazy pulls mean that the catalog reads manifests in any order, before or after a stop.
"""

import random

import pytest

from keelmirror.authority.rules import marking, stopping
from keelmirror.ecosystems.oci.manifests import describe, read_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Blob, State
from keelmirror.wire.writes import Stop, TakeManifest
from tests.images.test_rules import state_in
from tests.support.images import INDEX, image, index
from tests.support.plans import Offline

NAMES = "up.test/a", "up.test/b"


def variants(content):
    return content.within if content.type == INDEX else ()


def below(content, read):
    """With itself, as far as it has been read."""
    inner = variants(content) if content in read else ()
    return {content}.union(*(below(it, read) for it in inner))


class Model:
    def __init__(self):
        self.read = {name: set() for name in (*NAMES, None)}  # None stands for any repository
        self.revoked, self.holds, self.late = set(), [], set()

    def take(self, name, content):
        if content in self.revoked - self.read[None]:
            self.late.update(variants(content))
        for each in (name, None):
            self.read[each].add(content)

    def is_revoked(self, content):
        return not self.revoked.isdisjoint(below(content, self.read[None]))

    def is_covered(self, name, content):
        holds = [*self.holds, *((None, it) for it in self.late)]
        return any(content in below(it, self.read[by]) for by, it in holds if by in (name, None))

    def is_allowed(self, name, content):
        if content not in self.read[name]:
            return not (self.is_revoked(content) or self.is_covered(None, content))
        is_stopped = self.is_revoked(content) or self.is_covered(name, content)
        return not is_stopped and all(self.is_allowed(name, it) for it in variants(content))


def act(chance, catalog, model, contents):
    name, content = chance.choice(NAMES), chance.choice(contents)
    action = chance.choice(["take"] * 8 + ["hold"] * 3 + ["release"] * 4 + ["revoke"])
    by = chance.choice([name, None]) if action == "hold" else None
    if action == "take":
        entry = describe(Target("oci", name), "manifest", Blob.of(content.data)).entry
        catalog.write(TakeManifest(entry, "up.test", contents=read_manifest(content.data).contents))
        model.take(name, content)
        return action, name, contents.index(content)
    if action == "revoke":
        model.revoked |= below(content, model.read[None])
    elif action == "hold":
        model.holds += [(by, content)] * ((by, content) not in model.holds)
    else:
        # A release would also end the hold that stands for a revocation.
        late = set().union(*(below(it, model.read[None]) for it in model.late))
        if not (holds := [it for it in model.holds if it[1] not in late]):
            return None
        model.holds.remove(hold := chance.choice(holds))
        by, content = hold
    target = f"pkg:oci/{by}@{content.digest}" if by else content.digest
    catalog.write(Stop(action, target, "why", even_unknown=True))
    return action, by, contents.index(content)


@pytest.mark.parametrize("seed", sorted({*range(24), 213, 234, 247}))
def test_a_stop_reaches_all_that_is_read_before_or_after_it(tmp_path, monkeypatch, seed):
    for module in (marking, stopping) * (seed % 2):
        monkeypatch.setattr(module, "ENTRY_FILES", 2 + seed % 30)
    chance, catalog, model = random.Random(seed), Offline(tmp_path / "catalog"), Model()
    contents = [image() for _ in range(6)]
    for within in (0, 1), (1, 2), (3, 4), (6, 5), (7, 8), (9, 0):
        contents.append(index(*(contents[it] for it in within)))
    done = []
    for _ in range(70):
        done.append(act(chance, catalog, model, contents))
        for name in NAMES:
            read = [(at, it) for at, it in enumerate(contents) if it in model.read[name]]
            allowed = [at for at, it in read if state_in(catalog, name, it) is State.ALLOWED]
            assert allowed == [at for at, it in read if model.is_allowed(name, it)], (
                f"{name} {done}"
            )
