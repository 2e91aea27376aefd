"""The first bytes by which an archive or a program is known."""

HEAD = 512  # bytes, within which they lie
SCRIPT = b"#!"  # a zip may follow, as in a zipapp or in a jar with a launch script
ARCHIVES = (
    *((0, it) for it in (b"PK\3\4", b"\x1f\x8b", b"BZh", b"\xfd7zXZ", b"\x28\xb5\x2f\xfd")),
    *((0, it) for it in (b"!<arch>\ndebian", b"\xed\xab\xee\xdb", b"7z\xbc\xaf")),
    (257, b"ustar"),
    (0, SCRIPT),
)


def looks_like_code(head: bytes) -> bool:
    return any(head.startswith(magic, at) for at, magic in (*ARCHIVES, (0, b"\x7fELF")))
