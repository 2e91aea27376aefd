"""Random releases, test builds, imports, stops, losses, prunes and late merges, against a model.

The model knows when each version was really made, and what a plain install takes.
"""

import itertools
import random
from dataclasses import dataclass

import pytest
from msgspec.structs import replace

from keelmirror.verify.leaves import Entry
from keelmirror.wire.writes import Delete, Notice, Publish, Stop
from tests.deleting.test_choosing import DAY, Project, lose
from tests.support.plans import NOW

# How each spells a release, and the Nth test build ahead of it.
SPELLINGS = {
    "pypi": ("{0}.{1}", "{0}.{1}.dev{2}"),
    "npm": ("{0}.{1}.0", "{0}.{1}.0-dev.{2}"),
    "cargo": ("{0}.{1}.0", "{0}.{1}.0-dev.{2}"),
    "golang": ("v1.{0}.{1}", "v1.{0}.{1}-0.20240102030{2:03}-abcdef123{2:03}"),
    "maven": ("{0}.{1}", "{0}.{1}-20240102.030{2:03}-{2}"),
}
_serial = itertools.count()


@dataclass
class Version:
    name: str
    number: tuple
    is_release: bool
    is_spoiled: bool = False


class Run:
    def __init__(self, folder, kind, seed):
        self.project, self.chance = Project(folder, kind), random.Random(f"{kind} {seed}")
        self.made, self.newest, self.now = [], (1, 0), NOW - 900 * DAY  # oldest first
        self.has_parted = False  # a merge takes no marks of lost bytes

    def make(self, how):
        major, minor = self.newest
        if how == "backport" and major > 1:
            number = major - 1, 100 + len(self.made)
        elif how == "build":
            number = major, minor + 1
        else:
            number = self.newest = (major + 1, 0) if minor > 10 else (major, minor + 4)
        name = SPELLINGS[self.project.kind][how == "build"].format(*number, len(self.made) + 1)
        self.made.append(version := Version(name, number, how != "build"))
        return version

    def write(self, *ops, seconds=DAY):
        self.now += seconds
        self.project.history.write(*ops, now=self.now)

    def publish(self):
        version = self.make(self.chance.choice(["release", "build", "build", "backport"]))
        self.write(*map(Publish, self.project.files(version.name)))

    def take_in(self):
        """In any order, and with true dates or none."""
        versions, is_dated = [self.make("release") for _ in range(4)], self.chance.random() < 0.5
        dates = {it.name: self.now + DAY * at for at, it in enumerate(versions, 1)}
        self.now += 5 * DAY
        for name in self.chance.sample([*dates], len(dates)):
            files = (replace(it, inspected=True) for it in self.project.files(name))
            self.write(*(Publish(it, dated=dates[name] * is_dated) for it in files), seconds=2)

    def spoil(self):
        if not (installable := self.installable()):
            return
        version, project = self.chance.choice(installable[-2:]), self.project
        code, version.is_spoiled = project.files(version.name)[-1], True
        how = self.chance.choice(
            ["revoke", "hold", *["yank"] * (project.kind in ("pypi", "cargo"))]
        )
        if self.chance.random() < 0.3 and not self.has_parted:
            lose(project, code)
        elif how == "yank":
            self.write(Notice(project.kind, project.name, version.name, "broken"))
        else:
            self.write(Stop(how, f"sha256:{code.digest.hex()}", "bad"))

    def restore(self):
        """The writes since a backup reach the restored catalog in a late merge."""
        backup, self.has_parted = self.project.history.copy(f"backup-{next(_serial)}"), True
        for _ in range(2):
            self.chance.choice([self.publish, self.spoil, self.prune])()
        self.project.history = backup.joined(self.project.history, f"merged-{next(_serial)}")
        self.has_parted = False

    def installable(self):
        leaves = self.project.history.catalog.view().leaves()
        stored = {it.version for _, it in leaves if type(it) is Entry and it.is_stored}
        return [it for it in self.made if it.name in stored and not it.is_spoiled]

    def prune(self):
        keep, before = self.chance.choice([1, 2, 3]), self.installable()
        version = self.project.history.version
        taken = self.project.pruned(keep)
        self.write(*(Delete(self.project.purl(it), 2, version, prunes=True) for it in taken))
        after, releases = self.installable(), [it for it in before if it.is_release]
        has_snapshots = self.project.kind in ("maven", "golang")
        needed = (releases if has_snapshots else before)[-keep:] + before[-1:]
        needed += [max(releases, key=lambda it: it.number)] if releases else []
        assert [it.name for it in needed if it not in after] == []
        # npm's `latest` may be a version that is lost, and the next one then stays too.
        counted = [it for it in after if it.is_release or not has_snapshots]
        assert len(counted) <= keep + 2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", SPELLINGS)
def test_a_prune_leaves_the_newest_and_what_a_plain_install_takes(tmp_path, kind, seed):
    run = Run(tmp_path, kind, seed)
    actions = [run.publish] * 5 + [run.prune] * 3 + [run.spoil] * 2 + [run.take_in, run.restore]
    for _ in range(24):
        run.chance.choice(actions)()
    run.prune()
