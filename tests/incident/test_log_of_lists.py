"""The audit log answers for a list of targets in time that grows with the list, and no faster."""

from random import Random

import pytest

from keelmirror.ecosystems.targets import Target
from keelmirror.node.audit_log import _Targets
from keelmirror.verify.leaves import Project, Release, Tombstone
from tests.support.catalogs import entry, new_catalog


def file_of(name, version):
    (file,) = entry(name, version).values()
    return file


@pytest.mark.parametrize("seed", range(20))
def test_the_index_of_targets_agrees_with_comparing_them_all(tmp_path, seed):
    random, view = Random(seed), new_catalog(tmp_path).view()
    files = [file_of(name, version) for name in "abc" for version in ("1", "1.0", "2", "3")]
    leaves = [*files, *(Tombstone(it.digest, "bad") for it in files)]
    leaves += [Release(it.ecosystem, it.project, it.version, 0, "") for it in files]
    leaves += [Project(it.ecosystem, it.project) for it in files]
    named = [Target.of(it) for it in leaves if type(it) is not Tombstone]
    named += [Target(digest=it.digest) for it in files]
    targets, index = random.sample(named, random.choice([1, 2, 5])), _Targets()
    for target in targets:
        index.add(view, target)
    for leaf in leaves:
        assert index.bear_on(leaf) == any(it.concerns(leaf) or it.includes(leaf) for it in targets)


def test_a_leaf_is_compared_with_few_of_many_targets(tmp_path, monkeypatch):
    view, index, compared = new_catalog(tmp_path).view(), _Targets(), []
    files = [file_of("nightly", f"1.0.{it}") for it in range(2000)]
    for file in files:
        index.add(view, Target.of(file).release)
    monkeypatch.setattr(Target, "concerns", lambda target, leaf: compared.append(target))
    assert not index.bear_on(files[-1]) and 0 < len(compared) < 10
