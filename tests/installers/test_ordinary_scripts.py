"""With nothing stopped, an ordinary script does the same with keel as without it.

In an outage only new packages and downloaded programs differ: they are refused as stale.
`SEEDS=1,2,3 STEPS=60` runs others.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.installers.test_trigger import SETUP
from tests.support import ordinary_scripts
from tests.support.nodes import Js
from tests.support.ordinary_scripts import files_in
from tests.support.packages import wheel
from tests.support.paths import MAX_AGE, Trial
from tests.support.pythons import BIN

SEEDS = os.environ.get("SEEDS", "1").split(",")
LENGTH = int(os.environ.get("STEPS", len(ordinary_scripts.STEPS)))


@pytest.fixture
def trial(make_cluster, tmp_path):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=MAX_AGE), tmp_path, "npm")
    with trial.stack:
        yield trial


def by_step(result):
    return re.findall(r"(?s)(.*?)@\d+ (\d+)\n", result.stdout)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("is_outage", [False, True], ids=["online", "outage"])
def test_a_script_does_the_same_as_without_keel(trial, seed, is_outage):
    Js(trial, "npm").publish("good", files={"index.js": "console.log('good')\n"})
    trial.publish(wheel(trial.dist, "good"))
    ordinary_scripts.fill_site(trial.dist)
    python = f"{BIN}/uv pip install -p {BIN}/python --target site good"
    trial.run("sh", "-ec", f"npm install good; {python}")
    trial.plain("sh", "-ec", ordinary_scripts.REPOSITORY)
    text, steps = ordinary_scripts.script(seed, LENGTH)
    starts = {
        "without": ("bash", "-c", text),
        "run": (*trial.cluster.program, "run", "--", "bash", "-c", text),
        "shell": ("bash", "-c", f"{SETUP}\n{text}"),
    }
    for name in starts:
        trial.plain("cp", "-a", trial.project, trial.folder / name)
    if is_outage:
        trial.go_stale()
    env = {"SITE": trial.serve(trial.dist), "HTTPS_PROXY": ""}

    def run(name):
        return trial.plain(*starts[name], cwd=trial.folder / name, env=env, code=None, timeout=900)

    with ThreadPoolExecutor() as threads:
        results = dict(zip(starts, threads.map(run, starts), strict=True))
    usual = results.pop("without")
    assert len(by_step(usual)) == len(steps) and not usual.returncode
    for name, result in results.items():
        for step, wanted, got in zip(steps, by_step(usual), by_step(result), strict=True):
            if is_outage and step.is_new_code:
                assert wanted[1] == "0" and got[1] != "0" and not got[0], (name, step)
            else:
                assert got == wanted, (name, step, result.stderr)
        assert files_in(trial.folder / name) == files_in(trial.folder / "without"), name
        assert result.returncode in ((0, 4) if is_outage and name == "run" else (0,)), result.stderr
        assert is_outage or result.stderr == usual.stderr
