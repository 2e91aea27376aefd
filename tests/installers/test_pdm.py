"""PDM's `install.cache`, with which environments link into its cache, unless keel's hook runs."""

from concurrent.futures import ThreadPoolExecutor
from glob import glob

import pytest

from keelmirror.agent.caches import pdm_packages
from keelmirror.agent.caches.caches import cache_units
from tests.support.cluster import eventually
from tests.support.js_projects import write_files
from tests.support.packages import wheel
from tests.support.pythons import sha256
from tests.support.tools import PDM

PYPROJECT = """\
[project]
name = "app"
version = "0"
requires-python = ">=3.9"
dependencies = ["{}"]
[tool.pdm]
distribution = false
"""


@pytest.fixture
def pdm(trial):
    trial.env["PATH"] += f":{PDM.parent}"
    trial.env |= {"PDM_CHECK_UPDATE": "false", "PDM_PYPI_URL": f"{trial.agent}/pypi/simple"}
    trial.env["VIRTUALENV_NO_PERIODIC_UPDATE"] = "1"
    write_files(trial.user, {".config/pdm/config.toml": "[install]\ncache = true\n"})
    return trial


UNHOOKED = """
import sys
sys.meta_path[:] = [it for it in sys.meta_path if getattr(it, "__name__", "") != "Imports"]
from pdm.core import main
main(["sync"])
"""


def installed(trial, folder, name, *, hooked=True):
    project = write_files(trial.folder / folder, {"pyproject.toml": PYPROJECT.format(name)})
    trial.run("pdm", "lock", cwd=project)
    if not hooked:
        trial.run(PDM.with_name("python"), "-c", UNHOOKED, cwd=project)
    trial.keel("install", cwd=project)
    return project


def sharing_an_edit(trial, *install):
    """Which of an earlier and a later environment have the edit that was made in a third."""
    trial.publish(wheel(trial.dist, trial.name, "1.0.0"))

    def module_in(folder):
        files = {"pyproject.toml": PYPROJECT.format(trial.name)}
        trial.plain(*install, cwd=(project := write_files(trial.folder / folder, files)))
        return next(project.glob(f".venv/lib/*/*/{trial.name}/__init__.py"))

    earlier = module_in("earlier")
    module_in("edited").write_text("EDITED = True\n")
    return [it for it in (earlier, module_in("later")) if "EDITED" in it.read_text()]


@pytest.mark.parametrize(("method", "options"), [("symlink", []), ("hardlink", ["--no-gate"])])
def test_an_edit_in_one_environment_reaches_no_other(pdm, method, options):
    pdm.plain("pdm", "config", "install.cache_method", method)
    assert not sharing_an_edit(pdm, *pdm.cluster.program, "run", *options, "pdm", "install")


@pytest.mark.parametrize("by", ["name", "digest"])
def test_a_stop_leaves_other_projects_environments_whole(pdm, by):
    good = f"{pdm.name}good"
    bad = wheel(pdm.dist, pdm.name, "1.0.0")
    pdm.publish(bad, wheel(pdm.dist, good, files={f"{good}/more.py": "WORD = 'whole'\n"}))
    project = installed(pdm, "one", good, hooked=False)
    other = installed(pdm, "two", pdm.name, hooked=False)
    assert next(project.glob(f".venv/lib/*/*/{good}/more.py")).is_symlink()
    pdm.cluster.revoke(pdm.victim if by == "name" else f"sha256:{sha256(bad)}")
    assert pdm.victim in pdm.keel("install", cwd=other, code=3).stderr
    use = project / ".venv/bin/python", "-c", f"from {good}.more import WORD; print(WORD)"
    assert pdm.plain(*use).stdout == pdm.run(*use).stdout == "whole\n"
    eventually(lambda: not glob(f"run/caches/*/other/pdm/packages/{pdm.name}-*", root_dir=pdm.home))

    # A project that no longer needs it loses it, and then so does the disk.
    write_files(other, {"pyproject.toml": PYPROJECT.format(good)})
    pdm.run("pdm", "lock", cwd=other)
    assert f"took out {pdm.victim}" in pdm.keel("install", cwd=other).stderr
    pdm.keel("agent", "--stop")
    pdm.start_agent()
    eventually(lambda: not glob(f"run/pdm-packages/*/{pdm.name}-*", root_dir=pdm.home))
    assert pdm.plain(*use).stdout == "whole\n"


def test_the_caches_can_be_measured_while_unused_folders_go(tmp_path):
    root = tmp_path / "run/caches"
    with ThreadPoolExecutor(1) as agent:
        for _ in range(20):
            for number in range(100):
                (tmp_path / f"run/pdm-packages/{number}").mkdir(parents=True)
            removing = agent.submit(pdm_packages.remove_unused, root)
            while not removing.done():
                assert not [*cache_units(tmp_path)]
            removing.result()


@pytest.mark.parametrize("by_url", [False, True], ids=["static_urls", "a URL"])
def test_a_locked_address_gives_no_file_that_the_catalog_lacks(pdm, by_url):
    archive = wheel(folder := pdm.dist / "simple" / pdm.name, pdm.name, "1.0.0")
    (folder / "index.html").write_text(f'<a href="{archive.name}">{archive.name}</a>')
    index = pdm.env["PDM_PYPI_URL"] = f"{pdm.serve(pdm.dist)}/simple"
    needed = f"{pdm.name} @ {index}/{pdm.name}/{archive.name}" if by_url else pdm.name
    write_files(pdm.project, {"pyproject.toml": PYPROJECT.format(needed)})
    pdm.plain(
        "pdm", "lock", "--strategy", "static_urls", env={"PDM_CACHE_DIR": str(pdm.dist / "c")}
    )
    assert pdm.keel("install", code=None).returncode
    assert not [*pdm.project.glob(f".venv/lib/*/*/{pdm.name}/*.py")]
    pdm.publish(archive)
    pdm.keel("install")
    assert [*pdm.project.glob(f".venv/lib/*/*/{pdm.name}/*.py")]


def test_a_cache_that_a_job_names_is_not_used(pdm):
    """No stop would reach what PDM has built or unpacked there."""
    pdm.publish(wheel(pdm.dist, pdm.name, "1.0.0"))
    pdm.env["PDM_CACHE_DIR"] = str(own := pdm.folder / "own")
    project = installed(pdm, "one", pdm.name, hooked=False)
    assert next(project.glob(f".venv/lib/*/*/{pdm.name}/*.py")).resolve().is_relative_to(pdm.home)
    assert not own.exists()
