"""The open bugs that a script in `scripts` shows. Each script has its bug's name."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.known_bugs import expect_fixed
from tests.support.public_cas import with_public_cas

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("scripts/*.py"))
NO_VERDICT = re.compile("cannot judge|the check broke|the check's own|stopped before it had an")


@pytest.mark.timeout(900)  # each script ends itself sooner
@pytest.mark.parametrize(
    "script", [pytest.param(it, id=it.stem, marks=pytest.mark.known_bug(it.stem)) for it in SCRIPTS]
)
def test_its_script_passes(script):
    command, env = [sys.executable, "-B", script], with_public_cas(os.environ)
    result = subprocess.run(command, cwd=HERE.parents[1], env=env, capture_output=True, text=True)
    output, verdict = result.stdout + result.stderr, result.stdout.strip().rpartition("\n")[2]
    assert verdict and not NO_VERDICT.search(verdict), output
    expect_fixed(result.returncode == 0, output)
