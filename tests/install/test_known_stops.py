"""The table of the stops that a machine has met."""

import json

import msgspec

from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal
from keelmirror.install.known_stops import KnownStops

RELEASE, DIGEST, OTHER = Target("pypi", "demo", "1.0"), bytes(32), b"1" * 32
HELD = Refusal("demo", Cause.REVOKED, "held", "a suspicion", "wait")
REVOKED = HELD._replace(state="revoked")
BY_NAME, BY_BYTES = Pin(Target("pypi", "demo", "1.0.0")), Pin(None, (DIGEST,))


def test_another_process_finds_a_stop_by_name_and_by_digest_until_it_ends(tmp_path):
    assert KnownStops(tmp_path).update({RELEASE.with_digest(DIGEST): HELD})
    pins = BY_NAME, BY_BYTES, Pin(None, (DIGEST, OTHER))
    assert KnownStops(tmp_path).on(pins) == {BY_NAME: HELD, BY_BYTES: HELD}
    KnownStops(tmp_path).note([BY_NAME, BY_BYTES], {})
    assert not KnownStops(tmp_path).on(pins)


def test_revoked_bytes_stay_so_and_stop_no_release_that_they_claim_to_be(tmp_path):
    claiming = Pin(RELEASE, (DIGEST,))
    KnownStops(tmp_path).note([claiming], {claiming: REVOKED})
    KnownStops(tmp_path).note([claiming], {})
    assert KnownStops(tmp_path).on([BY_NAME, BY_BYTES]) == {BY_BYTES: REVOKED}


def test_damage_frees_nothing_until_the_next_verdict(tmp_path):
    (known := KnownStops(tmp_path)).update({RELEASE.with_digest(DIGEST): HELD})
    for file in (tmp_path / "images/stopped").iterdir():
        file.write_bytes(bytes(50))
    assert known.on([BY_NAME, BY_BYTES]).keys() == {BY_NAME, BY_BYTES}
    known.note([BY_NAME, BY_BYTES], {BY_BYTES: REVOKED})
    assert known.on([BY_NAME, BY_BYTES]) == {BY_BYTES: REVOKED}


def test_what_the_disk_did_not_take_is_known_and_is_saved_later(tmp_path):
    (tmp_path / "images").touch()
    assert not (known := KnownStops(tmp_path)).update({RELEASE: REVOKED})
    assert known.get(RELEASE) == REVOKED
    (tmp_path / "images").unlink()
    assert known.update({}) and KnownStops(tmp_path).get(RELEASE) == REVOKED


def test_the_stops_that_earlier_releases_saved_are_kept(tmp_path):
    for name, data in {
        "run/caches/stopped.json": msgspec.json.encode([(RELEASE, HELD)]),
        f"images/stopped/{DIGEST.hex()}": json.dumps({"state": "held", "message": "why"}).encode(),
    }.items():
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_bytes(data)
    for _ in range(2):
        found = KnownStops(tmp_path).on([BY_NAME, BY_BYTES])
        assert found[BY_NAME] == HELD and found[BY_BYTES].reason == "why"
