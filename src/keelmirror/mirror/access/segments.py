"""The files of an access log. All of a mirror's processes append to the newest, under one lock."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from keelmirror.config import NodeConfig
from keelmirror.disk import locked, seal, sync_folder, unseal
from keelmirror.errors import KeelError

FORMAT = 1
HINT_BYTES = 8  # how much of a digest is kept
SEGMENTS = 64  # in a full log
MAX_SEGMENT_BYTES = 64 << 20
MARK = b"\xc1keel\xc1"  # starts each batch, so that a reader can go on after a torn one


class AccessRecord(msgspec.Struct, array_like=True, gc=False):
    when: int
    machine: str
    address: str
    token: str
    files: bytes  # the name of a list in this batch, or in an earlier one of the segment


class RecordBatch(msgspec.Struct, array_like=True, gc=False):
    lists: dict[bytes, bytes]  # joined hints, by name
    visits: bytes  # encoded apart: a search rarely needs them
    lost: int  # downloads before this batch that could not be recorded


def folder_of(config: NodeConfig) -> Path:
    return Path(config.dir) / "trail"


def is_trimmed(folder: Path) -> bool:
    """Whether a segment has been deleted to keep to the budget."""
    return (folder / "trimmed").exists()


def sync(folder: Path, synced: Mapping[str, int]) -> dict[str, int]:
    """Make durable what has been written since an earlier call, which gave `synced`."""
    folder.mkdir(mode=0o700, exist_ok=True)
    for name, size in (found := sizes(folder)).items():
        with suppress(FileNotFoundError):
            if size != synced.get(name):
                sync_folder(folder / name)
    return found


def listed(folder: Path) -> list[Path]:
    """Oldest first. Each is named for the second in which it began."""
    return sorted(folder.glob("[0-9]" * 12))


def sizes(folder: Path) -> dict[str, int]:
    found = {}
    for path in listed(folder):
        with suppress(FileNotFoundError):
            found[path.name] = path.stat().st_size
    return found


def begin(folder: Path, earlier: Iterable[str], now: float) -> Path:
    """Start a segment, with a later name than some others. Call it under the lock."""
    start = max(int(now), int(max(earlier, default=0)) + 1)
    (path := folder / f"{start:012}").touch(0o600)
    return path


@contextmanager
def newest(folder: Path, budget: int, now: Callable[[], float]) -> Iterator[Path]:
    """The segment to append to. Starting one deletes the oldest, to stay within the budget."""
    folder.mkdir(mode=0o700, exist_ok=True)
    with locked(folder / "lock"):
        paths, full = listed(folder), min(budget // SEGMENTS, MAX_SEGMENT_BYTES)
        if not paths or paths[-1].stat().st_size >= full:
            room = budget - full
            for path in reversed(paths):
                if (room := room - path.stat().st_size) < 0:
                    (folder / "trimmed").touch()
                    path.unlink()
            paths.append(begin(folder, (path.name for path in paths), now()))
        yield paths[-1]


def append(segment: Path, batch: RecordBatch) -> None:
    sealed = seal(FORMAT, msgspec.msgpack.encode(batch))
    with segment.open("ab") as file:
        file.write(MARK + len(sealed).to_bytes(4) + sealed)


def batches(content: bytes) -> Iterator[RecordBatch | None]:
    """A segment's batches, with None for each stretch that is damaged."""
    at, decode = 0, msgspec.msgpack.Decoder(RecordBatch).decode
    while 0 <= at < len(content):
        start = at + len(MARK) + 4
        end = start + int.from_bytes(content[start - 4 : start])
        try:
            yield decode(unseal(FORMAT, content[start:end], "an access log"))
            at = end
        except (KeelError, msgspec.DecodeError):
            yield None
            at = content.find(MARK, at + 1)
