"""The layout's own markers, specifiers and tags agree with the `packaging` library."""

import random
from itertools import pairwise

import pytest
from packaging.markers import Marker, default_environment
from packaging.specifiers import SpecifierSet
from packaging.tags import sys_tags
from packaging.utils import canonicalize_version

from keelmirror.ecosystems.pypi import PyPI
from keelmirror.install.trees.pypi import in_target_python
from keelmirror.install.trees.pypi.interpreters import Interpreter
from keelmirror.install.trees.pypi.markers import allows, holds

HERE = Interpreter(in_target_python.describe())
ORDERS = ("<", "<=", ">", ">=", "==", "!=")


def version(rng):
    numbers = ".".join(rng.choices(["0", "3", "9", "11"], k=rng.randint(1, 3)))
    return numbers + rng.choice([""] * 9 + ["rc1", ".post1"])


def clause(rng):
    wildcard = f"{rng.choice(['==', '!='])}3.{rng.choice([0, 9, 11])}.*"
    return rng.choice([rng.choice(ORDERS) + version(rng), wildcard, "~=3.9"])


def marker(rng, depth=0):
    if depth < 3 and rng.random() < 0.6:
        joined = f"{marker(rng, depth + 1)} {rng.choice(['and', 'or'])} {marker(rng, depth + 1)}"
        return rng.choice([joined, f"({joined})"])
    name, order = rng.choice(["python_version", "python_full_version"]), rng.choice(ORDERS)
    text = rng.choice(["linux", "win32", "lin", "linux darwin"])
    relation = rng.choice(["==", "!=", "in", "not in"])
    return rng.choice(
        [
            f"{name}{order}'{version(rng)}'",
            f'"3.{rng.randint(8, 14)}" {order} {name}',
            f"sys_platform {relation} '{text}'",
            f"'{text}' {relation} sys.platform",
            f"extra == '{rng.choice(['a-b', 'A_b', 'c'])}'",
        ]
    )


def test_specifiers():
    rng = random.Random(1)
    for _ in range(3000):
        specifiers, pinned = f"{clause(rng)}, {clause(rng)}", version(rng)
        expected = SpecifierSet(specifiers).contains(pinned, prereleases=True)
        assert allows(specifiers, pinned) == expected, (specifiers, pinned)


def test_release_ids_are_canonical_versions():
    rng = random.Random(3)
    for _ in range(1000):
        text = version(rng) + rng.choice(["", ".0", "a0", ".dev0", ".post0", "b01", ".post2.dev1"])
        assert PyPI().release_id(text) == canonicalize_version(text), text


def test_markers():
    assert default_environment().items() <= HERE.markers.items()
    rng = random.Random(2)
    for text in (marker(rng) for _ in range(2000)):
        expected = Marker(text).evaluate({"extra": "a-b"})
        assert holds(text, {**HERE.markers, "extra": {"a-b"}}) == expected, text


@pytest.mark.parametrize(
    "text",
    [
        "os_name",
        "os_name == 'a' and",
        "(os_name == 'a'",
        "novel == 'a'",
        "os_name < 'a'",
        "(" * 9999,
    ],
    ids=lambda it: it[:20],
)
def test_a_marker_that_is_garbled_or_unsettled_is_not_guessed(text):
    with pytest.raises(ValueError, match="cannot be read"):
        holds(text, HERE.markers)


def test_wheels_rank_by_their_tags_and_then_their_builds():
    # No index takes wheels for plain "linux", on whose place versions of the library differ.
    wheels = [f"a-1-{tag}.whl" for tag in sys_tags() if not tag.platform.startswith("linux")]
    for better, worse in pairwise(wheels):
        assert HERE.best_wheel([worse, better]) == HERE.best_wheel([better, worse]) == better
    assert HERE.best_wheel(wheels[-1:])
    builds = [f"a-1{build}-py3-none-any.whl" for build in ("", "-10", "-9")]
    assert HERE.best_wheel(builds) == builds[1]
    others = ("py2-none-any", "cp399-abi3-any", "py3-none-win32", "py3-none-manylinux_2_99_x86_64")
    assert HERE.best_wheel(f"a-1-{tag}.whl" for tag in others) is None
