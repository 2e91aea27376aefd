"""What the agent fetches ahead of uv is what uv goes on to take."""

import json
import sys
from pathlib import Path

import pytest

from keelmirror.toolchains.installers.installer import AgentAccess, Invocation
from keelmirror.toolchains.pypi.installers.uv import Uv
from tests.support.cluster import run
from tests.support.packages import wheel
from tests.support.pythons import PROGRAMS

PROJECT = """\
[project]
name = "App"
version = "1"
requires-python = ">=3.11"
dependencies = ["base[more]", "other-platform; sys_platform == 'win32'"]
optional-dependencies = { one = ["for-one"], Two_2 = ["for-two", "member"] }
[dependency-groups]
dev = ["for-dev"]
docs = ["for-docs"]
lint = ["for-lint"]
[build-system]
requires = ["hatchling>=1", "private-plugin", "old; python_version < '3'"]
build-backend = "hatchling.build"
[tool.uv]
default-groups = ["dev", "lint"]
workspace = { members = ["member"] }
sources = { member = { workspace = true }, private-plugin = { path = "plugin" } }
"""
MEMBER = """\
[project]
name = "member"
version = "1"
dependencies = ["for-member"]
[build-system]
requires = ["uv_build"]
build-backend = "uv_build"
"""


@pytest.fixture(scope="module")
def project(tmp_path_factory):
    folder = tmp_path_factory.mktemp("needs")
    (folder / "member").mkdir()
    (folder / "member/pyproject.toml").write_text(MEMBER)
    (folder / "pyproject.toml").write_text(PROJECT)
    names = "one", "two", "dev", "docs", "lint", "member", "more", "less"
    for name in ("other-platform", "inner", *(f"for-{it}" for it in names)):
        wheel(folder / "links", name, "1.0")
    needs = ["inner", 'for-more; extra == "more"', 'for-less; extra == "less"']
    wheel(folder / "links", "base", "1.0", dependencies=needs)
    uv(folder, "lock", "--no-index", "--find-links=links")
    lock = folder / "uv.lock"
    lock.write_text(lock.read_text().replace('{ path = "', '{ url = "http://127.0.0.1:1/'))
    return folder


def environment(folder):
    return {"HOME": str(folder), "UV_OFFLINE": "1", "UV_PYTHON": sys.executable}


def uv(folder, *arguments):
    return run([PROGRAMS["uv"], *arguments], cwd=folder, env=environment(folder)).stdout


def plan_of(folder, options):
    call = Invocation("uv", PROGRAMS["uv"], ["sync", *options], folder, environment(folder))
    return Uv().plan(call, AgentAccess("http://127.0.0.1:1", Path(), folder), folder / "cache")


@pytest.mark.parametrize(
    "options",
    [
        *("", "--no-dev", "--extra one", "--extra=two-2,one --no-default-groups", "--only-dev"),
        *("--all-extras --no-extra one", "--all-groups --no-group lint", "--only-group docs"),
        *("--group docs", "--package member", "--all-packages", "--directory member"),
    ],
)
def test_the_wheels_are_those_that_uv_would_install(project, options):
    said = uv(project, "sync", "--frozen", "--dry-run", "--output-format=json", *options.split())
    taken = {it["name"] for it in json.loads(said)["sync"]["changes"]} - {"app", "member"}
    assert {it.project for it in plan_of(project, options.split()).prefetch} == taken != set()


@pytest.mark.parametrize(
    ("options", "wanted"),
    [
        ("--extra two-2", {"hatchling": ">=1", "editables": ""}),
        ("--no-install-project", {}),
        ("--no-build-isolation", {}),
    ],
)
def test_a_build_gets_what_it_will_ask_an_index_for(project, options, wanted):
    assert dict(plan_of(project, options.split()).wants) == wanted
