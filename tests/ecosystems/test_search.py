"""A search of a folder finds every package below it, and says what it could not read."""

import gzip
import json
import os
import sqlite3
import tarfile
from contextlib import closing
from hashlib import sha256

import pytest

from keelmirror.toolchains.npm.scan import holdings
from keelmirror.toolchains.search import search
from tests.support.packages import npm_tarball, sdist, tar_bytes, wheel, zip_bytes

PY, JS = "pkg:pypi/bad@1.0", "pkg:npm/bad@1.0.0"
PACKAGE = json.dumps({"name": "bad", "version": "1.0.0"})
METADATA = "Name: bad\nVersion: 1.0\n"
SCRIPT = '# /// script\n# dependencies = [\n#   "bad==1.0",\n# ]\n# ///\nimport bad\n'
WHEEL = zip_bytes({"bad-1.0.dist-info/METADATA": METADATA})
SITE = ".local/lib/python3.11/site-packages"


def write(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content.encode() if isinstance(content, str) else content)
    return folder


def found(survey):
    return [str(pin.release) for each in survey.holdings for pin in each.pins if pin.release]


def names(items, folder):
    return sorted(str(each.path.relative_to(folder)) for each in items)


@pytest.mark.parametrize(
    ("name", "content", "release"),
    [
        ("a/.b/c/dev-requirements.txt", "bad==1.0", PY),
        ("Requirements.TXT", "bad==1.0", PY),
        ("requirements/py311/base.txt", "bad", "pkg:pypi/bad"),
        ("constraints.txt", "bad==1.0", PY),
        ("requirements-dev.lock", "bad==1.0", PY),
        ("requirements", "bad", "pkg:pypi/bad"),
        ("requirements.frozen", "bad==1.0", PY),
        ("requirements/dev", "bad==1.0", PY),
        ("tool.py", SCRIPT, PY),
        ("windows.py", "\ufeff" + SCRIPT.replace("\n", "\r\n"), PY),
        ("uv.toml", 'override-dependencies = ["bad==1.0"]\nexclude-dependencies = ["a"]', PY),
        ("uv.toml", 'extra-build-dependencies.a = [{requirement = "bad==1.0"}]', PY),
        ("hatch.toml", 'envs.a.extra-dependencies = ["bad==1.0"]', PY),
        ("pyproject.toml", 'tool.hatch.envs.a.dependencies = ["bad==1.0"]', PY),
        ("hatch.toml", 'envs.a.overrides.matrix.b.dependencies = [{value = "bad==1.0"}]', PY),
        ("pnpm-workspace.yaml", "catalog:\n  bad: 1.0.0", JS),
        ("pnpm-workspace.yaml", "catalogs:\n  old:\n    x: npm:bad@1.0.0", JS),
        ("pnpm-workspace.yaml", "overrides:\n  a>bad: 1.0.0\n  dropped: '-'", JS),
        ("pnpm-workspace.yaml", "configDependencies:\n  bad: 1.0.0+sha512-A/==", JS),
        (".yarnrc.yml", "packageExtensions:\n  a@*:\n    dependencies: {bad: 1.0.0}", JS),
        ("package.json", '{"workspaces": {"catalog": {"bad": "1.0.0"}}}', JS),
        ("cache/bad@1.0.0@@@1/package.json", PACKAGE, JS),
        (".bun/install/cache/bad@1.0.0/package.json", PACKAGE, JS),
        ("deps/base.in", "bad==1.0", PY),
        ("freeze.txt", "bad==1.0\r\n".encode("utf-16"), PY),
        (f"{SITE}/bad-1.0.dist-info/METADATA", "", PY),
        (f"{SITE}/bad.egg-info/PKG-INFO", METADATA, PY),
        (f"{SITE}/bad-1.0-py3.11.egg", "", PY),
        (f"{SITE}/tool/_vendor/bad-1.0.dist-info/METADATA", "", PY),
        (f"{SITE}/tool/js/node_modules/bad/package.json", PACKAGE, JS),
        ("target/bad-1.0.dist-info/METADATA", "", PY),
        ("node_modules/tool/dist/node_modules/alias/package.json", PACKAGE, JS),
        ("node_modules/.pnpm/bad@1.0.0/node_modules/bad/package.json", PACKAGE, JS),
        ("node_modules/.store/bad-npm-1.0.0-00/package/package.json", PACKAGE, JS),
        ("store/v10/links/@/bad/1.0.0/00/node_modules/bad/package.json", PACKAGE, JS),
        ("store/v3/files/00/ff-index.json", PACKAGE, JS),
        (
            ".npm/_cacache/index-v5/00/ff/ee",
            '0\t{"key":"make-fetch-happen:request-cache:https://a.test/bad/-/bad-1.0.0.tgz",'
            '"integrity":"sha512-AA=="}',
            JS,
        ),
        (".yarn/cache/a.zip", zip_bytes({"node_modules/bad/package.json": PACKAGE}), JS),
        ("node_modules/bad/package.json", PACKAGE[:-1] + ', "author": "\\ud83d"}', JS),
        ("plain.tar", gzip.decompress(tar_bytes({"package/package.json": PACKAGE})), JS),
        ("lambda.zip", zip_bytes({"bad-1.0.dist-info/METADATA": METADATA}), PY),
        ("wheelhouse.tar.gz", tar_bytes({"wheels/bad-1.0-py3-none-any.whl": WHEEL}), PY),
        ("bad-1.0.tar.gz", tar_bytes({"bad-1.0/setup.py": ""}), PY),
    ],
    ids=lambda value: value if isinstance(value, str) and len(value) < 70 else "",
)
def test_a_package_is_found_wherever_it_lies(tmp_path, name, content, release):
    survey = search([write(tmp_path, {name: content})])
    assert (found(survey), survey.unread) == ([release], [])


@pytest.mark.parametrize(
    ("project", "file", "releases"),
    [("Bad", "WHEEL", []), ("other", "WHEEL", [PY]), ("bad", "RECORD", [PY])],
)
def test_what_pdms_backend_leaves_of_a_build_is_no_package(tmp_path, project, file, releases):
    info = {f".pdm-build/bad-1.0.dist-info/{it}": METADATA for it in ("METADATA", file)}
    settings = f'[project]\nname = "{project}"\ndynamic = ["version"]\n'
    survey = search([write(tmp_path, info | {"pyproject.toml": settings})])
    assert (found(survey), survey.unread) == (releases, [])


def test_a_script_needs_no_suffix_and_may_be_named(tmp_path):
    path = write(tmp_path, {"bin/tool": f"#!/usr/bin/env -S uv run\n{SCRIPT}"}) / "bin/tool"
    path.chmod(0o755)
    assert found(search([tmp_path])) == found(search([path])) == [PY]


def test_the_files_that_setuptools_takes_dependencies_from_are_read(tmp_path):
    dynamic = 'dependencies.file = "a"\noptional-dependencies.x.file = ["b", "gone"]'
    files = {"pyproject.toml": f"[tool.setuptools.dynamic]\n{dynamic}", "a": "bad==1.0"}
    survey = search([write(tmp_path, files | {"b": "bad==1.0"})])
    assert (found(survey), names(survey.unread, tmp_path)) == ([PY, PY], ["gone"])


def test_pips_caches_are_listed_as_skipped(tmp_path):
    survey = search([write(tmp_path, {"pip/http/a/b": "", "cache/http-v2/a/b.body": ""})])
    assert names(survey.skipped, tmp_path) == ["cache/http-v2", "pip/http"]


def test_the_indexes_of_pnpms_later_stores_are_read_and_left_as_they_were(tmp_path):
    write(
        tmp_path, {"v10/index/00/ff-bad@1.0.0.json": PACKAGE, "v10/files/0": "", "v11/files/0": ""}
    )
    with closing(sqlite3.connect(tmp_path / "v11/index.db")) as database, database:
        database.execute("PRAGMA journal_mode=WAL")
        database.execute("CREATE TABLE package_index AS SELECT 'sha512-AA==\tbad@1.0.0' AS key")
    assert found(search([tmp_path])) == [JS, JS]
    assert sorted(os.listdir(tmp_path / "v11")) == ["files", "index.db"]


@pytest.mark.parametrize("name", ["node_modules/@a/b", "node_modules/@a", "bad-1.0.dist-info"])
def test_a_folder_may_be_one_installed_package(tmp_path, name):
    write(tmp_path, {"node_modules/@a/b/package.json": PACKAGE, "bad-1.0.dist-info/WHEEL": ""})
    assert found(search([tmp_path / name])) == [PY if "dist" in name else JS]


@pytest.mark.parametrize(
    ("build", "name", "release"),
    [(wheel, "copy.whl", PY), (sdist, "COPY.TAR.GZ", PY), (npm_tarball, "copy.tar.gz", JS)],
)
def test_an_archive_has_its_digest_and_the_release_that_it_claims(tmp_path, build, name, release):
    path = build(tmp_path, "bad").rename(tmp_path / name)
    for given in (path, tmp_path):
        ((pin,),) = (each.pins for each in search([given]).holdings)
        assert (str(pin.release), pin.digests) == (release, (sha256(path.read_bytes()).digest(),))


@pytest.mark.parametrize(
    ("name", "text", "release"),
    [
        ("requirements/dev.txt", "./vendor/bad-1.0-py3-none-any.whl", PY),
        ("r.txt", "--no-index -f vendor", PY),
        ("pyproject.toml", '[tool.uv.sources]\nx = {path = "vendor/bad-1.0-py3-none-any.whl"}', PY),
        ("package.json", '{"dependencies": {"x": "file:js/bad-1.0.0.tgz"}}', JS),
        ("yarn.lock", '"x@file:js/bad-1.0.0.tgz":\n  version "2.0.0"\n', JS),
    ],
)
def test_the_archives_that_a_file_names_are_read(tmp_path, name, text, release):
    wheel(tmp_path / "vendor", "bad")
    npm_tarball(tmp_path / "js", "bad")
    survey = search([write(tmp_path, {name: text}) / name])
    assert (set(found(survey)), survey.unread) == ({release}, [])


def test_a_tarball_that_states_no_release_still_has_what_it_bundles(tmp_path):
    files = {"package/package.json": "{}", "package/node_modules/bad/package.json": PACKAGE}
    path = write(tmp_path, {"own.tgz": tar_bytes(files)}) / "own.tgz"
    assert (found(search([path])), search([path]).unread) == ([JS], [])
    assert [str(pin.release) for pin in holdings.tarball(path).pins if pin.release] == [JS]


def test_a_damaged_package_is_unread_and_still_judged_by_its_digest(tmp_path):
    tarball = npm_tarball(tmp_path, "bad").rename(tmp_path / "copy.tgz")
    for path in (paths := [wheel(tmp_path, "bad"), sdist(tmp_path, "bad"), tarball]):
        path.write_bytes(path.read_bytes()[:-6])
    paths.append(write(tmp_path, {"a.tgz": tar_bytes({"package/package.json": "{"})}) / "a.tgz")
    survey = search([tmp_path])
    assert {each.path for each in survey.unread} == set(paths)
    digests = {pin.digests[0] for each in survey.holdings for pin in each.pins}
    assert digests == {sha256(path.read_bytes()).digest() for path in paths}


def test_what_an_ordinary_home_has_besides_packages_is_no_fault(tmp_path):
    passed_over = {
        "photos.zip": zip_bytes({"a.jpg": ""}),
        "half-a-backup.tgz": tar_bytes({"a": "b"})[:20],
        "docs/requirements/security.txt": "It must be safe.\n",
        "requirements/npm.txt": "a@1.0.0\n",
        "template/pyproject.toml": "{% if x %}",
        "app/setup.py": "",
        "app/tox.ini": "[testenv]\ndeps = bad==1.0",
        "app/pyproject.toml": 'tool.tox.env_run_base.deps = ["bad==1.0"]',
        "app/hatch.toml": 'envs.a.dependencies = ["bad=={matrix:version}"]',
        "app/quoting.py": "# /// script\n# ...\n# ///\n",
        "app/tool.pex": "",
        "app/node_modules/a/yarn.lock": "",
        "app/node_modules/a/test/node_modules/b/package.json": "{",
        f"{SITE}/a/tests/requirements.txt": "bad==1.0",
        f"{SITE}/a/tests/broken-1.0-py3-none-any.whl": "",
        "target/a/uv.lock": "",
    }
    others = {
        "notes.txt": "Buy milk.\nCall home.\nx==1\n",
        "words.txt": "bad\ngood\n",
        "binary.txt": b"\xff\0==1",
        "requirements.py": "bad==1.0",
        "requirements.md": "It must be safe.\n",
        "MANIFEST.in": "include README.md\n",
        "._requirements.txt": b"\0\5\26\7",
        "app/requirements.txt": "",
        "app/yarn.lock.bak": "",
        "app/.git/refs/heads/fix-yarn.lock": "00ff",
        "app/node_modules/a/package.json": '{"name": "a", "version": "1.0.0"}',
        "target/a-1.dist-info/RECORD": "a/uv.lock,,\n",
    }
    survey = search([write(tmp_path, passed_over | others)])
    for_tox = ["pkg:pypi/bad@1.0"] * 2
    assert sorted(found(survey)) == [
        "pkg:npm/a@1.0.0",
        "pkg:pypi/a@1",
        *for_tox,
        "pkg:pypi/broken@1.0",
    ]
    assert survey.unread == []
    assert names(survey.skipped, tmp_path) == sorted(passed_over)


def test_a_large_archive_is_read_whatever_it_is_called(tmp_path):
    with tarfile.open(tmp_path / "layer", "w") as archive, open("/dev/zero", "rb") as zeros:
        for name, size in (("model.bin", 257 << 20), (f"{SITE}/bad-1.0.dist-info/METADATA", 0)):
            (header := tarfile.TarInfo(name)).size = size
            archive.addfile(header, zeros)
    survey = search([tmp_path])
    (tmp_path / "layer").unlink()
    assert (found(survey), survey.unread, survey.skipped) == ([PY], [], [])


def test_links_lead_everywhere_once_but_not_up(tmp_path):
    files = {"home/real/requirements.txt": "bad==1.0", "outside/bad/package.json": PACKAGE}
    home = write(tmp_path, files | {"above/requirements.txt": "other==1"}) / "home"
    links = {"again": "real", "real/loop": "..", "self": "self", "up": "..", "kernel": "/proc"}
    links |= {"node_modules": "../outside", "requirements.txt": "real/requirements.txt"}
    for name, target in links.items():
        (home / name).symlink_to(target)
    survey = search([home, home / "real"])
    assert (sorted(found(survey)), survey.unread) == ([JS, PY], [])
    assert names(survey.skipped, home) == ["kernel", "real/loop", "up"]


def test_folders_that_link_to_each_other_are_each_read_once(tmp_path):
    write(tmp_path, {"a/setup.py": "", "b/requirements.txt": "bad==1.0"})
    (tmp_path / "a/b").symlink_to("../b")
    (tmp_path / "b/a").symlink_to("../a")
    survey = search([tmp_path])
    assert (found(survey), names(survey.skipped, tmp_path)) == ([PY], ["a/setup.py"])


def test_pipes_and_devices_are_never_opened(tmp_path):
    write(tmp_path, {"dev-requirements.txt": "-r zero\nbad==1.0", "a-1.dist-info/METADATA": ""})
    pipes = ["a.whl", "node_modules/a/package.json", "uv.lock"]
    for name in (*pipes, "notes.txt", "b.zip", "a-1.dist-info/WHEEL", "a-1.dist-info/RECORD"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        os.mkfifo(tmp_path / name)
    (tmp_path / "zero").symlink_to("/dev/zero")
    survey = search([tmp_path])
    assert PY in found(survey)
    assert names(survey.unread, tmp_path) == [*pipes, "zero"]


def test_a_folder_that_cannot_be_listed_is_unread_and_hides_no_other(tmp_path):
    # Unlike missing permissions, a path that is too long stops root too.
    above = os.open(write(tmp_path, {"z/requirements.txt": "bad==1.0"}), os.O_RDONLY)
    for _ in range(18):
        os.mkdir("a" * 250, dir_fd=above)
        below = os.open("a" * 250, os.O_RDONLY, dir_fd=above)
        os.close(above)
        above = below
    os.close(above)
    survey = search([tmp_path])
    assert (found(survey), [each.cause for each in survey.unread]) == ([PY], ["File name too long"])


@pytest.mark.parametrize("name", ["bun.lockb", "notes.md"])
def test_a_folder_with_nothing_that_keel_reads_does_not_pass(tmp_path, name):
    assert search([write(tmp_path, {name: ""})]).unread
