"""What replicas say to each other, and its encoding."""

import msgspec

from keelmirror.errors import BadAnswer

PROTOCOL = 1
EPOCH_PROTOCOL = 2  # after a restore. Release 0.4.0 would ignore the epoch, and has to refuse


class Position(msgspec.Struct, frozen=True, order=True, array_like=True):
    """A place in the log. Of two logs, the one whose last position is greater is the better."""

    term: int
    index: int


START = Position(0, 0)


class LogEntry(msgspec.Struct, frozen=True, array_like=True):
    """One beat, with whatever writes its payload holds."""

    index: int
    term: int
    dated_ms: int
    payload: bytes

    @property
    def position(self) -> Position:
        return Position(self.term, self.index)


class Stretch(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive entries of the sender's log."""

    after: Position
    entries: list[LogEntry]
    # Set when the sender's log begins at `after`: a catalog that has reached this index
    # stands in for everything before.
    floor: int | None


class _Body(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Canvass(_Body, frozen=True):
    """Asks for a vote. A trial (a pre-vote) changes nobody's term."""

    trial: bool
    last: Position
    sent: int


class Vote(_Body, frozen=True):
    """Answers a Canvass, echoing its `sent` beside the voter's wall clock."""

    trial: bool
    granted: bool
    sent: int
    wall_ms: int


class Append(_Body, frozen=True):
    """The leader's entries, or its heartbeat."""

    stretch: Stretch
    commit: int
    sent: int


class Ack(_Body, frozen=True):
    """Answers an Append: stored up to `index`, or else where the leader should try next."""

    stored: bool
    index: int
    sent: int
    wall_ms: int
    applied: int | None = None  # releases up to 0.3.0 do not say


class Handover(_Body, frozen=True):
    """The leader has resigned, and asks the receiver to stand at once. 0.4.0 cannot read it."""


class RecoveryRequest(_Body, frozen=True, tag="Ask"):
    """A recovering replica announces its incarnation and asks what the others hold."""

    nonce: int


class RecoveryReply(_Body, frozen=True, tag="Answer"):
    """Answers an Ask. The sender is `trusted` if it is operational or has been vouched for."""

    nonce: int
    trusted: bool
    last: Position
    committed: list[Position]
    promised: Position = START  # from an untrusted sender, what its marker shows that it applied


class FetchEntries(_Body, frozen=True, tag="Fetch"):
    """A recovering replica asks for the entries after an index."""

    after: int


class Fetched(_Body, frozen=True):
    """Answers a Fetch."""

    after: int
    stretch: Stretch
    last: Position


_Recovering = RecoveryRequest | RecoveryReply | FetchEntries | Fetched
Body = Canvass | Vote | Append | Ack | Handover | _Recovering


class Timer(msgspec.Struct, frozen=True, array_like=True):
    """A reading of a replica's steady clock, and how long ago it was taken at the least."""

    reading: int
    age: int


class RaftMessage(msgspec.Struct, frozen=True, array_like=True):
    """A body, with the sender's term and the newest incarnation it knows of each replica."""

    sender: int
    term: int
    vector: tuple[int, ...]
    body: Body
    epoch: int = 0
    # As it was sent. Release 0.5.0 neither sends nor reads these.
    wall_ms: int = 0
    timers: tuple[Timer | None, ...] = ()  # of the incarnations in `vector`, or empty


_decoder = msgspec.msgpack.Decoder(RaftMessage)


def encode(message: RaftMessage) -> bytes:
    return bytes([EPOCH_PROTOCOL if message.epoch else PROTOCOL]) + msgspec.msgpack.encode(message)


def subject(message: RaftMessage) -> tuple[type[Body], object]:
    """A message's kind, and a value that is the same if its entries are only being sent again."""
    body = message.body
    start = body.stretch.after if isinstance(body, Append | Fetched) else None
    return type(body), (message.term, message.vector, start)


def decode(data: bytes, replicas: int) -> RaftMessage:
    """The message in `data`, which must come from a cluster of this many replicas."""
    if data[:1] not in (bytes([PROTOCOL]), bytes([EPOCH_PROTOCOL])):
        raise BadAnswer(f"a replica's message is not in protocol {PROTOCOL} or {EPOCH_PROTOCOL}")
    try:
        message = _decoder.decode(memoryview(data)[1:])
    except msgspec.DecodeError as error:
        raise BadAnswer(f"a replica's message is malformed: {error}") from error
    is_whole = len(message.vector) == replicas and len(message.timers) in (0, replicas)
    if not is_whole or not 0 <= message.sender < replicas:
        raise BadAnswer(f"a message comes from a cluster that does not have {replicas} replicas")
    return message
