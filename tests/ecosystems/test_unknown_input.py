"""What a reader does not know makes the check incomplete, and what is ordinary does not."""

import gzip
import json
from base64 import b64encode

import pytest
from hypothesis import given
from hypothesis import strategies as st

from keelmirror.toolchains.npm.scan.lockfiles import read_pnpm_lock
from keelmirror.toolchains.search import search
from tests.ecosystems.test_search import JS, PACKAGE, PY, found, write

SRI = f"sha512-{b64encode(bytes(64)).decode()}"
SHA256 = f"sha256-{b64encode(bytes(32)).decode()}"
PNPM = "lockfileVersion: '9.0'\n"
UV = 'version = 1\nrequires-python = ">=3.9"\n'
NAMED = 'name = "a"\nversion = "1.0.0"\n'
BOM = json.dumps({"bomFormat": "CycloneDX", "components": [{"purl": JS}]})


def pnpm_13(**packages):
    return json.dumps({"lockfileVersion": "13.0", "packages": packages}, indent="\t")


def entry(key, length=None):
    return (len(key) if length is None else length).to_bytes(4, "little") + key.encode() + b"\xd4"


def store(key, layout="v11", length=None):
    return {f"{layout}/files/00/ff": "", f"{layout}/index/00/ff": entry(key, length)}


def envelope(data, kind="application/json", **first):
    return json.dumps(first | {"payload": b64encode(data).decode(), "payloadType": kind})


def surveyed(folder, files):
    return search([write(folder, files | {"sound/requirements.txt": ""})])


UNKNOWN = {
    "lockfileVersion: '14.0'": {"pnpm-lock.yaml": "lockfileVersion: '14.0'\n"},
    "tools": {"pnpm-lock.yaml": f"{PNPM}tools:\n  bad@1.0.0: {{integrity: {SRI}}}\n"},
    "omitTools": {"pnpm-lock.yaml": f"{PNPM}settings:\n  omitTools: true\n"},
    "custom:cdn": {
        "pnpm-lock.yaml": f"{PNPM}packages:\n  a@1.0.0:\n    resolution: {{type: 'custom:cdn'}}\n"
    },
    "gem:": {"pnpm-lock.yaml": pnpm_13(**{"a@gem:1.0.0": {"integrity": SRI}})},
    "toolDependencies": {"pnpm-workspace.yaml": "toolDependencies:\n  bad: 1.0.0\n"},
    "extras": {
        "pnpm-workspace.yaml": "include:\n  ./more.yaml: '*'\n",
        "more.yaml": "extras: [bad@1.0.0]\n",
    },
    "pinned": {".yarnrc.yml": "pinned:\n  bad: 1.0.0\n"},
    "99": {
        "yarn.lock": "__metadata:\n  version: 99\na@1:\n  version: 1.0.0\n  resolution: a@npm:1.0.0"
    },
    "cdn:": {"package.json": '{"dependencies": {"a": "cdn:bad@1.0.0"}}'},
    "oci:": {
        "package-lock.json": '{"lockfileVersion": 3, "packages":'
        ' {"node_modules/a": {"version": "1.0.0", "resolved": "oci:bad"}}}'
    },
    "bundles": {"package-lock.json": '{"lockfileVersion": 3, "bundles": {"bad": "1.0.0"}}'},
    "'3'": {"bun.lock": '{"lockfileVersion": 3, "workspaces": {}}'},
    "globals": {"bun.lock": '{"lockfileVersion": 1, "workspaces": {}, "globals": ["bad"]}'},
    "fused": {"node_modules/.modules.yaml": "nodeLinker: fused\n"},
    "'6'": {"node_modules/.modules.yaml": "layoutVersion: 6\n"},
    "lie elsewhere": {"node_modules/.modules.yaml": "nodeLinker: loaded\n"},
    "not beside it": {".pnp.cjs": "#!/usr/bin/env node\n"},
    "v12": store(f"{SRI}\ta@1.0.0", "v12"),
    "gem:a": store(f"raw-archive\t{SHA256}\tgem:a"),
    "no entry of pnpm's index": store("a", length=1 << 30),
    "index-v6": {"_cacache/index-v6/00/ff": ""},
    "this kind of lockfile": {"other-lock.json": json.dumps({"nodes": [["bad", SRI]]})},
    "distribution": {"uv.lock": f"{UV}[[distribution]]\n{NAMED}"},
    "conda": {"uv.lock": f'{UV}[[package]]\n{NAMED}source = {{conda = "a"}}\n'},
    "eggs": {"pylock.toml": f'lock-version = "1.1"\n[[packages]]\n{NAMED}eggs = ["bad"]\n'},
    "hg": {
        "poetry.lock": f'[[package]]\n{NAMED}source.type = "hg"\n[metadata]\nlock-version = "2"\n'
    },
    "'7'": {"Pipfile.lock": '{"_meta": {"pipfile-spec": 7}}'},
    "'5'": {"Cargo.lock": "version = 5\n"},
    "oci": {"Cargo.lock": f'version = 4\n[[package]]\n{NAMED}source = "oci+https://a.test"\n'},
    "artifact": {"Cargo.lock": f"version = 4\n[[artifact]]\n{NAMED}"},
    "it is empty": {"Cargo.lock": ""},
    "v2": {".crates.toml": '[v2]\n"bad 1.0.0" = ["bad"]\n'},
    "include": {"go.mod": "module a.test/a\ninclude a.test/bad v1.0.0\n"},
    "@ a.test/bad": {"vendor/modules.txt": "@ a.test/bad v1.0.0\n"},
    "5.0.0": {"pom.xml": "<project><modelVersion>5.0.0</modelVersion></project>"},
    "files-3.0": {"caches/modules-2/files-3.0/a": ""},
    "no table": {"pnpm-workspace.yaml": "catalog:\n  bad:\xa01.0.0\n"},
    "not valid": {"bom.json": f"// exported by hand\n{BOM}"},
    "2.0": {"bom.json": BOM.replace("{", '{"specVersion": "2.0", ', 1)},
    "compressed payload": {"signed.json": envelope(gzip.compress(BOM.encode()))},
    "not valid JSON": {"signed.json": envelope(BOM.encode()).replace("{", "{ // signed\n", 1)},
}


@pytest.mark.parametrize("name", UNKNOWN)
def test_what_is_not_known_is_named_as_unread(tmp_path, name):
    causes = [it.cause for it in surveyed(tmp_path, UNKNOWN[name]).unread]
    assert any(name.rpartition(": ")[2] in it for it in causes), causes


@pytest.mark.parametrize(
    "files",
    [
        {"pnpm-workspace.yaml": "aNewSwitch: true\naNewLimit: 5\nonlyBuiltDependencies: [a]\n"},
        {"pnpm-workspace.yaml": "x-versions:\n  a: &a 1.0.0\ncatalog:\n  a: *a\n"},
        {".yarnrc.yml": "nodeLinker: node-modules\nyarnPath: a.cjs\nplugins: [a.cjs]\n"},
        {"package.json": '{"dependencies": {"node": "runtime:24", "a": "catalog:b"}}'},
        {"package.json": '{"dependencies": {"a": "github:a/b", "@a/b": "jsr:^1"}}'},
        {"node_modules/.cache/a/package.json": "{", "node_modules/.vite/deps/package.json": "{}"},
        {"node_modules/.modules.yaml": "layoutVersion: 5\nvirtualStoreDir: .pnpm\n"},
        {"Gemfile.lock": "GEM\n  remote: https://rubygems.org/\n" * 9, "run.lock": "4321\n"},
        {"go.mod": "module a.test/a\ngo 1.25\ntoolchain go1.25.1\ntool a.test/b\nignore ./c\n"},
        {"vendor/modules.txt": "# a.test/b v1.0.0\n## explicit\na.test/b\n# a.test/c => ../c\n"},
        {"pyproject.toml": '[tool.ruff]\nrequired-version = "==0.9.0"\n[flake8]\na = "b == c"\n'},
        store("cargo-checksum-v1:00ff"),
        store(f"{SRI}\tfile:a.tgz"),
        {"note.json.j2": '{"payloadType": "text/plain", "signatures": {{ signatures }}}'},
        {"note.json.j2": '{"payloadType": "{{ type }}", "payload": "{{ text }}", {{ more }}}'},
        {"note.jsonc": '{\n// an example\n"payloadType": "text/plain", "signatures": []}'},
        {"mixed.log": f"{envelope(b'hello', signatures=[])}\nsent\n"},
    ],
)
def test_what_is_ordinary_is_not_unread(tmp_path, files):
    assert surveyed(tmp_path, files).unread == []


CRATE = "pkg:cargo/bad@1.0.0"
VARIANTS = f"{{type: variations, variants: [{{resolution: {{integrity: {SRI}}}}}]}}"


@pytest.mark.parametrize(
    ("files", "release"),
    [
        ({"pnpm-lock.yaml": pnpm_13(**{"bad@1.0.0": {"integrity": SRI}})}, JS),
        ({"any": pnpm_13(**{"bad@crate:1.0.0": {"integrity": SHA256}})}, CRATE),
        ({"pnpm-lock.yaml": f"{PNPM}packages:\n  bad@1.0.0:\n    resolution: {VARIANTS}\n"}, JS),
        ({"package.json": '{"dependencies": {"a": "crate:bad@1.0.0"}}'}, CRATE),
        ({"package.json": '{"dependencies": {"@a/b": "jsr:1.0.0"}}'}, "pkg:npm/%40jsr/a__b@1.0.0"),
        ({"pnpm-workspace.yaml": "include: {./a.yml: '*'}", "a.yml": "catalog: {bad: 1.0.0}"}, JS),
        ({"pnpm-workspace.yaml": "packageConfigs: {a: {overrides: {bad: 1.0.0}}}"}, JS),
        ({"node_modules/.bad-Xy12/package.json": PACKAGE}, JS),
        ({"node_modules/.ignored/bad/package.json": PACKAGE}, JS),
        ({"libs/.yarn-integrity": "{}", "libs/bad/package.json": PACKAGE}, JS),
        (store(f"{SRI}\tbad@work:1.0.0"), JS),
        (store(f"raw-archive\t{SHA256}\tcrate:bad@1.0.0"), CRATE),
        (store(f"raw-archive\t{SHA256}\tpython:bad-1.0-py3-none-any.whl"), PY),
        ({"pyproject.toml": '[tool.other.app]\nrequires = ["bad[x] == 1.0; os_name"]\n'}, PY),
        ({"signed": envelope(BOM.encode())}, JS),
        ({"signed": envelope(f"\n {BOM}".encode("utf-16"), "text/plain")}, JS),
        ({"signed": envelope(BOM.encode(), signatures=[{"sig": "c2ln" * 2000}])}, JS),
        ({"signed": envelope(envelope(BOM.encode()).encode())}, JS),
    ],
)
def test_a_package_is_found_in_a_newer_place(tmp_path, files, release):
    survey = surveyed(tmp_path, files)
    assert (found(survey), survey.unread) == ([release], [])


@given(key=st.from_regex(r"[a-z]{1,8}X", fullmatch=True), format_=st.sampled_from(["9.0", "13.0"]))
def test_no_new_section_or_kind_of_entry_passes_in_pnpms_lockfile(tmp_path_factory, key, format_):
    path = tmp_path_factory.getbasetemp() / "any-pnpm-lock.yaml"
    entries = {"a@1.0.0": {"resolution": {"type": key, "integrity": SRI}}}
    for more in ({key: {"a": 1}}, {"settings": {key: False}}, {"packages": entries}):
        path.write_text(json.dumps({"lockfileVersion": format_} | more))
        assert any(key in it for it in read_pnpm_lock(path).unknown)
