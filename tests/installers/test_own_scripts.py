"""A user's script keeps its arguments, also if the first is an installer's name."""

import shlex
import sys

import pytest

from keelmirror.run.installers import installer_in
from tests.support.tools import NODE

_SHOW = 'echo "got $*"\n'


@pytest.mark.parametrize("way", ["setup", "setup --no-gate", "run"])
def test_a_wrapper_whose_interpreter_has_an_option_gets_its_arguments(trial, way):
    (wrapper := trial.project / "retry.sh").write_text(f"#!/bin/bash -e\n{_SHOW}")
    wrapper.chmod(0o755)
    (trial.project / "retry.py").write_text("import sys; print('got', *sys.argv[1:])")
    (trial.project / "retry.js").write_text("console.log('got', ...process.argv.slice(2))")
    starts = "./retry.sh", f"{sys.executable} -u retry.py", f"{NODE} --no-warnings retry.js"
    calls = "npm ci --cache .npm", "cargo publish"
    keel = shlex.join(trial.cluster.program)
    before = f"{keel} run -- " * (way == "run")
    lines = [f"{before}{start} {call}" for start in starts for call in calls]
    setup = [f'eval "$({keel} {way} --env)"'] * (way != "run")
    said = trial.plain("bash", "-ec", "\n".join([*setup, *lines])).stdout
    assert said.splitlines() == [f"got {it}" for it in calls] * len(starts)


@pytest.mark.parametrize(
    ("line", "at"),
    [
        ("python -u -X dev -W ignore /bin/pip install", 6),
        ("python -Im pip install", 2),
        ("node --require ./hook.js --no-warnings /bin/npm ci", 4),
        ("bash -euo pipefail ./gradlew build", 3),
        ("python -O retry.py pip install", 0),
        ("python -Wignore retry.py pip install", 0),
        ("python -uc code pip install", 0),
        ("python - pip install", 0),
        ("bash -r retry npm ci", 0),
        ("bash --norc retry npm ci", 0),
        ("bash -ec npm", 0),
        ("sh -s npm ci", 0),
        ("node --max-old-space-size=99 retry npm ci", 0),
        ("node -e code npm ci", 0),
        ("java -jar retry.jar gradle build", 0),
        ("java -ea Retry gradle build", 0),
    ],
)
def test_which_word_names_an_installer(line, at):
    assert installer_in(line.split())[1] == at
