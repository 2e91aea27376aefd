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


def is_plain_script(fd: int) -> bool:
    """One that no zip follows."""
    if os.pread(fd, len(SCRIPT), 0) != SCRIPT:
        return False
    return _ZIP_END not in os.pread(fd, _ZIP_TAIL, max(0, os.fstat(fd).st_size - _ZIP_TAIL))


def looks_like_code(head: bytes) -> bool:
    return any(head.startswith(magic, at) for at, magic in (*ARCHIVES, (0, b"\x7fELF")))
