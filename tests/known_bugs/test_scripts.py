"""Each open bug's script, expected to fail. `make known-bugs` runs them, and `make test` does not.

A script drives the real programs from outside, and exits 0 only if its bug is gone. Its docstring
has the steps and the control. To run one: `make known-bugs BUG=NAME`.
"""

import subprocess
import sys
from pathlib import Path

import pytest

SCRIPTS = Path(__file__).with_name("scripts")
ROOT = Path(__file__).parents[2]


# Not strict, since some of the bugs are races. A script ends itself after 880 s.
@pytest.mark.known_bug
@pytest.mark.xfail(reason="in the README's known issues", raises=AssertionError, strict=False)
@pytest.mark.timeout(1000)
@pytest.mark.parametrize("bug", sorted(path.stem for path in SCRIPTS.glob("*.py")))
def test_the_bug_is_gone(bug):
    done = subprocess.run([sys.executable, SCRIPTS / f"{bug}.py"], cwd=ROOT)
    assert done.returncode == 0
