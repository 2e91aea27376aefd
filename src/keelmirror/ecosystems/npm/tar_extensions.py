"""Each way in which an installer may read a pax header or a GNU long name."""

import re
import tarfile
from collections.abc import Iterator
from contextlib import suppress

_LINE = re.compile(rb"(?:^|\n)\d+ (path|linkpath|size)=([^\n]*)")
_RECORD = re.compile(rb"[\t-\r]*+\+?0*+(\d{1,12}+)[^ ]*+ (?:(path|linkpath|size)=)?")
_NULL_TO_LINE_END = re.compile("\0[^\n\r\u2028\u2029]*")
_LEADING_DIGITS = re.compile(r"\s*+\+?([0-9]+)")
_MAX_SIZE = 10**19


def readings(kind: int, text: bytes) -> list[tuple[str, str]]:
    """Keys with their values. A size is in decimal digits."""
    if kind in b"LNK":
        key = "linkpath" if kind == tarfile.GNUTYPE_LONGLINK[0] else "path"
        return [(key, it) for it in _names(text.decode(errors="replace"))]
    lines = _LINE.findall(text)
    known, found = set(lines), []
    for name, raw in (*(it for it in _records(text) if it not in known), *lines):
        key, value = name.decode(), raw.decode(errors="replace")
        found += [(key, it) for it in (_sizes if key == "size" else _names)(value) if it]
    return found


def _records(text: bytes) -> Iterator[tuple[bytes, bytes]]:
    """Some installers go by lines. These go by each record's length, as the format has it."""
    at = 0
    while (record := _RECORD.match(text, at)) and (at := at + int(record[1])) > record.end():
        if record[2]:
            yield record[2], text[record.end() : at - 1]


def _names(value: str) -> list[str]:
    """Some drop all from a null byte on, some only the rest of its line, and some nothing."""
    value = value.rstrip("\0")
    cut = _NULL_TO_LINE_END.sub("", value, count=1)
    return [*dict.fromkeys((value.partition("\0")[0], cut, value))]


def _sizes(value: str) -> list[str]:
    """As JavaScript's `parseInt` and `Number` read it."""
    found: list[float] = []
    text = value.partition("\0")[0].replace("\ufeff", " ")
    if start := _LEADING_DIGITS.match(text):
        found.append(float(start[1]))
    with suppress(ValueError):
        found.append(int(text, 0) if text.lstrip()[1:2].lower() in ("x", "o", "b") else float(text))
    return [*dict.fromkeys(str(int(it)) for it in found if 0 <= it < _MAX_SIZE)]
