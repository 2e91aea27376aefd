"""Three replicas' keys, for tests that sign beats and times themselves."""

from datetime import timedelta

from msgspec.structs import replace

from keelmirror.config import ClientConfig, Peer
from keelmirror.trust import signing
from keelmirror.trust.clock import Clock
from keelmirror.trust.signing import SigningKey
from keelmirror.trust.tuf_files import make_root
from keelmirror.verify import beats
from keelmirror.verify.roots import Root
from keelmirror.wire.messages import Head, Time

OFFLINE = SigningKey(b"o" * 32)
KEYS = [SigningKey(bytes([number]) * 32) for number in range(3)]
STRANGER = SigningKey(b"s" * 32)
ROOT = Root(make_root(None, [OFFLINE], [key.public for key in KEYS], lifetime=timedelta(9))[0])
CONFIG = ClientConfig(1, "keel_token", ROOT.raw.decode(), (Peer("http://127.0.0.1:1"),))
TRUSTING = replace(CONFIG, trust_clock=True)
START = ROOT.expires_ms - 9 * 86_400_000


def statement(index, version=1, dated=START, lifetime=85_000, record=None, keys=1):
    record = record or bytes([version]) * 32
    return beats.Statement(index, dated, lifetime, version, b"r" * 32, record, keys)


def head(says, signers=KEYS[:2], roots=(), records=()):
    beat = beats.Beat(says, [signing.sign_beat(says, key) for key in signers])
    return Head(beat, list(roots), list(records))


def show(state, message):
    return state.take_beat(message.beat, message.roots, message.records)


def time_answer(nonce, times, index=1):
    made = [
        signing.sign_stamp(nonce, time, index, key) for time, key in zip(times, KEYS, strict=False)
    ]
    return Time([], made, [])


class HandClock(Clock):
    """Moves only when told to."""

    def __init__(self, wall=START, boot="first"):
        self.offset, self.uptime, self.boot_id = wall, 0, boot

    def wall(self):
        return self.offset + self.uptime

    def since_boot(self):
        return self.uptime

    def boot(self):
        return self.boot_id
