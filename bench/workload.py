"""The format of a workload: a manifest, a catalog and events."""

from collections.abc import Iterable, Iterator
from hashlib import sha256, shake_128
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from keelmirror.errors import KeelError

T = TypeVar("T")
Count = Annotated[int, msgspec.Meta(ge=0)]
Seconds = Annotated[float, msgspec.Meta(ge=0)]
Role = Literal["mirror", "authority", "client"]
Kind = Literal["kill", "pause", "partition", "wipe", "restore-old", "clock-skew"]

REGIONS = 6


class Link(msgspec.Struct, frozen=True, omit_defaults=True):
    """For a while, a node sends at most so much: to one other node, or in all.

    With `connections`, the limit is for each of that share of the connections that the node accepts
    meanwhile, once it has carried `after_bytes`. All else passes, datagrams too.
    """

    at: Seconds
    seconds: Seconds
    node: str
    bytes_per_s: Count
    peer: str = ""
    connections: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0
    after_bytes: Count = 0


class Manifest(msgspec.Struct, frozen=True, omit_defaults=True):
    seconds: Seconds
    deadline_seconds: Annotated[float, msgspec.Meta(ge=10)]
    clients: Annotated[int, msgspec.Meta(ge=1)]
    mirrors: Annotated[int, msgspec.Meta(ge=1)]
    slow_links: tuple[Link, ...] = ()
    mirror_sync_seconds: Seconds = 0  # that each sync of a mirror takes longer, in the load
    one_address: bool = False  # each client knows only one mirror
    extra_mirrors: Count = 0  # in region 0, numbered after the others

    @property
    def mirror_regions(self) -> list[int]:
        return [index % REGIONS for index in range(self.mirrors)] + [0] * self.extra_mirrors

    def region_of(self, client: int) -> int:
        return client % self.mirrors % REGIONS


class File(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A line of the catalog."""

    ecosystem: Literal["pypi", "npm"]
    name: str
    version: str
    filename: str
    size: Count
    seed: str
    late: bool = False  # not published before time 0

    def content(self) -> bytes:
        return shake_128(self.seed.encode()).digest(self.size)

    def digest(self) -> bytes:
        return sha256(self.content()).digest()


class _Event(msgspec.Struct, tag_field="op", gc=False):
    at: Seconds

    @property
    def op(self) -> str:
        return str(self.__struct_config__.tag)


class Install(_Event, tag="install"):
    client: Count
    cold: bool
    files: list[Count]


class Publish(_Event, tag="publish"):
    files: list[Count]


class Revoke(_Event, tag="revoke"):
    files: list[Count]


class Fault(_Event, tag="fault", omit_defaults=True):
    kind: Kind
    role: Role
    index: Count
    seconds: Seconds
    offset: float = 0

    @property
    def ends(self) -> float:
        """A restore looks back by its `seconds`, and is over at once."""
        return self.at if self.kind == "restore-old" else self.at + self.seconds

    def victim(self, manifest: Manifest, replicas: int) -> tuple[Role, int]:
        mirrors = len(manifest.mirror_regions)
        count = {"authority": replicas, "mirror": mirrors, "client": manifest.clients}
        return self.role, self.index % count[self.role]


Event = Install | Publish | Revoke | Fault


def read_json(path: Path, shape: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=shape)
    except OSError as error:
        raise KeelError(f"cannot read {path}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise KeelError(f"{path}: {error}") from None


def write_json(path: Path, value: object) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(value)) + b"\n")


def raw_lines(path: Path) -> Iterator[tuple[int, str]]:
    """The lines that are not blank, each with its number, from 0."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            yield from ((number, line) for number, line in enumerate(file) if not line.isspace())
    except OSError as error:
        raise KeelError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise KeelError(f"cannot read {path}: it is not UTF-8 text") from None


def parse_lines(
    path: Path, lines: Iterable[tuple[int, str]], decoder: msgspec.json.Decoder[T]
) -> Iterator[tuple[int, T]]:
    for number, line in lines:
        try:
            yield number, decoder.decode(line)
        except msgspec.DecodeError as error:
            raise KeelError(f"{path}, line {number + 1}: {error}") from None


def read_lines(path: Path, shape: type[T]) -> list[T]:
    return [value for _, value in parse_lines(path, raw_lines(path), msgspec.json.Decoder(shape))]


def write_lines(path: Path, values: Iterable[object]) -> None:
    encode = msgspec.json.Encoder().encode
    with path.open("wb") as file:
        file.writelines(encode(value) + b"\n" for value in values)


class Workload:
    """A workload's manifest and events, with those lines of its catalog that events name."""

    def __init__(self, folder: Path) -> None:
        self.manifest = read_json(folder / "manifest.json", Manifest)
        self.events: dict[int, Event] = {}
        # Installs of one lockfile share one list, or a large run would not fit in memory.
        lists: dict[tuple[int, ...], list[int]] = {}
        path, decoder = folder / "events.jsonl", msgspec.json.Decoder(Event)
        latest = 0.0
        for number, event in parse_lines(path, raw_lines(path), decoder):
            if event.at < latest:
                raise KeelError(f"{path}, line {number + 1}: events must be sorted by `at`")
            if isinstance(event, Install) and event.client >= self.manifest.clients:
                raise KeelError(f"{path}, line {number + 1}: there is no client {event.client}")
            if not isinstance(event, Fault):
                event.files = lists.setdefault(tuple(event.files), event.files)
            self.events[number], latest = event, event.at
        self.horizon = max(self.manifest.seconds, latest)

        named = set().union(*lists)
        self.catalog = folder / "catalog.jsonl"
        wanted = (line for line in raw_lines(self.catalog) if line[0] in named)
        self.files = dict(parse_lines(self.catalog, wanted, msgspec.json.Decoder(File)))
        if missing := named - self.files.keys():
            raise KeelError(f"{path} names line {min(missing)}, which {self.catalog} lacks")

    def of_type(self, kind: type[T]) -> dict[int, T]:
        return {number: each for number, each in self.events.items() if isinstance(each, kind)}

    @property
    def installed_files(self) -> int:
        return sum(len(install.files) for install in self.of_type(Install).values())
