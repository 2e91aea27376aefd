"""Finding a store's blobs from its files alone, past any damage in them."""

from collections.abc import Callable, Iterable, Iterator
from hashlib import sha256
from pathlib import Path

from keelmirror.blobs.index import Index, Pack, Row
from keelmirror.blobs.packs import BLOB, ERASED, HEADER, INLINE_LIMIT, PackFiles

HEX_DIGEST = "[0-9a-f]" * 64


def packed(folder: Path, is_named: Callable[[bytes], bool]) -> Iterator[dict[bytes, memoryview]]:
    """Each pack's named contents, by digest. Only its digest shows a record's length to be true."""
    packs = PackFiles(folder, durable=False)
    for pack in packs.on_disk():
        view, found, start = packs.map(pack), {}, 0
        while 0 <= start < len(view):
            end = _record_end(view, start) if view[start] == BLOB else None
            if end and is_named(digest := sha256(view[start + HEADER : end]).digest()):
                found[digest], start = view[start + HEADER : end], end
            else:
                start = _next_header(view, start)
        yield found
        packs.forget_maps()


def own_files(folder: Path) -> dict[bytes, Path]:
    """The large blobs' files, by the digest that their names state."""
    return {bytes.fromhex(path.name): path for path in folder.glob(f"large/*/{HEX_DIGEST}")}


def index_pack(index: Index, packs: PackFiles, known: Pack) -> None:
    """Enter the records that follow the `known` part of a pack."""
    rows: dict[bytes, Row] = {}
    pack, length, view = known.id, known.length, packs.map(known.id)
    doubtful: list[bytes] = []
    for start, content in _records(view, known.length, doubtful.append):
        row = Row(sha256(content).digest(), pack, start, len(content))
        rows.setdefault(row.digest, row)
        length = max(length, start + HEADER + row.size)
    gaps = list(_gaps(view, known.length, rows.values()))
    # Either reading may be the true one, and erasing the other must not harm it.
    for start, whole in zip(packs.copy_to_end(pack, doubtful), doubtful, strict=False):
        row = Row(sha256(whole).digest(), pack, start, len(whole))
        if rows.setdefault(row.digest, row) is not row:
            gaps.append((start, row.size))
        length = start + HEADER + row.size
    if gaps:
        packs.wipe(pack, gaps)
    packs.sync(pack)
    # A crash during eviction leaves two copies, and an erase would find only one.
    for copy in filter(None, index.find(list(rows))):
        if (copy.pack, copy.start) != (pack, rows[copy.digest].start):
            packs.wipe(copy.pack, [(copy.start, copy.size)])
    grown = known._replace(length=length, weight=known.weight + length - known.length)
    index.change(add=list(rows.values()), packs=[grown])
    packs.trim(pack, length)  # all that follows is wiped


def _gaps(view: memoryview, start: int, rows: Iterable[Row]) -> Iterator[tuple[int, int]]:
    """As records, whatever is in no row and is not blank. No erase would ever find it."""
    taken = sorted((row.start, row.start + HEADER + row.size) for row in rows)
    for stop, resume in (*taken, (len(view), len(view))):
        for at in range(start, stop, INLINE_LIMIT):
            content = view[at + HEADER : min(at + INLINE_LIMIT, stop)]
            if bytes(content).strip(b"\0"):
                yield at, len(content)
        start = max(start, resume)


def _records(
    view: memoryview, start: int, on_doubt: Callable[[bytes], None]
) -> Iterator[tuple[int, memoryview]]:
    """The start and the content of each record that is not erased.

    `on_doubt` gets the content of one that is passed over since it seems to end in other records.
    """
    filled = _filled(view, start)
    while start < filled:
        end = _record_end(view, start)
        if following := _jumped_over(view, start, filled):
            if end and view[start] == BLOB:
                on_doubt(bytes(view[start + HEADER : end]))
            start = following
            continue
        if end and view[start] == BLOB:
            yield start, view[start + HEADER : end]
        # A wrong length can look right, so it is trusted only if a record follows, or nothing.
        is_trusted = end and (end >= filled or _record_end(view, end))
        start = end if end and is_trusted else _next_record(view, start, filled)


def _filled(view: memoryview, start: int) -> int:
    """Where the zeros at the end of a pack begin."""
    for at in reversed(range(start, len(view), INLINE_LIMIT)):
        if (part := bytes(view[at : at + INLINE_LIMIT])) != bytes(len(part)):
            return at + len(part.rstrip(b"\0"))
    return start


def _jumped_over(view: memoryview, start: int, filled: int) -> int | None:
    """The next record, if a flipped bit has made the one at `start` reach over it."""
    size, end = int.from_bytes(view[start + 1 : start + HEADER]), _record_end(view, start)
    for bit in reversed(range(size.bit_length())):
        following = start + HEADER + (size & ~(1 << bit))
        if not (size >> bit & 1 and (reached := _record_end(view, following))):
            continue
        if end and _record_end(view, end):  # it looks sound, unless records fill the difference
            while reached and reached < end:
                reached = _record_end(view, reached)
            if reached == end:
                return following
        elif filled <= reached <= start + HEADER + size or _record_end(view, reached):
            return following
    return None


def _next_record(view: memoryview, start: int, filled: int) -> int:
    """The next blob's record that another follows, or else the pack's last, or else `filled`.

    Content can look like a header whose length leads into the zeros, so that alone proves little.
    """
    last = []
    while (start := _next_header(view, start)) >= 0:
        if (end := _record_end(view, start)) and _record_end(view, end):
            return start
        if end and end >= filled:
            last.append((end, start))
    return min(last)[1] if last else filled


def _next_header(view: memoryview, start: int) -> int:
    """The next place that looks like the start of a blob's record, or -1."""
    return int(view.obj.find(b"B\0", start + 1))  # type: ignore[attr-defined]  # an mmap


def _record_end(view: memoryview, start: int) -> int | None:
    size = int.from_bytes(view[start + 1 : start + HEADER])
    end = start + HEADER + size
    plausible = end <= len(view) and size <= INLINE_LIMIT and view[start] in (BLOB, ERASED)
    return end if plausible else None
