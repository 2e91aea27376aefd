"""Jobs that share a KEEL_HOME each keep their own identity and name."""

import asyncio
import sys

import pytest

from keelmirror.wire.identity import KEPT, Identity, current, remember
from tests.signin.test_reading import READ, READERS, github, identity
from tests.support.cluster import eventually, running_cluster
from tests.support.jobs import waiting_job
from tests.support.oidc import RULES, Company, identity_provider
from tests.support.packages import wheel
from tests.support.paths import REASON, Trial

INSTALL = f"uv pip install -q --python {sys.executable} --target lib"
TRIMMED = 'env -i PATH="$PATH" HOME="$HOME"'  # as by tox


@pytest.fixture(scope="module")
def company(tmp_path_factory):
    base = tmp_path_factory.mktemp("keel")
    with (
        running_cluster(base, authorities=1, mirrors=1) as cluster,
        identity_provider(base) as provider,
    ):
        (company := Company(cluster, provider)).set_rules("", RULES + READERS)
        yield company


@pytest.fixture
def trial(company, tmp_path):
    with (trial := Trial(company.cluster, tmp_path)).stack:
        trial.publish(wheel(trial.dist, trial.name, "1.0.0"))
        yield trial


def job(company, trial, name):
    (trial.folder / name).write_text(identity(company))
    return trial.env | {
        "KEEL_CONFIG": str(company.cluster.folder / "public.toml"),
        "KEEL_IDENTITY_FILE": str(trial.folder / name),
        "KEEL_MACHINE": name,
    }


def expire(company, trial, name):
    (trial.folder / name).write_text(identity(company, exp=1_700_000_000))


def waiting(trial, env, script, **options):
    return waiting_job(trial.cluster.program, script, env=env, cwd=trial.project, **options)


@pytest.mark.parametrize("start", ["", TRIMMED], ids=["plain", "trimmed"])
def test_a_job_installs_as_itself_after_a_later_one_has_ended(company, trial, start):
    script = f"{start} {INSTALL} {trial.name}; true"
    trial.run("true", env=job(company, trial, "job-first"))
    with waiting(trial, job(company, trial, "job-long"), script) as finish:
        trial.run("true", env=job(company, trial, "job-short"))
        expire(company, trial, "job-short")
        assert (result := finish()).returncode == 0, result.output
    eventually(lambda: "job-" in trial.keel("who", trial.victim).stdout)
    assert "job-long" in trial.keel("who", trial.victim).stdout


def test_a_revocation_reaches_a_job_after_a_later_ones_identity_has_expired(company, trial):
    use = f"{sys.executable} lib/{trial.name}/__init__.py"
    script = f"for each in $(seq 150); do {use}; sleep 0.2; done"
    first = f"{INSTALL} {trial.name}; {use}"
    with waiting(trial, job(company, trial, "long"), script, first=first) as finish:
        short = job(company, trial, "short")
        expire(company, trial, "short")
        trial.run("true", env=short, code=None)
        trial.revoke()
        assert (result := finish()).returncode == 3 and REASON in result.stderr, result.output


def test_installed_code_runs_on_once_its_own_identity_has_expired(company, trial):
    trial.plain("sh", "-c", f"{INSTALL} --no-index {trial.dist}/*.whl")
    script = f"{sys.executable} lib/{trial.name}/__init__.py"
    with waiting(trial, job(company, trial, "own"), script) as finish:
        expire(company, trial, "own")
        assert (result := finish()).returncode == 0, result.output


async def test_a_long_job_on_github_renews_its_identity_after_many_later_jobs(company):
    with github(company, "of-the-long-job", iat=1, exp=3) as env:
        first = await current(source := Identity.of((READ,), env).as_token())
        for number in range(KEPT):
            remember(f"of-job-{number}")
        async with asyncio.timeout(60):
            while await current(source) == first:
                await asyncio.sleep(0.1)


def test_a_job_has_none_of_the_rights_of_the_one_whose_identity_it_replaces(company, trial):
    rule = READERS.replace("repository_owner", "repository").replace('"acme"', '"acme/pay"')
    company.set_rules("", RULES + READERS + rule + f'read = ["pypi/{trial.name}"]\n')
    company.cluster.keel("restrict", f"pypi/{trial.name}", "--dir", company.cluster.folder)
    env = job(company, trial, "runner")
    for turn, name in enumerate(("web", "pay", "web", "pay", "web")):
        (trial.folder / "runner").write_text(identity(company, repository=f"acme/{name}"))
        script = f"{INSTALL}-{turn} {trial.name}"
        trial.run("sh", "-c", script, env=env, code=0 if name == "pay" else 3)
        assert (trial.project / f"lib-{turn}" / trial.name).exists() == (name == "pay")
