"""Mutates archives, and compares the store's parsers with the scan for bundles and with zipfile.

`make fuzz` runs it with the native module built under the address and behaviour sanitizers.
"""

import argparse
import gzip
import io
import posixpath
import random
import tarfile
import zipfile
import zlib
from array import array
from collections import Counter
from contextlib import suppress
from hashlib import sha512
from tempfile import TemporaryDirectory

from keelmirror.ecosystems.archive_files import folders_of
from keelmirror.errors import KeelError
from keelmirror.install.store import files
from keelmirror.install.store.packed import opened
from keelmirror.install.trees.npm.unpacking import scanned
from keelmirror.install.trees.pypi.unpacking import unpack_wheel
from tests.support.odd_tarballs import END, member
from tests.support.packages import zip_bytes
from tests.support.stores import tree

PIECES = [b"\0", b"/", b"..", b"/./", b"//", b"\\", b" ", b"+", b"\x80", b"\xff" * 4, b"PK\3\4"]
PIECES += [b"7" * 12, b"0" * 12, b"a" * 100, b"b" * 155, *(bytes([it]) for it in b"0125xgL")]
FIELDS = [0, 7, 8, 99, 100, 124, 132, 134, 135, 148, 156, 157, 257, 263, 345, 499]
FILES = {"a/b.py": "x" * 99, "a/c.py": "", "d": "y"}
FOLDERS = {"a/": "", "e/": "", "e/f/": "", "d-": "z"}
WHEELS = [zip_bytes(it, method) for it in (FILES, FOLDERS | FILES) for method in (0, 8)]
MEMORY = "/dev/shm" if posixpath.isdir("/dev/shm") else None


def mutated(chance, data, place):
    data = bytearray(data)
    for _ in range(chance.choice([0, 1, 1, 2, 4])):
        piece, at = chance.choice([*PIECES, *(chance.randbytes(1) for _ in range(9))]), place()
        data[at : at + len(piece)] = piece
    return data


def some_tar(chance):
    tar = bytearray()
    for number in range(chance.randint(1, 3)):
        name = f"package/{chance.choice(['', 'd/', '0/', '0-', 'p' * 120 + '/'])}{number % 2}"
        content = chance.choice([b"", b"x", b"1" * 512, b"y" * 700, member("package/inner")])
        fields = {"type": tarfile.DIRTYPE} if not content and chance.random() < 0.5 else {}
        whole = member(name, content, tarfile.USTAR_FORMAT, **fields)
        header = mutated(chance, whole[:512], lambda: chance.choice(FIELDS))[:512]
        if chance.random() < 0.9:
            header[148:156] = b"%06o\0 " % (sum(header[:148]) + 256 + sum(header[156:]))
        tar += header + whole[512:]
    tar += END
    return tar[: chance.randrange(len(tar))] if chance.random() < 0.2 else tar


def try_tar(chance):
    tar = memoryview(bytes(some_tar(chance)))
    try:
        columns = scanned(tar)[1]
    except KeelError:
        columns = None
    if plain := opened([(memoryview(gzip.compress(tar, 0)), False, ())])[0]:
        [(paths, sizes, executable, spans)] = plain[2]
        numbers = array("Q", spans)[::5].tolist(), array("Q", sizes).tolist()
        assert (paths := paths.decode().split("\0"), *numbers, [*executable]) == columns, bytes(tar)
        assert len({*paths} - folders_of(paths)) == len(paths), bytes(tar)
    return "plain tar" if plain else "tar" if columns else "refused"


def try_gzip(chance):
    original = member("package/a", chance.randbytes(9) * chance.randrange(99)) + END
    packed = gzip.compress(original, mtime=0)
    packed *= chance.randint(1, 2)
    data = bytes(mutated(chance, packed, lambda: chance.randrange(len(packed))))
    if not (plain := opened([(memoryview(data), False, ["sha512"])])[0]):
        return "no plain gzip"
    assert (content := plain[0]) == original and plain[1] == sha512(data).digest(), data
    with suppress(zlib.error):  # libdeflate takes some length codes that zlib rejects
        assert content == gzip.decompress(data), data
    return "gzip"


def written(data, parts):
    """The files of a plain wheel, as they get into a tree. None if one is damaged."""
    with TemporaryDirectory(dir=MEMORY) as to:
        jobs = tuple(
            files.Placing(b"", to.encode(), paths, bytes(len(runs)), data, spans + runs, bytes(16))
            for paths, _, runs, spans in parts
        )
        return tree(to) if all(files.link_files(jobs)) else None


def try_wheel(chance):
    wheel = chance.choice(WHEELS)
    data = bytes(mutated(chance, wheel, lambda: chance.randrange(len(wheel))))
    [plain] = opened([(view := memoryview(data), True, ())])
    laid = plain and written(data, plain[2])
    try:
        archive = unpack_wheel(view, "")
        places = archive.distinct()
        found = dict(zip(archive.paths, archive.read(range(len(archive.paths))), strict=True))
    except KeelError:
        assert not laid, data
        return "refused"
    if plain:
        assert laid == found and len(places) == len(archive.paths), data
        assert [*b"".join(it[2] for it in plain[2])] == archive.executable, data
        assert sorted(plain[3].split("\0")[:-1]) == archive.empty_folders, data
    try:
        with zipfile.ZipFile(io.BytesIO(data)) as other:
            listed = [it for it in other.infolist() if not it.is_dir()]
            theirs = {posixpath.normpath(it.filename): other.read(it) for it in listed}
    except (zipfile.BadZipFile, NotImplementedError, UnicodeDecodeError):
        return "not admitted"  # the authority reads each wheel with zipfile first
    assert found == theirs, data
    assert all(b"".join(archive.pieces(at)) == archive.read([at])[0] for at in range(len(found)))
    return "plain wheel" if plain else "wheel"


def run(seed, rounds):
    chance = random.Random(seed)
    return Counter(each(chance) for _ in range(rounds) for each in (try_tar, try_gzip, try_wheel))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    parser.add_argument("--rounds", type=int, default=200_000)
    print(arguments := parser.parse_args(), flush=True)
    print(dict(run(arguments.seed, arguments.rounds)))
