"""Looking up keys in a bbolt database that another process has open for writing."""

import os
from struct import error as StructError
from struct import unpack_from

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_MAGIC, _VERSION = 0xED0CDAED, 2
_HEADER = _ELEMENT = _BUCKET = 16  # bytes: of a page's header, an element, and a bucket's header
_BRANCH = _IS_BUCKET = 1  # flags: of a page, and of an element
_MAX_DEPTH, _MAX_PAGES, _MAX_PAGE_SIZE, _ATTEMPTS = 64, 4096, 1 << 16, 100


def values(path: str, keys: list[tuple[str, ...]]) -> list[bytes]:
    """Each key comes after the names of its buckets. What is absent is empty."""
    return _read(path, lambda fd, size, root: [_value(fd, size, root, key) for key in keys])


def buckets(path: str, names: tuple[str, ...]) -> list[str]:
    """The names of those within one."""
    found = _read(path, lambda fd, size, root: _buckets(fd, size, _bucket(fd, size, root, names)))
    return [it.decode() for it in found]


def _read(path: str, read: "Callable[[int, int, int], list[bytes]]") -> list[bytes]:
    """The writer never changes a page that its last commit uses. So no lock is needed: what was
    read is right if there has been no commit meanwhile. Raises ValueError.
    """
    with open(path, "rb", buffering=0) as file:
        fd = file.fileno()
        for _ in range(_ATTEMPTS):
            _, root, size = before = _last_commit(fd)
            try:
                found = read(fd, size, root)
            except (OSError, ValueError, OverflowError, StructError):
                continue
            if _last_commit(fd) == before:
                return found
    raise ValueError(f"{path} is damaged, or changes too fast to be read")


def _last_commit(fd: int) -> tuple[int, int, int]:
    """Its number, its root page, and the size of pages. The first two pages take turns."""
    commits, size = [], 0
    for _ in range(2):
        meta = os.pread(fd, 56, size + _HEADER).ljust(56)
        magic, version, size, root, number = unpack_from("=III4xQ24xQ", meta)
        if (magic, version) != (_MAGIC, _VERSION) or size > _MAX_PAGE_SIZE:
            raise ValueError(f"it is no bbolt database of version {_VERSION}")
        commits.append((number, root, size))
    return max(commits)


def _page(fd: int, size: int, number: int) -> bytes:
    page = os.pread(fd, size, number * size)
    (more,) = unpack_from("=I", page, 12)
    return os.pread(fd, size * min(1 + more, _MAX_PAGES), number * size) if more else page


def _value(fd: int, size: int, root: int, key: tuple[str, ...]) -> bytes:
    page = _bucket(fd, size, root, key[:-1])
    return page and _search(fd, size, page, key[-1].encode())


def _bucket(fd: int, size: int, root: int, names: tuple[str, ...]) -> bytes:
    """Its top page, if it exists."""
    page = _page(fd, size, root)
    for name in names:
        if not (bucket := _search(fd, size, page, name.encode())):
            return b""
        (root,) = unpack_from("=Q", bucket)
        page = _page(fd, size, root) if root else bucket[_BUCKET:]  # a small one is inline
    return page


def _buckets(fd: int, size: int, top: bytes) -> list[bytes]:
    found, pages, seen = [], [top] if top else [], set()
    while pages:
        flags, count = unpack_from("=HH", page := pages.pop(), 8)
        for at in range(_HEADER, _HEADER + count * _ELEMENT, _ELEMENT):
            if flags != _BRANCH:
                kind, offset, key_size = unpack_from("=III", page, at)
                found += [page[at + offset : at + offset + key_size]] * (kind == _IS_BUCKET)
            elif (number := unpack_from("=8xQ", page, at)[0]) not in seen:
                seen.add(number)
                pages.append(_page(fd, size, number))
    return found


def _search(fd: int, size: int, page: bytes, key: bytes) -> bytes:
    for _ in range(_MAX_DEPTH):
        flags, count = unpack_from("=HH", page, 8)
        elements = range(_HEADER, _HEADER + count * _ELEMENT, _ELEMENT)
        if flags != _BRANCH:
            for at in elements:
                offset, key_size, value_size = unpack_from("=4xIII", page, at)
                if page[at + offset : (end := at + offset + key_size)] == key:
                    return page[end : end + value_size]
            return b""
        child = 0
        for at in elements:
            offset, key_size, number = unpack_from("=IIQ", page, at)
            if child and page[at + offset : at + offset + key_size] > key:
                break
            child = number
        page = _page(fd, size, child)
    raise ValueError("its pages form a loop")
