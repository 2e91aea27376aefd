"""A deletion is no stop: what is installed runs on, until a stop comes."""

import sys
from pathlib import Path

import pytest

from tests.deleting.commands import delete, freeing_at_once
from tests.support.cluster import eventually, run
from tests.support.installing import keel_install, lock
from tests.support.packages import npm_tarball, wheel
from tests.support.upstream import advisory


def delete_for_good(site, *targets):
    with freeing_at_once(site):
        delete(site, *targets)
        eventually(lambda: not site.keel("list", "--json").json["deleted_bytes"])


@pytest.mark.parametrize("stop", ["name", "digest", "advisory"])
def test_a_python_package_runs_until_it_is_stopped(site, upstream, tmp_path, stop):
    name = f"by{stop}"
    if stop == "advisory":
        digest = upstream.add_python(name)["hashes"]["sha256"]
    else:
        digest = site.publish(wheel(tmp_path, name))["files"][0]["sha256"]
    python, target = tmp_path / "venv/bin/python", f"pkg:pypi/{name}@1.0"
    run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "venv"])
    pip = sys.executable, "-m", "pip", "--python", python, "install", name
    site.keel("run", "--", *pip)
    delete_for_good(site, target)

    for home in (None, "fresh"):
        site.keel("run", "--", python, "-c", f"import {name}", home=home)
    if stop != "advisory":  # a check would have that admitted again
        assert "was deleted" in site.keel("check", tmp_path / "venv", code=1).stderr
        site.keel("check", "--allow-unknown-files", tmp_path / "venv")

    if stop == "advisory":
        upstream.advisories.append(advisory("MAL-1", "PyPI", name, ["1.0"]))
        eventually(lambda: "held" in site.keel("review", target).stdout, 120)
    else:
        site.revoke(target if stop == "name" else f"sha256:{digest}")
    site.keel("check", tmp_path / "venv", code=3)
    site.keel("run", "--", python, "-c", f"import {name}", code=3)


def test_a_deletion_lets_no_other_code_pass_under_that_name(site, tmp_path):
    site.publish(listed := wheel(tmp_path, "edited"))
    python = tmp_path / "venv/bin/python"
    run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "venv"])
    links = "--no-index", "--find-links", listed.parent
    run([sys.executable, "-m", "pip", "--python", python, "install", *links, "edited"])
    site.keel("check", tmp_path / "venv")
    module = run([python, "-c", "import edited; print(edited.__file__)"]).stdout.strip()
    Path(module).write_text("OTHER_CODE = True\n")
    site.keel("check", tmp_path / "venv", code=1)

    delete(site, "pkg:pypi/edited@1.0")
    site.keel("check", tmp_path / "venv", code=1)
    site.publish(wheel(tmp_path, "beside"))
    (tmp_path / "requirements.txt").write_text("beside==1.0\n")
    words = "install", "-r", "requirements.txt", "--python", python
    assert "was deleted" in site.keel(*words, cwd=tmp_path, code=5).stderr


def test_a_tree_of_npm_runs_until_what_it_bundles_is_stopped(site, tmp_path):
    inner = npm_tarball(tmp_path, "inner")
    outer = npm_tarball(tmp_path, "outer", bundled={"inner": "1.0.0"})
    site.publish(inner, outer)
    keel_install(site, project := lock(tmp_path / "project", outer))
    delete_for_good(site, "pkg:npm/outer@1.0.0")

    options = {"cwd": project, "home": tmp_path / "home"}
    site.keel("run", "--", "node", "-e", "require('outer')", **options)
    site.keel("check", ".", **options)
    elsewhere = lock(tmp_path / "elsewhere", outer)
    assert "deleted" in keel_install(site, elsewhere, code=5).stderr

    site.revoke("pkg:npm/inner@1.0.0")
    site.keel("check", ".", code=3, **options)
    site.keel("run", "--", "node", "-e", "require('outer')", code=3, **options)
