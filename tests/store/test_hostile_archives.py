"""What the store refuses to unpack, and the odd archives that it has to take."""

import gzip
import io
import struct
import subprocess
import sys
import tarfile
import warnings
import zipfile
import zlib
from tempfile import TemporaryDirectory

import pytest

from keelmirror import native
from keelmirror.ecosystems import archive_files
from keelmirror.ecosystems.npm.tarball import ScanLimits, open_tarball
from keelmirror.errors import KeelError
from keelmirror.install.store import packed
from keelmirror.install.trees.pypi import unpacking as wheels
from tests.store import fuzz
from tests.support.odd_tarballs import END, member, odd_tarballs
from tests.support.stores import add, place, tree

WHEEL = "demo-1.0.0-py3-none-any.whl"
A = member("package/a", "1")


def tarball(*members):
    return gzip.compress(b"".join(members) + END)


def link(name, target, kind=tarfile.SYMTYPE):
    return member(f"package/{name}", type=kind, linkname=target)


def zipped(*files, method=zipfile.ZIP_DEFLATED, stream=io.BytesIO, zip64=False):
    with zipfile.ZipFile(buffer := stream(), "w") as archive, warnings.catch_warnings():
        warnings.simplefilter("ignore")  # of duplicates
        for name, content, *fields in files:
            (info := zipfile.ZipInfo(name)).compress_type = method
            for key, value in fields:
                setattr(info, key, value)
            with archive.open(info, "w", force_zip64=zip64) as file:
                file.write(content)
    return buffer.getvalue()


class Pipe(io.BytesIO):
    def seek(self, *_):
        raise OSError


def patched(data, mark, offset, form, *values):
    """A field of the last record that starts with this mark."""
    struct.pack_into(form, data := bytearray(data), data.rindex(mark) + offset, *values)
    return bytes(data)


def without_first_listed(data):
    first, second = data.index(b"PK\1\2"), data.rindex(b"PK\1\2")
    size = data.rindex(b"PK\5\6") - second
    return patched(data[:first] + data[second:], b"PK\5\6", 8, "<HHL", 1, 1, size)


TWO = zipped(("a", b"1" * 99), ("b", b"2" * 99))
RENAMING = struct.pack("<HHBL", 0x7075, 6, 1, zlib.crc32(b"a")) + b"b"
NESTED = zipped(("b", b"2"), method=0).partition(b"PK\1\2")[0]
HOSTILE_TARBALLS = {
    "dots": (tarball(member("package/../../out", "x")), "leads out"),
    "dots-in-a-folder": (tarball(A, member("package/../x", type=tarfile.DIRTYPE)), "leads out"),
    "dots-in-pax": (
        tarball(member("package/a", pax_headers={"path": "package/../b"})),
        "leads out",
    ),
    "backslash": (tarball(member("package/a\\b", "x")), "disagree on where"),
    "link-out": (tarball(link("a", "../outside")), "link that leads out"),
    "hard-link-out": (tarball(link("a", "../outside", tarfile.LNKTYPE)), "link that leads out"),
    "through-a-link": (tarball(link("d", "e"), member("package/d/a", "x")), "is a link"),
    "over-a-link": (tarball(link("a", "e"), A), "is a link"),
    "file-with-a-target": (tarball(member("package/a", "x", linkname="b")), "whether"),
    "pipe": (tarball(member("package/a", type=tarfile.FIFOTYPE)), "special file"),
    "twice": (tarball(A, member("package/a", "2")), "twice, with different"),
    "twice-untidily": (tarball(A, member("other/./a", "2")), "twice, with different"),
    "file-and-folder": (tarball(A, member("package/a/b/c", "2")), "both a file and a folder"),
    "two-sizes": (tarball(member("package/a", "1", pax_headers={"size": "0"})[:-512]), "size"),
    "sized-folder": (tarball(member("package/d", A, type=tarfile.DIRTYPE)), "size"),
    "global-name": (
        tarball(tarfile.TarInfo.create_pax_global_header({"path": "package/b"}), A),
        "disagree on the name",
    ),
    # After an unusual header, such as a link, an installer may look into a file.
    "pax-inside-a-file": (
        tarball(
            link("l", "a"),
            member("package/t", member("x", pax_headers={"size": "1"})[:-512]),
            member("package/a"),
        ),
        "size",
    ),
    "pax-zero-inside-a-file": (
        tarball(
            link("l", "a"), member("package/t", member("x", pax_headers={"size": "0"})[:-512]), A
        ),
        "bad tar header",
    ),
    "after-the-end": (tarball(A, END, member("package/b", "2")), "after the archive's end"),
    "in-a-later-gzip": (tarball(A) + tarball(member("package/b")) + tarball(A), "after the"),
    "bad-header": (tarball(A, b"?" * 512, member("package/b")), "bad tar header"),
    "cut-short": (gzip.compress(member("package/a", "x" * 5000)[:2048]), "cut short"),
    "long-name": (tarball(member("package/" + "n" * 256)), "over the limit"),
    "deep": (tarball(member("package/" + "d/" * 600 + "a")), "over the limit"),
    "no-archive": (b"<html>", "damaged"),
}
HOSTILE_WHEELS = {
    "dots": (zipped(("../../out", b"x")), "leads out"),
    "backslash": (zipped(("a\\b", b"x")), "disagree on where"),
    "zero-byte": (zipped(("a.py!x", b"x")).replace(b"a.py!x", b"a.py\0x"), "disagree on where"),
    "twice": (zipped(("a", b"1"), ("a", b"2")), "twice, with different"),
    "file-and-folder": (zipped(("a", b"1"), ("a/b", b"2")), "both a file and a folder"),
    "two-names": (patched(TWO, b"PK\3\4", 30, "c", b"c"), "header of 'b' disagree"),
    "two-sizes": (patched(TWO, b"PK\3\4", 22, "<L", 5), "header of 'b' disagree"),
    "unicode-name": (zipped(("a", b"1", ("extra", RENAMING))), "disagree on the name"),
    "unlisted": (without_first_listed(TWO), "does not list"),
    "miscounted": (patched(TWO, b"PK\5\6", 8, "<HH", 1, 1), "how many"),
    "two-archives": (TWO + TWO, "where its zip directory is"),
    "overlapping": (
        patched(zipped(("a", NESTED), ("b", b"2"), method=0), b"PK\1\2", 42, "<L", 31),
        "overlap",
    ),
    "larger-than-stated": (
        patched(patched(TWO, b"PK\3\4", 22, "<L", 5), b"PK\1\2", 24, "<L", 5),
        "damaged",
    ),
    "wrong-checksum": (zipped(("a", b"right"), method=0).replace(b"right", b"wrong"), "checksum"),
    "bomb": (
        patched(patched(TWO, b"PK\3\4", 22, "<L", 3 << 30), b"PK\1\2", 24, "<L", 3 << 30),
        "unpacks to more than",
    ),
    "bzip2": (zipped(("a", b"1"), method=zipfile.ZIP_BZIP2), "other than deflate"),
    "cut-short": (TWO[:-30], "cut short"),
}


def assert_refused(store, tmp_path, data, filename, why):
    with pytest.raises(KeelError, match=f"^{filename} cannot be installed: .*{why}"):
        if why in ("damaged", "checksum") and filename == WHEEL:  # it shows as a file is inflated
            with TemporaryDirectory(dir=tmp_path) as staging:
                place(store, add(store, data, filename), staging)
        else:
            add(store, data, filename)
    assert list(tree(tmp_path)) == ["home/store/in-use.lock"]


@pytest.mark.parametrize("case", HOSTILE_TARBALLS)
def test_a_hostile_tarball_is_refused_and_leaves_nothing(store, tmp_path, case):
    data, why = HOSTILE_TARBALLS[case]
    assert_refused(store, tmp_path, data, "demo.tgz", why)


@pytest.mark.parametrize("case", HOSTILE_WHEELS)
def test_a_hostile_wheel_is_refused_and_leaves_nothing(store, tmp_path, monkeypatch, case):
    data, why = HOSTILE_WHEELS[case]
    assert_refused(store, tmp_path, data, WHEEL, why)
    monkeypatch.setattr("keelmirror.install.store.package.STREAMED_BYTES", 0)
    monkeypatch.setattr(packed, "LARGEST_MEMBER", 0)
    assert_refused(store, tmp_path, data, WHEEL, why)


def test_absolute_paths_and_links_are_refused(store, tmp_path):
    out = f"{tmp_path}/out"
    assert_refused(store, tmp_path, tarball(member(out, "x")), "demo.tgz", "leads out")
    assert_refused(store, tmp_path, tarball(link("a", out)), "demo.tgz", "leads out")
    assert_refused(store, tmp_path, zipped((out, b"x")), WHEEL, "leads out")


def test_a_tarball_that_inflates_past_the_limit_is_refused(store, tmp_path, monkeypatch):
    monkeypatch.setattr(packed, "MAX_IN_MEMORY", 1 << 20)
    monkeypatch.setattr(archive_files, "UNPACKED_ALLOWANCE", 1 << 20)
    bomb = tarball(member("package/a", bytes(20 << 20)))
    assert_refused(store, tmp_path, bomb, "demo.tgz", "unpacks to more than")


@pytest.mark.parametrize(
    "data",
    [
        tarball(A, A),
        tarball(A, member("package/./a", "1")),
        tarball(member("package", type=tarfile.DIRTYPE), member("._package", "x"), A),
        tarball(A, link("b", "a"), link("d/c", "../a"), link("e", "package/a", tarfile.LNKTYPE)),
        tarball(member("./a", "1")),
        tarball(member("package/x", "1", pax_headers={"path": "package/a"})),
        tarball(A) + b"\0garbage",
        gzip.compress(A[:512]) + tarball(A[512:]),
        A,
    ],
    ids=range(9),
)
def test_an_odd_tarball_that_installers_agree_on_is_taken(store, tmp_path, data):
    assert place(store, add(store, data), tmp_path / "tree") == {"a": b"1"}


def test_a_tar_inside_a_tarball_is_a_file_like_any_other(store, tmp_path):
    inner = member("package/" + "long" * 40, "x") + END
    package = add(store, tarball(member("package/fixture.tar", inner), A))
    assert place(store, package, tmp_path / "tree") == {"fixture.tar": inner, "a": b"1"}


@pytest.mark.parametrize("options", [{}, {"method": 0}, {"stream": Pipe}, {"zip64": True}], ids=str)
def test_wheels_of_each_form_are_taken(store, tmp_path, options):
    symlink = ("external_attr", 0o120777 << 16)  # pip and uv write its target as a file
    files = ("d/", b""), ("d/é", b"1"), ("d/é", b"1"), ("empty", b""), ("l", b"../x", symlink)
    package = add(store, zipped(*files, ("e/", b""), ("e/f/", b""), **options), WHEEL)
    assert package.empty_folders == ["e/f"]
    assert place(store, package, tmp_path / "t") == {"d/é": b"1", "empty": b"", "l": b"../x"}


def test_a_wheel_with_zip64_offsets_and_a_file_too_large_for_memory(store, tmp_path, monkeypatch):
    files = {"a": bytes(range(256)) * 9000, "b": b"2" * 99}
    with monkeypatch.context() as patch:
        patch.setattr(zipfile, "ZIP64_LIMIT", 10)
        data = zipped(*files.items(), zip64=True)
    monkeypatch.setattr("keelmirror.install.store.package.STREAMED_BYTES", 1000)
    assert b"PK\6\6" in data
    assert place(store, add(store, data, WHEEL), tmp_path / "tree") == files


MEASURING = """
import pathlib, re, sys
from keelmirror.install.store import Store
from keelmirror.verify.leaves import Entry
with Store(pathlib.Path(sys.argv[1]), threads=2) as store:
    entry = Entry("pypi", "demo", "1.0.0", "demo.whl", bytes(32), 0)
    print(sum(it.size for it in store.unpack(entry, pathlib.Path(sys.argv[2]), ["sha512"]).files))
print(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1])
"""


def test_a_wheel_is_unpacked_in_less_memory_than_it_or_its_largest_file_takes(tmp_path):
    with zipfile.ZipFile(tmp_path / WHEEL, "w") as archive:
        archive.writestr("large", bytes(200 << 20), zipfile.ZIP_DEFLATED, 1)
        for number in range(800):
            archive.writestr(f"small/{number}", bytes(256 << 10))
    command = sys.executable, "-c", MEASURING, tmp_path / "home", tmp_path / WHEEL
    size, kilobytes = map(int, subprocess.check_output(command, env={}).split())
    assert size == 400 << 20 and kilobytes < 170 << 10


def test_the_built_module_finds_libdeflate(monkeypatch):
    if native.BUILT:
        monkeypatch.delattr(wheels, "_inflated")
    assert wheels.unpack_wheel(memoryview(TWO), "").read([1, 0]) == [b"2" * 99, b"1" * 99]


def test_nothing_is_unpacked_that_the_scan_for_bundles_did_not_see(store):
    taken = 0
    for data in odd_tarballs("demo").values():
        try:
            package = add(store, data)
        except KeelError:
            continue
        taken += 1
        with open_tarball([data], ScanLimits(len(data))) as scan:
            for path, _, _ in package.files:
                assert package.read(path) in [scan.read(it, "") for it in scan.files[path]]
    assert taken > 25


def test_mutated_archives_are_read_as_other_parsers_read_them_or_refused():
    outcomes = fuzz.run(seed=1, rounds=4000)
    outcomes["wheel"] += outcomes["plain wheel"]
    assert min(outcomes[it] for it in ("tar", "wheel", "refused")) > 100
    assert min(outcomes["plain tar"], outcomes["plain wheel"]) > 100 or not native.BUILT
