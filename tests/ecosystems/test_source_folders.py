"""A name stands for the user's own folder only where an installer would take that folder."""

import json

import pytest

from keelmirror.toolchains.search import search
from tests.ecosystems.test_search import found, write

UV_ROOT = '[tool.uv]\nworkspace = {members = ["libs/*"], exclude = ["libs/out"]}\n'
NEEDS = 'project.dependencies = ["Own_Lib>=1"]\n'


def workspace(folder, spec, patterns=("libs/*",), **files):
    packages = {
        "package.json": {"workspaces": patterns},
        "libs/own/package.json": {"name": "own", "version": "1.2.3"},
        "libs/app/package.json": {"dependencies": {"own": spec}},
    }
    return write(folder, {name: json.dumps(it) for name, it in packages.items()} | files)


@pytest.mark.parametrize("spec", ["*", "1.2.3", "^1.0.0", "~1.2", ">=1", "1.x", "workspace:^"])
def test_a_workspace_member_meets_a_range(tmp_path, spec):
    assert found(search([workspace(tmp_path, spec)])) == []


@pytest.mark.parametrize(
    "spec", ["1.2.2", "^1.3.0", "^0.1", "~1.1", ">=2", "2", ">=1 <1.2", "latest", "npm:own@*"]
)
def test_what_a_member_does_not_meet_is_the_registrys(tmp_path, spec):
    assert len(found(search([workspace(tmp_path, spec)]))) == 1


@pytest.mark.parametrize("left_out", ["!libs/own", "!./libs/app"])
def test_a_folder_that_is_left_out_is_no_member(tmp_path, left_out):
    assert found(search([workspace(tmp_path, "*", ["libs/*", left_out])])) == ["pkg:npm/own"]


@pytest.mark.parametrize(("links", "expected"), [("true", []), ("false", ["pkg:npm/own"])])
def test_pnpm_links_by_name_only_if_told_to(tmp_path, links, expected):
    settings = f"packages: [libs/*]\nlinkWorkspacePackages: {links}"
    files = {"pnpm-workspace.yaml": settings, "pnpm-lock.yaml": "lockfileVersion: '9.0'"}
    assert found(search([workspace(tmp_path, "*", **files)])) == expected


def test_a_peer_is_met_by_the_folder_of_that_name(tmp_path):
    needs = {"peerDependencies": {"a": "*", "b": "*"}, "devDependencies": {"a": "workspace:*"}}
    assert found(search([write(tmp_path, {"package.json": json.dumps(needs)})])) == ["pkg:npm/b"]


@pytest.mark.parametrize(
    ("more", "is_own"),
    [
        ("tool.uv.sources.own-lib = {workspace = true}", True),
        ('tool.uv.sources.own-lib = {path = "../lib", editable = true}', True),
        ('tool.poetry.dependencies.own-lib = {path = "../lib", develop = true}', True),
        ('tool.uv.sources.own-lib = {path = "../lib", marker = "os_name == \'nt\'"}', False),
        ('tool.uv.sources.own-lib = {index = "other"}', False),
        ('project.name = "own-lib"', False),
    ],
)
def test_a_python_project_may_take_a_name_from_a_folder(tmp_path, more, is_own):
    survey = search([write(tmp_path, {"pyproject.toml": NEEDS + more})])
    assert (found(survey), survey.unread) == ([] if is_own else ["pkg:pypi/own-lib"], [])


def test_a_project_may_name_its_own_extras(tmp_path):
    text = '[project]\nname = "Own"\noptional-dependencies.all = ["own[a]", "other[a]"]'
    assert found(search([write(tmp_path, {"pyproject.toml": text})])) == ["pkg:pypi/other"]


def test_only_the_members_of_a_uv_workspace_inherit_its_sources(tmp_path):
    files = {f"{it}/pyproject.toml": NEEDS for it in ("libs/in", "libs/out", "other")}
    write(tmp_path, files | {"pyproject.toml": UV_ROOT + "sources.own-lib = {workspace = true}"})
    assert [it.path.parent.name for it in search([tmp_path]).holdings if it.pins] == [
        "out",
        "other",
    ]


def test_in_pnpms_virtual_store_only_a_folders_own_copy_is_passed_over(tmp_path):
    lock = "lockfileVersion: 9\npackages:\n  a@file:lib:\n    resolution: {type: directory}\n"
    copies = {
        "a@file+lib/node_modules/a": "1.0.0",
        "a@file+lib_peer@1.0.0/node_modules/a": "1.0.0",
        "a@2.0.0/node_modules/a": "2.0.0",
        "a@file+lib_old.tgz/node_modules/a": "3.0.0",
        "a@file+lib/node_modules/a/node_modules/a": "4.0.0",
    }
    files = {
        f"{at}/package.json": json.dumps({"name": "a", "version": it}) for at, it in copies.items()
    }
    write(tmp_path / "node_modules/.pnpm", files | {"lock.yaml": lock})
    assert sorted(found(search([tmp_path]))) == [f"pkg:npm/a@{it}.0.0" for it in (2, 3, 4)]
