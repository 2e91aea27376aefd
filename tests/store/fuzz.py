"""Mutates archives, and compares the store's parsers with the scan for bundles and with zipfile.

`make fuzz` runs it with the native module built under the address and behaviour sanitizers.
"""

import argparse
import gzip
import io
import posixpath
import random
import struct
import tarfile
import zipfile
import zlib
from collections import Counter
from contextlib import suppress
from hashlib import sha512

from keelmirror.ecosystems.archive_files import folders_of
from keelmirror.errors import KeelError
from keelmirror.install.store.tarballs import opened
from keelmirror.install.trees.npm.unpacking import scanned
from keelmirror.install.trees.pypi.unpacking import _columns, _directory, plain_zip, unpack_wheel
from tests.support.odd_tarballs import END, member
from tests.support.packages import zip_bytes

PIECES = [b"\0", b"/", b"..", b"/./", b"//", b"\\", b" ", b"+", b"\x80", b"\xff" * 4, b"PK\3\4"]
PIECES += [b"7" * 12, b"0" * 12, b"a" * 100, b"b" * 155, *(bytes([it]) for it in b"0125xgL")]
FIELDS = [0, 7, 8, 99, 100, 124, 132, 134, 135, 148, 156, 157, 257, 263, 345, 499]
FILES = {"a/b.py": "x" * 99, "a/c.py": "", "d": "y"}
WHEELS = [zip_bytes(FILES, method) for method in (0, 8)]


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
    if plain := opened([(memoryview(gzip.compress(tar, 0)), ())])[0]:
        [(paths, sizes, executable, offsets)] = plain[2]
        numbers = (memoryview(it).cast("Q").tolist() for it in (offsets, sizes))
        assert (paths := paths.decode().split("\0"), *numbers, [*executable]) == columns, bytes(tar)
        assert len({*paths} - folders_of(paths)) == len(paths), bytes(tar)
    return "plain tar" if plain else "tar" if columns else "refused"


def try_gzip(chance):
    original = member("package/a", chance.randbytes(9) * chance.randrange(99)) + END
    packed = gzip.compress(original, mtime=0)
    packed *= chance.randint(1, 2)
    data = bytes(mutated(chance, packed, lambda: chance.randrange(len(packed))))
    if not (plain := opened([(memoryview(data), ["sha512"])])[0]):
        return "no plain gzip"
    assert (content := plain[0]) == original and plain[1] == sha512(data).digest(), data
    with suppress(zlib.error):  # libdeflate takes some length codes that zlib rejects
        assert content == gzip.decompress(data), data
    return "gzip"


def try_wheel(chance):
    wheel = chance.choice(WHEELS)
    data = bytes(mutated(chance, wheel, lambda: chance.randrange(len(wheel))))
    view, plain = memoryview(data), None
    with suppress(KeelError, struct.error, OverflowError):
        plain = plain_zip(view, *_directory(view), tuple)
    assert not plain or plain == _columns(view, *_directory(view)), data
    try:
        archive = unpack_wheel(view, "")
        files = dict(zip(archive.paths, archive.read(range(len(archive.paths))), strict=True))
    except KeelError:
        return "refused"
    try:
        with zipfile.ZipFile(io.BytesIO(data)) as other:
            theirs = {posixpath.normpath(it.filename): other.read(it) for it in other.infolist()}
    except (zipfile.BadZipFile, NotImplementedError, UnicodeDecodeError):
        return "not admitted"  # the authority reads each wheel with zipfile first
    assert files == theirs, data
    assert all(b"".join(archive.pieces(at)) == archive.read([at])[0] for at in range(len(files)))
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
