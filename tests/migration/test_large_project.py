"""The pass over a catalog of format 2 takes a large project in parts."""

from msgspec.structs import replace

from keelmirror.authority.rules import migration
from keelmirror.authority.rules.overlay import Overlay
from keelmirror.catalog.view import FORMAT_SETTING
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import (
    PREVIOUS_FORMAT,
    Entry,
    Hold,
    HoldSource,
    Project,
    Setting,
    State,
    own_key,
    setting_key,
)
from tests.support.authority import upload
from tests.support.plans import Offline

FILES, PART = 300, 5


def test_no_version_takes_all_of_it_and_every_held_file_stays_held(tmp_path, monkeypatch):
    monkeypatch.setattr(migration, "ENTRY_FILES", PART)
    offline, advisory = Offline(tmp_path), Hold(HoldSource.ADVISORY, "MAL-1", "malware")
    leaves = {setting_key(*FORMAT_SETTING): Setting(*FORMAT_SETTING, b"2")}
    for name in ("large", "other"):
        leaves[own_key(Target("pypi", name).prefix)] = Project("pypi", name, holds=(advisory,))
        for number in range(FILES):
            entry = upload(name, f"1.{number}").entry
            held = replace(entry, state=State.HELD, reason="malware")
            leaves[Target.of(entry).prefix] = held if number % 2 else entry
    offline.put(leaves)

    more = True
    while more:
        more = migration.advance(plan := Overlay(offline.catalog.view()), PREVIOUS_FORMAT)
        assert sum(type(leaf) is Entry for leaf in plan.changes.values()) <= PART
        offline.put(plan.changes)

    assert not migration.is_due(Overlay(offline.catalog.view()))
    for entry in offline.leaves("pkg:pypi/large", Entry) + offline.leaves("pkg:pypi/other", Entry):
        owners = [hold.source for hold in entry.holds]
        assert owners == [HoldSource.PERSON] * (entry.state is State.HELD)
