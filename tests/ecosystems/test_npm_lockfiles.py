"""Lockfiles and node_modules say the same, however they were saved."""

import json
import re
from hashlib import sha256

import pytest
import yaml
from hypothesis import given, settings
from hypothesis import strategies as st

from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.npm.scan.holdings import LOCKFILES, locked
from keelmirror.toolchains.npm.scan.installed import read_node_modules, read_project_cache
from keelmirror.toolchains.search import search
from tests.support.packages import npm_tarball

HOST = "https://registry.npmjs.org"
COMMIT = "https://codeload.github.com/a/b/tar.gz/0123abc"
EXPECTED = {"@acme/util@1.0.0", "pad@1.1.0", "real@2.0.0-rc.1", "by-url@3.0.0"}

NPM_3 = {
    "lockfileVersion": 3,
    "packages": {
        "": {"name": "app", "version": "1.0.0"},
        "packages/a": {"name": "a", "version": "1.0.0"},
        "node_modules/a": {"resolved": "packages/a", "link": True},
        "node_modules/@acme/util": {"version": "1.0.0"},
        "node_modules/@acme/util/node_modules/pad": {"version": "1.1.0", "inBundle": True},
        "packages/a/node_modules/alias": {"name": "real", "version": "2.0.0-rc.1"},
        "node_modules/x": {"version": "9.9.9", "resolved": f"{HOST}/by-url/-/by-url-3.0.0.tgz"},
        "node_modules/git": {"version": "1.0.0", "resolved": "git+ssh://git@host/a/b.git#01"},
    },
}
NPM_1 = {
    "lockfileVersion": 1,
    "dependencies": {
        "a": {"version": "file:packages/a"},
        "@acme/util": {
            "version": "1.0.0",
            "resolved": f"{HOST}/@acme%2futil/-/util-1.0.0.tgz",
            "dependencies": {"pad": {"version": "1.1.0", "resolved": False, "bundled": True}},
        },
        "alias": {"version": "npm:real@2.0.0-rc.1"},
        "x": {"version": f"{HOST}/by-url/-/by-url-3.0.0.tgz"},
        "git": {"version": "github:a/b#01"},
    },
}
PNPM_9 = f"""\
lockfileVersion: '9.0'

packages:

  '@acme/util@1.0.0':
    resolution: {{integrity: sha512-AA==}}
    peerDependencies:
      version: '*'

  pad@work:1.1.0:
    resolution: {{integrity: sha512-AA==}}

  a@file:packages/a:
    resolution: {{directory: packages/a, type: directory}}

  git@{COMMIT}:
    resolution: {{tarball: {COMMIT}}}
    version: 1.0.0

  x@{HOST}/by-url/-/by-url-3.0.0.tgz:
    resolution: {{tarball: {HOST}/by-url/-/by-url-3.0.0.tgz}}
    version: 3.0.0

snapshots:

  other@1.0.0: {{}}
---
lockfileVersion: '9.0'
packages:
  real@2.0.0-rc.1:
    resolution: {{integrity: sha512-AA==}}
"""
PNPM_OLD = f"""\
lockfileVersion: 5.4
packages:
  /@acme/util/1.0.0_pad@1.1.0:
    resolution: {{integrity: sha512-AA==}}
  /pad@1.1.0(@acme/util@1.0.0):
    resolution: {{integrity: sha512-AA==}}
  registry.example/real/2.0.0-rc.1:
    resolution: {{integrity: sha512-AA==}}
  '@registry.npmjs.org/by-url/-/by-url-3.0.0.tgz':
    resolution: {{tarball: {HOST}/by-url/-/by-url-3.0.0.tgz}}
    name: by-url
    version: 3.0.0
  github.com/a/b/0123abc:
    resolution: {{commit: 0123abc, repo: git@host:a/b.git, type: git}}
    name: git
    version: 1.0.0
"""
YARN_1 = f"""\
# yarn lockfile v1

"@acme/util@^1", "@acme/util@~1.0":
  version "1.0.0"
  resolved "https://npm.pkg.github.com/download/@acme/util/1.0.0/00ff#00ff"
  dependencies:
    version "^5"

"a@file:packages/a":
  version "1.0.0"

"alias@npm:real@next":
  version "2.0.0-rc.1"
  resolved "https://cdn.example/1234"

git@a/b:
  version "1.0.0"
  resolved "{COMMIT}"

pad@1:
  version "1.1.0"
  resolved "{HOST}/pad/-/pad-1.1.0.tgz#00ff"

"x@{HOST}/by-url/-/by-url-3.0.0.tgz":
  version "3.0.0"
  resolved "{HOST}/by-url/-/by-url-3.0.0.tgz"
"""
YARN_4 = f"""\
__metadata:
  version: 8

? "@acme/util@npm:^1, @acme/util@npm:~1.0"
: version: 1.0.0
  resolution: "@acme/util@npm:1.0.0::__archiveUrl=https%3A%2F%2Fhost%2Fx"

"a@workspace:packages/a":
  version: 0.0.0-use.local
  resolution: "a@workspace:packages/a"

"alias@npm:real@next":
  version: 2.0.0-rc.1
  resolution: "real@npm:2.0.0-rc.1"

"git@a/b":
  version: 1.0.0
  resolution: "git@https://github.com/a/b.git#commit=0123abc"

"pad@patch:pad@npm%3A1#./x.patch":
  version: 1.1.0
  resolution: "pad@patch:pad@npm%3A1.1.0#./x.patch::version=1.1.0&hash=00ff"

"x@{HOST}/by-url/-/by-url-3.0.0.tgz":
  version: 3.0.0
  resolution: "x@{HOST}/by-url/-/by-url-3.0.0.tgz"
"""
SAMPLES = {
    "npm-3": ("package-lock.json", json.dumps(NPM_3, indent=2)),
    "npm-2": ("package-lock.json", json.dumps(NPM_1 | NPM_3, indent=2)),
    "npm-1": ("npm-shrinkwrap.json", json.dumps(NPM_1, indent=2)),
    "pnpm-9": ("pnpm-lock.yaml", PNPM_9),
    "pnpm-old": ("pnpm-lock.yaml", PNPM_OLD),
    "yarn-1": ("yarn.lock", YARN_1),
    "yarn-4": ("yarn.lock", YARN_4),
}
SAVINGS = {
    "plain": lambda text: text,
    "windows": lambda text: "\ufeff" + text.replace("\n", "\r\n"),
    "blank-lines": lambda text: "\n" + text.replace("\n", "\n\n"),
    "trailing-spaces": lambda text: text.replace("\n", "  \n").rstrip(),
    "double-quotes": lambda text: text.replace("'", '"'),
    "wider": lambda text: re.sub(r"(?m)^ +", lambda indent: indent[0] * 2, text),
}


def releases(path):
    pins = (pin for holding in search([path]).holdings for pin in holding.pins)
    return {f"{pin.release.project}@{pin.release.version}" for pin in pins if pin.release}


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(text.encode())
    return path


@pytest.mark.parametrize("saving", SAVINGS)
@pytest.mark.parametrize("sample", SAMPLES)
def test_each_format_gives_its_registry_releases_under_their_real_names(tmp_path, sample, saving):
    name, text = SAMPLES[sample]
    is_valid = (sample, saving) != ("yarn-4", "wider")  # as in the test for what is unread
    for path in (tmp_path / name, tmp_path / "any-name")[: 1 + is_valid]:
        assert releases(write(path, SAVINGS[saving](text))) == (EXPECTED if is_valid else set())


def test_a_pnpm_entry_with_an_empty_resolution_counts_by_its_name(tmp_path):
    text = "lockfileVersion: 9\npackages: {a@1.0.0: {resolution: {}}}"
    assert releases(write(tmp_path / "pnpm-lock.yaml", text)) == {"a@1.0.0"}


@pytest.mark.parametrize("sample", SAMPLES)
def test_both_sides_of_a_merge_conflict_count(tmp_path, sample):
    name, text = SAMPLES[sample]
    theirs = text.replace("1.1.0", "1.2.0")
    merged = f"<<<<<<< HEAD\n{text}\n=======\n{theirs}\n>>>>>>> main\n"
    assert releases(write(tmp_path / name, merged)) == EXPECTED | {"pad@1.2.0"}


@pytest.mark.parametrize("name", ["package-lock.json", "pnpm-lock.yaml", "yarn.lock"])
@pytest.mark.parametrize("text", ["<html>not found</html>", "[1]", "version https://git-lfs\n"])
def test_what_is_no_lockfile_is_an_error_rather_than_clean(tmp_path, name, text):
    path = write(tmp_path / name, text)
    assert [each.path for each in search([path]).unread] == [path]


@pytest.mark.parametrize("saving", SAVINGS)
@pytest.mark.parametrize("sample", SAMPLES)
def test_a_whole_lockfile_has_nothing_unread(tmp_path, sample, saving):
    name, text = SAMPLES[sample]
    unread = search([write(tmp_path / name, SAVINGS[saving](text))]).unread
    misaligned = (sample, saving) == ("yarn-4", "wider")  # after its `: `, so it is no valid YAML
    assert len(unread) == misaligned


@pytest.mark.parametrize(
    ("name", "text"),
    [
        *((name, text) for name in LOCKFILES for text in ("", " \n", "# a comment\n", "\0" * 99)),
        ("package-lock.json", "{}"),
        ("package-lock.json", '{"lockfileVersion": 99, "packages": {}}'),
        ("package-lock.json", '{"packages": {"node_modules/a": {"version": "latest"}}}'),
        ("package-lock.json", '{"packages": {"node_modules/a": {"resolved": "file:gone.tgz"}}}'),
        ("package-lock.json", '{"dependencies": {"a": {"version": "https://a.test/latest"}}}'),
        ("pnpm-lock.yaml", "lockfileVersion: 9\npackages: {a@1.0.0: {engines: {}}}"),
        ("pnpm-lock.yaml", "lockfileVersion: 9\npackages:\n  a@1.0.0:\n    resolution: {integ"),
        ("pnpm-lock.yaml", "lockfileVersion: 9\npackages:\n"),
        ("pnpm-lock.yaml", "lockfileVersion: 6\ndependencies:\n  a:\n    version: 1.0.0\n"),
        ("pnpm-lock.yaml", "lockfileVersion: 9\nx: " + "[" * 2000 + "]" * 2000),
        ("yarn.lock", "__metadata:\n  version: 8\n"),
        ("yarn.lock", 'a@1:\n  version "1.0.0'),
        ("yarn.lock", 'a@1:\n  version "1.0.0"\n  integrity sha512-AA'),
        ("yarn.lock", 'a@1:\n  version "1.0.0"\n  dependencies:\n    b "1"\n'),
        ("yarn.lock", 'a@1:\n  version "1.0.0"\n  \0\0\0\n'),
    ],
    ids=lambda value: ascii(value[:60]),
)
def test_a_lockfile_that_is_empty_cut_or_garbled_is_unread(tmp_path, name, text):
    path = write(tmp_path / name, text)
    assert {each.path for each in search([path]).unread} == {path}


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("package-lock.json", '{"lockfileVersion": 3, "packages": {"": {}}}'),
        ("package-lock.json", '{"name": "a", "lockfileVersion": 1}'),
        ("pnpm-lock.yaml", "lockfileVersion: '9.0'\n\nimporters:\n\n  .: {}\n"),
        ("yarn.lock", "# THIS IS AN AUTOGENERATED FILE.\n# yarn lockfile v1\n\n\n"),
        ("bun.lock", '{"lockfileVersion": 1, "packages": {},}'),
    ],
)
def test_a_project_without_dependencies_is_no_fault(tmp_path, name, text):
    assert search([write(tmp_path / name, text)]).unread == []
    write(tmp_path / "package.json", '{"dependencies": {"a": "1"}}')
    may_be_cut = name in ("pnpm-lock.yaml", "yarn.lock")
    assert bool(search([tmp_path / name]).unread) == may_be_cut


@pytest.mark.parametrize("name", ["package-lock.json", "pnpm-lock.yaml", "yarn.lock"])
def test_an_install_takes_an_empty_lockfile_for_a_new_one(tmp_path, name):
    assert locked(write(tmp_path / name, ""), name)[0].pins == ()


URL = f"{HOST}/pad/-/pad-1.1.0.tgz"


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("yarn.lock", 'pad@^1:\n  version "1.1.0"\n'),
        ("yarn.lock", '"x@npm:pad@^1":\n  version "1.1.0"\n'),
        ("yarn.lock", '"x@npm:pad":\n  version "1.1.0"\n  resolved "https://cdn.test/1"\n'),
        ("yarn.lock", f'"x@{URL}":\n  version "9.0.0"\n'),
        ("yarn.lock", 'pad@1:\n  version "1.1.0"\n  dependencies:\n    resolution "1"\n'),
        (
            "yarn.lock",
            f'"x@npm:1":\n  version: 1.0.0\n  resolution: "x@npm:1.0.0::__archiveUrl={URL}"',
        ),
        ("package-lock.json", json.dumps({"packages": {"node_modules/x": {"resolved": URL}}})),
        (
            "package-lock.json",
            json.dumps({"packages": {"node_modules/x": {"resolved": "HTTPS" + URL[5:]}}}),
        ),
        (
            "package-lock.json",
            '{"packages": {"": {}}, "dependencies": {"pad": {"version": "1.1.0"}}}',
        ),
        ("bun.lock", '{"lockfileVersion": 1, "packages": {"x": ["pad@1.1.0", "", {}, ""],},}'),
        ("package.json", '{"devDependencies": {"x": "npm:pad@=1.1.0", "a": "workspace:*"}}'),
        ("package.json", json.dumps({"dependencies": {"x": URL}})),
        ("package.json", '{"overrides": {"a": {"pad@<2": {".": "1.1.0"}}}}'),
        ("package.json", '{"resolutions": {"**/@a/b/pad": "1.1.0"}}'),
        ("package.json", '{"pnpm": {"overrides": {"a@1>pad@>1": "1.1.0"}}}'),
    ],
)
def test_each_way_to_write_an_entry_is_the_same_release(tmp_path, name, text):
    assert releases(write(tmp_path / name, text)) == {"pad@1.1.0"}


NAMES = st.from_regex(r"(@[a-z]{1,3}/)?[a-z][a-z._-]{0,150}", fullmatch=True)
VERSIONS = st.from_regex(r"[1-9]\.[0-9]\.[0-9](-rc\.[1-9])?", fullmatch=True)


@settings(derandomize=True, max_examples=60, deadline=None)
@given(st.sets(st.tuples(NAMES, VERSIONS), min_size=1, max_size=8), st.integers(2, 6), st.data())
def test_yaml_is_read_as_a_yaml_library_writes_it(tmp_path_factory, packages, indent, data):
    folder, style = tmp_path_factory.mktemp("locks"), data.draw(st.sampled_from([False, None]))
    keys = [f"{name}@{version}" for name, version in packages]
    pnpm = {key: {"resolution": {"integrity": "sha512-AA=="}} for key in keys}
    yarn = {f"{n}@npm:^{v}": {"version": v, "resolution": f"{n}@npm:{v}"} for n, v in packages}
    text = yaml.dump(
        {"lockfileVersion": 9, "packages": pnpm}, indent=indent, default_flow_style=style
    )
    assert releases(write(folder / "pnpm-lock.yaml", text)) == set(keys)
    assert releases(write(folder / "yarn.lock", yaml.dump(yarn, indent=indent))) == set(keys)


def test_a_locked_local_tarball_is_judged_by_its_bytes_while_they_are_the_locked_ones(tmp_path):
    file = npm_tarball(tmp_path, "mine", bundled={"pad": "1.1.0"})
    entry = {"version": "1.0.0", "resolved": f"file:{file.name}"}
    lock = write(
        tmp_path / "package-lock.json", json.dumps({"packages": {"node_modules/mine": entry}})
    )
    mine, pad = locked(lock, lock.name)[0].pins
    assert mine.digests == (sha256(file.read_bytes()).digest(),)
    assert pad.release == Target("npm", "pad", "1.1.0")
    file.unlink()
    (mine,) = locked(lock, lock.name)[0].pins
    assert (mine.release, mine.digests) == (Target("npm", "mine", "1.0.0"), ())


def test_node_modules_is_read_at_any_depth_without_workspaces_or_endless_loops(tmp_path):
    modules = tmp_path / "app/node_modules"
    for folder, name, version in [
        (modules / "@acme/util", "@acme/util", "1.0.0"),
        (modules / "@acme/util/node_modules/alias", "real", "v2.0.0-rc.1"),
        (modules / ".pnpm/pad@1.1.0/node_modules/pad", "pad", "1.1.0"),
        (tmp_path / "store/x/node_modules/by-url", "by-url", "3.0.0"),
        (tmp_path / "app/packages/a", "a", "1.0.0"),
    ]:
        write(folder / "package.json", "\ufeff" + json.dumps({"name": name, "version": version}))
    write(modules / "broken/package.json", "{")
    (modules / "a").symlink_to("../packages/a")
    (modules / "by-url").symlink_to(tmp_path / "store/x/node_modules/by-url")
    (modules / "broken/node_modules").symlink_to("..")
    assert releases(modules) == releases(modules.parent) == EXPECTED
    assert [each.path for each in search([modules]).unread] == [modules / "broken/package.json"]
    assert {str(it.release) for it in read_node_modules(modules)} == {
        str(Target("npm", *it.rsplit("@", 1))) for it in EXPECTED
    }


def test_a_cached_file_stands_for_each_release_that_its_name_can_mean(tmp_path):
    zipped, packed = "@a-b-c-npm-1.0.0-rc.1-0123456789-abcdef0123.zip", "x-2.0.0-3.0.0.tgz"
    for name in (zipped, packed, ".gitignore"):
        write(tmp_path / name, "")
    assert {
        (it.project, it.version): names for it, names in read_project_cache(tmp_path).items()
    } == {
        ("@a/b-c", "1.0.0-rc.1"): [zipped],
        ("@a-b/c", "1.0.0-rc.1"): [zipped],
        ("x", "2.0.0-3.0.0"): [packed],
        ("x-2.0.0", "3.0.0"): [packed],
    }
