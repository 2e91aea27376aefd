"""A thing is told by what it holds and by what its installer noted, and not by its name."""

import bz2
import gzip
import json
import lzma

import pytest

from keelmirror.errors import KeelError
from keelmirror.toolchains.pypi.scan import holdings
from keelmirror.toolchains.search import search
from tests.ecosystems.test_python_readers import UV, installing, releases
from tests.ecosystems.test_search import JS, METADATA, PACKAGE, PY, found, names, write
from tests.support.packages import tar_bytes, zip_bytes

LOCK = json.dumps({"lockfileVersion": 3, "packages": {"node_modules/bad": {"version": "1.0.0"}}})
ENTRY = '[[package]]\nname = "bad"\nversion = "1.0"\n'
PDM = f'[metadata]\ngroups = []\nlock_version = "4.5.1"\n{ENTRY}'
PYTHON_LOCKS = [
    f'{UV}{ENTRY}source = {{registry = "https://a.test"}}',
    '# exported\nlock-version = "1.0"\n' + ENTRY.replace("package", "packages"),
    f'{PDM}[[package]]\nname = "lib"\nversion = "1"\neditable = true\ngit = "https://a.test"',
    f'{ENTRY}description = ""\npython-versions = "*"\n[metadata]\nlock-version = "2.1"',
    json.dumps({"_meta": {"pipfile-spec": 6}, "docs": {"bad": {"version": "==1.0"}}}),
]
LAYER = tar_bytes({"app/node_modules/bad/package.json": PACKAGE})
URL = "https://a.test/bad/-/bad-1.0.0.tgz"


def manifest(**fields):
    return json.dumps(fields)


@pytest.mark.parametrize(
    "folder", ["user-info", "http-v2", "pip/http", "dist-packages", "api/v2/files", "app.egg-info"]
)
def test_a_project_is_read_whatever_its_folder_is_called(tmp_path, folder):
    write(tmp_path, {f"{folder}/package-lock.json": LOCK, "api/v2/index/a": ""})
    assert found(search([tmp_path])) == [JS]


@pytest.mark.parametrize("text", [*PYTHON_LOCKS, "bad==1.0"])
@pytest.mark.parametrize("name", ["frozen", "deps.toml", "a.lock", "requirements.txt"])
def test_a_python_list_is_read_under_any_name_by_check_and_run(tmp_path, name, text):
    survey = search([write(tmp_path, {name: text})])
    assert (found(survey), survey.unread) == ([PY], [])
    assert releases(installing(tmp_path / name)) == [PY]


@pytest.mark.parametrize(
    ("name", "text", "release"),
    [
        ("Pipfile", '[[source]]\nname = "a"\n[docs]\nbad = ">0,==1.0"\n[scripts]\nx = "1"', PY),
        ("pyproject.toml", 'tool.pdm.resolution.overrides.bad = "1.0"', PY),
        ("pyproject.toml", 'tool.flit.metadata.requires = ["bad (==1.0)"]', PY),
        ("package.json", manifest(dependencies={"bad": "npm:1.0.0"}), JS),
        ("package.json", manifest(resolutions={"bad@npm:^1": "npm:1.0.0"}), JS),
        ("package.json", manifest(dependencies={"x": "patch:bad@npm%3A1.0.0#~/a.patch"}), JS),
        ("package.json", manifest(packageManager="bad@1.0.0+sha512.00"), JS),
        ("package.json", '{"a": "//,}", // b\n"dependencies": {"bad": "1.0.0", /* c */},}', JS),
        ("pnpm-workspace.yaml", "x: &v 1.0.0\ncatalog: {bad: *v}", JS),
        ("requirements.txt", "bad==1.0 --no-binary bad", PY),
        ("requirements.txt", b"# caf\xe9\nbad==1.0", PY),
        ("docs/requirements.txt", "You will need this.\nAnd time, too.\nbad==1.0\nThat's all.", PY),
        ("yarn.lock.bak", '# yarn lockfile v1\nbad@1:\n  version "1.0.0"\n', JS),
        ("blobs/sha256/00ff", LAYER, JS),
        ("blobs/sha256/00ff", gzip.decompress(LAYER), JS),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_pin_is_found_without_a_false_alarm(tmp_path, name, text, release):
    survey = search([write(tmp_path, {name: text})])
    assert (found(survey), survey.unread) == ([release], [])


@pytest.mark.parametrize(
    ("name", "text", "release"),
    [
        ("pdm.lock", f'{PDM}[[package]]\nname = "odd"\nfiles = 3', PY),
        ("package-lock.json", LOCK[:-2] + ', "node_modules/odd": {"version": []}}}', JS),
        ("yarn.lock", 'bad@1:\n  version "1.0.0"\nodd@1:\n  resolved "x"\n', JS),
        (
            "pnpm-lock.yaml",
            "lockfileVersion: 9\npackages: {odd@1.0.0: 3, bad@1.0.0: {resolution: {}}}",
            JS,
        ),
    ],
)
def test_one_odd_entry_hides_no_other(tmp_path, name, text, release):
    survey = search([write(tmp_path, {name: text})])
    assert found(survey) == [release] and "odd" in survey.unread[0].cause


def test_sound_projects_raise_no_alarm(tmp_path):
    def needs(name):
        return manifest(dependencies={name: "1.0.0"})

    hook = "[tool.hatch.metadata.hooks.requirements_txt.optional-dependencies]\n"
    files = {
        "docs/constraints.txt": "Constraints\n=====\n\nThese classes make constraints.\n",
        "pyproject.toml": f'{hook}aws = ["deps/aws"]',
        "deps/aws": "six",
        "pnpm/package.json": "{}",
        "pnpm/pnpm-workspace.yaml": "packages: ['*', '!demo']",
        "pnpm/pnpm-lock.yaml": "lockfileVersion: '9.0'\nimporters: {.: {}}",
        "pnpm/demo/package.json": needs("left"),
        "yarn/package.json": manifest(workspaces=["*"]),
        "yarn/a/package.json": needs("left"),
        "yarn/a/yarn.lock": 'left@1.0.0:\n  version "1.0.0"\n',
        "yarn/b/package.json": needs("right"),
    }
    survey = search([write(tmp_path, files)])
    assert survey.unread == [] and "pkg:pypi/six" in found(survey)


def test_an_archive_is_opened_or_else_unread(tmp_path):
    files = {
        "image/blobs/sha256/00": b"\x28\xb5\x2f\xfd" + bytes(20),
        "saved.tar": tar_bytes({"blobs/sha256/0a": LAYER}),
        "sources": zip_bytes({"app/package-lock.json": LOCK}),
    }
    survey = search([write(tmp_path, files | {"log.gz": gzip.compress(b"x" * 999)})])
    assert (found(survey), survey.skipped) == ([JS, JS], [])
    assert names(survey.unread, tmp_path) == ["image/blobs/sha256/00"]


@pytest.mark.parametrize(
    ("place", "record", "text"),
    [
        ("bad", ".package-lock.json", LOCK),
        ("x", ".package-lock.json", manifest(packages={"node_modules/x": {"resolved": URL}})),
        (".pnpm/bad@1.0.0_a@1/node_modules/bad", ".modules.yaml", ""),
        ("bad", ".pnpm/lock.yaml", "lockfileVersion: 9\npackages: {bad@1.0.0: {resolution: {}}}"),
        ("x", ".yarn-integrity", manifest(lockfileEntries={"x@npm:bad@1": URL})),
        ("x", ".yarn-state.yml", '"bad@virtual:00#npm:1.0.0":\n  locations: [node_modules/x]'),
    ],
)
def test_an_installed_package_is_also_what_its_installer_noted(tmp_path, place, record, text):
    modules = write(tmp_path / "node_modules", {record: text})
    assert found(search([tmp_path])) == []
    write(modules, {f"{place}/package.json": manifest(name="harmless", version="2.0.0")})
    for given in (tmp_path, modules / place):
        assert sorted(found(search([given]))) == [JS, "pkg:npm/harmless@2.0.0"]


@pytest.mark.parametrize(
    ("files", "release"),
    [
        ({"top/PKG-INFO": METADATA}, PY),
        ({"PKG-INFO": METADATA, "setup.py": ""}, PY),
        ({"top/pyproject.toml": '[project]\nname = "Bad"\nversion = "1.0"'}, PY),
        ({"top/setup.cfg": "[metadata]\nname = bad\nversion = attr: bad.V"}, "pkg:pypi/bad"),
    ],
)
@pytest.mark.parametrize(
    ("suffix", "pack"),
    [
        ("tar.gz", gzip.compress),
        ("tar", bytes),
        ("tar.bz2", bz2.compress),
        ("tar.xz", lzma.compress),
    ],
)
def test_check_and_run_read_a_local_sdist_alike(tmp_path, files, release, suffix, pack):
    (path := tmp_path / f"v1.{suffix}").write_bytes(pack(gzip.decompress(tar_bytes(files))))
    (holding,) = search([path]).holdings
    assert holdings.is_archive(path) and holdings.archive(path) == holding
    assert releases(holding.pins) == [release]


def test_run_refuses_an_archive_of_which_neither_name_nor_content_can_be_read(tmp_path):
    (path := tmp_path / "v1.tar.gz").write_bytes(tar_bytes({"top/PKG-INFO": METADATA})[:20])
    with pytest.raises(KeelError, match="damaged"):
        holdings.archive(path)
