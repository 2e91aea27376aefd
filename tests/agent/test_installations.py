"""Each command goes by its own installation of keel, whichever has started the agent."""

import shutil
import sys
from hashlib import sha256

import pytest

from tests.installers.conftest import trial
from tests.support.installations import installation
from tests.support.jobs import waiting_job
from tests.support.packages import wheel

__all__ = ["trial"]

INSTALL = f"uv pip install -q --python {sys.executable} --target lib"


@pytest.fixture
def archive(trial):
    trial.publish(archive := wheel(trial.dist, trial.name, "1.0.0"))
    return archive


def test_a_script_installs_after_the_keel_of_an_earlier_job_was_deleted(trial, archive):
    trial.plain(*installation(old := trial.folder / "old"), "run", "--", "true")
    script = f"{INSTALL} {trial.name}"
    with waiting_job(trial.cluster.program, script, env=trial.env, cwd=trial.project) as finish:
        shutil.rmtree(old)
        assert (result := finish()).returncode == 0, result.output
    assert (trial.project / "lib" / trial.name).exists()


def test_two_installations_work_side_by_side(trial, archive):
    script, beside = f"{INSTALL} {trial.name}", {"KEEL_HOME": str(trial.home / "beside")}
    trial.stack.callback(trial.keel, "agent", "--stop", env=beside)
    with waiting_job(trial.cluster.program, script, env=trial.env, cwd=trial.project) as finish:
        keel = installation(other := trial.folder / "other")
        trial.plain(*keel, "run", "--", "sh", "-c", script, cwd=trial.user)
        shutil.rmtree(other)
        assert (result := finish()).returncode == 0, result.output


def test_keel_install_works_beside_the_agent_of_a_deleted_keel(trial, archive):
    line = f"{trial.name}==1.0.0 --hash=sha256:{sha256(archive.read_bytes()).hexdigest()}\n"
    for project in (trial.user, trial.project):
        (project / "requirements.txt").write_text(line)
        trial.plain(sys.executable, "-m", "venv", "--copies", "--without-pip", project / ".venv")
    keel = installation(old := trial.folder / "old")
    trial.plain(*keel, "run", "--", "true")
    trial.plain(*keel, "install", cwd=trial.user)
    shutil.rmtree(old)
    trial.keel("install")
    trial.plain(trial.project / ".venv/bin/python", "-c", f"import {trial.name}")
