"""The first bytes by which an archive or a program is known."""

import os

HEAD = 512  # bytes, within which they lie
SCRIPT = b"#!"  # a zip may follow, as in a zipapp or in a jar with a launch script
_ZIP_END, _ZIP_TAIL = b"PK\5\6", 22 + 0xFFFF  # its last record, and the bytes that have that
ARCHIVES = (
    *((0, it) for it in (b"PK\3\4", b"\x1f\x8b", b"BZh", b"\xfd7zXZ", b"\x28\xb5\x2f\xfd")),
    *((0, it) for it in (b"!<arch>\ndebian", b"\xed\xab\xee\xdb", b"7z\xbc\xaf")),
    (257, b"ustar"),
    (0, SCRIPT),
)


def is_archive(fd: int) -> bool:
    """A script is one only if a zip follows it."""
    if (head := os.pread(fd, HEAD, 0)).startswith(SCRIPT):
        return _ZIP_END in os.pread(fd, _ZIP_TAIL, max(0, os.fstat(fd).st_size - _ZIP_TAIL))
    return any(head.startswith(magic, at) for at, magic in ARCHIVES)


def is_program(head: bytes) -> bool:
    return head.startswith((SCRIPT, b"\x7fELF"))


def looks_like_code(head: bytes) -> bool:
    return is_program(head) or any(head.startswith(magic, at) for at, magic in ARCHIVES)
