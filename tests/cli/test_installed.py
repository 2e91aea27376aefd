"""keel works when installed from a wheel or a git URL, with only its declared dependencies."""

import shutil
import sys
from pathlib import Path

import pytest

from tests.support.cluster import clean_environment, run, running_cluster
from tests.support.packages import wheel
from tests.support.public_cas import with_public_cas

CHECKOUT = Path(__file__).parents[2]
UV = [sys.executable, "-m", "uv", "--quiet"]


@pytest.fixture
def source(tmp_path):
    """A copy of the checkout, so that building leaves nothing in the real one."""
    ignored = shutil.ignore_patterns(".venv", ".git", ".keel", ".runs", "*.egg-info", "build")
    return shutil.copytree(CHECKOUT, tmp_path / "source", ignore=ignored)


def built_wheel(source):
    dist = source.parent / "dist"
    run([sys.executable, "-m", "build", "--no-isolation", "--outdir", dist, source])
    return next(dist.glob("*.whl"))


def git_url(source):
    git = ["git", "-C", source, "-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for words in (["init"], ["add", "."], ["commit", "--no-gpg-sign", "-m", "Everything"]):
        run([*git, *words])
    return f"git+{source.as_uri()}"


@pytest.mark.parametrize("requirement", [built_wheel, git_url])
def test_an_installed_keel_does_the_whole_job(requirement, source, tmp_path):
    venv = tmp_path / "venv"
    run([*UV, "venv", "--python", sys.executable, venv])
    locked = ["--constraints", CHECKOUT / "requirements" / "dev.txt"]
    install = [*UV, "pip", "install", "--compile-bytecode", "--python", venv]
    env = with_public_cas(clean_environment())
    run([*install, *locked, requirement(source)], env=env, timeout=500)
    shutil.rmtree(source)

    with running_cluster(tmp_path / "work", program=[venv / "bin" / "keel"]) as cluster:
        assert str(venv) in (cluster.folder / "cluster.json").read_text()
        cluster.publish(wheel(tmp_path, "demo", "1.0"), wheel(tmp_path, "demo", "1.1"))
        pip = "run", "--", sys.executable, "-m", "pip", "install", "--target"
        cluster.keel(*pip, tmp_path / "first", "demo")
        assert (tmp_path / "first" / "demo-1.1.dist-info").is_dir()

        cluster.revoke("pkg:pypi/demo@1.1", reason="steals credentials")
        cluster.down()
        cluster.up()

        refused = cluster.keel(*pip, tmp_path / "second", "demo==1.1", code=None)
        assert refused.returncode and "steals credentials" in refused.output
        cluster.keel("fetch", "pkg:pypi/demo@1.0", "--to", "out")
        cluster.keel("admin", "renew-root", "--dir", cluster.folder)
        assert cluster.leader() == "authority-0"
