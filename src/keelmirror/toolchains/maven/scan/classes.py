"""Listing a jar without its classes, which are nearly all its members and describe no package.

Python's library takes ten times as long for each, and Gradle alone has over 100,000.
"""

import struct
from io import BytesIO
from pathlib import Path

from keelmirror.ecosystems.pins import open_regular

_END = struct.Struct("<4s8xLLH")  # a zip's last record: its list's size and offset, and a comment
_ENTRY = struct.Struct("<4s24xHHH12x")  # before a member's name, extra field and comment
_SIZES = range(1 << 15, 1 << 27)  # bytes. A smaller jar has few, and a larger one stays on disk


def without_classes(jar: Path) -> BytesIO | None:
    """The same bytes with a shorter list of members. None unless it is a plain zip."""
    with open_regular(jar) as file:
        if file.seek(0, 2) not in _SIZES or file.seek(0):
            return None
        data = file.read(_SIZES.stop)
    end = len(data) - _END.size
    mark, size, offset, comment = _END.unpack_from(data, end)
    if (mark, offset + size, comment) != (b"PK\5\6", end, 0) or not data.startswith(b"PK\3\4"):
        return None
    at, kept = offset, []
    while at + _ENTRY.size <= end:
        mark, name, extra, comment = _ENTRY.unpack_from(data, at)
        if mark != b"PK\1\2":
            return None
        start, at = at, at + _ENTRY.size + name + extra + comment
        # Python ends a name at a zero, so one in the middle could hide another ending.
        if not data.endswith(b".class", start, stop := start + _ENTRY.size + name) or (
            data.find(0, stop - name, stop) >= 0
        ):
            kept.append(data[start:at])
    listed = b"".join(kept)
    last = _END.pack(b"PK\5\6", len(listed), offset, 0)
    return BytesIO(b"".join((memoryview(data)[:offset], listed, last))) if at == end else None
