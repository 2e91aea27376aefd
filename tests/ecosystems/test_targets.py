import subprocess
import sys

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from packaging.version import Version

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.targets import Target, parse_target
from keelmirror.errors import KeelError, UsageError
from keelmirror.toolchains.scan.target_lists import read_targets
from keelmirror.verify.leaves import Entry, tombstone_key

ENTRY = Entry("pypi", "acme-data-tools", "1.0", "acme_data_tools-1.0.tar.gz", b"\xab" * 32, 1)
versions = st.from_regex(
    r"v?([01]!)?0?[01](\.0?[01]0?){0,3}(\.?(a|RC|post|dev)[01]?)?(\+cu1)?", fullmatch=True
)


@pytest.mark.parametrize(
    "text",
    [
        "pkg:pypi/acme-data-tools",
        "pkg:pypi/Acme.Data_Tools@1.0",
        " PKG:PyPI/ACME_DATA.tools@v1.0.0\r\n",
        "pkg://pypi/acme.data_tools@1?file_name=acme_data_tools-1.0.tar.gz",
    ],
)
def test_every_spelling_of_a_target_finds_its_entry(text):
    target = parse_target(text)
    assert target.names(ENTRY)
    assert Target.of(ENTRY).prefix.startswith(target.prefix)


@pytest.mark.parametrize(
    "text",
    [
        "pkg:npm/acme-data-tools",
        "pkg:pypi/acme",
        "pkg:pypi/acme-data-tools@1.0+cpu",
        "pkg:pypi/acme-data-tools@1.0?file_name=other.whl",
        "sha256:" + "00" * 32,
    ],
)
def test_a_target_names_no_other_entry(text):
    assert not parse_target(text).names(ENTRY)


def test_a_digest_is_read_in_either_case():
    target = parse_target("SHA256:" + "AB" * 32)
    assert target.names(ENTRY)
    assert (str(target), target.prefix) == ("sha256:" + "ab" * 32, tombstone_key(ENTRY.digest))


def test_npm_scopes_may_be_escaped_and_npm_names_keep_their_case():
    expected = Target("npm", "@acme/util", "1.0.0")
    for name in ("@acme/util", "%40acme/util", "%40acme%2Futil"):
        assert parse_target(f"pkg:npm/{name}@1.0.0") == expected
    assert parse_target("pkg:npm/@acme/util").version is None
    assert parse_target("pkg:npm/JSONStream").prefix != parse_target("pkg:npm/jsonstream").prefix


@pytest.mark.parametrize(
    "text",
    [
        "",
        "requests==2.0",
        "sha256:abc",
        "pkg:nuget/serde@1",
        "pkg:pypi/a@",
        "pkg:pypi/a/b@1",
        "pkg:npm/@scope",
        "pkg:npm/@scope/..@1.0.0",
        "pkg:pypi/a?file_name=a.whl",
        "pkg:pypi/a@1?filename=a.whl",
        "pkg:pypi/a@1?file_name=..%2Fa.whl",
        "pkg:pypi/a@1%0A2",
        "pkg:pypi/a@1.0 pkg:pypi/b",
    ],
)
def test_a_bad_target_is_a_usage_error(text):
    with pytest.raises(UsageError, match="cannot read the target"):
        parse_target(text)


@pytest.mark.parametrize("name", ["", "..", ".x", "a/b", "a\\b", "a\0", "a\n", "c:x", "x" * 256])
def test_a_file_name_is_never_a_path(name):
    with pytest.raises(KeelError):
        ecosystem("pypi").check_filename(name)


@settings(derandomize=True)
@given(versions, versions)
def test_versions_share_an_identity_exactly_when_installers_call_them_equal(one, other):
    release_id = ecosystem("pypi").release_id
    assert (release_id(one) == release_id(other)) == (Version(one) == Version(other))
    assert release_id(one) == release_id(f"v{Version(one)}")


@settings(derandomize=True)
@given(st.text())
def test_any_text_has_a_release_identity_and_is_a_target_or_a_usage_error(text):
    assert isinstance(ecosystem("pypi").release_id(text), str)
    try:
        target = parse_target(f"pkg:npm/@a/b@{text}")
    except UsageError:
        return
    assert parse_target(str(target)) == target


def test_a_file_of_targets_is_read_as_users_save_it(tmp_path):
    path = tmp_path / "targets.txt"
    path.write_bytes(b"\xef\xbb\xbfpkg:pypi/A@1 # why\r\n\r\n  # note\r\npkg:npm/b")
    assert read_targets(path) == [Target("pypi", "a", "1"), Target("npm", "b")]
    path.write_text("pkg:pypi/a\n\nnonsense\n")
    with pytest.raises(UsageError, match="line 3"):
        read_targets(path)


def test_naming_a_package_loads_no_archive_or_version_library():
    code = (
        "import sys; from keelmirror.ecosystems.targets import parse_target;"
        "parse_target('pkg:pypi/a@1.0').prefix; print(*sys.modules)"
    )
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"tarfile", "packaging", "email"} & set(loaded)
