"""What installers unpack from a tarball is found in it, or the tarball is refused."""

import bz2
import gzip
import json
import tarfile

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from keelmirror.ecosystems import archive_files
from keelmirror.ecosystems.archives import inspect
from keelmirror.ecosystems.npm import Npm
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.errors import KeelError, Rejected
from tests.support.odd_tarballs import END, INNER, bundle, member, odd_tarballs, package_json

FORMS = odd_tarballs("outer")
OWN = member("package/package.json", package_json("outer"))


def describe(folder, data):
    (path := folder / "outer.tgz").write_bytes(data)
    return Npm().describe(path, path.name)


def carrying(data):
    needs = package_json("outer", dependencies={"x": "file:x.tgz"})
    return member("package/package.json", needs) + member("package/x.tgz", data) + END


@pytest.mark.parametrize("form", FORMS)
def test_an_odd_tarball_gives_its_name_and_what_it_bundles(tmp_path, form):
    found = describe(tmp_path, FORMS[form])
    assert ("inner", "1.0.0") in found.manifest.bundled
    expected = {"no-version": ("outer", ""), "no-package-json": ("", "")}
    assert (found.project, found.version) == expected.get(form, ("outer", "1.0.0"))


@pytest.mark.parametrize(
    ("form", "cause"),
    [
        ("not-gzipped", "not gzipped"),
        ("gzipped-twice", "not gzipped"),
        ("trailing-garbage", "other data follows"),
        ("after-bad-header", "bad tar header"),
        ("short-version", "not a semantic version"),
        ("no-version", "lacks a name or a version"),
        ("no-package-json", "no package.json"),
        ("half-emoji", "package.json cannot be read"),
    ],
)
def test_publishing_keeps_its_rules(tmp_path, form, cause):
    (path := tmp_path / "outer.tgz").write_bytes(FORMS[form])
    with pytest.raises(Rejected, match=cause):
        inspect(path)


def test_a_folder_that_is_no_dependency_is_not_taken_for_a_package(tmp_path):
    folders = "node_modules/lib", "test/node_modules/inner", "node_modules/.bin"
    data = OWN + b"".join(bundle(None, f"package/{folder}") for folder in folders)
    assert describe(tmp_path, data).manifest.bundled == ()


def test_a_package_of_no_known_version_is_named_without_one(tmp_path):
    needs = package_json("outer", dependencies={"inner": "^1", "alias": "npm:real@2.0.0"})
    data = member("package/package.json", needs) + bundle(None)
    found = describe(tmp_path, data + bundle(None, "package/node_modules/alias"))
    assert found.manifest.bundled == (("inner", ""), ("real", ""), ("real", "2.0.0"))


def stray(key, value, kind):
    record = f" {key}={value}\n"
    return member("header", f"{len(record) + 2}{record}", type=kind)


@pytest.mark.parametrize("path", ["package/notes.txt", "package/notes/"])
@pytest.mark.parametrize("kind", [tarfile.XGLTYPE, tarfile.XHDTYPE])
@pytest.mark.parametrize("wrap", [bytes, lambda data: member("package/cut.tar", data)])
def test_a_path_that_an_installer_may_not_apply_hides_no_member(tmp_path, path, kind, wrap):
    data = OWN.replace(b'"inner": "1.0.0"', b'"inner": "^1.0 "') + wrap(stray("path", path, kind))
    assert ("inner", "1.0.0") in describe(tmp_path, data + bundle() + END).manifest.bundled


def test_a_path_outlasts_a_header_that_npm_passes_over(tmp_path):
    path = stray("path", "package/node_modules/other/package.json", tarfile.XHDTYPE)
    data = OWN + path + member("package/a", linkname="b") + member("package/c", INNER)
    assert ("inner", "1.0.0") in describe(tmp_path, data + END).manifest.bundled


def patched(data, at, value):
    """With other bytes in its first header."""
    header = bytearray(data[:512])
    header[at : at + len(value)], header[148:156] = value, b" " * 8
    header[148:155] = b"%06o\0" % sum(header)
    return bytes(header) + data[512:]


CARRIER, TAIL = member("package/a", bundle()), b"\n/node_modules/inner"
READ_BY_SOME = {
    "size-with-a-point": stray("size", "0.0", tarfile.XHDTYPE) + CARRIER,
    "size-of-many-zeros": stray("size", "0" * 20, tarfile.XHDTYPE) + CARRIER,
    "number-for-a-path": stray("path", "0", tarfile.XHDTYPE) + CARRIER,
    "slash-after-the-name": patched(CARRIER, 98, b"\n/"),
    "sparse-map": patched(member("package/a", bundle(), tarfile.GNU_FORMAT), 482, b"1"),
    "path-after-the-name": patched(member("x", INNER), 67, TAIL + b"/package.json"),
    "path-after-the-prefix": patched(
        member("package.json", INNER), 345, b"x".ljust(110, b"\0") + TAIL
    ),
}


@pytest.mark.parametrize("form", READ_BY_SOME)
def test_a_header_that_installers_read_in_two_ways_hides_no_member(tmp_path, form):
    assert ("inner", "1.0.0") in describe(tmp_path, OWN + READ_BY_SOME[form] + END).manifest.bundled


def test_links_in_a_circle_cost_nothing(tmp_path):
    links = {"node_modules/self": "..", "a": "b", "b": "a", "node_modules/inner/up": ".."}
    data = b"".join(
        member(f"package/{path}", type=tarfile.SYMTYPE, linkname=target)
        for path, target in links.items()
    )
    assert describe(tmp_path, OWN + bundle() + data).manifest.bundled == (("inner", "1.0.0"),)


UNREADABLE = {
    "cut short": FORMS["ordinary"][:-30],
    "incorrect data check": FORMS["ordinary"][:-8] + bytes(8),
    "Zstandard": b"\x28\xb5\x2f\xfd" + bytes(508) + OWN,
    "bzip2": bz2.compress(FORMS["not-gzipped"]),
    "more than the limit of 4": gzip.compress(gzip.compress(gzip.compress(FORMS["gzipped-twice"]))),
    "over the limit of 16 MiB": gzip.compress(OWN + bundle("{}" + " " * (16 << 20))),
}


@pytest.mark.parametrize("cause", UNREADABLE)
@pytest.mark.parametrize("wrap", [bytes, carrying])
def test_what_cannot_be_read_is_refused_with_its_cause(tmp_path, cause, wrap):
    with pytest.raises(KeelError, match=cause):
        describe(tmp_path, wrap(UNREADABLE[cause]))


def test_tarballs_inside_share_the_limits_of_the_outer_one(tmp_path, monkeypatch):
    monkeypatch.setattr(archive_files, "MAX_MEMBERS", 50)
    files = b"".join(member(f"package/{number}") for number in range(30))
    assert describe(tmp_path, files + carrying(gzip.compress(OWN))).project == "outer"
    with pytest.raises(KeelError, match="limit of 50 files"):
        describe(tmp_path, files + carrying(gzip.compress(OWN + files)))


@settings(derandomize=True, max_examples=500, deadline=None)
@given(
    form=st.sampled_from(["pax-path", "gnu-path", "linked-folder", "carried-not-gzipped"]),
    block=st.integers(0, 7),
    at=st.sampled_from([0, 20, 124, 130, 156, 157, 257, 345]),
    text=st.binary(min_size=1, max_size=12) | st.sampled_from([b"x", b"g", b"L", b"7777777"]),
)
@example(form="pax-path", block=0, at=0, text=b"x\x01")
def test_any_header_is_read_or_refused(tmp_path_factory, form, block, at, text):
    data = bytearray(gzip.decompress(FORMS[form]))
    header = memoryview(data)[block * 512 :][:512]
    header[at : at + len(text)] = text
    header[148:156] = b"%06o\0 " % (sum(header[:148]) + 256 + sum(header[156:]))
    try:
        assert describe(tmp_path_factory.getbasetemp(), data).manifest.integrity
    except KeelError as error:
        # Its first bytes can become those of a compressed stream, which it then is not.
        assert "limit" in str(error) or (block == at == 0 and "decompressing" in str(error))


def test_json_that_only_javascript_takes_keeps_its_other_values():
    text = '{"a": "\\ud83d\\ude00 \\ud83d", "b": "[\\"[", "c": ' + "[" * 3000 + "]" * 3000
    parsed = parse_json(f'{text}, "d": 7}}'.encode())
    assert (parsed["a"], parsed["b"], parsed["d"]) == ("\U0001f600 \ufffd", '["[', 7)
    assert json.dumps(parsed["c"]) == "[" * 99 + "null" + "]" * 99


def record(key, value, sign=""):
    rest = f" {key}={value}\n"
    return f"{sign}{len(sign + rest) + 2:02}{rest}"


def pax(text):
    return member("header", text, type=tarfile.XHDTYPE)


PATH, RENAMED = "/node_modules/inner/package.json", member("package/a", INNER)
WHOLE = record("path", f"package{PATH}")
UNSIZED = member("package/a") + INNER.encode().ljust(512, b"\0")
EXTENDED = {
    "newline": pax(record("path", f"x\ny{PATH}")) + RENAMED,
    "null": pax(record("path", f"x\0y{PATH}")) + RENAMED,
    "null-after-a-newline": pax(record("path", f"x\ny{PATH}\0z")) + RENAMED,
    "long-name": member("long", f"x\0\ny{PATH}", type=tarfile.GNUTYPE_LONGNAME) + RENAMED,
    "signed-length": pax(record("path", f"package{PATH}", "+")) + RENAMED,
    "no-newline-between": pax(record("comment", "a").replace("\n", "b") + WHOLE) + RENAMED,
    "size-of-a-header": pax(record("size", len(WHOLE)))
    + pax("")
    + WHOLE.encode().ljust(512, b"\0")
    + RENAMED,
    **{
        f"size-{it}": pax(WHOLE + record("size", it)) + UNSIZED
        for it in ("+37", "37x", "0x25", "3.7e1", "0" * 20 + "37")
    },
}


@pytest.mark.parametrize("form", EXTENDED)
def test_each_reading_of_an_extended_header_counts(tmp_path, form):
    own = member("package/package.json", '{"name": "outer", "version": "1.0.0"}')
    assert ("inner", "1.0.0") in describe(tmp_path, own + EXTENDED[form] + END).manifest.bundled


@pytest.mark.parametrize("size", ["-1", "1e999", "nan", "9" * 80, "0x", ""])
def test_a_size_that_is_no_length_hides_no_member(tmp_path, size):
    data = OWN + pax(record("size", size)) + RENAMED + bundle() + END
    assert ("inner", "1.0.0") in describe(tmp_path, data).manifest.bundled
