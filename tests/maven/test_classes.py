"""The gate reads what a jar states without listing its classes."""

import zipfile
from random import Random

import pytest

from keelmirror.toolchains.maven.scan.classes import without_classes
from keelmirror.toolchains.opened import stated_by
from keelmirror.toolchains.scan.contents import read_archive
from tests.support.maven import jar, stating


def large_jar(folder, chance):
    inner = jar(folder / "inner.jar", stating("inner", "2")).read_bytes()
    files = {f"p{chance.randrange(9)}/C{it}.class": chance.randbytes(200) for it in range(200)}
    files |= stating("lib", "1") | stating("shaded", "3") | {"lib/inner.jar": inner}
    return jar(folder / "lib-1.jar", dict(chance.sample([*files.items()], len(files))))


def test_a_jar_states_the_same_without_its_classes(tmp_path):
    path = large_jar(tmp_path, Random(0))
    names = zipfile.ZipFile(without_classes(path)).namelist()
    assert len(names) == 4 and not any(it.endswith(".class") for it in names)
    assert stated_by(path, False) == read_archive(path, "content").pins
    assert len(stated_by(path, False)) == 4


@pytest.mark.parametrize("seed", range(3))
def test_a_damaged_list_of_members_loses_nothing_but_classes(tmp_path, seed):
    whole = (path := large_jar(tmp_path, chance := Random(seed))).read_bytes()
    start = whole.rfind(b"PK\3\4")
    for _ in range(100):
        data = bytearray(whole)
        for _ in range(chance.randrange(1, 4)):
            near = chance.choice([start, len(data) - 100])
            data[chance.randrange(near, len(data))] = chance.choice([0, chance.randrange(256)])
        path.write_bytes(data)
        shorter = read_archive(path, "content", as_zip=without_classes(path))
        assert {*shorter.pins} >= {*read_archive(path, "content").pins}
