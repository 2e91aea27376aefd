"""The figures of a report mean what the documents say."""

import json
import math

import msgspec

from bench.history import Line
from bench.judge.report import revocation_times, spread
from bench.notes import LINES, Heard, Recorder, read_records


def test_a_failure_is_an_infinite_wait_in_valid_json():
    figures = json.loads(msgspec.json.encode(spread([*range(1, 99), math.inf, math.inf])))
    assert figures == {"count": 100, "p50": 50, "p99": 1e308, "max": 1e308}
    assert spread([*range(1, 100), math.inf])["p99"] == 99
    assert spread([])["p99"] is None


def test_a_revocation_is_timed_for_every_client_until_it_holds_that_version():
    revoke = Line(0, "revoke", at=10, end=10.1, version=5)
    steps = [
        (3, 4, [1000, 0, 0, 0]),
        (4, 5, [10_200]),
        (4, 7, [10_300, 600]),  # two clients skip the version itself
        (5, 7, [11_000]),
        (4, 0, [60_000]),  # one leaves without it
        (7, 0, [60_000, 0, 0]),
    ]
    figures = revocation_times([revoke], [Heard("m", 0, steps)])
    assert figures["revocation_ms"] == {"count": 4, "p50": 300, "p99": 1e308, "max": 1e308}
    assert figures["revocation_after_saved_ms"]["p50"] == 200


def test_a_record_torn_by_a_power_cut_spoils_no_other(tmp_path):
    recorder = Recorder(tmp_path)
    recorder.add(Line(0, "install", 0, 1))
    recorder.compress()
    recorder.add(Line(1, "install", 0, 1))
    with open(tmp_path / LINES, "ab") as file:
        file.write(b'\0\0\0\n{"event":2,"op":"ins')
    recorder.add(Line(3, "install", 0, 1))
    lines = read_records([tmp_path], LINES, msgspec.json.Decoder(Line))
    assert sorted(line.event for line in lines) == [0, 1, 3]
