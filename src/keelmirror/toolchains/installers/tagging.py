"""Checksums of the files in an installer's cache, by every byte and by their modes."""

import hashlib
import os
import stat
import struct
from array import array
from io import FileIO
from typing import NamedTuple

from keelmirror.native import twinned

KEY_BYTES = 16
_STEP = 1 << 20


class Tagged(NamedTuple):
    tag: bytes  # empty if a file is missing or is no regular one
    newest: int  # mtime, in nanoseconds
    links: bytes  # for each file its inode and its count of links, in 8 bytes each


@twinned
def tag_files(folder: bytes, key: bytes, paths: bytes) -> tuple[bytes, int, bytes]:
    """The fields of a Tagged, with a GMAC. Each path ends in a zero byte."""
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    mac = Cipher(algorithms.AES(key), modes.GCM(bytes(12))).encryptor()
    newest, links = 0, array("Q")
    try:
        for path in paths.split(b"\0")[:-1]:
            with _opened(folder, path) as file:
                if not stat.S_ISREG((it := os.fstat(file.fileno())).st_mode):
                    return b"", 0, b""
                fields = it.st_mode, it.st_uid, it.st_size
                mac.authenticate_additional_data(struct.pack("3Q", *fields))
                while chunk := file.read(_STEP):
                    mac.authenticate_additional_data(chunk)
            newest = max(newest, it.st_mtime_ns)
            links.extend((it.st_ino, it.st_nlink))
    except OSError:
        return b"", 0, b""
    return mac.finalize() + mac.tag, newest, links.tobytes()


@twinned
def hash_files(folder: bytes, paths: bytes) -> bytes:
    """Their SHA-256s in a row. Empty if a file is missing or is no regular one."""
    digests = []
    try:
        for path in paths.split(b"\0")[:-1]:
            with _opened(folder, path) as file:
                if not stat.S_ISREG(os.fstat(file.fileno()).st_mode):
                    return b""
                digests.append(hashlib.file_digest(file, "sha256").digest())
    except OSError:
        return b""
    return b"".join(digests)


def _opened(folder: bytes, path: bytes) -> FileIO:
    def open_plainly(name: str, flags: int) -> int:
        return os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK)

    return FileIO(os.path.join(folder, path), opener=open_plainly)
